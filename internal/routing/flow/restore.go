package flow

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// After a reboot, a client opens its tuples again. The remote site may still hold such a flow, and placing it on
// another path would be a change (P5), or at another site a reset. So the flow waits for a query by its tuple.
//
// A site that the flow has left may hold it too, if the close was lost. So unless every site of a service
// could answer, taking the holder's paths may be a change, and needs all that a decision needs.

const (
	// maxQueryTime bounds the wait for a site that has a live path, and still does not answer.
	maxQueryTime = 30 * time.Second
	// answerTimeout covers a handshake and a query, or the interval between two probes. A site may have been reachable for that
	// long after its last sign of life, so its failover delay begins only then.
	answerTimeout = time.Second
	// siteSearchTime is the least wait after the gateway has caught up, because nothing searches for metered and relayed paths before.
	siteSearchTime = 700 * time.Millisecond
	// holderTestTimeout is how long a flow waits for a round trip on the paths that a site holds it on. P5 calls that silence a failure.
	holderTestTimeout = 1300 * time.Millisecond
	// minRestartingPause is the shortest pause of the gateway that restarts those waits. A busy one has shorter stalls all the time.
	minRestartingPause = 250 * time.Millisecond
)

// HandlePause reports that the gateway did not run for duration until endTime. No site counts as silent for that time.
func (t *Table) HandlePause(endTime mesh.Time, duration time.Duration) {
	if duration >= minRestartingPause {
		t.resumeTime = endTime
	}
}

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
	mustWait := decision.Reason == mesh.ReasonPending
	if t.setHolder(now, flow, getGroup(group)) {
		mustWait = false
		t.watchHolder(now, flow.pending.key.holder)
	}
	for _, site := range sites {
		mustWait = t.awaitsSite(now, site, flow, decision) || mustWait
	}
	if mustWait {
		return true
	}
	needsNewDecision := t.assumeSilentMember(now, flow, sites, decision.Path.Site)
	t.groups.EndQuery(now, key)
	flow.pending.mayBeHeld = len(sites) > 0 || flow.pending.key.holder != nil
	return flow.pending.isQuerying || needsNewDecision
}

// watchHolder tests the paths of holder while its flows wait for other sites. It begins so long before their round trips
// expire that the flows need no further holderTestTimeout if the paths fail meanwhile.
func (t *Table) watchHolder(now mesh.Time, holder *Group) {
	if t.getRoundTripAge(now, holder) < mesh.MaxRoundTripAge-holderTestTimeout {
		holder.testTime = now
		return
	}
	for path := range holder.Paths.ListFlowPaths() {
		t.options.Selector.RequestRoundTrip(now, path)
	}
}

// assumeSilentMember keeps a flow without a holder at the cluster of one of silentSites, if another member is live.
// That gateway may hold the flow, and its site is still reachable, so another site would reset the connection for no reason.
// Among several such clusters, that of the selector's chosen gateway is the likeliest.
func (t *Table) assumeSilentMember(now mesh.Time, flow *Flow, silentSites []mesh.SiteID, chosen mesh.SiteID) (isAssumed bool) {
	index := slices.IndexFunc(silentSites, func(site mesh.SiteID) bool {
		return slices.ContainsFunc(t.config.ListGateways(site), func(member mesh.SiteID) bool { return member != site && t.isSiteLive(now, member) })
	})
	isChosen := func(site mesh.SiteID) bool { return t.config.IsSameSite(site, chosen) }
	if index < 0 || slices.ContainsFunc(silentSites, isChosen) || flow.pending.key.class.FormerSite != 0 {
		return false
	}
	flow.pending.key.class.FormerSite = silentSites[index]
	t.pending.addFlow(flow)
	return true
}

