package probe

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// SetCopyStates sets what the next probes announce about the copies on the local uplinks, and which have spent their daily budget.
// A peer that owns flows on a newly exhausted uplink is notified at once, because it sends copies until a probe arrives.
func (p *Shard) SetCopyStates(now mesh.Time, states mesh.CopyStates, exhausted mesh.UplinkSet) {
	newlyExhausted := exhausted &^ p.exhaustedUplinks
	p.announcedStatus.Copies, p.exhaustedUplinks = states, exhausted
	if newlyExhausted == 0 {
		return
	}
	for _, peer := range p.peers {
		index := slices.IndexFunc(peer.monitors, func(monitor *Monitor) bool {
			return newlyExhausted.Contains(monitor.Path.Local) && monitor.demand.isInUseByPeer
		})
		// Every live path gets the notice. A scheduled probe of this tick has the old states and the same timestamp,
		// so it would replace a notice that arrived earlier on another path.
		if index >= 0 {
			p.notifyPeer(now, peer, peer.monitors[index].Path.Local, mesh.Routine)
		}
	}
}

// isOverDailyBudget reports whether a metered uplink at either end of the path has spent its budget.
func (p *Shard) isOverDailyBudget(monitor *Monitor) bool {
	if monitor.MeteredCount == 0 {
		return false
	}
	// A site without support for copies refuses them on every uplink.
	remote := &monitor.Peer.uplinks.Copies
	isRemoteExhausted := remote[monitor.Path.Remote] == mesh.CopiesRefused && slices.Min(remote[:len(monitor.Peer.Site.Uplinks)]) < mesh.CopiesRefused
	return isRemoteExhausted || p.exhaustedUplinks.Contains(monitor.Path.Local)
}

// GetCopyState returns the stricter of the copy states at the two ends of the path. They are constraints, so they may be of any age (P4).
func (p *Shard) GetCopyState(monitor *Monitor) mesh.CopyState {
	return max(p.announcedStatus.Copies[monitor.Path.Local], monitor.Peer.uplinks.Copies[monitor.Path.Remote])
}
