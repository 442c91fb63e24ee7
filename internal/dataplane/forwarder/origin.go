package forwarder

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Under a one-way denial, the verdict on a flow depends on which host opened it. A gateway that missed its first packet,
// because it restarted or shares its LAN with another, asks the remote gateway before it denies the flow, and holds its
// packets meanwhile. If the remote host opened the flow and its binding is at the other gateway, the replies get
// a flow without a tuple: the table would deny one with the tuple as a new connection.
// A flow's policy depends on that host too, so a gateway that shares its LAN asks even without a denial.

const (
	originQueryInterval = 200 * time.Millisecond
	// originTimeout covers a handshake, a path decision and several queries.
	originTimeout = 3 * time.Second
)

// origin is the end of a flow that opened it, as the sender of a query sees it.
type origin uint8

const (
	originUnknown origin = iota
	originLocal
	originRemote
	// originForgotten is originUnknown from a gateway that may have lost the record. Release 0.3 never sends it, and reads it as originUnknown.
	originForgotten
)

type originState uint8

const (
	originGuessed originState = iota
	originPending
	originQueried // unless entry.isOriginKnown, the guess stands
)

// originCheck is the part of an entryControl for the query.
type originCheck struct {
	state               originState
	replyFlowID         flow.ID // of the flow without a tuple, or 0
	queryTime, deadline mesh.Time
	isForPolicy         bool      // the entry was not denied when the queries began
	arrivalPath         mesh.Path // of a denied first packet; a flow for the query would replace the policy that the answer must name
	isForTakeover       bool      // see visitUnboundEntry
	policy              policy.ID // of the answer to such a query
	hasOpenedFlow       bool      // for the queries' path
}

type originAnswer struct {
	entry  *entry // nil for the answer to recoverConnection
	key    flow.TupleKey
	sender mesh.SiteID
	origin origin
	policy policy.ID
}

// isSharedAddress reports whether another gateway may carry the packets to a local address.
func isSharedAddress(active *rib.Table, tuple policy.FiveTuple) bool {
	destination, _ := active.LookupDestination(tuple.Source.Addr())
	return destination.Service != 0 && len(active.Service(destination.Service).Sites) > 1
}

// mayHaveOtherGateway reports whether another gateway may carry, or have just carried, the packets of the local host of e.
func (f *Forwarder) mayHaveOtherGateway(e *entry) bool {
	tuple := e.key.FiveTuple()
	return isSharedAddress(f.config.Load(), tuple) || slices.ContainsFunc(f.control.addedPrefixes, func(added addedPrefix) bool {
		return added.prefix.Contains(tuple.Source.Addr())
	})
}

// addedPrefix is one that an edit gave the local site at time.
type addedPrefix struct {
	prefix netip.Prefix
	time   mesh.Time
}

// updateAddedPrefixes keeps those of the last idleTimeout. It takes the configurations before and after an Advance.
func (f *Forwarder) updateAddedPrefixes(now mesh.Time, previous, active *rib.Table) {
	added := &f.control.addedPrefixes
	*added = slices.DeleteFunc(*added, func(other addedPrefix) bool { return now.Sub(other.time) >= idleTimeout })
	local := active.Site(f.options.Site)
	if previous.Config == active.Config || local == nil || !f.isLANOpen.Load() {
		return
	}
	for _, prefix := range local.Prefixes {
		if !previous.OwnsAddress(local.ID, prefix.Addr()) && active.OwnsAddress(local.ID, prefix.Addr()) {
			*added = append(*added, addedPrefix{prefix, now})
		}
	}
}

