package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/units"
)

// Everything in this file runs on the core's goroutine.

const (
	// idleTimeout ends a flow without packets. Its next packet opens a new flow.
	idleTimeout = time.Minute
	// serviceIdleTimeout applies to an established TCP connection to or from a service, where a new flow could select
	// another site, to one that its server is denied to resume, and to one whose remote gateway knows the initiator only from the binding.
	serviceIdleTimeout = flow.LongIdleTimeout
	// pressureIdleTimeout replaces those timeouts while the cache is short of room. See pressure.
	pressureIdleTimeout = 2 * time.Second
	// bindingTimeout is how long replies follow a remote site's packets without its binding.
	bindingTimeout = 5 * time.Second

	// The sweep visits each entry once per sweepInterval. A refusal is cached until that visit.
	sweepInterval     = time.Second
	sweepStepInterval = 10 * time.Millisecond
	// These limit the work of one Advance, so that probes stay on time.
	maxOpensPerStep  = 512
	maxVisitsPerStep = 4096
)

// controlState is the part of a Forwarder that only the core's goroutine uses.
type controlState struct {
	changedEntries []*entry
	sweepQueue     []*entry // in order of visitTime; may contain deleted entries
	nextSweepTime  mesh.Time
	openTime       mesh.Time // when isLANOpen became true

	cutOffs      cutOffSet
	savedCutOffs []cutOffRecord // until openTime

	initiators initiatorState
	unbound    unboundInitiators

	addedPrefixes    []addedPrefix
	newOriginChecks  []*entry
	originRetries    []*entry // in order of queryTime
	entryByReplyFlow map[flow.ID]*entry
	queries          *transmitter

	owners         map[serviceOwner]*ownerState
	ownerCheckTime mesh.Time
}

// entryControl is the part of an entry that only the core's goroutine uses.
type entryControl struct {
	isTracked         bool // Advance has taken the entry from newEntries
	isDeleted         bool
	isCutOff          bool // the entry was allowed, and is now denied
	isReversed        bool // the flow is not TCP, and its responder's gateway owns it
	hasLocalPacket    bool // see reportLocalPacket
	hasHadFlow        bool
	isRerouted        bool   // see rerouteEntry
	wasClosedRemotely bool   // or as denied, by the last event of its flow
	recordWaitCount   int    // of the recordWaitQueues that hold the entry
	evaluatedVersion  uint64 // of the last updateDenial
	creationTime      mesh.Time
	visitTime         mesh.Time
	activityTime      mesh.Time // of the last visit that found new packets
	remoteStartTime   mesh.Time // when a remote packet created the entry, or came from its abandonedSite; 0 if none has
	visitedActivity   activity
	origin            originCheck
	openedFlowID      flow.ID     // of the last openFlow
	adoptedFlowID     flow.ID     // see adoptFlow
	serviceSite       mesh.SiteID // see initiatorRecord
	pinnedSite        mesh.SiteID // see pinToInitiator
	resumedSite       mesh.SiteID // of the flow's record, until the bindings have returned; see preferResumedSite
	unhealthySite     mesh.SiteID // has carried the flow while it was unhealthy, or 0
	abandonedSite     mesh.SiteID // has bound the tuple and cannot deliver its packets, or 0
}

func (f *Forwarder) initializeControl() {
	savedCutOffs, err := readCutOffs(f.options.CutOffFile)
	if err != nil {
		f.options.Logger.Warn("the responders of denied flows may resume them", "path", f.options.CutOffFile, "error", err)
	}
	f.control = controlState{
		cutOffs:          cutOffSet{entries: make(map[*entry]struct{}), snapshots: make(chan []cutOffRecord, 1)},
		savedCutOffs:     savedCutOffs,
		entryByReplyFlow: make(map[flow.ID]*entry), queries: f.newTransmitter(nil), owners: make(map[serviceOwner]*ownerState),
	}
}

// HandleFlowEvent notes a change of the flow table for the next Advance. It must be called on the core's goroutine.
func (f *Forwarder) HandleFlowEvent(event flow.Event) {
	f.recoverConnection(&event)
	if e := f.findEventEntry(&event); e != nil && e.control.isTracked {
		e.control.wasClosedRemotely = event.Kind == flow.EventUnbound ||
			event.Kind == flow.EventClosed && (event.Cause == flow.CauseDenied || event.Cause == flow.CauseSuperseded)
		f.control.changedEntries = append(f.control.changedEntries, e)
	}
}

