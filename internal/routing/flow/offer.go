package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A move is an offer until commitMove makes it take effect. The flow keeps its paths meanwhile, and the remote site only stores the
// offer, so an offer can be replaced or withdrawn at no cost. It lets a restarted owner find a commit whose binding was lost.
//
//	Settled ── Move, MoveGroup, OfferMove ────▶ Offered ─ ack, or journal ───▶ Stored ── commitMove ──▶ Committed
//	   ▲ ▲                                         │                             │                          │
//	   │ └───────────── expiry, or a restart of the remote site ─────────────────┘                          │
//	   └───────────── the binding is acknowledged, and the dwell time starts ───────────────────────────────┘
const (
	// offerLifetime is how long an offer outlasts the last decision for it.
	offerLifetime = mesh.MaxRoundTripAge
	// tentativeOfferTimeout replaces it once the flows' paths deliver again, because a restart would carry the offer out.
	tentativeOfferTimeout = 250 * time.Millisecond
	// offerReviewInterval is the least time between two attempts to commit the offers that the guard has refused.
	offerReviewInterval = 25 * time.Millisecond
	// maxFailoverWait is how long an urgent offer waits for the remote site, before the journal stores it instead.
	maxFailoverWait = 150 * time.Millisecond
)

// OfferKind states when an offer may be committed.
type OfferKind uint8

const (
	// OfferNormal waits for the remote site, whose acknowledgement also shows that the offered path still delivers.
	OfferNormal OfferKind = iota
	// OfferTentative is only stored. A later offer of the same paths then needs no round trip.
	OfferTentative
	// OfferUrgent waits for at most maxFailoverWait, because a failover has no time for a round trip.
	OfferUrgent
)

// Offer is a move of the flows of a Group that has not taken effect.
type Offer struct {
	Decision    // the latest for these paths
	IsTentative bool

	startTime      mesh.Time
	expiryTime     mesh.Time
	hasStoredFlows bool // the remote site may have acknowledged the offer for a flow that is still in the group
	isUrgent       bool
	isReplacement  bool // the flows have already waited for another offer
	isSlow         bool // no acknowledgement can return within maxFailoverWait
	isSiteChange   bool // it travels as a binding of its paths, because that site has no binding to attach it to
}

// bindingHoldTime is how long after its last decision an offer of another site cannot be replaced. It is the silence that P5 calls a failure.
const bindingHoldTime = 1100 * time.Millisecond

// isHeld reports whether the peer may be using the paths of o, which may be nil, so that no other offer may replace it.
func (o *Offer) isHeld(now mesh.Time) bool {
	return o != nil && o.isSiteChange && now.Sub(o.Time) < bindingHoldTime
}

// getOffer returns nil unless f is a placed flow with an offer.
func (f *Flow) getOffer() *Offer {
	if f.group == nil {
		return nil
	}
	return f.group.Offer
}

// getRecordSite returns the site that receives the records of f. A site that f is leaving keeps its binding until the commit.
func (f *Flow) getRecordSite() mesh.SiteID {
	if offer := f.getOffer(); offer != nil {
		return offer.Path.Site
	}
	return f.path.Site
}

func (t *Table) getRecordPeer(now mesh.Time, flow *Flow) *peer {
	if offer := flow.group.Offer; offer != nil && offer.isSiteChange {
		return t.getPeer(now, offer.Path.Site)
	}
	return flow.group.peer
}

// getOfferingGroup returns the group of the flows of source that are offered the paths of move, whose decision it adopts.
func (t *Table) getOfferingGroup(now mesh.Time, source *Group, move *move) *Group {
	key, site := source.key, move.Path.Site
	key.offered = getPathPair(&move.Decision.Decision)
	group := t.getGroup(now, key)
	if group.Offer == nil {
		group.Offer = &Offer{IsTentative: true, startTime: now, isSiteChange: site != source.Path.Site}
		group.Offer.isReplacement = source.Offer != nil
	}
	if group.Offer.isUrgent = move.kind == OfferUrgent; group.Offer.isUrgent {
		_, roundTrip, _ := t.router.SelectControlPath(now, site, 0)
		group.Offer.isSlow = roundTrip > maxFailoverWait
	}
	group.Offer.Decision, group.Offer.IsTentative, group.Offer.expiryTime = move.Decision, move.kind == OfferTentative, now.Add(offerLifetime)
	return group
}

