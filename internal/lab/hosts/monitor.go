package hosts

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Silence is counted in ticks of the monitor, so that a stall of this host is no silence of the others.
const (
	tickInterval = 50 * time.Millisecond
	// heartbeatTicks after its last write, a connection gets a heartbeat. That also keeps the network's route between the two open.
	heartbeatTicks = 5
	// After lateTicks a heartbeat is overdue, and after detourTicks frames avoid the peer.
	lateTicks   = 8
	detourTicks = 12
	// After outageTicks, the root declares an outage. With P5's 1.1 s, that leaves a gateway 1 s of the 3 s for a failover.
	outageTicks = 16
	// After disconnectTicks, a new connection notices a healed network sooner than TCP's next retransmission.
	disconnectTicks = 60
	// abandonTicks applies instead to a root that is silent while other hosts are not. The root also waits that long for final records.
	abandonTicks = 200
	// startTicks applies outside the run, when hosts are busy with their gateways' start.
	startTicks = 600
)

// liveness is how long ago a peer was heard and written to.
type liveness struct {
	isConnected            atomic.Bool
	heardTime              atomic.Int64 // in lab time
	silentTicks, idleTicks atomic.Int32
}

func (l *liveness) markHeard(now time.Duration) {
	l.heardTime.Store(int64(now))
	l.silentTicks.Store(0)
}

func (l *liveness) isSilent() bool {
	return !l.isConnected.Load() || l.silentTicks.Load() >= detourTicks
}

// runMonitor sends heartbeats and acts on silence until the group stops.
func (g *Group) runMonitor() {
	peers := slices.DeleteFunc(slices.Clone(g.peers), func(p *peer) bool { return p == nil })
	suspendedTicks := 0
	for tickCount := 0; g.sleep(tickInterval); tickCount++ {
		// If many hosts are late at once, the root's own network has probably stalled.
		if !g.IsRoot() || !g.hasManyLateHosts() {
			suspendedTicks = 0
		} else {
			suspendedTicks++
		}
		for _, p := range peers {
			if p.idleTicks.Add(1) >= heartbeatTicks && p.index != rootIndex {
				g.Send(p.index, kindHeartbeat, nil)
			}
			if p.silentTicks.Load() < lateTicks || suspendedTicks == 0 || suspendedTicks > abandonTicks {
				g.handleSilence(p, p.silentTicks.Add(1))
			}
			if (tickCount+p.index)%lateTicks == 0 && p.silentTicks.Load() < lateTicks {
				p.outbox.discardOlderBatches()
			}
		}
		if g.IsRoot() {
			g.barriers.wakeWaiters()
			continue
		}
		if g.clock.probeAgeTicks.Add(1) >= heartbeatTicks {
			g.sendClockRequest()
		}
		if g.getPhase() == phaseRunning && g.isCutOffFromRoot() {
			g.setIsolated(true)
		}
	}
}

// isCutOffFromRoot reports whether the root has been silent for an outage, and a quarter of the neighbors without one are silent too.
// So it holds for each of several hosts that are cut off together, and for none if only the root has stalled, unless
// that host has no other neighbor to tell the two apart.
func (g *Group) isCutOffFromRoot() bool {
	var liveCount, silentCount int
	for _, p := range g.neighbors {
		if p.index != rootIndex && !g.IsInOutage(p.index) {
			liveCount++
			if p.isSilent() {
				silentCount++
			}
		}
	}
	return g.peers[rootIndex].silentTicks.Load() >= outageTicks && 4*silentCount >= liveCount
}

// hasManyLateHosts reports whether the heartbeats of over a quarter of the hosts without an outage, and of over two, are overdue.
func (g *Group) hasManyLateHosts() bool {
	var liveCount, lateCount int
	for _, p := range g.peers[1:] {
		if !g.IsInOutage(p.index) {
			liveCount++
			if p.silentTicks.Load() >= lateTicks {
				lateCount++
			}
		}
	}
	return g.getPhase() == phaseRunning && lateCount > max(liveCount/4, 2)
}

func (g *Group) handleSilence(p *peer, silentTicks int32) {
	if silentTicks >= outageTicks {
		g.declareOutage(p, false)
	}
	limit := int32(disconnectTicks)
	switch {
	case g.getPhase() != phaseRunning && !g.IsInOutage(p.index) && !g.outages.isIsolated.Load():
		limit = startTicks
	case p.index == rootIndex && !g.outages.isIsolated.Load():
		limit = abandonTicks
	}
	if silentTicks >= limit {
		p.outbox.closeConnection()
	}
	if p.index == rootIndex && time.Duration(silentTicks)*tickInterval > g.options.JoinTimeout {
		g.cancel(fmt.Errorf("%s was lost: no answer for %v; it must run, and list this host's address", g.describeHost(rootIndex), g.options.JoinTimeout))
	}
}