func (f *Forwarder) findEventEntry(event *flow.Event) *entry {
	if event.Tuple.IsZero() && !event.Inbound {
		return f.control.entryByReplyFlow[event.ID]
	}
	return f.cache.findKey(event.Tuple)
}

// Advance opens flows for new tuples, copies the table's decisions, and reports rates.
// It must be called on the core's goroutine, at the end of each wake-up.
//
// While isCatchingUp, active may lack a denial or a revocation that the gateway once applied,
// so no packet passes to or from the LAN (P2). It must not become true again.
func (f *Forwarder) Advance(now mesh.Time, table *flow.Table, active *rib.Table, isCatchingUp bool) {
	previous := f.config.Swap(active)
	if previous.Config != active.Config {
		f.configureUplinks(active.Config)
	}
	f.updateAddedPrefixes(now, previous, active)
	f.expireInitiators(now)
	f.endDoubtPeriod(now)
	if !isCatchingUp && !f.isLANOpen.Load() {
		f.restoreCutOffs(now)
		f.control.openTime = now
	}
	f.isLANOpen.Store(!isCatchingUp) // last, so that no packet is judged by the previous version
	changedEntries := f.control.changedEntries
	f.control.changedEntries = nil
	for _, e := range changedEntries {
		if !f.cache.isReplaced(e) {
			f.copyDecision(now, table, e)
		}
	}
	f.recordConnections(f.establishedEntries.takeAll())
	for _, notice := range f.cutOffNotices.takeAll() {
		f.applyCutOffNotice(now, table, notice)
	}
	f.reviewContestedEntries(now, table)
	f.followSenders(now, table)
	f.checkOwners(now, table)

	entries, hasMore := f.newEntries.takeItems(maxOpensPerStep)
	for _, e := range entries {
		f.trackEntry(now, table, e)
	}
	if hasMore {
		f.options.Wake()
	}
	if previous != active && previous.Config == active.Config {
		f.followLearnedRoutes(now, table)
	}
	f.releaseRecordedEntries(now, table)
	if now >= f.control.nextSweepTime {
		f.control.nextSweepTime = now.Add(sweepStepInterval)
		f.sweepEntries(now, table)
	}
	f.advanceOriginChecks(now, table)
	f.control.cutOffs.saveChanges(now)
}

// followSenders sends the replies of each inbound flow to the site that its packets now come from, if that site has bound it.
func (f *Forwarder) followSenders(now mesh.Time, table *flow.Table) {
	for _, e := range f.divertedEntries.takeAll() {
		e.mutex.Lock()
		sender := e.otherSender
		e.mutex.Unlock()
		if e.control.isTracked && !e.control.isDeleted && table.FindByTuple(e.key.FiveTuple()) != nil {
			if sender == e.control.abandonedSite {
				e.control.remoteStartTime = now
			}
			e.control.resumedSite = 0
			table.PreferSender(e.key.FiveTuple(), sender)
			f.copyDecision(now, table, e)
		}
	}
}

// trackEntry connects a new entry to the table. If the local site sent the first packet and no flow has its tuple, it opens one.
func (f *Forwarder) trackEntry(now mesh.Time, table *flow.Table, e *entry) {
	e.control.creationTime = now // canDeliverReplies reads it before startSweeping.
	// Only this goroutine changes the path of an entry in the cache, so it reads it without the lock.
	if e.path.Site != 0 {
		e.control.remoteStartTime = now
	}
	f.closePreviousConnection(now, table, e)
	wasUnbound := f.restoreUnboundInitiator(e)
	f.assessDoubt(e)
	f.restoreServiceSite(e)
	if wasUnbound && e.path.Site == 0 {
		if site, isRequired := f.findSessionSite(e); isRequired {
			e.control.resumedSite = site
		}
	}
	current := findFlow(table, e)
	f.updateDenial(e, current)
	f.recordNewEntry(now, e)
	if e.isDenied {
		e.control.origin.arrivalPath = e.path
	}
	switch {
	case current != nil || e.isDenied:
		f.copyDecision(now, table, e)
	case e.path != mesh.Path{}:
		if f.isOwnConnection(e) && isReverseDenied(f.config.Load(), e.key.FiveTuple()) { // The remote site cannot bind it.
			f.openFlow(now, table, e)
		}
	case !f.pinToInitiator(e) && f.mayOpenLocally(e):
		f.openFlow(now, table, e)
		f.copyDecision(now, table, e)
	default:
		f.openReplyFlow(now, table, e, policy.DefaultID)
		f.copyDecision(now, table, e)
	}
	f.startSweeping(now, e)
	f.control.cutOffs.setMember(e, wasUnbound && e.isDenied)
}