// awaitsSite reports whether flow waits for the answer of site: while that has a live path
// or, for a service, until it has been silent for the failover delay.
func (t *Table) awaitsSite(now mesh.Time, site mesh.SiteID, flow *Flow, decision mesh.Decision) bool {
	service := t.config.Service(flow.pending.key.class.Destination.Service)
	if service == nil || decision.Reason == mesh.ReasonDefaultPath && !t.isSiteLive(now, decision.Path.Site) {
		return t.isSiteLive(now, site)
	}
	if t.firstQueryTimes[site] == 0 {
		t.firstQueryTimes[site] = now
	}
	silenceTime := max(t.firstQueryTimes[site], t.options.Selector.GetLastRoundTripTime(site), t.groups.GetAnswerTime(site), t.resumeTime)
	// A new tuple looks the same as a forgotten one, and must avoid a silent site. So a longer failover delay does not apply (bug 78).
	timeout := answerTimeout + min(service.FailoverDelay, mesh.MaxFailoverTime)
	if now.Sub(silenceTime) >= timeout && now.Sub(t.catchUpTime) >= siteSearchTime && !t.isCatchingUp {
		return false
	}
	if !t.isSiteLive(now, site) {
		t.contacts.searchSite(now, site, silenceTime)
	}
	return true
}

// handleAnswer takes the end of a query. group is nil unless a site has named one.
func (t *Table) handleAnswer(now mesh.Time, answer *pathgroup.Answer, group *Group) {
	switch flow := t.pending.byTuple[TupleKey(answer.Key)]; {
	case flow == nil || !flow.pending.isQuerying:
	case t.setHolder(now, flow, group) && !answer.IsIncomplete && !answer.IsUnconfirmed && (!answer.HasLostState || group.Destination.Service == 0):
		t.addArrival(now, arrival{kind: arrivalAnswer, flow: flow, group: group})
	default:
		flow.pending.isQuerying, flow.pending.mayBeHeld = false, answer.IsIncomplete || flow.pending.key.holder != nil
		t.pending.hasBacklog, t.deadline = true, now
	}
}

// setHolder reports whether group, which may be nil, is an owned one of an earlier process, and then notes that a site holds flow in it.
func (t *Table) setHolder(now mesh.Time, flow *Flow, group *Group) bool {
	if group == nil || !group.IsOwned || !group.isRestored {
		return false
	}
	if flow.pending.key.holder != group {
		flow.pending.key.holder, flow.pending.key.class.FormerSite = group, group.Site()
		group.testTime, group.liveTime = cmp.Or(group.testTime, now), now
		t.pending.addFlow(flow)
	}
	return true
}

// updateLiveTime returns when the site of holder last had a live path that its policy permits, or 0 if holder is nil.
func (t *Table) updateLiveTime(now mesh.Time, holder *Group) mesh.Time {
	if holder == nil {
		return 0
	} else if t.options.Selector.HasPermittedPath(holder.Site(), holder.Policy) {
		holder.liveTime = now
	}
	return holder.liveTime
}

// confirmHolder reports whether a decision at now may put a flow in group. If not, mustWait means that it may soon.
func (t *Table) confirmHolder(now mesh.Time, group *Group) (isConfirmed, mustWait bool) {
	if t.isCatchingUp {
		group.testTime = now
		return false, true
	}
	err := t.groups.ConfirmAdoption(now, group.Group)
	if errors.Is(err, pathgroup.ErrNotPermitted) { // An edit is no failure, so the flow must stay for its dwell time (P5).
		err = t.groups.TestPaths(now, group.Group)
	}
	if err == nil {
		group.testTime = now
	}
	return err == nil, errors.Is(err, pathgroup.ErrNoRoundTrip) && now.Sub(max(group.testTime, t.catchUpTime, t.resumeTime)) < holderTestTimeout
}

// getRoundTripAge returns the age of the oldest of the last round trips on the paths of group.
func (t *Table) getRoundTripAge(now mesh.Time, group *Group) (age time.Duration) {
	for path := range group.Paths.ListFlowPaths() {
		age = max(age, now.Sub(t.options.Selector.GetEvidence(now, path).RoundTripTime))
	}
	return age
}

// restoreFlow puts a pending flow in the group that the remote site holds it in. That is no decision, so it needs no measurement.
func (t *Table) restoreFlow(now mesh.Time, flow *Flow, group *Group) {
	if flow.pending == nil {
		return
	}
	flow.pending.isQuerying, flow.pending.key.holder, t.pending.hasBacklog = false, nil, true
	if !group.IsClosed() && t.findActiveDenial(flow) == nil {
		flow.pending.key.urgency = mesh.Urgent
		t.completeOpen(now, flow, group.Group, Event{Kind: EventDecided, IsRestored: true}, 0)
	} else {
		t.pending.addFlow(flow)
	}
}