// needsOriginQuery reports whether an answer could admit the denied entry e. None admits what a remote site seems to have opened
// against a denial, because that site is not trusted to enforce it, except for mayHaveOpenedElsewhere.
func (f *Forwarder) needsOriginQuery(now mesh.Time, e *entry) bool {
	active, tuple := f.config.Load(), e.key.FiveTuple()
	if e.isOriginKnown || e.doubt == doubtForLife {
		return false
	}
	if e.initiator != f.options.Site {
		return active.FindDenial(e.initiator, policy.DefaultID, tuple.Reverse()) == nil || f.mayHaveOpenedElsewhere(e)
	}
	if _, isReverseAllowed := judgeReverse(active, tuple); !isReverseAllowed && !f.mayOpenLocally(e) {
		return false
	}
	mayLackBinding := f.mayHaveOtherGateway(e) || now.Sub(f.control.openTime) < bindingTimeout
	return e.needsBothDirections() || tuple.Protocol != policy.ProtocolTCP && !e.control.isCutOff && mayLackBinding
}

// mayHaveOpenedElsewhere reports whether the remote site is believed if it says that the local host opened the flow through another gateway,
// or opened the connection before this gateway lost its record.
// A false answer opens nothing: it admits no SYN, and other protocols only if the local host, which may open the flow, has sent a packet.
func (f *Forwarder) mayHaveOpenedElsewhere(e *entry) bool {
	hasSent := e.control.hasLocalPacket || e.control.visitedActivity.sentBytes > 0
	if !f.mayHaveOtherGateway(e) {
		return e.isMidstream && hasSent && f.mayOpenLocally(e)
	}
	return (e.isMidstream || (!e.control.isCutOff || e.isUnconfirmed()) && hasSent) && f.mayOpenLocally(e)
}

// isUnconfirmed reports whether e was allowed at first, and nothing but its first packet has shown its initiator.
func (e *entry) isUnconfirmed() bool {
	return !e.wasDenied && !e.isOriginKnown && !e.control.hasHadFlow
}

// reportLocalPacket takes a denied entry at the first packet of its local host, which may permit a query. The caller holds the mutex of e.
func (f *Forwarder) reportLocalPacket(e *entry) {
	if e.initiator != f.options.Site && !e.isOriginKnown && f.contestedEntries.pushItem(e, false) {
		f.options.Wake()
	}
}

func (f *Forwarder) reviewContestedEntries(now mesh.Time, table *flow.Table) {
	for _, e := range f.contestedEntries.takeAll() {
		if e.control.hasLocalPacket = true; e.control.isTracked && !f.cache.isReplaced(e) {
			f.copyDecision(now, table, e)
		}
	}
}

// mayBeSharedReply reports whether the new entry e may belong to a flow whose binding is at another gateway of the LAN.
func (f *Forwarder) mayBeSharedReply(e *entry) bool {
	return !e.control.isTracked && !e.isOriginKnown && e.control.openedFlowID != 0 && f.mayHaveOtherGateway(e)
}

// awaitOrigin reports whether the packets of e must wait for an answer, and starts the queries if so.
func (f *Forwarder) awaitOrigin(now mesh.Time, e *entry) bool {
	check := &e.control.origin
	if check.state == originQueried && check.isForPolicy && e.isDenied {
		check.state = originGuessed
	}
	if check.state == originGuessed && (e.isDenied && f.needsOriginQuery(now, e) || !e.isDenied && f.mayBeSharedReply(e)) {
		check.isForPolicy = !e.isDenied
		f.startOriginQueries(now, e)
	}
	return check.state == originPending
}

func (f *Forwarder) startOriginQueries(now mesh.Time, e *entry) {
	check := &e.control.origin
	check.state, check.queryTime, check.deadline = originPending, now, now.Add(originTimeout)
	f.control.newOriginChecks = append(f.control.newOriginChecks, e)
}

