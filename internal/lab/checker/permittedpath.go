package checker

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkPermittedPaths checks that each first and second path that the source chose
// obeys the transports and allow_relay of the flow's policy, in a version that the source ran then.
func (c *checker) checkPermittedPaths(flow *flowLog) {
	for _, decision := range flow.pathEvents {
		for _, path := range [...]mesh.Path{decision.To, decision.ToSecond} {
			if !decision.chooses(path) {
				continue
			}
			c.countCheck(&c.PermittedPath, decision.Time)
			permitsPath := func(version *policy.Policy) bool { return c.isPermitted(flow.Source, path, version) }
			if !slices.ContainsFunc(c.listAppliedPolicies(flow, c.getEffectWindow(flow, decision.SiteFlowEvent)), permitsPath) {
				c.addFlowViolation(&c.PermittedPath, decision.Time, flow.Source, flow,
					fmt.Sprintf("got the path [%s], which its policy does not permit", c.model.FormatPath(flow.Source, path)))
			}
		}
	}
}
