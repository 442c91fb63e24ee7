package checker

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkPermittedPaths checks that each first and second path that the source chose
// obeys the transports and allow_relay of some version of the flow's policy so far.
func (c *checker) checkPermittedPaths(flow *history.FlowLog) {
	for _, decision := range listDecisions(flow) {
		for _, path := range [...]mesh.Path{decision.To, decision.ToSecond} {
			if !decision.IsAdded(path) {
				continue
			}
			c.PermittedPath.Checked++
			permitsPath := func(version *policy.Policy) bool { return c.isPermitted(flow.Source, path, version) }
			if !slices.ContainsFunc(c.listPolicyVersions(flow, decision.Time), permitsPath) {
				c.addFlowViolation(&c.PermittedPath, decision.Time, flow.Source, flow,
					fmt.Sprintf("got the path [%s], which its policy does not permit", c.model.FormatPath(flow.Source, path)))
			}
		}
	}
}