// setOffer puts flow in target, which differs from its group in the offer, and tells the sites that are affected.
func (t *Table) setOffer(now mesh.Time, flow *Flow, target *Group) {
	previous, previousPeer := flow.group.Offer, t.getRecordPeer(now, flow)
	t.changeGroup(now, flow, target)
	peer := t.getRecordPeer(now, flow)
	if peer != previousPeer {
		t.journal.recordSiteChange(now, previousPeer.site)
		if previousPeer != target.peer && flow.hasFlag(flagPeerMayKnow) {
			t.enqueueCloseOfID(now, previousPeer, flow.id)
		}
		flow.flags &= ownerFlags
		if peer == target.peer {
			flow.flags |= flagPeerMayKnow
		}
		flow.siteEpoch++
		t.logForeignTuple(now, flow, peer.site)
	}
	switch offer := target.Offer; {
	case previous != nil && previous.isSiteChange, offer != nil && offer.isSiteChange:
		t.enqueueDecision(now, peer, flow, mesh.Urgent)
	case offer != nil:
		t.enqueueRecord(now, peer, flow, mesh.Urgent)
	case previous.IsTentative:
		t.enqueueRecord(now, peer, flow, mesh.Routine)
	default:
		t.enqueueLazily(now, peer, flow)
	}
}

// WithdrawOffer ends the offer of group, which must have one.
func (t *Table) WithdrawOffer(now mesh.Time, group *Group) {
	for flow := range group.Flows() {
		t.withdrawFlow(now, flow)
	}
}

func (t *Table) withdrawFlow(now mesh.Time, flow *Flow) {
	t.setOffer(now, flow, t.getGroup(now, flow.newGroupKey(flow.group.key.paths)))
}

// withdrawOffersOfSite ends the offers that lead to site or away from it.
func (t *Table) withdrawOffersOfSite(now mesh.Time, site mesh.SiteID) {
	for _, group := range t.offeringGroups {
		if group.Path.Site == site || group.Offer.Path.Site == site {
			t.WithdrawOffer(now, group)
		}
	}
}

// reviewOffers commits the offers that the guard permits by now, and withdraws those that have expired.
func (t *Table) reviewOffers(now mesh.Time) {
	t.offerReviewTime = now.Add(offerReviewInterval)
	t.offeringGroups = slices.DeleteFunc(t.offeringGroups, func(group *Group) bool { return group.Len() == 0 })
	for _, group := range t.offeringGroups {
		t.commitStoredFlows(now, group)
		switch offer := group.Offer; {
		case group.Len() == 0:
		case now >= offer.expiryTime, offer.IsTentative && t.hasRecovered(now, group):
			t.WithdrawOffer(now, group)
		case offer.IsTentative: // Its round trip must not expire just before the verdict.
			t.requestRoundTrips(now, group.key.paths, group.key.offered, offer.Time.Add(-mesh.MaxRoundTripAge/2))
		case now.Sub(offer.startTime) >= maxFailoverWait:
			// A path that has died since the decision must show it, so that the selector offers another.
			t.requestRoundTrips(now, group.key.paths, group.key.offered, max(offer.startTime, now.Add(-mesh.MaxRoundTripAge/2)))
		}
	}
}

// hasRecovered reports whether the paths of group deliver, and its offer has not been renewed for tentativeOfferTimeout.
func (t *Table) hasRecovered(now mesh.Time, group *Group) bool {
	if now.Sub(group.Offer.Time) < tentativeOfferTimeout {
		return false
	}
	for path := range group.key.paths.listPathsNotIn(pathPair{}) {
		if t.selector.GetEvidence(now, path).IsMissing {
			return false
		}
	}
	return true
}

// requestRoundTrips tests the paths that next adds to current, unless they have a round trip that began after minTime.
func (t *Table) requestRoundTrips(now mesh.Time, current, next pathPair, minTime mesh.Time) {
	for path := range next.listPathsNotIn(current) {
		if t.selector.GetEvidence(now, path).RoundTripTime <= minTime {
			t.selector.RequestRoundTrip(now, path)
		}
	}
}

// describeOffer returns the evidence at now for the offer of group. ok is false if it is tentative, has expired or waits for the journal.
func (t *Table) describeOffer(now mesh.Time, group *Group) (m transition, ok bool) {
	offer := group.Offer
	if offer.IsTentative || now >= offer.expiryTime {
		return m, false
	}
	m = t.describeMove(now, group, &offer.Decision, offer.isUrgent && !offer.isSiteChange)
	if offer.isSiteChange {
		t.journal.recordSiteChange(now, group.Path.Site)
		return m, t.journal.isDurable(now, group.Path.Site)
	}
	return m, true
}

