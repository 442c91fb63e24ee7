package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Peer is a remote site with at least one monitored path.
type Peer struct {
	Site    *config.Site
	IsRelay bool              // Site.Relay, which every probe reads
	Version uint64            // the configuration version in its latest probe
	Uplinks wire.UplinkStatus // as it reports them

	withdrawals     []wire.Withdrawal
	withdrawalTime  mesh.Time // when withdrawals last changed
	monitors        []*Monitor
	tunnels         [mesh.MaxUplinks][mesh.MaxUplinks]*Monitor // the direct paths among monitors, by local and remote uplink
	phase           uint32                                     // see findSendTime
	activeUntil     mesh.Time                                  // until when its unmetered tunnels are probed at idleRate or faster
	idleRate        Rate
	aliveCount      int       // the number of monitors in StateAlive
	reachableTime   mesh.Time // when aliveCount last became positive
	lastProofTime   mesh.Time
	stallMargin     stallMargin
	measuredTime    mesh.Time      // see MeasuredTime
	versionTime     mesh.Time      // when Version was last passed to OnPeerVersion
	appliedVerdicts mesh.UplinkSet // the uplinks reported down whose paths have been marked
	statusTime      mesh.Time      // the arrival time of the probe that set Uplinks
	statusTimestamp wire.Timestamp // the send time of that probe
}

func (p *Prober) setPeerSite(peer *Peer, site *config.Site) {
	peer.Site, peer.IsRelay, peer.idleRate = site, site.Relay, p.getIdleRate(site)
}

// Monitors returns the monitors of the paths to the peer.
func (p *Peer) Monitors() []*Monitor {
	if p == nil {
		return nil
	}
	return p.monitors
}

func (p *Peer) findMonitor(path mesh.Path) *Monitor {
	if p == nil {
		return nil
	}
	if !path.IsRelayed() {
		return *p.getTunnelSlot(path)
	}
	if index := slices.IndexFunc(p.monitors, func(monitor *Monitor) bool { return monitor.Path == path }); index >= 0 {
		return p.monitors[index]
	}
	return nil
}

func (p *Peer) getTunnelSlot(tunnel mesh.Path) **Monitor {
	return &p.tunnels[tunnel.Local%mesh.MaxUplinks][tunnel.Remote%mesh.MaxUplinks]
}

// getUplinkStatus returns Uplinks, unless that report has left the window.
func (p *Peer) getUplinkStatus(now mesh.Time) wire.UplinkStatus {
	if now.Sub(p.lastProofTime) >= WindowDuration {
		return wire.UplinkStatus{}
	}
	return p.Uplinks
}

// IsReachable reports whether any path to the peer is alive.
func (p *Peer) IsReachable() bool { return p != nil && p.aliveCount > 0 }

// LastProofTime returns the start of the latest completed round trip on any path to the peer.
func (p *Peer) LastProofTime() mesh.Time { return p.lastProofTime }

// MeasuredTime returns since when the window has held a round trip on some path to the peer, without interruption.
func (p *Peer) MeasuredTime() mesh.Time { return p.measuredTime }

// WasMeasuredAt reports whether the peer has had fresh measurements from startTime until now.
func (p *Peer) WasMeasuredAt(now, startTime mesh.Time) bool {
	return p != nil && p.measuredTime != 0 && p.measuredTime <= startTime && now.Sub(p.lastProofTime) < WindowDuration
}

func (p *Peer) recordMeasurement(now, proofTime mesh.Time) {
	if !p.WasMeasuredAt(now, now) {
		p.measuredTime = now
	}
	p.lastProofTime = max(p.lastProofTime, proofTime)
}

// Peers returns every peer. The slice is valid until the next Tick or SetConfig.
func (p *Prober) Peers() []*Peer { return p.peers }

// FindPeer returns the peer with the ID site, or nil.
func (p *Prober) FindPeer(site mesh.SiteID) *Peer { return p.peersByID.Get(site) }

// ActivatePeer probes every unmetered tunnel to site regularly, at least until the time until.
// It returns nil if no path to site is monitored.
func (p *Prober) ActivatePeer(now mesh.Time, site mesh.SiteID, until mesh.Time) *Peer {
	peer := p.peersByID.Get(site)
	if peer != nil && peer.activeUntil > now {
		peer.activeUntil = max(peer.activeUntil, until)
		return peer
	}
	p.addUnmeteredTunnels(p.config.Site(site))
	if peer = p.peersByID.Get(site); peer != nil {
		peer.activeUntil = until
		for _, monitor := range peer.monitors {
			p.advanceSchedule(monitor, monitor.localRate(now))
		}
	}
	return peer
}

func (p *Prober) addUnmeteredTunnels(site *config.Site) {
	for path, attributes := range p.Tunnels(site) {
		if attributes.MeteredCount == 0 {
			p.MonitorPath(path)
		}
	}
}

// HandlePeerReady repeats the checks of the paths to site that are not alive,
// because the transport may have dropped their probes until now.
func (p *Prober) HandlePeerReady(now mesh.Time, site mesh.SiteID) {
	for _, monitor := range p.peersByID.Get(site).Monitors() {
		isNeeded := monitor.localRate(now) != RateNone || now.Sub(monitor.lastCheckTime) < mesh.MaxProofAge
		if monitor.state != StateAlive && isNeeded {
			p.repeatCheck(now, monitor)
		}
	}
}

// HandlePeerRestart forgets the sequence numbers and timestamps of the previous run of site.
func (p *Prober) HandlePeerRestart(site mesh.SiteID) {
	peer := p.peersByID.Get(site)
	if peer == nil {
		return
	}
	peer.Uplinks, peer.appliedVerdicts, peer.statusTime = wire.UplinkStatus{}, 0, 0
	for _, monitor := range peer.monitors {
		monitor.inbound, monitor.outbound, monitor.data = newInboundState(), outboundState{}, nil
		if last := monitor.Delay.Last(); last != nil {
			last.PrecedesRestart = true
		}
	}
}

// SelectControlPath returns a live path to site for control messages, and its round-trip time.
// Attempt 0 gets the best path, and later attempts rotate over the others.
func (p *Prober) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	live := make([]*Monitor, 0, 16)
	for _, monitor := range p.peersByID.Get(site).Monitors() {
		if monitor.state != StateAlive || now.Sub(monitor.proofTime) > 2*mesh.MaxProofAge {
			continue
		}
		live = append(live, monitor)
		if last := len(live) - 1; monitor.controlCost(now) < live[0].controlCost(now) {
			live[0], live[last] = live[last], live[0]
		}
	}
	if len(live) == 0 {
		return mesh.Path{}, 0, false
	}
	selected := live[attempt%len(live)]
	return selected.Path, selected.roundTrip, true
}

// controlCost ranks responsive paths before overdue ones, unmetered before metered, and then by round-trip time.
func (m *Monitor) controlCost(now mesh.Time) time.Duration {
	cost := m.roundTrip + time.Duration(m.MeteredCount)*time.Minute
	if m.IsOverdue(now) {
		cost += time.Hour
	}
	return cost
}
