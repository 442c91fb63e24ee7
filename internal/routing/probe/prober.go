// Package probe measures paths and decides whether they deliver.
//
// Both ends of a path send probes on their own schedules (schedule.go). Each probe echoes the newest one received and announces
// when the next is due, so one packet per interval and direction gives both ends latency, jitter, loss and a completed round
// trip (exchange.go). A data plane's counters add hundreds of samples a second at no cost (data.go). The samples go to
// package estimator.
//
// A packet that is overdue or unacknowledged starts a test, a sequence of requests that ends in a round trip or in a change of
// state. One state machine (detector.go) runs the tests of each path (check.go) and of each local uplink (uplink.go).
// A path in use that stays silent fails at one deadline (deadline.go), once enough requests have timed out (verdict.go).
//
// All of that happens in the Shard of the path's remote site. Shards share no state, so each may have its own thread, and a Prober
// is the view of all of them. The package does no I/O and no locking.
package probe

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Prober passes each call to the Shard that it concerns, or combines the results of all.
// Its caller needs exclusive access to every shard, also while it uses a Monitor or a Peer.
type Prober struct {
	sharding mesh.Sharding
	shards   []*Shard
}

// NewProber returns the view of shards, which are indexed by sharding.
func NewProber(sharding mesh.Sharding, shards ...*Shard) *Prober {
	return &Prober{sharding: sharding, shards: shards}
}

func (p *Prober) findShard(site mesh.SiteID) *Shard { return p.shards[p.sharding.FindIndex(site)] }

// Site returns the inventory entry of the local site.
func (p *Prober) Site() *config.Site { return p.shards[0].Site() }

// TickInterval returns Options.TickInterval.
func (p *Prober) TickInterval() time.Duration { return p.shards[0].options.TickInterval }

// DescribePath calls Shard.DescribePath.
func (p *Prober) DescribePath(path mesh.Path) (attributes Attributes, ok bool) {
	return p.shards[0].DescribePath(path)
}

// Tunnels calls Shard.Tunnels.
func (p *Prober) Tunnels(site *config.Site) iter.Seq2[mesh.Path, Attributes] {
	return p.shards[0].Tunnels(site)
}

// Peers returns every peer, in a new slice if there are several shards. It is valid until a shard next runs.
func (p *Prober) Peers() []*Peer {
	peers := slices.Clip(p.shards[0].Peers())
	for _, shard := range p.shards[1:] {
		peers = append(peers, shard.Peers()...)
	}
	return peers
}

// Monitors iterates over the monitors of all peers, of which a hub has tens of thousands.
func (p *Prober) Monitors(yield func(*Monitor) bool) {
	for _, shard := range p.shards {
		for _, monitor := range shard.Monitors() {
			if !yield(monitor) {
				return
			}
		}
	}
}

// FindPeer returns the peer with the ID site, or nil.
func (p *Prober) FindPeer(site mesh.SiteID) *Peer { return p.findShard(site).FindPeer(site) }

// ActivatePeer calls Shard.ActivatePeer.
func (p *Prober) ActivatePeer(now mesh.Time, site mesh.SiteID, until mesh.Time) *Peer {
	return p.findShard(site).ActivatePeer(now, site, until)
}

// SelectControlPath calls Shard.SelectControlPath.
func (p *Prober) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return p.findShard(site).SelectControlPath(now, site, attempt)
}

// RetestPeer calls Shard.RetestPeer. peer may be nil.
func (p *Prober) RetestPeer(now mesh.Time, peer *Peer) (timeout time.Duration) {
	if peer == nil {
		return 0
	}
	return p.findShard(peer.Site.ID).RetestPeer(now, peer)
}

// MonitorPath calls Shard.MonitorPath.
func (p *Prober) MonitorPath(path mesh.Path) *Monitor {
	return p.findShard(path.Site).MonitorPath(path)
}

// Test calls Shard.Test.
func (p *Prober) Test(now mesh.Time, monitor *Monitor) { monitor.shard.Test(now, monitor) }

// Retest calls Shard.Retest.
func (p *Prober) Retest(now mesh.Time, monitor *Monitor) { monitor.shard.Retest(now, monitor) }

// ConfirmFailure calls Shard.ConfirmFailure.
func (p *Prober) ConfirmFailure(now mesh.Time, monitor *Monitor) {
	monitor.shard.ConfirmFailure(now, monitor)
}

// SetBaseRate calls Shard.SetBaseRate.
func (p *Prober) SetBaseRate(monitor *Monitor, rate Rate) { monitor.shard.SetBaseRate(monitor, rate) }

// SetFlowRate calls Shard.SetFlowRate.
func (p *Prober) SetFlowRate(now mesh.Time, monitor *Monitor, rate Rate) {
	monitor.shard.SetFlowRate(now, monitor, rate)
}

