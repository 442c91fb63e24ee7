package gateway

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// FindStandby returns the tunnel that carries copies of the flows of flowPolicy with decision, or the zero Path.
func (g *Gateway) FindStandby(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Path {
	standby, _ := g.shards.FindStandby(now, decision.Path, flowPolicy.Priority)
	if decision.Second.IsActive() || !g.Config().PermitsPath(g.site, standby, flowPolicy) {
		return mesh.Path{}
	}
	return standby
}
