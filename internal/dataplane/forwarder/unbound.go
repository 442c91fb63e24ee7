package forwarder

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// unboundInitiators holds the initiators of the flows, other than TCP, that the remote site closed or denied while they were active.
// That site may have a denial that the local site gets later, so the responder's next packet must not make it the initiator.
// It also holds those of the cut-off flows that an edit has allowed again, of refused flows, and those from before a restart.
type unboundInitiators struct {
	newer, older map[flow.TupleKey]mesh.SiteID
	rotationTime mesh.Time
}

func (u *unboundInitiators) expireRecords(now mesh.Time) (expired map[flow.TupleKey]mesh.SiteID) {
	if u.newer == nil || now.Sub(u.rotationTime) >= idleTimeout/2 {
		expired, u.older, u.newer, u.rotationTime = u.older, u.newer, make(map[flow.TupleKey]mesh.SiteID), now
	}
	return expired
}

// findInitiator returns 0 without a record.
func (u *unboundInitiators) findInitiator(key flow.TupleKey) mesh.SiteID {
	return cmp.Or(u.newer[key], u.older[key])
}

func (u *unboundInitiators) storeRecord(key flow.TupleKey, initiator mesh.SiteID) {
	if len(u.newer) < maxInitiatorCount {
		u.newer[key] = initiator
	}
}

func (f *Forwarder) recordUnboundInitiator(now mesh.Time, e *entry) {
	if !e.isTCP() && (e.initiator != f.options.Site || e.control.wasClosedRemotely || e.isRefused && e.isOriginKnown) &&
		now.Sub(e.control.activityTime) < idleTimeout/2 {
		f.control.unbound.storeRecord(e.key, e.getRecordedInitiator())
	}
}

// restoreUnboundInitiator reports whether the new entry e continues such a flow.
// A record admits no denied sender, because the other gateway may lack it.
func (f *Forwarder) restoreUnboundInitiator(e *entry) bool {
	initiator := f.control.unbound.findInitiator(e.key)
	if initiator == 0 || initiator >= forgottenInitiator || e.isOriginKnown || e.wasDenied && initiator != e.initiator {
		return false
	}
	e.confirmInitiator(initiator)
	return true
}
