package checker

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

const (
	// maxBindingDelay, plus a round trip, is how long the ends of a flow may differ (P6).
	maxBindingDelay = time.Second
	// maxStartTime is the time within which a restarted gateway routes (P2).
	maxStartTime = 2 * time.Second
	// heavyLossDelivery is the highest one-way delivery probability that counts as heavy loss.
	heavyLossDelivery = 0.9
)

// checkSymmetry checks P6 on every period in which the flow's ends differ, and counts one check for each decision.
func (c *checker) checkSymmetry(flow *history.FlowLog) {
	var owner history.Binding
	for interval, state := range flow.States() {
		if state.Phase != history.PhaseRouted {
			continue
		}
		if state.Owner != owner {
			owner = state.Owner
			c.Symmetry.Checked++
		}
		if state.Peer == state.Owner || interval.Length() <= maxBindingDelay {
			continue
		}
		if deadline, found := c.findBindingDeadline(groundtruth.NewSymmetricRoute(flow.Source, owner.Path), interval); found {
			c.addFlowViolation(&c.Symmetry, deadline, owner.Path.Site, flow, fmt.Sprintf(
				"from %v to %v the source followed [%s] under version %d, but the destination followed [%s] under version %d",
				interval.Start, interval.End, c.model.FormatPair(flow.Source, owner.Path, owner.Second), owner.Version,
				c.model.FormatPair(flow.Source, state.Peer.Path, state.Peer.Second), state.Peer.Version))
		}
	}
}

// isUsable reports whether a path delivers without heavy loss.
func isUsable(quality underlay.Quality) bool {
	return min(quality.Forward.Delivery, quality.Reverse.Delivery, 1-quality.Loss()) > heavyLossDelivery
}

// findBindingDeadline returns the first time in interval by which a binding that
// was pending from interval.Start must have been recorded at the end of route.
func (c *checker) findBindingDeadline(route groundtruth.Route, interval history.Interval) (time.Duration, bool) {
	run := &c.model.History.Run
	for !interval.IsEmpty() {
		sourceState, period := c.model.GetProcessState(route.Source, interval.Start)
		for _, span := range groundtruth.Trace(c.model, route, interval.Intersect(period), isUsable) {
			start := c.findOpenTime(route.Source, route.Forward, c.findServiceStart(route, span.Start))
			if !span.Class || sourceState != history.ProcessRunning || start >= span.End {
				continue
			}
			deadline := start + maxBindingDelay + run.ObservationDelay + run.ClockUncertainty
			deadline += max(c.model.MeasureRoute(route, start).Latency(), c.model.MeasureRoute(route, deadline).Latency())
			if deadline < span.End {
				return deadline, true
			}
		}
		interval.Start = period.End
	}
	return 0, false
}

// findServiceStart returns the first time, from instant on, at which every gateway on route has finished starting.
// A restarted process delivers nothing until it has opened its sockets, which its first packet shows. It has
// maxStartTime for that. A tunnel with a NAT opens only with the help of other tunnels, so it has no such limit.
func (c *checker) findServiceStart(route groundtruth.Route, instant time.Duration) time.Duration {
	start := instant
	tunnels, _ := route.AppendTunnels(nil)
	for _, tunnel := range tunnels {
		_, period := c.model.GetProcessState(tunnel.From.Site, instant)
		if period.Start == -scenario.Forever {
			continue
		}
		if previous, _ := c.model.GetProcessState(tunnel.From.Site, period.Start-1); previous != history.ProcessStopped {
			continue
		}
		firstDelivery := c.model.FindNextDelivery(tunnel, period.Start)
		if !c.model.Topology.Uplink(tunnel.From).NAT && !c.model.Topology.Uplink(tunnel.To).NAT {
			firstDelivery = min(firstDelivery, period.Start+maxStartTime)
		}
		start = max(start, firstDelivery)
	}
	return start
}
