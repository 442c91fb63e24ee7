package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// Under a one-way denial, the verdict on a flow depends on which host opened it. A gateway that missed its first packet,
// because it restarted or shares its LAN with another, asks the remote gateway before it denies the flow, and holds its
// packets meanwhile. If the remote host opened the flow and its binding is at the other gateway, the replies get
// a flow without a tuple: the table would deny one with the tuple as a new connection.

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
)

type originState uint8

const (
	originGuessed originState = iota
	originPending
	originConfirmed
	originUnconfirmed // the guess stands
)

// originCheck is the part of an entryControl for the query.
type originCheck struct {
	state               originState
	replyFlowID         flow.ID // of the flow without a tuple, or 0
	queryTime, deadline mesh.Time
}

type originAnswer struct {
	entry  *entry
	sender mesh.SiteID
	origin origin
}

// isSharedAddress reports whether another gateway may carry the packets to a local address.
func isSharedAddress(active *config.Config, tuple policy.FiveTuple) bool {
	destination, _ := active.LookupDestination(tuple.Source.Addr())
	return destination.Service != 0 && len(active.Service(destination.Service).Sites) > 1
}

// needsOriginQuery reports whether an answer could admit the denied entry e. None admits what a remote site seems to have opened
// against a denial, because that site is not trusted to enforce it.
func (f *Forwarder) needsOriginQuery(now mesh.Time, e *entry) bool {
	active, tuple := f.config.Load(), e.key.FiveTuple()
	if e.initiator != f.options.Site {
		return active.FindDenial(e.initiator, policy.DefaultID, tuple.Reverse()) == nil
	}
	if isReverseDenied(active, tuple) && active.FindDenial(e.initiator, policy.DefaultID, tuple) != nil {
		return false
	}
	mayLackBinding := isSharedAddress(active, tuple) || now.Sub(f.control.openTime) < bindingTimeout
	return e.isMidstream || tuple.Protocol != policy.ProtocolTCP && !e.control.isCutOff && mayLackBinding
}

// awaitOrigin reports whether the packets of the denied entry e must wait for an answer, and starts the queries if so.
func (f *Forwarder) awaitOrigin(now mesh.Time, e *entry) bool {
	check := &e.control.origin
	if check.state == originGuessed && f.needsOriginQuery(now, e) {
		check.state, check.queryTime, check.deadline = originPending, now, now.Add(originTimeout)
		f.control.newOriginChecks = append(f.control.newOriginChecks, e)
	}
	return check.state == originPending
}

func (f *Forwarder) advanceOriginChecks(now mesh.Time, table *flow.Table) {
	for _, answer := range f.originAnswers.takeAll() {
		if e := answer.entry; e.control.origin.state == originPending && !e.control.isDeleted {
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
		case check.state != originPending || e.control.isDeleted:
		case !e.isDenied || now >= check.deadline || !f.sendOriginQuery(now, table, e):
			f.applyOrigin(now, table, originAnswer{entry: e})
		default:
			check.queryTime, *retries = now.Add(originQueryInterval), append(*retries, e)
		}
	}
	f.control.queries.flush()
}

// sendOriginQuery does nothing while e has no path. It returns false if the remote site cannot answer.
func (f *Forwarder) sendOriginQuery(now mesh.Time, table *flow.Table, e *entry) bool {
	path := e.path
	if path.Site == 0 && findFlow(table, e) == nil && isSharedAddress(f.config.Load(), e.key.FiveTuple()) {
		f.openReplyFlow(now, table, e)
	}
	if current := findFlow(table, e); current != nil {
		path = current.Info().Decision.Path
	}
	route := datapath.Route{Path: path, IsProbe: true}
	if path.Site == 0 || !f.control.queries.selectRoute(route) {
		return true
	}
	if !f.options.Codec.IsExtended(path.Site) {
		return false
	}
	e.mutex.Lock()
	e.queriedSite = path.Site
	e.mutex.Unlock()
	f.control.queries.sendPayload(route, 0, encodeOriginProbe(originProbe{kind: kindOriginQuery, key: e.key}))
	return true
}

func (f *Forwarder) applyOrigin(now mesh.Time, table *flow.Table, answer originAnswer) {
	e := answer.entry
	e.control.origin.state = originUnconfirmed
	if answer.origin == originRemote || answer.origin == originLocal && e.initiator == f.options.Site {
		e.mutex.Lock()
		e.control.origin.state, e.isMidstream = originConfirmed, false
		if answer.origin == originRemote {
			e.initiator = answer.sender
		}
		e.mutex.Unlock()
		f.updateDenial(e, nil)
	}
	if e.isDenied || e.initiator == f.options.Site {
		f.closeReplyFlow(now, table, e)
	}
	switch {
	case e.isDenied || findFlow(table, e) != nil:
	case e.initiator == f.options.Site:
		f.openFlow(now, table, e)
	default:
		f.openReplyFlow(now, table, e)
	}
	f.copyDecision(now, table, e)
}

// findFlow returns the flow whose decision e follows, or nil.
func findFlow(table *flow.Table, e *entry) *flow.Flow {
	if current := table.FindByTuple(e.key.FiveTuple()); current != nil || e.control.origin.replyFlowID == 0 {
		return current
	}
	return table.Find(e.control.origin.replyFlowID)
}

func (f *Forwarder) openReplyFlow(now mesh.Time, table *flow.Table, e *entry) {
	f.closeReplyFlow(now, table, e)
	active, tuple := f.config.Load(), e.key.FiveTuple()
	request := newFlowRequest(active, tuple)
	request.Policy = active.ResolvePolicy(f.options.Site, active.Classify(request.Destination.Site, tuple.Reverse(), e.dscp).ID)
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
		probe.kind, probe.origin = kindOriginAnswer, w.findOrigin(route.Path.Site, probe.key.FiveTuple())
		w.answers.sendPayload(route, 0, encodeOriginProbe(probe))
	} else if e := w.cache.findKey(probe.key); e != nil && e.claimAnswer(route.Path.Site) {
		if w.originAnswers.pushItem(originAnswer{entry: e, sender: route.Path.Site, origin: probe.origin}, false) {
			w.options.Wake()
		}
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
func (f *Forwarder) findOrigin(site mesh.SiteID, tuple policy.FiveTuple) origin {
	e := f.cache.findEntry(tuple.Reverse())
	if e == nil || !f.config.Load().OwnsAddress(site, tuple.Source.Addr()) {
		return originUnknown
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	result := originLocal
	if e.initiator == f.options.Site {
		result, tuple = originRemote, tuple.Reverse()
	}
	if e.isDenied || e.mayBeFromServer(tuple) {
		return originUnknown
	}
	return result
}
