package checker

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxFailoverTime is how long a flow may stay on a path that delivers nothing while a permitted path to its site delivers.
const maxFailoverTime = 3 * time.Second

// checkFailover counts one check for each period in which the flow's source kept it on a path that delivered nothing.
// Each path of a pair is checked by itself. A flow is not on a paused path, which carries none of its packets.
func (c *checker) checkFailover(flow *history.FlowLog) {
	c.checkTenures(flow, func(owner history.Binding) mesh.Path { return owner.Path })
	c.checkTenures(flow, func(owner history.Binding) mesh.Path { return history.GetCopyPath(owner.Second) })
}

// checkTenures checks each period for which getPath returns one path.
func (c *checker) checkTenures(flow *history.FlowLog, getPath func(owner history.Binding) mesh.Path) {
	var tenure history.Interval
	var path mesh.Path
	for interval, state := range flow.States() {
		if state.Phase != history.PhaseRouted {
			continue
		}
		if getPath(state.Owner) != path || interval.Start != tenure.End {
			c.checkTenure(flow, path, tenure)
			path, tenure.Start = getPath(state.Owner), interval.Start
		}
		tenure.End = interval.End
	}
	c.checkTenure(flow, path, tenure)
}

func (c *checker) checkTenure(flow *history.FlowLog, path mesh.Path, tenure history.Interval) {
	if path == (mesh.Path{}) {
		return
	}
	for _, span := range groundtruth.Trace(c.model, groundtruth.NewSymmetricRoute(flow.Source, path), tenure, deliversNothing) {
		if !span.Class {
			continue
		}
		c.Failover.Checked++
		if alternative, period, found := c.findMissedAlternative(flow, path.Site, span.Interval); found {
			c.addFlowViolation(&c.Failover, period.Start+maxFailoverTime, flow.Source, flow, fmt.Sprintf(
				"stayed on [%s], which delivered nothing from %v, while [%s] delivered for %v from %v",
				c.model.FormatPath(flow.Source, path), span.Start, c.model.FormatPath(flow.Source, alternative), period.Length(), period.Start))
		}
	}
}

// findMissedAlternative returns a path to site that delivered for over maxFailoverTime of outage, while the source could decide.
func (c *checker) findMissedAlternative(
	flow *history.FlowLog, site mesh.SiteID, outage history.Interval,
) (mesh.Path, history.Interval, bool) {
	limit := maxFailoverTime + c.model.History.Run.ObservationDelay + 2*c.model.History.Run.ClockUncertainty
	for outage.Length() > limit {
		state, period := c.model.GetProcessState(flow.Source, outage.Start)
		active := history.Interval{Start: c.findDecisionStart(flow.Source, outage.Start), End: min(outage.End, period.End)}
		outage.Start = period.End
		if state != history.ProcessRunning || active.Length() <= limit {
			continue
		}
		for alternative, delivering := range c.listDeliveringPaths(flow, site, active) {
			if delivering.Length() > limit {
				return alternative, delivering, true
			}
		}
	}
	return mesh.Path{}, history.Interval{}, false
}
