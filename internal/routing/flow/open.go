package flow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Errors that the table's methods wrap.
var (
	ErrNotFound       = errors.New("flow not found")
	ErrNotRestored    = errors.New("flow not restored yet")
	ErrTableFull      = errors.New("flow table is full")
	ErrInvalidRequest = errors.New("invalid flow request")
)

// Request describes a flow to open.
type Request struct {
	Destination mesh.Destination
	Policy      *policy.Policy // of the active configuration
	Rate        units.Rate
	Tuple       policy.FiveTuple // optional; its source is at the local site
	Lease       Lease
	// Urgency is that of the first binding. Urgent makes it reach the peer with the flow's first packet.
	Urgency mesh.Urgency
	// IsEstablished means that the connection of Tuple is older than the request, as a TCP segment without SYN shows.
	IsEstablished bool
	// FormerSite is the site of the service at which the connection of Tuple was, or 0. See placeAtFormerSite.
	FormerSite mesh.SiteID
	// SupportsSecondPath means that the flow's data plane can send and receive copies.
	SupportsSecondPath bool
	// Classify is optional. It replaces Destination and Policy if another version applies while the flow is pending.
	Classify Classifier
}

// pendingKey identifies flows that wait for the same event, so that RetryPending asks only for the oldest.
type pendingKey struct {
	destination   mesh.Destination
	policy        policy.ID
	hasTuple      bool
	isEstablished bool
	urgency       mesh.Urgency
	formerSite    mesh.SiteID
}

type pendingQueue struct {
	key   pendingKey
	flows []*Flow // oldest first; may contain flows that are no longer pending
}

// Open adds a flow and returns its state. If the decision's reason is ReasonPending, an
// EventDecided or EventClosed follows. A refused flow is not in the table. If the tuple is
// already open, Open returns that flow, which may be inbound, and renews it if it is owned.
func (t *Table) Open(now mesh.Time, request Request) (Info, error) {
	if err := t.validateRequest(&request); err != nil {
		return Info{}, err
	}
	tuple := NewTupleKey(request.Tuple)
	key := pendingKey{request.Destination, request.Policy.ID, !tuple.IsZero(), request.IsEstablished, request.Urgency, request.FormerSite}
	if key.hasTuple {
		if t.restoreTime != 0 {
			t.verifyTuple(now, tuple, request.Destination)
		}
		if existing := t.tuples.find(tuple); existing != nil {
			t.reopenFlow(now, existing, &request)
			return existing.Info(), nil
		}
		key.isEstablished = key.isEstablished || t.summary.previous.hasTuple(tuple)
	}
	if len(t.owned) >= t.maxFlows {
		return Info{}, fmt.Errorf("%w: the limit is %d owned flows", ErrTableFull, t.maxFlows)
	}

	flow := &Flow{id: t.allocateID(), policy: key.policy, service: key.destination.Service, rate: request.Rate, decisionTime: now}
	flow.supportsSecondPath = request.SupportsSecondPath
	flow.updateEligibility()
	t.setLease(now, flow, request.Lease)
	t.addPendingFlow(flow, tuple)
	decision := t.selectPlacement(now, flow, key, request.Policy)
	switch {
	case decision.Reason == mesh.ReasonPending:
		t.enqueuePendingFlow(flow, key)
		t.classifiers[flow] = request.Classify
	case t.logPlacement(now, flow, key, decision):
		t.classifiers[flow], decision = request.Classify, mesh.Decision{}
	default:
		t.completeOpen(now, flow, t.stampDecision(now, decision), key.urgency, Event{Kind: EventOpened})
	}
	info := flow.Info()
	info.Decision.MeasurementAge = decision.MeasurementAge
	return info, nil
}

// allocateID returns the next ID that no restored flow has.
func (t *Table) allocateID() ID {
	t.lastID++
	for t.restoreTime != 0 && t.owned[t.lastID] != nil {
		t.lastID++
	}
	return t.lastID
}

func (t *Table) validateRequest(request *Request) error {
	switch destination := request.Destination; {
	case destination.Site == t.site:
		return fmt.Errorf("%w: the destination is the local site", ErrInvalidRequest)
	case !t.hasDestination(destination):
		return fmt.Errorf("%w: configuration version %d has no destination %+v", ErrInvalidRequest, t.config.Version, destination)
	}
	return validateRate(request.Rate)
}

func validateRate(rate units.Rate) error {
	if rate < 0 || rate > MaxRate {
		return fmt.Errorf("%w: rate %d bit/s exceeds the maximum of %v", ErrInvalidRequest, uint64(rate), MaxRate)
	}
	return nil
}

func (t *Table) hasDestination(destination mesh.Destination) bool {
	if destination.Service != 0 {
		return destination.Site == 0 && t.config.Service(destination.Service) != nil
	}
	return t.config.Site(destination.Site) != nil
}

