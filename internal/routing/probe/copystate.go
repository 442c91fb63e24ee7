package probe

import "pathmesh.example/pathmesh/internal/mesh"

// SetCopyStates sets what the next probes announce about the copies on the local uplinks.
func (p *Prober) SetCopyStates(states mesh.CopyStates) { p.announcedStatus.Copies = states }

// GetCopyState returns the stricter of the copy states at the two ends of the path. They are constraints, so they may be of any age (P4).
func (p *Prober) GetCopyState(monitor *Monitor) mesh.CopyState {
	return max(p.announcedStatus.Copies[monitor.Path.Local], monitor.Peer.uplinks.Copies[monitor.Path.Remote])
}