// closePreviousConnection lets a new local connection that reuses a tuple have a decision of its own, unless a client controls the flow.
func (f *Forwarder) closePreviousConnection(now mesh.Time, table *flow.Table, e *entry) {
	if !e.isOpening || !e.isTCP() || e.initiator != f.options.Site {
		return
	}
	previous := table.FindByTuple(e.key.FiveTuple())
	if previous != nil && previous.Group() != nil && !previous.HasClientLease() && (e.isSuccessor || previous.Info().Service != 0) {
		_ = table.Close(now, previous.Info().ID) // the flow exists and is owned
	}
}

// startSweeping makes a new entry a tracked one.
func (f *Forwarder) startSweeping(now mesh.Time, e *entry) {
	f.cache.quotas.addUsage(resourceNewEntries, e.owner, -1)
	e.control.isTracked, e.control.creationTime, e.control.visitTime, e.control.activityTime = true, now, now, now
	f.control.sweepQueue = append(f.control.sweepQueue, e)
}

func (f *Forwarder) openFlow(now mesh.Time, table *flow.Table, e *entry) {
	// After an error the table has no such flow, which copyDecision treats as a refusal.
	info, _ := table.Open(now, f.newTupleRequest(e))
	e.control.openedFlowID = info.ID
}

// adoptFlow tells the table once what the forwarder supports for a flow that was restored after a restart.
func (f *Forwarder) adoptFlow(now mesh.Time, table *flow.Table, e *entry, current *flow.Flow) {
	info := current.Info()
	if info.Inbound || info.Tuple.IsZero() || current.HasClientLease() || info.ID == e.control.openedFlowID || info.ID == e.control.adoptedFlowID {
		return
	}
	e.control.adoptedFlowID = info.ID
	_, _ = table.Open(now, f.newTupleRequest(e)) // fails if an edit has removed the address
}

func (f *Forwarder) newTupleRequest(e *entry) flow.Request {
	active, tuple := f.config.Load(), e.key.FiveTuple()
	request := newFlowRequest(active, tuple)
	request.Classify = func(version *rib.Table) (mesh.Destination, *policy.Policy) {
		destination, _ := version.LookupDestination(tuple.Destination.Addr())
		if id := e.control.origin.policy; e.control.origin.isForTakeover && id != policy.DefaultID {
			return destination, version.ResolvePolicy(f.options.Site, id)
		}
		if selected := e.selectPolicy(version, f.orientTuple(e.key, e.initiator)); !selected.Denies {
			return destination, selected
		}
		return destination, version.Classify(f.options.Site, tuple, e.dscp) // The flow can pass only if the local host opened it.
	}
	_, request.Policy = request.Classify(active)
	request.Tuple, request.IsEstablished, request.FormerSite = tuple, e.isMidstream, e.control.serviceSite
	request.Lease.IsLongLived = e.isTCP() && (request.Destination.Service != 0 || isSharedAddress(active, tuple) || isReverseDenied(active, tuple))
	return request
}

func newLease(timeout time.Duration) flow.Lease {
	return flow.Lease{Duration: timeout, IsIdleTimeout: true, IsLongLived: timeout == serviceIdleTimeout}
}

// newFlowRequest returns a request for the destination of tuple, without a policy and a tuple.
func newFlowRequest(active *rib.Table, tuple policy.FiveTuple) flow.Request {
	destination, _ := active.LookupDestination(tuple.Destination.Addr())
	return flow.Request{Destination: destination, Lease: newLease(idleTimeout), Urgency: mesh.Urgent, SupportsSecondPath: true}
}