func (t *Table) reopenFlow(now mesh.Time, flow *Flow, request *Request) {
	if flow.state == stateInbound {
		return
	}
	t.setLease(now, flow, request.Lease)
	if request.SupportsSecondPath || request.Lease.Client != 0 { // A unary call does not replace the flow's data plane.
		flow.supportsSecondPath = request.SupportsSecondPath
	}
	t.setOwnedRate(now, flow, cmp.Or(request.Rate, flow.rate))
}

func (t *Table) addPendingFlow(flow *Flow, tuple TupleKey) {
	t.owned[flow.id] = flow
	t.pendingCount++
	t.slots.add(flow)
	if !tuple.IsZero() {
		t.tuples.add(flow, tuple)
	}
}

func (t *Table) enqueuePendingFlow(flow *Flow, key pendingKey) {
	queue := t.pendingQueueByKey[key]
	if queue == nil {
		queue = &pendingQueue{key: key}
		t.pendingQueueByKey[key] = queue
		t.pendingQueues = append(t.pendingQueues, queue)
	}
	if len(queue.flows) > 2*t.pendingCount+workLimit {
		queue.flows = slices.DeleteFunc(queue.flows, func(queued *Flow) bool { return queued.state != statePending })
	}
	queue.flows = append(queue.flows, flow)
}

