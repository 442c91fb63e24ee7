package metrics

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// meteredExitPeriod is how long after a repair the flows on metered uplinks are followed.
const meteredExitPeriod = time.Minute

// MeteredExit describes the flows that, when an event ended, used more metered uplinks than their best path.
// A flow that ends before it leaves them, and within ObservedSeconds, is not counted.
type MeteredExit struct {
	ObservedSeconds float64      `json:"observed_s"`   // meteredExitPeriod, unless the run ends earlier
	ExitMs          Distribution `json:"exit_ms"`      // of the flows that left
	Remaining       int          `json:"remaining"`    // the flows that had not left
	ExitPercent     float64      `json:"exit_percent"` // the flows that left, as a share of both groups
}

func (a *analysis) measureMeteredExit(repairTime time.Duration) MeteredExit {
	observed := history.Interval{Start: repairTime, End: min(repairTime+meteredExitPeriod, a.window.End)}
	snapshot := a.GetUnloadedSnapshot(repairTime)
	result := MeteredExit{ObservedSeconds: observed.Length().Seconds()}
	var exitTimes []float64
	for index := range a.flows {
		flow := &a.flows[index]
		if !flow.counted.Contains(repairTime) {
			continue
		}
		state := flow.GetState(repairTime)
		if state.Phase != history.PhaseRouted || a.countMeteredUplinks(flow.Source, state.Owner.Path) == 0 {
			continue
		}
		flowPolicy, _ := a.GetPolicy(flow.Policy, repairTime)
		best := a.findBestPath(snapshot, flow.Source, flowPolicy, state.Owner.Path.Site)
		if !best.exists() {
			continue
		}
		switch exitTime, hasLeft := a.findMeteredExit(flow, observed, a.countMeteredUplinks(flow.Source, best.Path)); {
		case hasLeft && exitTime > repairTime:
			exitTimes = append(exitTimes, units.ToMilliseconds(exitTime-repairTime))
		case !hasLeft && flow.counted.End >= observed.End:
			result.Remaining++
		}
	}
	if len(exitTimes)+result.Remaining == 0 {
		return MeteredExit{}
	}
	result.ExitMs = NewDistribution(exitTimes)
	result.ExitPercent = roundToThousandths(computePercent(len(exitTimes), len(exitTimes)+result.Remaining))
	return result
}

// MeteredUse compares the use of metered uplinks when an event ended with that ObservedSeconds later, new flows included.
type MeteredUse struct {
	ObservedSeconds  float64       `json:"observed_s"` // meteredExitPeriod, unless the run ends earlier
	AtRepair         MeteredCounts `json:"at_repair"`
	Remaining        MeteredCounts `json:"remaining"`
	RemainingPercent float64       `json:"remaining_percent"` // of AtRepair, flows and copies together
}

// MeteredCounts counts the flows that use metered uplinks at one instant.
type MeteredCounts struct {
	Flows  int `json:"flows"`  // whose first path has more metered uplinks than their best path
	Copies int `json:"copies"` // that send copies on a metered uplink
}

func (a *analysis) measureMeteredUse(repairTime time.Duration) MeteredUse {
	endTime := min(repairTime+meteredExitPeriod, a.window.End)
	initial := a.countMeteredFlows(repairTime)
	if initial == (MeteredCounts{}) {
		return MeteredUse{}
	}
	remaining := a.countMeteredFlows(endTime - 1)
	return MeteredUse{
		ObservedSeconds: (endTime - repairTime).Seconds(), AtRepair: initial, Remaining: remaining,
		RemainingPercent: roundToThousandths(computePercent(remaining.Flows+remaining.Copies, initial.Flows+initial.Copies)),
	}
}

func (a *analysis) countMeteredFlows(instant time.Duration) (counts MeteredCounts) {
	snapshot := a.GetUnloadedSnapshot(instant)
	for index := range a.flows {
		flow := &a.flows[index]
		state := flow.GetState(instant)
		if state.Phase != history.PhaseRouted {
			continue
		}
		if state.Owner.Second.IsActive() && a.countMeteredUplinks(flow.Source, state.Owner.Second.Path) > 0 {
			counts.Copies++
		}
		meteredCount := a.countMeteredUplinks(flow.Source, state.Owner.Path)
		if meteredCount == 0 {
			continue
		}
		flowPolicy, _ := a.GetPolicy(flow.Policy, instant)
		best := a.findBestPath(snapshot, flow.Source, flowPolicy, state.Owner.Path.Site)
		if best.exists() && meteredCount > a.countMeteredUplinks(flow.Source, best.Path) {
			counts.Flows++
		}
	}
	return counts
}

// findMeteredExit returns the start of the flow's first state that overlaps observed and has at most maxCount metered uplinks.
func (a *analysis) findMeteredExit(flow *evaluatedFlow, observed history.Interval, maxCount int) (time.Duration, bool) {
	for interval, state := range flow.States() {
		if interval.Overlaps(observed) && state.Phase == history.PhaseRouted && a.countMeteredUplinks(flow.Source, state.Owner.Path) <= maxCount {
			return interval.Start, true
		}
	}
	return 0, false
}

// measureReconnection returns, for each peer that a killed site heard just before the kill and that ran throughout
// downtime, the time from the restart until that peer received a packet from the site, or until the end of the run.
func (a *analysis) measureReconnection(sites []mesh.SiteID, downtime history.Interval) Distribution {
	var times []float64
	for _, site := range sites {
		for _, peer := range a.ListSenders(site, history.Interval{Start: downtime.Start - history.MaxDeliveryGap, End: downtime.Start}) {
			if state, period := a.GetProcessState(peer, downtime.Start); state != history.ProcessRunning || period.End <= downtime.End {
				continue
			}
			contactTime := a.window.End
			for _, period := range a.ListDeliveries(site, peer) {
				if period.End-period.MinDelay >= downtime.End {
					contactTime = min(contactTime, max(period.Start, downtime.End))
				}
			}
			times = append(times, units.ToMilliseconds(contactTime-downtime.End))
		}
	}
	return NewDistribution(times)
}