// copyDecision makes e agree with the table.
func (f *Forwarder) copyDecision(now mesh.Time, table *flow.Table, e *entry) {
	f.reviewBinding(now, table, e)
	current := findFlow(table, e)
	f.updateDenial(e, current)
	if id := e.control.origin.replyFlowID; id != 0 && current != table.Find(id) {
		f.closeReplyFlow(now, table, e)
	}
	switch {
	case f.awaitOrigin(now, e):
	case e.isDenied:
		f.setPaths(e, mesh.Decision{})
	case e.awaitsResumedSite(current): // Its packets keep their path, or wait.
	case current == nil && e.path != mesh.Path{}:
		if !f.rerouteEntry(now, table, e) {
			f.recordUnboundInitiator(now, e)
			f.deleteEntry(now, table, e)
		}
	case current == nil, current.Info().IsSuspended:
		f.setPaths(e, mesh.Decision{})
	case current.Info().Decision.Reason != mesh.ReasonPending:
		f.adoptFlow(now, table, e, current)
		f.copyPriority(e, current.Info().Policy)
		f.recordServiceSite(e, current.Info().Decision.Path.Site)
		if e.control.recordWaitCount == 0 {
			f.setPaths(e, current.Info().Decision.Decision)
		}
	}
}

// copyPriority gives e the priority of its flow's policy, which its owner or a Flow API client chose, or an edit changed.
func (f *Forwarder) copyPriority(e *entry, policyID policy.ID) {
	current := f.config.Load().Policies.ByID(policyID)
	if current != nil && (policyID != e.policyID || uint8(current.Priority) != e.label.priority) {
		e.mutex.Lock()
		e.policyID, e.label.priority = policyID, uint8(current.Priority)
		e.mutex.Unlock()
	}
}

// setPaths decides e, and refuses it if decision has no path.
func (f *Forwarder) setPaths(e *entry, decision mesh.Decision) {
	e.mutex.Lock()
	e.path, e.copyPath, e.isRefused = decision.Path, mesh.Path{}, decision.Path == mesh.Path{}
	if decision.Second.IsActive() {
		e.copyPath = decision.Second.Path
	}
	hasHeldPackets := len(e.heldPackets) > 0
	e.mutex.Unlock()
	if hasHeldPackets && f.decidedEntries.pushHostItem(e, e.owner, e.isCritical) {
		wakeup.Send(f.releaseSignal)
	}
}

func (f *Forwarder) deleteEntry(now mesh.Time, table *flow.Table, e *entry) {
	f.closeReplyFlow(now, table, e)
	f.control.cutOffs.setMember(e, false)
	f.control.cutOffs.setReversed(e, false)
	if e.path == (mesh.Path{}) {
		f.setPaths(e, mesh.Decision{}) // releases the packets that still wait
	}
	e.control.isDeleted = true
	f.keepDoubt(now, e)
	f.cache.deleteEntry(e)
	f.releaseInitiator(now, e.key)
}

func (f *Forwarder) sweepEntries(now mesh.Time, table *flow.Table) {
	queue := &f.control.sweepQueue
	for range maxVisitsPerStep {
		if len(*queue) == 0 || now.Sub((*queue)[0].control.visitTime) < sweepInterval {
			return
		}
		e := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		f.countSavedPackets(e)
		if !e.control.isDeleted {
			f.visitEntry(now, table, e)
			e.control.visitTime = now
			*queue = append(*queue, e)
		}
	}
}