func (f *Forwarder) advanceOriginChecks(now mesh.Time, table *flow.Table) {
	for _, answer := range f.originAnswers.takeAll() {
		if e := answer.entry; e == nil {
			f.applyRecoveryAnswer(table, answer)
		} else if e.control.origin.state == originPending && !f.cache.isReplaced(e) {
			f.applyOrigin(now, table, answer)
		}
	}
	dueEntries, retries := f.control.newOriginChecks, &f.control.originRetries
	for f.control.newOriginChecks = nil; len(*retries) > 0 && len(dueEntries) < maxOpensPerStep; *retries = (*retries)[1:] {
		if (*retries)[0].control.origin.queryTime > now {
			break
		}
		dueEntries = append(dueEntries, (*retries)[0])
	}
	for _, e := range dueEntries {
		switch check := &e.control.origin; {
		case check.state != originPending || f.cache.isReplaced(e):
		case !e.isDenied && !check.isForTakeover && (!check.isForPolicy || e.initiator != f.options.Site),
			now >= check.deadline, !f.sendOriginQuery(now, table, e):
			f.applyOrigin(now, table, originAnswer{entry: e, policy: policy.DefaultID})
		default:
			check.queryTime, *retries = now.Add(originQueryInterval), append(*retries, e)
		}
	}
	f.control.queries.flush()
}

// sendOriginQuery does nothing while e has no path. It returns false if e can get none.
func (f *Forwarder) sendOriginQuery(now mesh.Time, table *flow.Table, e *entry) bool {
	path := cmp.Or(e.path, e.control.origin.arrivalPath)
	if path.Site == 0 && findFlow(table, e) == nil && (e.isMidstream || e.doubt == doubtAtSender || f.mayHaveOtherGateway(e)) {
		switch {
		case e.control.origin.hasOpenedFlow: // It was refused. A denied entry still waits for a binding.
			return e.isDenied
		case e.isDenied && f.mayOpenLocally(e): // After a restart, only a flow with the tuple finds the site of its service.
			f.openFlow(now, table, e)
		default:
			f.openReplyFlow(now, table, e, policy.DefaultID)
		}
		e.control.origin.hasOpenedFlow = true
	}
	if current := findFlow(table, e); current != nil {
		path = current.Info().Decision.Path
	}
	route := datapath.Route{Path: path, IsProbe: true}
	if path.Site == 0 || !f.control.queries.selectRoute(route) {
		return true
	}
	e.mutex.Lock()
	e.queriedSite = path.Site
	e.mutex.Unlock()
	f.control.queries.sendPayload(route, 0, encodeOriginProbe(originProbe{kind: kindOriginQuery, key: e.key}))
	return true
}

func (f *Forwarder) applyOrigin(now mesh.Time, table *flow.Table, answer originAnswer) {
	e := answer.entry
	e.control.origin.state = originQueried
	switch {
	case answer.origin == originRemote:
		e.confirmInitiator(answer.sender)
		_ = table.Close(now, e.control.openedFlowID) // fails if there is none
	case answer.origin == originLocal && (e.initiator == f.options.Site || f.mayHaveOpenedElsewhere(e)):
		e.control.origin.isForTakeover = e.control.origin.isForTakeover || e.initiator != f.options.Site
		e.confirmInitiator(f.options.Site)
	case answer.sender != 0:
		e.resolveDoubt(answer.origin)
	}
	f.updateDenial(e, nil)
	if answer.sender != 0 && e.isDenied && e.isOriginInDoubt() {
		e.mutex.Lock()
		e.needsReset = true
		e.mutex.Unlock()
	}
	if e.isDenied || e.control.abandonedSite == 0 && (e.initiator == f.options.Site || answer.policy != policy.DefaultID) {
		f.closeReplyFlow(now, table, e)
	}
	switch {
	case e.isDenied || findFlow(table, e) != nil:
	case e.control.origin.isForTakeover:
		e.control.origin.policy = answer.policy
		f.openFlow(now, table, e)
	case e.initiator == f.options.Site:
		f.openFlow(now, table, e)
	default:
		f.openReplyFlow(now, table, e, answer.policy)
	}
	f.copyDecision(now, table, e)
}

