package gateway

import (
	"crypto/sha256"
	"math/rand/v2"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/announce"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

// startRouting creates the route table, with the stored announcements.
func (g *Gateway) startRouting(now mesh.Time, active *config.Config, options *Options) {
	// A seed of its own keeps announcements from changing the random choices of path selection.
	seed := sha256.Sum256(append([]byte("routes"), options.Seed[:]...))
	g.routes = rib.NewForSite(active, options.Site)
	g.speaker = announce.New(now, announce.Options{
		Site: options.Site, Key: options.Key, Config: active, RIB: g.routes, Network: (*dispatcher)(g), Random: rand.New(rand.NewChaCha8(seed)),
		StartDate: options.StartDate, Storage: options.Storage, Executor: options.Executor, Logger: options.Logger,
	})
}

// Routes returns the route tables of all segments. The caller must not modify them.
func (g *Gateway) Routes() *rib.RIB { return g.routes }

// RouteTable returns the active configuration with the routes of the default segment.
func (g *Gateway) RouteTable() *rib.Table { return g.routes.Table(mesh.DefaultSegment) }

// Speaker returns the component that announces the local site's routes and learns those of the others.
func (g *Gateway) Speaker() *announce.Speaker { return g.speaker }

// ExplainSites returns which sites of destination take new flows of flowPolicy, without side effects.
func (g *Gateway) ExplainSites(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) []steering.SiteStatus {
	g.shards.Lock()
	defer g.shards.Unlock()
	return g.steering.ExplainSites(now, destination, flowPolicy)
}

func (g *Gateway) advanceRoutes(now mesh.Time) {
	previous := g.RouteTable()
	if g.speaker.Advance(now); g.RouteTable() != previous {
		g.flows.SetRoutes(now)
	}
}

func (d *dispatcher) ProbePeer(now, endTime mesh.Time, site mesh.SiteID) {
	d.shards.SelectWatchedPath(now, endTime, site)
}

func (d *dispatcher) CountArrivedFragments(site mesh.SiteID) int {
	return (*Gateway)(d).Transport().CountArrivedFragments(site)
}
