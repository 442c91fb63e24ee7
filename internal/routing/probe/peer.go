package probe

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// Peer is a remote site with at least one monitored path.
type Peer struct {
	Site    *config.Site
	Version uint64 // the configuration version in its latest probe

	monitors       []*Monitor
	tunnels        [mesh.MaxUplinks][mesh.MaxUplinks]*Monitor // the direct paths among monitors, by local and remote uplink
	fastest        *Monitor                                   // of its live unmetered tunnels; may be nil
	phase          uint32                                     // see findSendTime
	activeUntil    mesh.Time                                  // until when its unmetered tunnels are probed
	lateness       lateness
	backlogEndTime mesh.Time // until when it may read late, by its own report
	verdictEndTime mesh.Time // until when flows wait for its tests, to change their site

	aliveCount        int       // the number of monitors in StateAlive
	reachableTime     mesh.Time // when aliveCount last became positive
	recoveryTime      mesh.Time // the latest Monitor.RecoveryTime
	lastRoundTripTime mesh.Time
	handshakeTime     mesh.Time
	restartTime       mesh.Time
	measuredTime      mesh.Time // see MeasuredTime
	changeCount       uint32    // see ChangeCount
	versionTime       mesh.Time // when Version was last passed to OnPeerVersion

	// The newest status that it has reported.
	uplinks             wire.UplinkStatus
	longDownUplinks     mesh.UplinkSet             // were down in its first report; see buildUplinkStatus
	downTimes           [mesh.MaxUplinks]mesh.Time // when each uplink last entered uplinks.Down
	withdrawals         []wire.Withdrawal
	previousWithdrawals []wire.Withdrawal
	withdrawalTime      mesh.Time      // when withdrawals last changed
	statusTime          mesh.Time      // the arrival time of the probe that carried it
	statusTimestamp     wire.Timestamp // the send time of that probe
	statusSendTime      mesh.Time      // a lower bound of that on the local clock
}

// HandshakeTime returns when a new session with the peer last became usable, or 0. p may be nil.
func (p *Peer) HandshakeTime() mesh.Time {
	if p == nil {
		return 0
	}
	return p.handshakeTime
}

// RestartTime returns when a handshake last revealed a new process of the peer, or 0. p may be nil.
func (p *Peer) RestartTime() mesh.Time {
	if p == nil {
		return 0
	}
	return p.restartTime
}

// updateFastest makes candidate the fastest tunnel if it is clearly faster, so that noise does not alternate between two.
func (p *Peer) updateFastest(candidate *Monitor) {
	if candidate.state != StateAlive || candidate.IsFallback() {
		return
	}
	if current := p.fastest; current == nil || current.state != StateAlive ||
		candidate.roundTrip+candidate.jitterMargin/2 < current.roundTrip {
		p.fastest = candidate
	}
}