// findFlow returns the flow whose decision e follows, or nil.
func findFlow(table *flow.Table, e *entry) *flow.Flow {
	current := table.FindByTuple(e.key.FiveTuple())
	if site := e.control.abandonedSite; current == nil || site != 0 && current.Info().Inbound && current.Info().Decision.Path.Site == site {
		return table.Find(e.control.origin.replyFlowID)
	}
	return current
}

// openReplyFlow takes the policy of the remote site's flow. For policy.DefaultID it applies the match rules.
func (f *Forwarder) openReplyFlow(now mesh.Time, table *flow.Table, e *entry, policyID policy.ID) {
	f.closeReplyFlow(now, table, e)
	active, tuple := f.config.Load(), e.key.FiveTuple()
	request := newFlowRequest(active, tuple)
	if e.control.abandonedSite == 0 {
		request.FormerSite = e.control.serviceSite
	}
	if site := e.control.pinnedSite; site != 0 {
		request.Destination = mesh.Destination{Site: site}
	}
	if policyID == policy.DefaultID {
		policyID = active.Classify(cmp.Or(request.Destination.Site, e.initiator), tuple.Reverse(), e.dscp).ID
	}
	request.Policy = active.ResolvePolicy(f.options.Site, policyID)
	if info, err := table.Open(now, request); err == nil {
		e.control.origin.replyFlowID, f.control.entryByReplyFlow[info.ID] = info.ID, e
	}
}

func (f *Forwarder) closeReplyFlow(now mesh.Time, table *flow.Table, e *entry) {
	if id := e.control.origin.replyFlowID; id != 0 {
		delete(f.control.entryByReplyFlow, id)
		e.control.origin.replyFlowID = 0
		_ = table.Close(now, id) // fails if the flow has ended
	}
}

// handleOriginProbe processes a query for a flow's origin or its answer, and ignores any other payload.
func (w *ingress) handleOriginProbe(route datapath.Route, payload []byte) {
	probe, ok := parseOriginProbe(payload)
	if !ok {
		return
	}
	if probe.kind == kindOriginQuery {
		probe.kind = kindOriginAnswer
		probe.origin, probe.policy = w.findOrigin(route.Path.Site, probe.key.FiveTuple())
		w.answers.sendPayload(route, 0, encodeOriginProbe(probe))
		return
	}
	answer := originAnswer{key: probe.key, sender: route.Path.Site, origin: probe.origin, policy: probe.policy}
	if e := w.cache.findKey(probe.key); e != nil && e.claimAnswer(route.Path.Site) {
		answer.entry = e
	} else if !w.connections.claimAnswer() {
		return
	}
	if w.originAnswers.pushItem(answer, false) {
		w.options.Wake()
	}
}

// claimAnswer reports whether e awaits an answer from site, and then awaits no other.
func (e *entry) claimAnswer(site mesh.SiteID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.queriedSite != site {
		return false
	}
	e.queriedSite = 0
	return true
}

// findOrigin answers the query of site about tuple, whose source is there. It confirms no guess that isDeniedBy would doubt.
func (f *Forwarder) findOrigin(site mesh.SiteID, tuple policy.FiveTuple) (origin, policy.ID) {
	key := flow.NewTupleKey(tuple.Reverse())
	initiator, policyID, mayBeForgotten := f.connections.findInitiator(key), policy.DefaultID, f.hasLostRecords.Load()
	if e := f.cache.findKey(key); e != nil {
		e.mutex.Lock()
		mayBeForgotten = mayBeForgotten || e.doubt != doubtNone
		if e.isOriginKnown || !e.isDenied && !e.isMidstream && (e.isOpening || !mayBeForgotten) {
			initiator = e.initiator
		}
		policyID = cmp.Or(e.policyID, policyID)
		e.mutex.Unlock()
	}
	switch {
	case initiator == 0 && mayBeForgotten:
		return originForgotten, policyID
	case initiator == 0 || !f.config.Load().OwnsAddress(site, tuple.Source.Addr()):
		return originUnknown, policy.DefaultID
	case initiator == f.options.Site:
		return originRemote, policyID
	}
	return originLocal, policyID
}
