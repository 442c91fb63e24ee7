package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkMeasurementAge checks P4 on every decision of the flow's source.
func (c *checker) checkMeasurementAge(flow *history.FlowLog) {
	for _, event := range flow.Events {
		var problem string
		switch {
		case event.Kind == history.FlowPlaced || event.Kind == history.FlowMoved:
			problem = c.findDecisionProblem(flow, event)
			if problem != "" {
				problem = fmt.Sprintf("%s on [%s] with reason %v and a stated measurement age of %v, %s",
					event.Kind, c.model.FormatPath(flow.Source, event.Path), event.Reason, event.MeasurementAge, problem)
			}
		case event.Kind == history.FlowRemoved && event.Site == flow.Source && event.Time < flow.Lifetime.End &&
			c.model.IsRunning(flow.Source, event.Time):
			problem = fmt.Sprintf("dropped by its gateway before its planned end at %v", flow.EndTime)
		default:
			continue
		}
		c.MeasurementAge.Checked++
		if problem != "" {
			c.addFlowViolation(&c.MeasurementAge, event.Time, event.Site, flow, problem)
		}
	}
}

// findDecisionProblem returns why a decision breaks P4, or "" if it does not.
func (c *checker) findDecisionProblem(flow *history.FlowLog, event history.SiteFlowEvent) string {
	if event.MeasurementAge > mesh.MaxMeasurementAge {
		return fmt.Sprintf("which exceeds %v", mesh.MaxMeasurementAge)
	}
	window := c.getEffectWindow(flow, event)
	if event.Reason == mesh.ReasonDefaultPath {
		if preferred, found := c.findPreferredDefaultPath(flow, event.Path, window); found {
			return fmt.Sprintf("but default_path prefers [%s], which was alive", c.model.FormatPath(flow.Source, preferred))
		}
		return ""
	}
	maxArrivalAge := event.MeasurementAge + c.model.History.Run.ObservationDelay
	if event.Kind == history.FlowMoved {
		// A move states the age at its decision, and is reported once the binding has been in flight.
		maxArrivalAge += maxDetectionTime
		window.Start = min(window.Start, c.findLatestDecisionTime(flow, event))
	}
	return c.findDeliveryProblem(flow.Source, event.Path, window, maxArrivalAge)
}

// checkSecondPathAge checks P4 on every choice of a second path. A decision states no separate age for it.
func (c *checker) checkSecondPathAge(flow *history.FlowLog) {
	for _, decision := range listDecisions(flow) {
		if !decision.IsAdded(decision.ToSecond) {
			continue
		}
		c.MeasurementAge.Checked++
		window := c.getEffectWindow(flow, decision.SiteFlowEvent)
		if decision.Kind != history.FlowPlaced {
			window.Start = min(window.Start, c.findLatestDecisionTime(flow, decision.SiteFlowEvent))
		}
		if problem := c.findDeliveryProblem(flow.Source, decision.ToSecond, window, mesh.MaxMeasurementAge); problem != "" {
			c.addFlowViolation(&c.MeasurementAge, decision.Time, flow.Source, flow,
				fmt.Sprintf("got the second path [%s], %s", c.model.FormatPath(flow.Source, decision.ToSecond), problem))
		}
	}
}

// findDeliveryProblem returns why source had no measurement of path during window that
// was fresh and had arrived within maxArrivalAge, or "" if it may have had one.
func (c *checker) findDeliveryProblem(source mesh.SiteID, path mesh.Path, window history.Interval, maxArrivalAge time.Duration) string {
	tunnels, tunnelCount := underlay.SplitPath(path.Site, path.Reverse(source))
	for _, tunnel := range tunnels[:tunnelCount] {
		sendTime, arrivalTime := c.model.FindLastDelivery(tunnel, window.End-1)
		receiver := c.model.Topology.Site(tunnel.To.Site).Name
		switch {
		case arrivalTime == -scenario.Forever:
			return fmt.Sprintf("but the path never delivered a packet to %s", receiver)
		case window.Start-sendTime > mesh.MaxMeasurementAge:
			return fmt.Sprintf("but the newest packet that the path delivered to %s was sent %v earlier", receiver, window.Start-sendTime)
		case window.Start-arrivalTime > maxArrivalAge:
			return fmt.Sprintf("but the path last delivered a packet to %s %v earlier", receiver, window.Start-arrivalTime)
		}
	}
	return ""
}

