package forwarder

import (
	"math"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A flow other than TCP that both gateways have forgotten looks like a new one, although its responder may have sent first.
// So a tuple that first appears within idleTimeout of a start that may have lost records is in doubt, and needs both directions
// allowed. If a denial applies, the gateway asks the other end, which ends the doubt unless it has lost its records too.

// originDoubt states why the first sender of a flow without an opening packet may not be its initiator.
type originDoubt uint8

const (
	doubtNone originDoubt = iota
	// doubtAtReceiver leaves the verdict to the sender's gateway. It only keeps this one from confirming that gateway's guess.
	doubtAtReceiver
	// doubtAtSender lasts until the remote gateway answers a query.
	doubtAtSender
	// doubtForLife follows the answer originForgotten.
	doubtForLife
)

// A record of a flow in doubt has one of these as its initiator. No site has such an ID.
const (
	unconfirmedInitiator mesh.SiteID = math.MaxUint32 - iota
	forgottenInitiator
)

// needsBothDirections reports whether a denial of either direction applies to the flow.
func (p firstPacket) needsBothDirections() bool {
	return p.isOriginInDoubt() || p.doubt >= doubtAtSender
}

// getRecordedInitiator returns the initiator to store for e.
func (e *entry) getRecordedInitiator() mesh.SiteID {
	return [...]mesh.SiteID{e.initiator, unconfirmedInitiator, unconfirmedInitiator, forgottenInitiator}[e.doubt]
}

func (e *entry) setDoubt(doubt originDoubt) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.doubt = doubt
}

// assessDoubt takes a new entry, after restoreUnboundInitiator.
func (f *Forwarder) assessDoubt(e *entry) {
	switch recorded := f.control.unbound.findInitiator(e.key); {
	case !e.lacksOpening() || e.isOriginKnown:
	case recorded == forgottenInitiator:
		e.setDoubt(doubtForLife)
	case recorded != unconfirmedInitiator && (recorded != 0 || !f.hasLostRecords.Load()):
	case e.initiator == f.options.Site:
		e.setDoubt(doubtAtSender)
	default:
		e.setDoubt(doubtAtReceiver)
	}
}

// resolveDoubt applies an answer that names no initiator.
func (e *entry) resolveDoubt(answer origin) {
	switch {
	case e.doubt != doubtAtSender:
	case answer == originForgotten:
		e.setDoubt(doubtForLife)
	case answer == originUnknown: // The remote gateway would know an older flow.
		e.confirmInitiator(e.initiator)
	}
}

// keepDoubt passes the doubt of e, which is being deleted, to the entry of its next packet.
func (f *Forwarder) keepDoubt(now mesh.Time, e *entry) {
	if e.doubt >= doubtAtSender && now.Sub(e.control.activityTime) < idleTimeout/2 {
		f.control.unbound.storeRecord(e.key, e.getRecordedInitiator())
	}
}

// endDoubtPeriod runs in each Advance. A flow that has had no packet for idleTimeout has ended anyway.
func (f *Forwarder) endDoubtPeriod(now mesh.Time) {
	if f.control.openTime != 0 && now.Sub(f.control.openTime) >= idleTimeout && f.hasLostRecords.Load() {
		f.hasLostRecords.Store(false)
	}
}
