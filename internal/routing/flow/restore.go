package flow

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// After a reboot, a client opens its tuples again. The remote site may still hold such a flow, and placing it on
// another path would be a change (P5), or at another site a reset. So the flow waits for a query by its tuple.

// maxQueryTime bounds the wait for a site that has a live path, and still does not answer.
const maxQueryTime = 30 * time.Second

// startQuery asks the sites that may hold a pending flow, if there are any.
func (t *Table) startQuery(now mesh.Time, flow *Flow) {
	if flow.tuple.IsZero() || !t.groups.MayHaveForgottenFlows(now) {
		return
	}
	sites := slices.DeleteFunc(slices.Clone(t.config.ListDestinationSites(flow.pending.key.class.Destination)), func(site mesh.SiteID) bool {
		return site == t.options.Site || !t.config.Site(site).IsInstalled() || !t.groups.MayBeForgotten(now, site)
	})
	if len(sites) > 0 {
		flow.pending.isQuerying, flow.pending.key.hasQuery, flow.pending.mayBeHeld = true, true, false
		t.groups.QueryTuple(now, mesh.ConnectionKey(flow.tuple), sites, maxQueryTime)
	}
}

// awaitsAnswer reports whether a flow whose query is running must wait, although the selector has returned decision. If not, it ends the query.
func (t *Table) awaitsAnswer(now mesh.Time, flow *Flow, decision mesh.Decision) bool {
	key := mesh.ConnectionKey(flow.tuple)
	sites, group := t.groups.GetQueryState(now, key)
	if len(sites) == 0 { // Its group waits in Table.arrivals.
		return true
	}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool { return !t.groups.MayBeForgotten(now, site) })
	if group == nil {
		mustWait := decision.Reason == mesh.ReasonPending
		for _, site := range sites {
			mustWait = t.mayAnswer(now, site, flow, decision) || mustWait
		}
		if mustWait {
			return true
		}
	}
	t.groups.EndQuery(now, key)
	flow.pending.mayBeHeld = len(sites) > 0
	return flow.pending.isQuerying
}

// mayAnswer reports whether site is live, or is a site of the service of flow that has not yet been silent for its failover delay.
func (t *Table) mayAnswer(now mesh.Time, site mesh.SiteID, flow *Flow, decision mesh.Decision) bool {
	if t.isSiteLive(now, site) {
		delete(t.silenceTimes, site)
		return true
	}
	if t.isCatchingUp { // Nothing searches for the site yet.
		t.silenceTimes[site] = now
	} else if t.silenceTimes[site] == 0 {
		t.silenceTimes[site] = max(flow.decisionTime, now.Add(-mesh.MaxRoundTripAge))
	}
	service, silenceTime := t.config.Service(flow.pending.key.class.Destination.Service), t.silenceTimes[site]
	isIsolated := decision.Reason == mesh.ReasonDefaultPath && !t.isSiteLive(now, decision.Path.Site)
	if service == nil || isIsolated || now.Sub(silenceTime) >= service.FailoverDelay {
		return false
	}
	t.searchSite(now, site, silenceTime)
	return true
}

// handleAnswer takes the end of a query. group is nil unless a site has named one.
func (t *Table) handleAnswer(now mesh.Time, answer *pathgroup.Answer, group *Group) {
	if !answer.IsIncomplete && len(t.silenceTimes) > 0 {
		maps.DeleteFunc(t.silenceTimes, func(site mesh.SiteID, _ mesh.Time) bool { return t.isSiteLive(now, site) })
	}
	switch flow := t.pending.byTuple[TupleKey(answer.Key)]; {
	case flow == nil || !flow.pending.isQuerying:
	case group != nil && group.IsOwned && group.isRestored:
		t.addArrival(now, arrival{kind: arrivalAnswer, flow: flow, group: group})
	default:
		flow.pending.isQuerying, flow.pending.mayBeHeld = false, answer.IsIncomplete
		t.pending.hasBacklog, t.deadline = true, now
	}
}

// restoreFlow puts a pending flow in the group that the remote site holds it in. That is no decision, so it needs no measurement.
func (t *Table) restoreFlow(now mesh.Time, flow *Flow, group *Group) {
	if flow.pending == nil {
		return
	}
	flow.pending.isQuerying, t.pending.hasBacklog = false, true
	if !group.IsClosed() && t.findActiveDenial(flow) == nil {
		flow.pending.key.urgency = mesh.Urgent
		t.completeOpen(now, flow, group.Group, Event{Kind: EventDecided, IsRestored: true}, 0)
	}
}