// recordPeerStatus applies what probe, which was sent after minSendTime, says about the peer as a whole.
func (p *Shard) recordPeerStatus(now, arrivalTime, minSendTime mesh.Time, source *Monitor, probe *wire.Probe) {
	peer := source.Peer
	if peer.statusTime != 0 && arrivalTime.Sub(peer.statusTime) < estimator.WindowDuration && probe.SendTime.Sub(peer.statusTimestamp) < 0 {
		return // A faster path has delivered a newer status.
	}
	status := probe.Uplinks
	if source.unacknowledgedTime == 0 {
		status.Down = status.Down.With(source.Path.Remote, false) // This round trip refutes it.
	}
	newlyDown := status.Down &^ peer.uplinks.Down
	peer.longDownUplinks &= status.Down
	if peer.statusTime == 0 || arrivalTime.Sub(peer.statusTime) >= estimator.WindowDuration {
		peer.longDownUplinks = status.Down
	}
	peer.uplinks, peer.statusTime, peer.statusTimestamp, peer.statusSendTime = status, arrivalTime, probe.SendTime, minSendTime
	if newlyDown != 0 {
		p.suspectRemoteUplinks(now, peer, newlyDown)
	}
	if !slices.Equal(peer.withdrawals, probe.Withdrawals) {
		peer.previousWithdrawals, peer.withdrawals, peer.withdrawalTime = peer.withdrawals, probe.Withdrawals, now
	}
	source.samples.SetSiteReports(minSendTime, probe.Reports, peer.Site.Relay)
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

// getUplinkStatus returns uplinks, unless that report has left the window.
func (p *Peer) getUplinkStatus(now mesh.Time) wire.UplinkStatus {
	if now.Sub(p.lastRoundTripTime) >= estimator.WindowDuration {
		return wire.UplinkStatus{}
	}
	return p.uplinks
}

// ownsFlows reports whether the peer owns flows to the local site, or is a relay, whose estimates inform other sites.
func (p *Peer) ownsFlows() bool {
	return p.Site.Relay || slices.ContainsFunc(p.monitors, func(monitor *Monitor) bool { return monitor.demand.isInUseByPeer })
}

// IsReachable reports whether any path to the peer is alive.
func (p *Peer) IsReachable() bool { return p != nil && p.aliveCount > 0 }

// FindOutageTime returns when the last live path to the peer went down, if that left flows on a path that is down. Otherwise it returns mesh.Never.
func (p *Peer) FindOutageTime() (outageTime mesh.Time) {
	isBlocked := func(monitor *Monitor) bool { return monitor.state >= StateDown && monitor.CarriesFlows() }
	if p.IsReachable() || !slices.ContainsFunc(p.Monitors(), isBlocked) {
		return mesh.Never
	}
	for _, monitor := range p.monitors {
		outageTime = max(outageTime, monitor.outageStartTime)
	}
	return outageTime
}

// ChangeCount returns how often a path to the peer has changed its state or passed a test that flows may wait for.
func (p *Peer) ChangeCount() uint32 { return p.changeCount }

// ReachableTime returns when a path to the peer last came alive while no other was.
func (p *Peer) ReachableTime() mesh.Time { return p.reachableTime }

// LastRoundTripTime returns the start of the latest completed round trip on any path to the peer.
func (p *Peer) LastRoundTripTime() mesh.Time { return p.lastRoundTripTime }

// MeasuredTime returns since when the window has held a round trip on some path to the peer, without interruption.
func (p *Peer) MeasuredTime() mesh.Time { return p.measuredTime }

// WasMeasuredAt reports whether the peer has had fresh measurements from startTime until now.
func (p *Peer) WasMeasuredAt(now, startTime mesh.Time) bool {
	return p != nil && p.measuredTime != 0 && p.measuredTime <= startTime && now.Sub(p.lastRoundTripTime) < estimator.WindowDuration
}

func (p *Peer) recordMeasurement(now, startTime mesh.Time) {
	if !p.WasMeasuredAt(now, now) {
		p.measuredTime = now
	}
	p.lastRoundTripTime = max(p.lastRoundTripTime, startTime)
}

// Peers returns every peer. The slice is valid until the next Tick or SetConfig.
func (p *Shard) Peers() []*Peer { return p.peers }

// FindPeer returns the peer with the ID site, or nil.
func (p *Shard) FindPeer(site mesh.SiteID) *Peer { return p.peersByID.Get(site) }

// ActivatePeer probes every unmetered tunnel to site regularly, at least until the time until.
// It returns nil if no path to site is monitored.
func (p *Shard) ActivatePeer(now mesh.Time, site mesh.SiteID, until mesh.Time) *Peer {
	peer := p.peersByID.Get(site)
	if peer != nil && peer.activeUntil > now {
		peer.activeUntil = max(peer.activeUntil, until)
		return peer
	}
	p.addUnmeteredTunnels(p.config.Site(site))
	peer = p.peersByID.Get(site)
	if peer != nil {
		peer.activeUntil = until
		for _, monitor := range peer.monitors {
			p.advanceSchedule(monitor, monitor.getLocalRate(now))
		}
	}
	return peer
}

func (p *Shard) addUnmeteredTunnels(site *config.Site) {
	for path, attributes := range p.Tunnels(site) {
		if attributes.MeteredCount == 0 {
			p.MonitorPath(path)
		}
	}
}

// HandlePeerReady tests the paths to site that are not alive again, because the transport may have dropped their probes until now.
// sessionTime is when the current session with site was created.
func (p *Shard) HandlePeerReady(now mesh.Time, site mesh.SiteID, sessionTime mesh.Time) {
	peer := p.peersByID.Get(site)
	if peer == nil {
		return
	}
	if now.Sub(sessionTime) < mesh.MaxRoundTripAge {
		peer.handshakeTime = now
	}
	for _, monitor := range peer.monitors {
		isNeeded := monitor.getLocalRate(now) != RateNone || now.Sub(monitor.lastTestTime) < mesh.MaxRoundTripAge
		// A tunnel that opens is of no use to a relayed path whose request has left in this session.
		hasLeft := monitor.Path.IsRelayed() && !monitor.isInUse() && monitor.isTesting() &&
			monitor.lastSendTime >= max(sessionTime, monitor.lastTestTime)
		if monitor.state != StateAlive && isNeeded && !hasLeft {
			p.Retest(now, monitor)
		}
	}
}

// HandlePeerRestart forgets the sequence numbers and timestamps of the previous run of site.
func (p *Shard) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	peer := p.peersByID.Get(site)
	if peer == nil {
		return
	}
	peer.restartTime = now
	// The zero copy states accept copies, which a data plane without support would deliver twice. A drain outlasts a restart.
	peer.uplinks, peer.statusTime = wire.UplinkStatus{Copies: peer.uplinks.Copies, Drained: peer.uplinks.Drained}, 0
	for _, monitor := range peer.monitors {
		monitor.inbound, monitor.outbound, monitor.data = newInboundState(), outboundState{}, nil
		monitor.verdict.requestTimes = nil // The restart has lost the requests and the answers that were in flight.
	}
}

// SelectControlPath returns a live path to site for control messages, and its round-trip time.
// Attempt 0 gets the best path, and later attempts rotate over the others.
func (p *Shard) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	live := make([]*Monitor, 0, 16)
	for _, monitor := range p.peersByID.Get(site).Monitors() {
		if monitor.state != StateAlive || now.Sub(monitor.lastRoundTripTime) > 2*mesh.MaxRoundTripAge {
			continue
		}
		live = append(live, monitor)
		if last := len(live) - 1; monitor.getControlCost(now) < live[0].getControlCost(now) {
			live[0], live[last] = live[last], live[0]
		}
	}
	if len(live) == 0 {
		return mesh.Path{}, 0, false
	}
	selected := live[attempt%len(live)]
	return selected.Path, selected.roundTrip, true
}

// getControlCost ranks responsive paths before overdue and suspect ones, unmetered before metered, and then by round-trip time.
func (m *Monitor) getControlCost(now mesh.Time) time.Duration {
	cost := m.roundTrip + time.Duration(m.MeteredCount)*time.Minute
	if m.IsOverdue(now) || m.HasSuspicion() {
		cost += time.Hour
	}
	return cost
}
