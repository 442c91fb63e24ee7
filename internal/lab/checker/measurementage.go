package checker

import (
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkMeasurementAge checks P4 on every path that a decision adds.
func (c *checker) checkMeasurementAge(flow *flowLog) {
	for _, event := range flow.pathEvents {
		for _, path := range [...]mesh.Path{event.To, event.ToSecond} {
			if !event.chooses(path) {
				continue
			}
			c.countCheck(&c.MeasurementAge, event.Time)
			if problem := c.findDecisionProblem(flow, event, path); problem != "" {
				c.addFlowViolation(&c.MeasurementAge, event.Time, event.Site, flow, fmt.Sprintf(
					"%s on [%s] with reason %v and a stated measurement age of %v, %s",
					event.Kind, c.model.FormatPath(flow.Source, path), event.Reason, event.MeasurementAge, problem))
			}
		}
	}
}

// checkRetention checks that the source did not drop the flow (P4).
func (c *checker) checkRetention(flow *flowLog) {
	for _, event := range flow.Events {
		if event.Kind == history.FlowRemoved && event.Site == flow.Source && event.Time < flow.Lifetime.End &&
			!c.model.WasStopped(flow.Source, history.NewClosedInterval(event.Time, event.Time)) {
			c.countCheck(&c.MeasurementAge, event.Time)
			c.addFlowViolation(&c.MeasurementAge, event.Time, event.Site, flow,
				fmt.Sprintf("dropped by its gateway before its planned end at %v", flow.EndTime))
		}
	}
}

// findDecisionProblem returns why the choice of path in decision breaks P4, or "" if it does not.
func (c *checker) findDecisionProblem(flow *flowLog, decision pathEvent, path mesh.Path) string {
	window := c.getEffectWindow(flow, decision.SiteFlowEvent)
	if decision.MeasurementAge > mesh.MaxMeasurementAge {
		return fmt.Sprintf("which exceeds %v", mesh.MaxMeasurementAge)
	}
	deliveryProblem := c.findDeliveryProblem(flow.Source, path, window, decision.MeasurementAge+c.getObservationDelay())
	if decision.Reason != mesh.ReasonDefaultPath || path != decision.To {
		return deliveryProblem
	}
	sinceRequest := window
	if startup, hasRestarted := c.model.FindStartup(flow.Source, decision.Time); decision.IsPlacement && hasRestarted {
		sinceRequest.Start = min(window.Start, startup.Start) // The client opens its tuple again at the start.
	}
	if preferred, found := c.findPreferredDefaultPath(flow, path, sinceRequest); found {
		return fmt.Sprintf("but default_path prefers [%s], which was alive", c.model.FormatPath(flow.Source, preferred))
	}
	if decision.isChange() && deliveryProblem != "" {
		return c.findDefaultMoveProblem(flow, decision, window)
	}
	return ""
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
