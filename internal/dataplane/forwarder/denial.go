package forwarder

import (
	"cmp"
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// A flow is judged in the direction of its first packet, and the verdict holds for both directions.
// A packet pays only for reading entry.isDenied. The receiving end does not wait for a binding, nor rely on one.

// isDeniedBy reports whether active denies the flow. tuple has its source at p.initiator.
// If that may be its server, both directions must be allowed.
func (p firstPacket) isDeniedBy(active *rib.Table, tuple policy.FiveTuple) bool {
	if active.FindDenial(p.initiator, policy.DefaultID, tuple) != nil {
		return true
	}
	return p.needsBothDirections() && isReverseDenied(active, tuple)
}

// isOriginInDoubt reports whether either host may have opened the TCP connection. Its ports do not tell.
func (p firstPacket) isOriginInDoubt() bool { return p.isMidstream && !p.isOriginKnown }

// isReverseDenied reports whether the destination of tuple could not open the flow, at one of its sites or more.
func isReverseDenied(active *rib.Table, tuple policy.FiveTuple) bool {
	denial, _ := judgeReverse(active, tuple)
	return denial != nil
}

// judgeReverse returns the verdicts on the flow if the destination of tuple opened it. They can differ between the sites of a service.
func judgeReverse(active *rib.Table, tuple policy.FiveTuple) (firstDenial *policy.Policy, isAllowed bool) {
	if !active.Policies.HasDenials() {
		return nil, true
	}
	for _, site := range listSitesOfAddress(active, tuple.Destination.Addr()) {
		denial := active.FindDenial(site, policy.DefaultID, tuple.Reverse())
		firstDenial, isAllowed = cmp.Or(firstDenial, denial), isAllowed || denial == nil
	}
	return firstDenial, isAllowed
}

// listSitesOfAddress returns the site of address, which is 0 if it has none, or the sites of its service.
func listSitesOfAddress(active *rib.Table, address netip.Addr) []mesh.SiteID {
	destination, _ := active.LookupDestination(address)
	if destination.Service != 0 {
		return active.Service(destination.Service).Sites
	}
	return []mesh.SiteID{destination.Site}
}

// mayOpenLocally reports whether the local host may open the flow of e.
func (f *Forwarder) mayOpenLocally(e *entry) bool {
	return f.config.Load().FindDenial(f.options.Site, policy.DefaultID, e.key.FiveTuple()) == nil
}

// isErrorDenied judges an ICMP error from site. It shares the verdict of the flow that it reports on, if that is known and leads to site.
func (f *Forwarder) isErrorDenied(active *rib.Table, site mesh.SiteID, header *ippacket.Header, packet []byte) bool {
	if !active.Policies.HasDenials() {
		return false
	}
	if quoted, ok := header.ParseQuotedTuple(packet); ok && active.OwnsAddress(site, quoted.Destination.Addr()) {
		if e := f.cache.findEntry(quoted); e != nil {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			return e.isDenied
		}
	}
	return active.FindDenial(site, policy.DefaultID, header.Tuple) != nil
}

// updateDenial judges e by the active version, on the core's goroutine. The table's flow, which may be nil,
// knows the initiator better than an entry that was created by a reply after a restart or an eviction.
func (f *Forwarder) updateDenial(e *entry, current *flow.Flow) {
	active := f.config.Load()
	if e.isOriginInDoubt() {
		if initiator := f.connections.findInitiator(e.key); initiator != 0 {
			e.confirmInitiator(initiator)
		}
	}
	// A peer that lags may have opened a flow for the replies of one that was cut off.
	isCutOff := e.control.isCutOff || e.control.isTracked && !e.isDenied && e.isDeniedBy(active, f.orientTuple(e.key, e.initiator))
	if current != nil && (!isCutOff || e.isMidstream) && !e.isOriginKnown {
		f.copyInitiator(e, current.Info())
	}
	e.control.evaluatedVersion = active.Version
	if isDenied := e.isDeniedBy(active, f.orientTuple(e.key, e.initiator)); isDenied != e.isDenied {
		if e.control.isCutOff && !e.isTCP() { // The responder may send first now, and the denial may return.
			e.keepInitiator()
			f.control.unbound.storeRecord(e.key, e.getRecordedInitiator())
		}
		f.control.cutOffs.setMember(e, isDenied && e.control.isTracked)
		e.mutex.Lock()
		e.isDenied = isDenied
		e.mutex.Unlock()
	}
	e.control.hasHadFlow = e.control.hasHadFlow || current != nil
	if e.lacksOpening() { // An answer, a binding or an edit may have changed the entry.
		f.recordInitiator(e)
	}
}

func (e *entry) confirmInitiator(initiator mesh.SiteID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.initiator, e.isOriginKnown, e.doubt = initiator, true, doubtNone
}

// keepInitiator keeps a later binding from replacing the initiator of e, unless that is in doubt.
func (e *entry) keepInitiator() {
	if e.doubt == doubtNone {
		e.confirmInitiator(e.initiator)
	}
}

func (f *Forwarder) getOwner(info flow.Info) mesh.SiteID {
	if info.Inbound {
		return info.Decision.Path.Site
	}
	return f.options.Site
}

func (f *Forwarder) copyInitiator(e *entry, info flow.Info) {
	if initiator := f.getOwner(info); initiator != e.initiator && !info.Tuple.IsZero() {
		e.mutex.Lock()
		e.initiator = initiator
		e.mutex.Unlock()
	}
}

// visitDeniedEntry ends the flow of a denied entry. If an edit cut it off, the entry stays while
// packets arrive, or else those of its responder would open it again in the other direction.
func (f *Forwarder) visitDeniedEntry(now mesh.Time, table *flow.Table, e *entry, current *flow.Flow) {
	if f.awaitOrigin(now, e) {
		return
	}
	if current != nil && !current.Info().Inbound {
		_ = table.Close(now, current.Info().ID) // the flow exists and is owned
	}
	timeout := idleTimeout
	if f.cache.quotas.getPressure(e.owner) >= pressureHigh {
		timeout = pressureIdleTimeout
	}
	if !e.control.isCutOff {
		f.reportDenial(e)
	}
	if !e.control.isCutOff || now.Sub(e.control.activityTime) >= timeout {
		f.deleteEntry(now, table, e)
	}
}

// reportDenial calls OnDenial for an entry that is about to be deleted, and so at most once per sweepInterval for a tuple.
func (f *Forwarder) reportDenial(e *entry) {
	if f.options.OnDenial == nil {
		return
	}
	active, tuple := f.config.Load(), f.orientTuple(e.key, e.initiator)
	denial := active.FindDenial(e.initiator, policy.DefaultID, tuple)
	if denial == nil {
		denial, _ = judgeReverse(active, tuple)
	}
	if denial != nil {
		f.options.OnDenial(flow.Event{Kind: flow.EventOpened, Time: e.control.creationTime, Info: flow.Info{
			Tuple: e.key, Inbound: e.initiator != f.options.Site, Policy: denial.ID,
			Decision: flow.Decision{Decision: mesh.Decision{Reason: mesh.ReasonDenied}},
		}})
	}
}
