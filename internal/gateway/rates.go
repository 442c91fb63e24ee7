package gateway

import "pathmesh.example/pathmesh/internal/mesh"

// attachRateLimiter runs rate control on dataPlane if that is a mesh.RateLimiter, and otherwise stops it.
func (g *Gateway) attachRateLimiter(dataPlane mesh.DataPlane) {
	g.rateLimiter, _ = dataPlane.(mesh.RateLimiter)
	g.applyRateControl()
}

// applyRateControl lifts every limit, and starts rate control anew if it is enabled.
func (g *Gateway) applyRateControl() {
	limiter := g.rateLimiter
	if g.tuning.DisableRateControl {
		limiter = nil
	}
	for rates := range g.shards.RateControllers {
		rates.SetDataPlane(limiter)
	}
}

// GetRateLimits returns the limits that the data plane has for path.
func (g *Gateway) GetRateLimits(path mesh.Path) mesh.RateLimits { return g.shards.GetRateLimits(path) }
