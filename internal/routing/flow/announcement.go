package flow

import "pathmesh.example/pathmesh/internal/mesh"

// announcePlacement sends the binding that a pending flow is about to get. It reports whether the flow must wait for its acknowledgement.
func (t *Table) announcePlacement(now mesh.Time, flow *Flow, decision mesh.Decision) (mustWait bool) {
	if decision.Path.Site == 0 || t.isUncheckedDefault(now, decision) {
		return false
	}
	peer, announced := t.getPeer(now, decision.Path.Site), t.announcements[flow]
	if announced != nil && announced.path.Site == peer.site {
		if announced.sequence == sequenceAcknowledged {
			return false
		}
		if peer.sendBase <= announced.sequence || announced.sequence == sequenceUnsent && peer.hasQueuedFlows() {
			return true // Otherwise a resync has discarded it.
		}
	}
	t.endAnnouncement(now, flow, peer.site)
	announced = &Flow{id: flow.id, tuple: flow.tuple, policy: flow.policy, service: flow.service, rate: flow.rate, isLongLived: flow.isLongLived}
	announced.setDecision(new(t.stampDecision(now, decision)))
	t.announcements[flow] = announced
	t.enqueueDecision(now, peer, announced, mesh.Urgent)
	return true
}

// endAnnouncement stops the transmission of the announced binding of flow, and removes it unless it is at site.
func (t *Table) endAnnouncement(now mesh.Time, flow *Flow, site mesh.SiteID) {
	announced := t.announcements[flow]
	if announced == nil {
		return
	}
	delete(t.announcements, flow)
	if announced.sequence = sequenceAcknowledged; announced.path.Site == site {
		flow.flags |= flagPeerMayKnow
	} else {
		t.enqueueCloseOfID(now, t.getPeer(now, announced.path.Site), flow.id)
	}
}