func (t *Table) selectPlacement(now mesh.Time, flow *Flow, key pendingKey, flowPolicy *policy.Policy) mesh.Decision {
	if denial := t.FindDenial(t.config.Config, flow); denial != nil && !t.isCatchingUp {
		flow.policy = denial.ID
		return mesh.Decision{Reason: mesh.ReasonDenied}
	}
	decision := t.placeAtFormerSite(now, key, flowPolicy, flow.decisionTime)
	if key.hasTuple && decision.Reason == mesh.ReasonPending && !t.isCatchingUp && t.hasLiveSite(now, key.destination) {
		t.awaitRestore(now, key, now) // Its timeout must not follow the selector's wait for a preferred path.
	}
	if key.hasTuple && decision.Path.Site != 0 {
		startTime, awaitsChosenSite := now, false
		if t.isUncheckedDefault(now, decision) { // Every site has been silent since the request, which counts as the wait.
			startTime = flow.decisionTime
		} else {
			awaitsChosenSite = t.awaitChosenSite(now, decision.Path)
		}
		if t.restoreByTuple[flow.tuple.key] != nil || t.awaitRestore(now, key, startTime) || awaitsChosenSite {
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
	}
	if flow.mayHaveSecondPath && decision.Path.Site != 0 {
		return t.selector.AddSecondPath(now, decision, flowPolicy)
	}
	return decision
}

// isUncheckedDefault reports whether decision is the placement of an isolated gateway (P4), which has no round trip.
func (t *Table) isUncheckedDefault(now mesh.Time, decision mesh.Decision) bool {
	return decision.Reason == mesh.ReasonDefaultPath && t.selector.GetEvidence(now, decision.Path).RoundTripTime < now.Add(-mesh.MaxRoundTripAge)
}

// placeAtFormerSite selects any site of the destination if key has no former site that still serves it,
// or if that one has no path for the failover delay after requestTime.
func (t *Table) placeAtFormerSite(now mesh.Time, key pendingKey, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision {
	if service := t.config.Service(key.destination.Service); service != nil && slices.Contains(service.Sites, key.formerSite) {
		decision := t.selector.PlaceFlow(now, mesh.Destination{Site: key.formerSite}, flowPolicy, requestTime)
		if decision.Path.Site != 0 {
			return decision
		}
		if requestTime = requestTime.Add(service.FailoverDelay); now < requestTime {
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
	}
	return t.selector.PlaceFlow(now, key.destination, flowPolicy, requestTime)
}

// hasLiveSite reports whether a path to a site of destination, which must exist, is live.
func (t *Table) hasLiveSite(now mesh.Time, destination mesh.Destination) bool {
	sites := []mesh.SiteID{destination.Site}
	if destination.Service != 0 {
		sites = t.config.Service(destination.Service).Sites
	}
	return slices.ContainsFunc(sites, func(site mesh.SiteID) bool {
		_, _, isLive := t.router.SelectControlPath(now, site, 0)
		return isLive
	})
}

func (t *Table) stampDecision(now mesh.Time, decision mesh.Decision) Decision {
	return Decision{Decision: decision, Version: t.config.Version, Provisional: t.isProvisional, Time: now}
}

// completeOpen places or refuses a pending flow and emits event for it.
func (t *Table) completeOpen(now mesh.Time, flow *Flow, decision Decision, urgency mesh.Urgency, event Event) {
	flow.setDecision(&decision)
	if decision.Path.Site == 0 {
		t.removeOwnedFlow(now, flow)
	} else {
		flow.state = statePlaced
		t.pendingCount--
		delete(t.classifiers, flow)
		delete(t.log.placementByFlow, flow)
		t.summary.addFlow(flow)
		if flow.hasFlag(flagLogHasRecord) && flow.hasServiceTuple() {
			t.log.serviceTupleIDs = append(t.log.serviceTupleIDs, flow.id)
		}
		group := t.getGroup(now, flow.newGroupKey(getPathPair(&decision.Decision)))
		t.joinGroup(now, flow, group)
		t.enqueueDecision(now, group.peer, flow, urgency)
	}
	event.Decision.MeasurementAge = decision.MeasurementAge
	t.emitEvent(now, flow, event)
}

// RetryPending asks the selector again for the flows that await a decision.
func (t *Table) RetryPending(now mesh.Time) {
	if t.classifiedConfig != t.config && !t.isCatchingUp {
		t.reclassifyPendingFlows(now)
	}
	budget := workLimit
	t.pendingQueues = slices.DeleteFunc(t.pendingQueues, func(queue *pendingQueue) bool {
		for ; budget > 0 && len(queue.flows) > 0 && t.retryFlow(now, queue.flows[0], queue.key); budget-- {
			popFront(&queue.flows)
		}
		if len(queue.flows) == 0 {
			delete(t.pendingQueueByKey, queue.key)
		}
		return len(queue.flows) == 0
	})
	t.hasPendingBacklog = budget == 0
	if t.hasPendingBacklog {
		t.deadline = now
	}
}

// retryFlow reports whether flow leaves its pending queue.
func (t *Table) retryFlow(now mesh.Time, flow *Flow, key pendingKey) bool {
	if flow.state != statePending || t.attachToRestore(flow, key) {
		return true
	}
	decision := mesh.Decision{Reason: mesh.ReasonUnreachable}
	if t.hasDestination(key.destination) {
		decision = t.selectPlacement(now, flow, key, t.resolvePolicy(key.policy))
	} else if t.isCatchingUp { // The current version may have that destination under another ID.
		return false
	}
	if decision.Reason == mesh.ReasonPending {
		return false
	}
	if !t.logPlacement(now, flow, key, decision) {
		t.completeOpen(now, flow, t.stampDecision(now, decision), key.urgency, Event{Kind: EventDecided})
	}
	return true
}

// SetRate changes the rate of an owned flow.
func (t *Table) SetRate(now mesh.Time, id ID, rate units.Rate) error {
	if err := validateRate(rate); err != nil {
		return err
	}
	flow, err := t.getClaimedFlow(now, id)
	if err == nil {
		t.setOwnedRate(now, flow, rate)
	}
	return err
}

func (t *Table) setOwnedRate(now mesh.Time, flow *Flow, rate units.Rate) {
	defer t.reviewEligibility(now, flow)
	group := flow.group
	if group == nil {
		flow.rate = rate
		return
	}
	if quantizeRate(rate) != quantizeRate(flow.rate) {
		t.enqueueRate(now, t.getRecordPeer(now, flow), flow)
	}
	group.rate += rate - flow.rate
	t.uplinks.remove(flow)
	flow.rate = rate
	t.uplinks.add(flow)
}

// Close ends an owned flow.
func (t *Table) Close(now mesh.Time, id ID) error {
	flow, err := t.getOwnedFlow(now, id)
	if err == nil {
		t.closeFlow(now, flow, CauseClosed)
	}
	return err
}

// getClaimedFlow is getOwnedFlow for a client that keeps using the flow, whose restoration it must not prevent.
func (t *Table) getClaimedFlow(now mesh.Time, id ID) (*Flow, error) {
	if t.mayReturn(id) && t.mayBeHeld(now, id) {
		return nil, fmt.Errorf("%w: a site that is silent since the restart may hold flow %d; repeat the call, or close the flow", ErrNotRestored, id)
	}
	return t.getOwnedFlow(now, id)
}

func (t *Table) getOwnedFlow(now mesh.Time, id ID) (*Flow, error) {
	if flow := t.owned[id]; flow != nil {
		return flow, nil
	}
	t.disclaimID(now, id)
	return nil, fmt.Errorf("%w: this gateway owns no flow with ID %d", ErrNotFound, id)
}

func (t *Table) closeFlow(now mesh.Time, flow *Flow, cause CloseCause) {
	t.removeOwnedFlow(now, flow)
	t.emitEvent(now, flow, Event{Kind: EventClosed, Cause: cause})
}

func (t *Table) removeOwnedFlow(now mesh.Time, flow *Flow) {
	if flow.getRecordSite() != flow.path.Site {
		t.withdrawFlow(now, flow)
	}
	delete(t.owned, flow.id)
	t.slots.remove(flow)
	t.tuples.remove(flow)
	t.deleteLogEntries(now, flow)
	flow.state = stateClosed
	if flow.group == nil {
		t.pendingCount--
		delete(t.classifiers, flow)
		return
	}
	if flow.hasFlag(flagPeerMayKnow) {
		t.enqueueClose(now, flow.group.peer, flow)
		t.summarizeClose(now, flow)
	}
	t.recordClosedTuple(now, flow)
	t.leaveGroup(now, flow)
}
