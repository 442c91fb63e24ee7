package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Each peer of a hub stays within its own budget, but thousands of them can still exceed the hub's capacity. So a gateway
// with a standing backlog says so in every probe. Both ends of its paths then send only the probes that the promises need.
const (
	// overloadDuration is how long an overload outlasts its backlog. The lower rates have removed that backlog, not its cause.
	overloadDuration = 500 * time.Millisecond
	// overloadLateness is the lateness that peers allow for, because a backlog can return before its announcement does.
	overloadLateness = 80 * time.Millisecond
	// overloadRequestInterval spaces the tests of one idle path, and the queries for one site, that reach an overloaded gateway.
	overloadRequestInterval = time.Second
)

// backlog tells an overload from a stall, after which the late datagrams are read at once. The zero value has neither.
type backlog struct {
	firstLateTime, lastLateTime mesh.Time // of the current run of late datagrams
	overloadEndTime             mesh.Time
}

// RecordReadDelay notes that a datagram was read delay after it should have been.
func (p *Prober) RecordReadDelay(now mesh.Time, delay time.Duration) {
	if delay <= schedulingMargin {
		return
	}
	b := &p.backlog
	if now.Sub(b.lastLateTime) > p.options.TickInterval {
		b.firstLateTime = now
	}
	b.lastLateTime = now
	if now.Sub(b.firstLateTime) >= schedulingMargin {
		b.overloadEndTime = now.Add(overloadDuration)
		p.lateness.record(now, max(delay, overloadLateness))
	}
}

// IsOverloaded reports whether the gateway asks its peers to send less.
func (p *Prober) IsOverloaded(now mesh.Time) bool { return now < p.backlog.overloadEndTime }

// recordOverload applies wire.Probe.IsOverloaded. It expires with the longest probe interval, in case the peer stops.
func (p *Peer) recordOverload(now mesh.Time, isOverloaded bool) {
	if !isOverloaded {
		p.overloadEndTime, p.legQueryTimes = 0, nil
		return
	}
	p.overloadEndTime = now.Add(MaxIdleProbeInterval)
	p.lateness.record(now, overloadLateness)
}

// isOverloaded reports whether the peer asks for fewer packets. p may be nil.
func (p *Peer) isOverloaded(now mesh.Time) bool { return p != nil && now < p.overloadEndTime }

// limitRate returns the rate at which both ends probe the path of monitor if one needs rate.
func (p *Prober) limitRate(monitor *Monitor, rate Rate) Rate {
	if p.IsOverloaded(p.tickTime) || monitor.Peer.isOverloaded(p.tickTime) {
		return min(rate, RateNormal)
	}
	return rate
}

// mustDeferTest reports whether the path of monitor is idle, crosses an overloaded gateway and was tested recently.
func (p *Prober) mustDeferTest(now mesh.Time, monitor *Monitor) bool {
	isOverloaded := p.IsOverloaded(now) || monitor.Peer.isOverloaded(now) || monitor.relay.isOverloaded(now)
	return isOverloaded && !monitor.isInUse() && now.Sub(monitor.lastTestTime) < overloadRequestInterval
}

// ClaimLegQuery reports whether relay may be asked for its legs to site, and counts the query.
func (p *Prober) ClaimLegQuery(now mesh.Time, relay, site mesh.SiteID) bool {
	peer := p.FindPeer(relay)
	if !peer.isOverloaded(now) {
		return true
	}
	if now.Sub(peer.legQueryTimes[site]) < overloadRequestInterval {
		return false
	}
	if peer.legQueryTimes == nil {
		peer.legQueryTimes = make(map[mesh.SiteID]mesh.Time)
	}
	peer.legQueryTimes[site] = now
	return true
}