// mayUseJournal reports whether the flows cannot wait for the remote site to store o.
func (o *Offer) mayUseJournal(now mesh.Time) bool {
	hasWaited := o.isReplacement || o.isSlow || now.Sub(o.startTime) >= maxFailoverWait
	return o.Reason == mesh.ReasonDefaultPath || o.isUrgent && !o.isSiteChange && hasWaited
}

// commitStoredFlows commits the flows of group for which the remote site has stored the offer, up to the budget of this wake-up.
func (t *Table) commitStoredFlows(now mesh.Time, group *Group) {
	offer := group.Offer
	if group.Len() == 0 || !offer.hasStoredFlows && !offer.mayUseJournal(now) {
		return
	}
	m, ok := t.describeOffer(now, group)
	if !ok || !group.permitsAnyFlow(now, &m) {
		return
	}
	offer.hasStoredFlows = false
	for flow := range group.Flows() {
		if !flow.hasFlag(flagPeerHasOffer) && !t.journalOffer(now, flow) {
			continue
		}
		if t.moveBudget <= 0 {
			offer.hasStoredFlows, t.offerReviewTime, t.deadline = true, now, now
			return
		}
		if t.commitMove(now, flow, &m) {
			t.moveBudget--
		} else {
			offer.hasStoredFlows = true
		}
	}
}

// journalOffer reports whether the journal has stored the offer of flow in place of the remote site, and starts that if it may.
func (t *Table) journalOffer(now mesh.Time, flow *Flow) bool {
	offer := flow.group.Offer
	// Like a failing disk, a full entry must not keep flows on a dead path.
	return offer.mayUseJournal(now) && (t.journal.recordMove(now, flow, false) || offer.isUrgent) && t.journal.isDurable(now, flow.path.Site)
}

// commitAcknowledgedFlows commits the offers that the acknowledgement of message has stored. It arrived on path.
func (t *Table) commitAcknowledgedFlows(now mesh.Time, path mesh.Path, message *sentMessage) {
	var group *Group
	var m transition
	var isReady bool
	for _, flow := range message.flows {
		offer := flow.getOffer()
		if offer == nil || !flow.hasFlag(flagPeerHasOffer) {
			continue
		}
		if flow.group != group {
			group = flow.group
			m, isReady = t.describeOffer(now, group)
			if group.key.offered.addsOnly(path, group.key.paths) { // The offer was its own probe.
				m.roundTripTime = max(m.roundTripTime, message.sendTime)
			}
		}
		if !isReady || !t.commitMove(now, flow, &m) {
			offer.hasStoredFlows = true
		}
	}
}

// commitMove makes the offer of flow take effect if m permits it at now. Nothing else changes the paths of a placed flow.
func (t *Table) commitMove(now mesh.Time, flow *Flow, m *transition) bool {
	if m.check(now, flow.dwellEnd) != nil {
		return false
	}
	source, offer := flow.group, flow.group.Offer
	event := Event{Kind: EventMoved, PreviousPath: source.Path, PreviousSecond: source.Second}
	if m.sampleTime != mesh.Never {
		event.Decision.MeasurementAge = now.Sub(m.sampleTime)
	}
	decision := t.stampDecision(now, offer.Decision.Decision)
	if offer.Path == source.Path {
		event.Kind = EventSecondPathChanged
	}
	if source.key.paths.dropsOnlySecond(source.key.offered) { // The flow stays under the version that chose the path that it has.
		decision.Version, decision.Provisional = flow.version, flow.hasFlag(flagProvisional)
	}
	isPathChange := source.key.paths.isPathChange(source.key.offered)
	// A restoration could not presume a move within the dwell time, and must not presume an earlier one.
	if overridesDwell := isPathChange && now < flow.dwellEnd && !offer.isSiteChange; overridesDwell || !offer.isSiteChange && t.journal.hasMove(flow) {
		t.journal.recordMove(now, flow, overridesDwell)
	}
	if isPathChange {
		flow.dwellEnd = mesh.Never
	}
	target := t.getGroup(now, flow.newGroupKey(source.key.offered))
	t.leaveGroup(now, flow)
	flow.setDecision(&decision)
	t.joinGroup(now, flow, target)
	t.enqueueDecision(now, target.peer, flow, mesh.Urgent)
	if offer.isSiteChange {
		t.enqueueCloseOfID(now, source.peer, flow.id)
	}
	t.emitEvent(now, flow, event)
	return true
}