// findLatestDecisionTime returns a time by which the source had decided on move. That is the start of its
// latest pause if the destination made the move before the pause ended, because the acknowledgement then had to wait.
func (c *checker) findLatestDecisionTime(flow *history.FlowLog, move history.SiteFlowEvent) time.Duration {
	_, uptime := c.model.GetProcessState(flow.Source, move.Time)
	if uptime.Start == -scenario.Forever {
		return move.Time
	}
	state, pause := c.model.GetProcessState(flow.Source, uptime.Start-1)
	isBinding := func(event history.SiteFlowEvent) bool {
		return event.Site == move.Path.Site && event.HasPath() && event.GetBinding().Path == move.Path &&
			event.Time >= pause.Start-maxDetectionTime && event.Time < pause.End
	}
	if state == history.ProcessPaused && move.Time-pause.End <= maxDetectionTime && slices.ContainsFunc(flow.Events, isBinding) {
		return pause.Start
	}
	return move.Time
}

// findUncheckedDefaultProblem returns why site must not start a flow on an unchecked path during window, or "" if it may.
func (c *checker) findUncheckedDefaultProblem(site mesh.SiteID, reason mesh.Reason, window history.Interval) string {
	silence := history.Interval{Start: window.End - mesh.MaxMeasurementAge, End: window.Start - c.model.History.Run.ObservationDelay}
	_, uptime := c.model.GetProcessState(site, c.getEarliestTime(site, window.End)-1)
	switch senders := c.model.ListSenders(site, silence); {
	case reason != mesh.ReasonDefaultPath:
		return fmt.Sprintf("with reason %v", reason)
	case uptime.Start > silence.Start && c.model.IsRunning(site, uptime.Start):
		return fmt.Sprintf("the gateway had run for only %v", window.End-1-uptime.Start)
	case len(senders) > 0:
		return fmt.Sprintf("the gateway had heard %s within %v", c.model.Topology.Site(senders[0]).Name, mesh.MaxMeasurementAge)
	}
	return ""
}

// findPreferredDefaultPath returns a path that default_path orders before chosen and that must have
// answered a probe no later: it is direct, has no NAT, no loss and at most the latency of chosen.
func (c *checker) findPreferredDefaultPath(flow *history.FlowLog, chosen mesh.Path, window history.Interval) (mesh.Path, bool) {
	flowPolicy, _ := c.model.GetPolicy(flow.Policy, window.Start)
	initialPolicy, _ := c.model.GetPolicy(flow.Policy, 0)
	chosenQuality := c.model.MeasureRoute(groundtruth.NewSymmetricRoute(flow.Source, chosen), window.Start)
	if !slices.Equal(flowPolicy.DefaultPath, initialPolicy.DefaultPath) {
		return mesh.Path{}, false // the gateway may not have applied the edit of default_path yet
	}
	getRank := func(uplink scenario.UplinkID) int {
		return slices.Index(flowPolicy.DefaultPath, c.model.Topology.GetCarrier(uplink).Transport)
	}
	getEnds := func(path mesh.Path) (local, remote scenario.UplinkID) {
		return scenario.UplinkID{Site: flow.Source, Index: path.Local}, scenario.UplinkID{Site: path.Site, Index: path.Remote}
	}
	answersFirst := func(quality underlay.Quality) bool {
		return quality.RoundTripDelivery() == 1 && quality.Latency() <= chosenQuality.Latency()
	}
	chosenLocal, chosenRemote := getEnds(chosen)
	window.Start -= maxDetectionTime
	for path := range c.model.GetUnloadedSnapshot(window.Start).Paths(flow.Source, chosen.Site, flowPolicy) {
		if path.IsRelayed() {
			break
		}
		local, remote := getEnds(path)
		if max(getRank(local), getRank(remote)) < min(getRank(chosenLocal), getRank(chosenRemote)) &&
			!c.model.Topology.Uplink(local).NAT && !c.model.Topology.Uplink(remote).NAT &&
			c.holdsThroughout(groundtruth.NewSymmetricRoute(flow.Source, path), window, answersFirst) {
			return path, true
		}
	}
	return mesh.Path{}, false
}

// holdsThroughout reports whether route satisfies a monotonic predicate during all of a non-empty interval.
func (c *checker) holdsThroughout(route groundtruth.Route, interval history.Interval, predicate func(underlay.Quality) bool) bool {
	spans := groundtruth.Trace(c.model, route, interval, predicate)
	return len(spans) == 1 && spans[0].Class
}