// BoostRate calls Shard.BoostRate.
func (p *Prober) BoostRate(now mesh.Time, monitor *Monitor, rate Rate, duration time.Duration) {
	monitor.shard.BoostRate(now, monitor, rate, duration)
}

// EstimateLeg calls Shard.EstimateLeg.
func (p *Prober) EstimateLeg(now mesh.Time, monitor *Monitor) (metrics policy.Metrics, isUsable bool) {
	return monitor.shard.EstimateLeg(now, monitor)
}

// GetCopyState calls Shard.GetCopyState.
func (p *Prober) GetCopyState(monitor *Monitor) mesh.CopyState {
	return monitor.shard.GetCopyState(monitor)
}

// GetGroupStatus returns the state of the uplinks on the path of monitor.
func (p *Prober) GetGroupStatus(monitor *Monitor) GroupStatus {
	return monitor.shard.getGroupStatus(monitor, p.FindPeer(monitor.Path.Relay))
}

// IsDrained reports whether an uplink on path, which need not be monitored, is known to be drained.
func (p *Prober) IsDrained(path mesh.Path) bool {
	return p.findShard(path.Site).isDrained(path, p.FindPeer(path.Site), p.FindPeer(path.Relay))
}

// HasDownUplink reports whether an uplink on path, which need not be monitored, is known to be down.
func (p *Prober) HasDownUplink(now mesh.Time, path mesh.Path) bool {
	isDownAt := func(site mesh.SiteID, uplink mesh.UplinkIndex) bool {
		peer := p.FindPeer(site)
		return peer != nil && peer.getUplinkStatus(now).Down.Contains(uplink)
	}
	return p.UplinkStatus().Down.Contains(path.Local) || isDownAt(path.Site, path.Remote) ||
		path.IsRelayed() && (isDownAt(path.Relay, path.RelayIn) || isDownAt(path.Relay, path.RelayOut))
}

// UplinkStatus returns the local uplinks that are drained, and those that some shard finds down and none alive.
func (p *Prober) UplinkStatus() wire.UplinkStatus {
	var down, alive mesh.UplinkSet
	for _, shard := range p.shards {
		for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
			uplink := &shard.uplinks[index]
			if uplink.isReportedDown() {
				down = down.With(index, true)
			} else if uplink.state == StateAlive && shard.tickTime.Sub(uplink.lastRoundTripTime) < mesh.MaxRoundTripAge {
				alive = alive.With(index, true)
			}
		}
	}
	return wire.UplinkStatus{Down: down &^ alive, Drained: p.shards[0].announcedStatus.Drained}
}

// SetCopyStates calls Shard.SetCopyStates.
func (p *Prober) SetCopyStates(now mesh.Time, states mesh.CopyStates, exhausted mesh.UplinkSet) {
	for _, shard := range p.shards {
		shard.SetCopyStates(now, states, exhausted)
	}
}

// HasSpareBudget reports whether every shard may send probes that no flow is waiting for.
func (p *Prober) HasSpareBudget(now mesh.Time) bool {
	return !slices.ContainsFunc(p.shards, func(shard *Shard) bool { return !shard.HasSpareBudget(now) })
}

// TimeoutMargin returns the longest Shard.TimeoutMargin.
func (p *Prober) TimeoutMargin(now mesh.Time) (margin time.Duration) {
	for _, shard := range p.shards {
		margin = max(margin, shard.TimeoutMargin(now))
	}
	return margin
}

// ProbingDuration returns for how long after since every shard has probed without a stall.
func (p *Prober) ProbingDuration(now, since mesh.Time) time.Duration {
	duration := now.Sub(since)
	for _, shard := range p.shards {
		duration = min(duration, shard.ProbingDuration(now, since))
	}
	return duration
}

// ConfirmIsolation reports whether the gateway has probed for mesh.MaxMeasurementAge, without a stall, and heard no peer, and
// whether requests that it sent on every uplink after requestTime have timed out (P3). It sends those requests if necessary.
func (p *Prober) ConfirmIsolation(now, requestTime mesh.Time) bool {
	// The requests time out just when the silence is long enough, so that a flow that is waiting then is not refused.
	if slices.ContainsFunc(p.shards, func(shard *Shard) bool { return !shard.isIsolated(now, mesh.MaxMeasurementAge-isolationTestTimeout) }) {
		return false
	}
	isConfirmed := true
	for _, shard := range p.shards {
		isConfirmed = shard.testIsolation(now, requestTime, p) && shard.isIsolated(now, mesh.MaxMeasurementAge) && isConfirmed
	}
	return isConfirmed
}
