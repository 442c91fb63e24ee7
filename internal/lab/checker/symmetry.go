package checker

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxBindingDelay, plus a round trip, is how long the ends of a flow may differ (P6).
	maxBindingDelay = time.Second
	// heavyLossDelivery is the highest one-way delivery probability that counts as heavy loss.
	heavyLossDelivery = 0.9
)

// checkSymmetry checks P6 on every period in which the flow's ends differ, and counts one check for each
// decision, and for each further period in which they differ for over maxBindingDelay.
func (c *checker) checkSymmetry(flow *flowLog) {
	var owner history.Binding
	for interval, state := range flow.States() {
		if state.Phase != history.PhaseRouted {
			continue
		}
		isLate := state.Peer != state.Owner && interval.Length() > maxBindingDelay
		if state.Owner != owner || isLate {
			owner = state.Owner
			c.countCheck(&c.Symmetry, interval.Start)
		}
		if !isLate {
			continue
		}
		if deadline, found := c.findBindingDeadline(newAlternativeRoute(flow.Source, owner.Path), interval); found {
			c.addFlowViolation(&c.Symmetry, deadline, owner.Path.Site, flow, fmt.Sprintf(
				"from %v to %v the source followed [%s] under version %d, but the destination followed [%s] under version %d",
				interval.Start, interval.End, c.model.FormatPair(flow.Source, owner.Path, owner.Second), owner.Version,
				c.model.FormatPair(flow.Source, state.Peer.Path, state.Peer.Second), state.Peer.Version))
		}
	}
}

// isUsable reports whether a path delivers without heavy loss.
func isUsable(quality underlay.Quality) bool {
	return deliversInTime(quality) && min(quality.Forward.Delivery, quality.Reverse.Delivery, 1-quality.Loss()) > heavyLossDelivery
}

// findBindingDeadline returns the first time in interval by which a binding that
// was pending from interval.Start must have been recorded at the end of route.
func (c *checker) findBindingDeadline(route groundtruth.Route, interval history.Interval) (time.Duration, bool) {
	run := &c.model.History.Run
	for !interval.IsEmpty() {
		sourceState, period := c.model.GetProcessState(route.Source, interval.Start)
		for _, span := range groundtruth.Trace(c.model, route, interval.Intersect(period), isUsable) {
			start := c.findReadyTime(route.Source, route.Forward, span.Start)
			if !span.Class || sourceState != history.ProcessRunning || start >= span.End {
				continue
			}
			deadline := start + maxBindingDelay + c.getObservationDelay() + run.ClockUncertainty + c.faultLag
			deadline += max(c.model.MeasureRoute(route, start).Latency(), c.model.MeasureRoute(route, deadline).Latency())
			deadline += c.model.FindDisturbanceDelay(route, history.Interval{Start: start, End: deadline})
			if deadline < span.End {
				return deadline, true
			}
		}
		interval.Start = period.End
	}
	return 0, false
}

// findReadyTime returns the first time, from instant on, at which source's path carries a binding.
// After a restart, that is the first packet that the new process delivers to the other end, or at the latest groundtruth.MaxStartTime.
func (c *checker) findReadyTime(source mesh.SiteID, path mesh.Path, instant time.Duration) time.Duration {
	readyTime, limit := instant, -scenario.Forever
	tunnels, forwardCount := groundtruth.NewSymmetricRoute(source, path).AppendTunnels(nil)
	for index, tunnel := range tunnels {
		otherEnd := source
		if index < forwardCount {
			otherEnd, readyTime = path.Site, max(readyTime, c.findDoubleNATOpenTime(tunnel, instant))
		}
		if startup, hasRestarted := c.model.FindStartup(tunnel.From.Site, instant); hasRestarted {
			// The history shows only the first leg of a relayed packet.
			arrivalTime := min(
				c.model.FindNextDelivery(tunnel, startup.Start), c.model.FindNextSiteDelivery(tunnel.From.Site, otherEnd, startup.Start))
			// One period of deliveries can include those of the previous process.
			arrivalTime = max(arrivalTime, startup.Start+c.findMinDelay(tunnel.From.Site, otherEnd, startup.Start))
			startDeadline := startup.Start + groundtruth.MaxStartTime
			readyTime, limit = max(readyTime, min(arrivalTime, startDeadline)), max(limit, startDeadline)
		}
	}
	if limit >= instant {
		return min(readyTime, limit)
	}
	return readyTime
}

// findMinDelay returns the one-way delay at instant of the fastest path from sender to receiver, or 0 if there is none.
func (c *checker) findMinDelay(sender, receiver mesh.SiteID, instant time.Duration) (minDelay time.Duration) {
	for path := range c.model.GetUnloadedSnapshot(instant).Paths(sender, receiver, nil) {
		if delay := c.model.MeasureRoute(newAlternativeRoute(sender, path), instant).Forward.Delay; minDelay == 0 || delay < minDelay {
			minDelay = delay
		}
	}
	return minDelay
}
