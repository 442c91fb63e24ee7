package metrics

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The round trips within which the first flow to a new peer should be decided, apart from a constant.
const (
	newPeerRoundTrips    = 2
	newNATPeerRoundTrips = 4
)

// Decisions describes the time from a flow's request to its placement.
type Decisions struct {
	DecisionMs Distribution     `json:"decision_ms"`
	NewPeer    NewPeerDecisions `json:"new_peer"`
	NewNATPeer NewPeerDecisions `json:"new_peer_behind_nat"` // both ends of the chosen path are behind NAT
}

// NewPeerDecisions describes the placements of flows between two sites that had exchanged no packet and no flow.
type NewPeerDecisions struct {
	DecisionMs Distribution `json:"decision_ms"`
	RoundTrips Distribution `json:"round_trips"` // the decision time over the true round-trip time of the chosen path
	ExcessMs   Distribution `json:"excess_ms"`   // the decision time minus 2 round trips, or minus 4 behind NAT
}

type firstDecision struct {
	decisionTime, roundTripTime time.Duration
}

// sitePair is an unordered pair of sites.
type sitePair uint64

func newSitePair(a, b mesh.SiteID) sitePair { return sitePair(min(a, b))<<32 | sitePair(max(a, b)) }

func (a *analysis) computeDecisions() Decisions {
	var decisionTimes []float64
	firstFlows := map[sitePair]*history.FlowLog{}
	for index := range a.Flows {
		flow := &a.Flows[index]
		placement := flow.FindPlacement()
		if placement == nil {
			continue
		}
		if a.isDecisionCounted(flow, placement) {
			decisionTimes = append(decisionTimes, units.ToMilliseconds(placement.Time-flow.RequestTime))
		}
		pair := newSitePair(flow.Source, placement.Path.Site)
		if first := firstFlows[pair]; first == nil || flow.RequestTime < first.RequestTime {
			firstFlows[pair] = flow
		}
	}
	publicDecisions, natDecisions := a.listNewPeerDecisions(firstFlows)
	return Decisions{
		DecisionMs: NewDistribution(decisionTimes),
		NewPeer:    summarizeFirstDecisions(publicDecisions, newPeerRoundTrips),
		NewNATPeer: summarizeFirstDecisions(natDecisions, newNATPeerRoundTrips),
	}
}

// listNewPeerDecisions returns the counted decisions of the firstFlows whose source had received no packet from the destination.
func (a *analysis) listNewPeerDecisions(firstFlows map[sitePair]*history.FlowLog) (publicDecisions, natDecisions []firstDecision) {
	for _, flow := range firstFlows {
		placement := flow.FindPlacement()
		path := placement.Path
		if deliveries := a.ListDeliveries(path.Site, flow.Source); !a.isDecisionCounted(flow, placement) ||
			len(deliveries) > 0 && deliveries[0].Start < flow.RequestTime {
			continue
		}
		decision := firstDecision{
			decisionTime:  placement.Time - flow.RequestTime,
			roundTripTime: max(a.MeasureRoute(groundtruth.NewSymmetricRoute(flow.Source, path), placement.Time).Latency(), time.Microsecond),
		}
		if a.Topology.Site(flow.Source).Uplinks[path.Local].NAT && a.Topology.Site(path.Site).Uplinks[path.Remote].NAT {
			natDecisions = append(natDecisions, decision)
		} else {
			publicDecisions = append(publicDecisions, decision)
		}
	}
	return publicDecisions, natDecisions
}

// isDecisionCounted reports whether the flow was requested after warmup and its source ran until the placement.
func (a *analysis) isDecisionCounted(flow *history.FlowLog, placement *history.FlowEvent) bool {
	state, period := a.GetProcessState(flow.Source, flow.RequestTime)
	return a.window.Contains(flow.RequestTime) && state == history.ProcessRunning && period.Contains(placement.Time)
}

func summarizeFirstDecisions(decisions []firstDecision, allowedRoundTrips time.Duration) NewPeerDecisions {
	var decisionTimes, roundTrips, excessTimes []float64
	for _, decision := range decisions {
		decisionTimes = append(decisionTimes, units.ToMilliseconds(decision.decisionTime))
		roundTrips = append(roundTrips, float64(decision.decisionTime)/float64(decision.roundTripTime))
		excessTimes = append(excessTimes, units.ToMilliseconds(decision.decisionTime-allowedRoundTrips*decision.roundTripTime))
	}
	return NewPeerDecisions{
		DecisionMs: NewDistribution(decisionTimes), RoundTrips: NewDistribution(roundTrips), ExcessMs: NewDistribution(excessTimes),
	}
}
