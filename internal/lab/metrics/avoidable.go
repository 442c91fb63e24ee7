package metrics

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// avoidability states whether a gateway could have prevented a breach.
type avoidability uint8

const (
	unavoidable avoidability = iota
	avoidable
	// The two waits would be avoidable, but a promise demands them.
	failoverWait // for the failover_delay of a service whose other sites could meet the SLA
	quorumWait   // of a gateway that lost its disk, for a quorum that it cannot reach
)

// availability describes the permitted paths to one or more sites, with empty queues.
type availability struct {
	delivers, meetsSLA bool
}

type availabilityKey struct {
	source, destination mesh.SiteID
	policy              *policy.Policy
	pathEpoch           groundtruth.Epoch
}

// addBreach appends next, split where its avoidability changes.
func (e flowEvaluator) addBreach(flow *evaluatedFlow, state history.FlowState, next breach) {
	firstIndex := len(flow.breaches)
	for remainder := range e.SplitByEpoch(next.Interval) {
		for !remainder.IsEmpty() {
			var changeTime time.Duration
			next.avoidability, next.isReachable, changeTime = e.classifyBreach(flow, state, remainder.Start)
			next.Interval = history.Interval{Start: remainder.Start, End: min(remainder.End, changeTime)}
			if last := len(flow.breaches) - 1; last >= firstIndex &&
				flow.breaches[last].avoidability == next.avoidability && flow.breaches[last].isReachable == next.isReachable {
				flow.breaches[last].End = next.End
			} else {
				flow.breaches = append(flow.breaches, next)
			}
			remainder.Start = next.End
		}
	}
}

// classifyBreach judges a flow that is out of SLA at instant. The result holds until changeTime or the end of the epoch.
func (e flowEvaluator) classifyBreach(
	flow *evaluatedFlow, state history.FlowState, instant time.Duration,
) (result avoidability, isReachable bool, changeTime time.Duration) {
	anySite := e.findAlternatives(flow, instant, func(mesh.SiteID) bool { return true })
	if !anySite.meetsSLA {
		return unavoidable, anySite.delivers, scenario.Forever
	}
	if state.Phase != history.PhaseRouted {
		isWaiting, changeTime := e.IsWaitingForQuorum(flow.Source, instant)
		if isWaiting {
			return quorumWait, true, changeTime
		}
		return avoidable, true, changeTime
	}
	// Another site of a service counts if it could meet the SLA when the source chose a site that could not.
	chosenSite := state.Owner.Path.Site
	didChoiceMeetSLA := e.getSiteAvailability(flow, chosenSite, state.SiteChoiceTime).meetsSLA
	pinned := e.findAlternatives(flow, instant, func(site mesh.SiteID) bool {
		return e.Topology.IsSameSite(site, chosenSite) || !didChoiceMeetSLA && e.getAvailability(flow, site, state.SiteChoiceTime).meetsSLA
	})
	switch {
	case pinned.meetsSLA || flow.Destination.Service == 0:
		return avoidable, true, scenario.Forever
	case e.getSiteAvailability(flow, chosenSite, instant).delivers:
		return unavoidable, true, scenario.Forever
	}
	if failoverTime := e.findFailoverTime(flow, chosenSite, instant); instant < failoverTime {
		return failoverWait, true, failoverTime
	}
	return avoidable, true, scenario.Forever
}

// findFailoverTime returns when no path will have delivered to site for the failover_delay of
// the flow's service. That is at most instant if the delay has passed. No path delivers at instant.
func (e flowEvaluator) findFailoverTime(flow *evaluatedFlow, site mesh.SiteID, instant time.Duration) time.Duration {
	delay := e.Topology.Service(flow.Destination.Service).FailoverDelay
	deliveryEnd := instant - delay
	for part := range e.SplitByEpoch(history.Interval{Start: instant - delay, End: instant}) {
		if e.getSiteAvailability(flow, site, part.Start).delivers {
			deliveryEnd = part.End
		}
	}
	return deliveryEnd + delay
}

// findAlternatives describes the paths, at instant, to those of the flow's destination sites that isIncluded accepts.
func (e flowEvaluator) findAlternatives(flow *evaluatedFlow, instant time.Duration, isIncluded func(mesh.SiteID) bool) availability {
	var result availability
	for _, site := range e.ListDestinationSites(flow.Destination) {
		if !isIncluded(site) {
			continue
		}
		available := e.getAvailability(flow, site, instant)
		result = availability{delivers: result.delivers || available.delivers, meetsSLA: available.meetsSLA}
		if result.meetsSLA {
			break
		}
	}
	return result
}

// getSiteAvailability is getAvailability for all gateways of the site that has the one with id.
func (e flowEvaluator) getSiteAvailability(flow *evaluatedFlow, id mesh.SiteID, instant time.Duration) availability {
	return e.findAlternatives(flow, instant, func(site mesh.SiteID) bool { return e.Topology.IsSameSite(site, id) })
}

func (e flowEvaluator) getAvailability(flow *evaluatedFlow, site mesh.SiteID, instant time.Duration) availability {
	if !e.IsRunning(site, instant) {
		return availability{}
	}
	flowPolicy, _ := e.GetPolicy(flow.Policy, instant)
	key := availabilityKey{source: flow.Source, destination: site, policy: flowPolicy, pathEpoch: e.GetPathEpoch(instant)}
	result, isCached := e.availabilities[key]
	if isCached {
		return result
	}
	for _, quality := range e.GetUnloadedSnapshot(instant).Paths(flow.Source, site, flowPolicy) {
		result.meetsSLA = classifyQuality(flowPolicy.SLA, quality) == causeNone
		result.delivers = result.delivers || result.meetsSLA || groundtruth.Delivers(quality)
		if result.meetsSLA {
			break
		}
	}
	e.availabilities[key] = result
	return result
}
