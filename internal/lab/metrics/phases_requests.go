package metrics

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// computeOpenPhase returns the times from a flow's request to its placement. Their limit is 0, because a path can be measured in advance.
func (a *analysis) computeOpenPhase() Phase {
	var opens []completion
	for index := range a.Flows {
		flow := &a.Flows[index]
		placement := flow.FindPlacement()
		if placement == nil || !a.isDecisionCounted(flow, placement) {
			continue
		}
		open := completion{Interval: history.Interval{Start: flow.RequestTime, End: placement.Time}, site: flow.Source}
		tunnels, tunnelCount := underlay.SplitPath(placement.Path.Site, placement.Path.Reverse(flow.Source))
		_, arrivalTime := a.FindLastDelivery(tunnels[tunnelCount-1], flow.RequestTime)
		open.addTrait(TraitUnmeasured, arrivalTime < flow.RequestTime-mesh.MaxRoundTripAge)
		open.addTrait(TraitFault, a.isFaultActive(flow.Source, flow.RequestTime) || a.isFaultActive(placement.Path.Site, flow.RequestTime))
		opens = append(opens, open)
	}
	phase, _ := a.summarizeEnds("flow opened", UnitRequests, opens)
	return phase
}

// isFaultActive reports whether a fault acts on the region of site at instant.
func (a *analysis) isFaultActive(site mesh.SiteID, instant time.Duration) bool {
	for index := range a.Activations {
		if a.Activations[index].Contains(instant) && slices.Contains(a.faultRegions[index], a.Topology.Site(site).Region) {
			return true
		}
	}
	return false
}

// computeEditPhases returns the spread of the median and of the slowest acknowledged edit, by their last gateways, and all replies.
func (a *analysis) computeEditPhases() []Phase {
	type spread struct {
		edit     history.SiteEdit
		lastTime time.Duration
	}
	var spreads []spread
	var replies []completion
	for _, edit := range a.History.ListEdits() {
		if edit.Outcome != history.EditAcknowledged {
			continue
		}
		reply := completion{Interval: history.Interval{Start: edit.RequestTime, End: edit.ReplyTime}, site: edit.Site}
		reply.limit, _ = a.computeCommitFloor(edit)
		reply.addTrait(TraitFault, a.isFaultActive(edit.Site, edit.RequestTime))
		replies = append(replies, reply)
		if applications := a.listApplications(edit); len(applications) > 0 {
			spreads = append(spreads, spread{edit, slices.MaxFunc(applications, compareCompletions).Length()})
		}
	}
	var phases []Phase
	slices.SortStableFunc(spreads, func(a, b spread) int { return cmp.Compare(a.lastTime, b.lastTime) })
	if len(spreads) > 1 {
		phases = append(phases, a.computeSpreadPhase("median edit applied", GetPercentile(spreads, 50).edit))
	}
	if len(spreads) > 0 {
		phases = append(phases, a.computeSpreadPhase("slowest edit applied", GetPercentile(spreads, 100).edit))
	}
	replyPhase, _ := a.summarizeEnds("edit acknowledged", UnitRequests, replies)
	return append(phases, replyPhase)
}

// listApplications returns when each gateway applied edit, among those that ran from its request until then.
func (a *analysis) listApplications(edit history.SiteEdit) (applications []completion) {
	for _, site := range a.History.ListSiteIDs() {
		applyTime := a.findApplyTime(site, edit.Version)
		if state, period := a.GetProcessState(site, edit.RequestTime); state == history.ProcessRunning && applyTime < min(period.End, scenario.Forever) {
			applications = append(applications, completion{Interval: history.Interval{Start: edit.RequestTime, End: applyTime}, site: site})
		}
	}
	return applications
}

// computeSpreadPhase has the limit of the way to the leader, one round trip to a quorum, and the way from the leader to the gateway.
func (a *analysis) computeSpreadPhase(name string, edit history.SiteEdit) Phase {
	applications := a.listApplications(edit)
	leader, siteTime, quorumTime, isKnown := a.findCommitRoundTrips(edit)
	for index := range applications {
		application := &applications[index]
		application.addTrait(TraitFault, a.isFaultActive(application.site, edit.RequestTime))
		if !isKnown {
			continue
		}
		if roundTripTime := a.findBestRoundTrip(leader, application.site, edit.RequestTime); roundTripTime != scenario.Forever {
			application.limit = siteTime/2 + quorumTime + roundTripTime/2
		}
	}
	return a.summarizeGatewayPhase(name, applications, false)
}