// visitEntry reports the rate of an owned flow and renews its lease if it had packets. The table expires it otherwise.
func (f *Forwarder) visitEntry(now mesh.Time, table *flow.Table, e *entry) {
	if f.cache.isReplaced(e) {
		f.deleteEntry(now, table, e)
		return
	}
	if f.reviewBinding(now, table, e) {
		f.copyDecision(now, table, e)
		return
	}
	current := findFlow(table, e)
	active := f.config.Load()
	if wasDenied := e.isDenied; e.control.evaluatedVersion != active.Version {
		if f.updateDenial(e, current); wasDenied && !e.isDenied && current != nil {
			f.copyDecision(now, table, e) // No event follows for a flow that was bound during the denial.
		}
	}
	e.mutex.Lock()
	latest, previous := e.activity, e.control.visitedActivity
	e.otherSender = 0
	e.mutex.Unlock()
	e.control.visitedActivity = latest
	if latest != previous {
		e.control.activityTime = now
		f.recordConnection(e, latest)
		f.announceCutOff(now, e)
	}
	if current == nil && !e.isDenied {
		f.visitUnboundEntry(now, table, e)
		return
	}
	if e.isDenied {
		f.visitDeniedEntry(now, table, e, current)
		return
	}
	current.SetActivity(latest.classify(now.Sub(e.control.activityTime)))
	info := current.Info()
	f.copyPriority(e, info.Policy)
	f.control.cutOffs.setReversed(e, e.lacksOpening() && !info.Tuple.IsZero() && info.Inbound == (e.initiator == f.options.Site))
	timeout := selectIdleTimeout(active, info, latest)
	requiredPressure := pressureHigh
	if timeout == serviceIdleTimeout && !info.Inbound {
		requiredPressure = pressureSevere
	}
	isEvictable := now.Sub(e.control.activityTime) >= pressureIdleTimeout && f.cache.quotas.getPressure(e.owner) >= requiredPressure
	// The flow exists and the rate is within range, so the table's methods cannot fail.
	if info.Decision.Reason == mesh.ReasonPending {
		return
	}
	switch {
	case !info.Inbound && f.isMisrouted(e, current):
		f.closeMisroutedFlow(now, table, e, info.ID)
	case info.Inbound || current.HasClientLease():
		// The remote site or a client of the Flow API controls the flow.
		if !info.Inbound && latest != previous {
			_ = table.Renew(now, info.ID, newLease(timeout))
		}
		if isEvictable {
			f.deleteEntry(now, table, e)
		}
	case isEvictable:
		_ = table.Close(now, info.ID)
		f.deleteEntry(now, table, e) // at once, so that the next visit sees the lower pressure
	default:
		byteCount := max(latest.sentBytes-previous.sentBytes, latest.receivedBytes-previous.receivedBytes)
		_ = table.SetRate(now, info.ID, min(units.Rate(8*float64(byteCount)/now.Sub(e.control.visitTime).Seconds()), flow.MaxRate))
		if byteCount > 0 {
			_ = table.Renew(now, info.ID, newLease(timeout))
		}
	}
}

// isOwnConnection reports whether the local host is known to have opened the flow of e.
func (f *Forwarder) isOwnConnection(e *entry) bool {
	return e.isOriginKnown && e.initiator == f.options.Site
}

// visitUnboundEntry ends the wait for a binding. On a shared LAN, a local host may have opened the flow through a gateway that is lost.
// The remote site then knows its initiator and its policy.
func (f *Forwarder) visitUnboundEntry(now mesh.Time, table *flow.Table, e *entry) {
	switch {
	case !e.isRefused && now.Sub(e.control.creationTime) < bindingTimeout:
	case e.control.isRerouted && now.Sub(e.control.activityTime) < idleTimeout && f.cache.quotas.getPressure(e.owner) < pressureHigh:
		f.reopenEntry(now, table, e)
	case e.control.origin.isForTakeover && e.control.origin.state == originPending:
	case !e.isRefused && f.isOwnConnection(e):
		f.openFlow(now, table, e)
		f.copyDecision(now, table, e)
	case !e.isRefused && !e.isOpening && e.control.visitedActivity.sentBytes > 0 &&
		f.mayHaveOtherGateway(e) && f.mayOpenLocally(e):
		if check := &e.control.origin; check.state == originGuessed && !e.isOriginKnown {
			check.isForTakeover, check.isForPolicy = true, true
			f.startOriginQueries(now, e)
			return
		}
		f.openFlow(now, table, e)
		f.copyDecision(now, table, e)
	default:
		if e.isRefused && e.lacksOpening() { // The responder's next packet would otherwise get another policy, and perhaps a path.
			f.recordUnboundInitiator(now, e)
		}
		f.deleteEntry(now, table, e)
	}
}

func selectIdleTimeout(active *rib.Table, info flow.Info, latest activity) time.Duration {
	tuple := info.Tuple.FiveTuple()
	if tuple.Protocol == policy.ProtocolTCP && latest.isEstablished() &&
		(info.Service != 0 || isSharedAddress(active, tuple) || isReverseDenied(active, tuple)) {
		return serviceIdleTimeout
	}
	return idleTimeout
}
