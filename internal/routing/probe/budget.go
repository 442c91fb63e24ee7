package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// Late packets cause tests, and tests cost CPU and bandwidth, which makes packets later. Without a limit, an overloaded host
// would stay overloaded by that alone. So every probe beyond the schedule takes a token, and lateness lengthens the timeouts.
const (
	// Each path adds burstPerPath tokens to the bucket, and one more per second. So tests at most double the steady traffic.
	burstPerPath = 40
	// minBudgetPathCount is the path count that a gateway with fewer paths is budgeted for.
	minBudgetPathCount = 100
	// maxBudgetPathsPerPeer keeps the paths that a search adds from raising its own budget.
	maxBudgetPathsPerPeer = 3

	// schedulingMargin is the timer and scheduling latency of two healthy hosts.
	schedulingMargin = 20 * time.Millisecond
	// maxLatenessMargin leaves a failover within 3 s however late a host has been.
	maxLatenessMargin = 400 * time.Millisecond
	// latenessDecayDivisor makes the largest margin last for most of a window.
	latenessDecayDivisor = 16
)

// FrequentLossPercent is the loss above which chance explains far more misses than failures do.
const FrequentLossPercent = 1

// budget is a token bucket. The zero value is full. Extra samples leave half of it to
// tests, and the tests of idle paths, which a failover needs too, leave a quarter to those of paths with flows.
type budget struct {
	spentCount, capacity float64
}

func (b *budget) refill(elapsed time.Duration, pathCount int) {
	tokensPerSecond := float64(max(pathCount, minBudgetPathCount))
	b.capacity = burstPerPath * tokensPerSecond
	b.spentCount = max(0, min(b.spentCount, b.capacity)-tokensPerSecond*elapsed.Seconds())
}

func (b *budget) hasTokens() bool         { return b.spentCount < b.capacity }
func (b *budget) hasIdleTestTokens() bool { return b.spentCount < b.capacity*3/4 }
func (b *budget) hasSpareTokens() bool    { return b.spentCount < b.capacity/2 }

// lateness is the allowance for a host that has recently run late. It falls linearly. The zero value allows nothing.
type lateness struct {
	expiryTime mesh.Time
}

// record allows for twice duration, because a host that is short of CPU tends to get later.
func (l *lateness) record(now mesh.Time, duration time.Duration) {
	if duration > schedulingMargin && duration < maxBufferedStall {
		l.expiryTime = max(l.expiryTime, now.Add(latenessDecayDivisor*min(2*(duration-schedulingMargin), maxLatenessMargin)))
	}
}

func (l *lateness) getMargin(now mesh.Time) time.Duration {
	return max(0, l.expiryTime.Sub(now)) / latenessDecayDivisor
}

// HandleLateWakeup notes that the gateway woke later than it had asked to.
func (p *Shard) HandleLateWakeup(now mesh.Time, duration time.Duration) {
	p.lateness.record(now, duration)
}

// TimeoutMargin returns by how much the gateway's own lateness lengthens every timeout.
func (p *Shard) TimeoutMargin(now mesh.Time) time.Duration { return p.lateness.getMargin(now) }

// isOverloaded reports whether the timeouts on the path of monitor have grown by more than the
// two ticks that a routine round trip can wait. Nothing is then gained by waking either end early.
func (p *Shard) isOverloaded(now mesh.Time, monitor *Monitor) bool {
	return monitor.getLatenessMargin(now) > 2*p.options.TickInterval
}

// IsLate reports whether site has lately sent or read its packets as late as an overloaded one does.
func (p *Prober) IsLate(now mesh.Time, site mesh.SiteID) bool {
	peer := p.FindPeer(site)
	return peer != nil && (now < peer.backlogEndTime || peer.lateness.getMargin(now) > 2*p.TickInterval())
}

// HasSpareBudget reports whether probes that no flow is waiting for may be sent.
func (p *Shard) HasSpareBudget(now mesh.Time) bool {
	return p.budget.hasSpareTokens() && p.TimeoutMargin(now) <= 2*p.options.TickInterval
}

// mayProbeOptionally is HasSpareBudget for one path. A hub's peers each have a budget, and must not spend it on a late hub.
func (p *Shard) mayProbeOptionally(now mesh.Time, monitor *Monitor) bool {
	return p.budget.hasSpareTokens() && !p.isOverloaded(now, monitor) && !p.isCongestedAndMetered(now, monitor) &&
		p.options.Sender.HasBudget(now, monitor.Path, mesh.ClassSample)
}

// isCongestedAndMetered reports whether probes on the path of monitor should be few. Sites fall back to a cellular
// trunk together, and the probes that its loss provokes would add load as fast as rate control removes it.
func (p *Shard) isCongestedAndMetered(now mesh.Time, monitor *Monitor) bool {
	return monitor.MeteredCount > 0 && p.options.IsCongested != nil && p.options.IsCongested(now, monitor.Path)
}

// mayStartTest reports whether a miss or an arrival may start a test of the path of monitor. A miss on an idle, lossy path is
// probably chance, and no flow starts on that path without a recent round trip anyway (P3).
func (p *Shard) mayStartTest(now mesh.Time, monitor *Monitor) bool {
	if monitor.CarriesFlows() {
		return true
	}
	isChanceLikely := monitor.state == StateAlive && now.Sub(monitor.lastRoundTripTime) < 2*mesh.MaxRoundTripAge && monitor.hasFrequentLoss(now)
	return p.budget.hasIdleTestTokens() && !p.isOverloaded(now, monitor) && !isChanceLikely
}

// isRetriedByReply reports whether probe is the peer's first request after an unacknowledged probe on an idle path. The reply
// replaces that probe, so one lost packet starts no test at the other end too. If the reply is lost, another request follows.
func (m *Monitor) isRetriedByReply(probe *wire.Probe) bool {
	return probe.IsRequest && !m.CarriesFlows() && m.lastReplyTime < m.unacknowledgedTime
}

func (m *Monitor) hasFrequentLoss(now mesh.Time) bool {
	return m.Estimate(now).Lower.LossPercent > FrequentLossPercent
}

// sendReportNotice is sendNotice for an estimate that has risen. A branch has few samples, so during a lasting fault
// its estimates rise and fall by chance, and only their first rises are news. Those of a hub steer all of its peers.
func (p *Shard) sendReportNotice(now mesh.Time, monitor *Monitor) {
	const noticeInterval, burstCount = 2 * estimator.WindowDuration, 2
	noticeTime := max(monitor.demand.noticeTime, now).Add(noticeInterval)
	if p.config.MayHaveManyPeers(p.site.ID) {
		p.sendNotice(now, monitor)
	} else if noticeTime.Sub(now) <= burstCount*noticeInterval && p.sendNotice(now, monitor) {
		monitor.demand.noticeTime = noticeTime
	}
}

// mayContinueTest reports whether both budgets allow the next request. The local one never refuses the first to a flow that waits for a path,
// nor those that a failover needs.
func (p *Shard) mayContinueTest(now mesh.Time, monitor *Monitor) bool {
	switch {
	case !p.options.Sender.HasBudget(now, monitor.Path, monitor.getTestClass(now)):
		return false
	case monitor.test.requestCount == 0 && monitor.test.isDemanded:
		return true
	case monitor.awaitsFirstReply(now):
		return false
	case monitor.isInUse():
		// The tests of paths that deliver must not starve the verdict on one that does not.
		return p.budget.hasTokens() || monitor.isOnlySilentPath() && monitor.FailureDeadline().Sub(now) < maxDownTimeout
	}
	return p.budget.hasIdleTestTokens()
}

// awaitsFirstReply reports whether the test of a slow path has just repeated a request that has yet to time out.
// One repetition at a time makes up for its loss. Every test would otherwise send all of its requests.
// A path in use is paced only if it is lossy, which makes its tests frequent and long.
func (m *Monitor) awaitsFirstReply(now mesh.Time) bool {
	const maxLossyTimeout = 700 * time.Millisecond // Two timeouts leave time for a failover.
	timeout := m.Timeout(now)
	if m.isInUse() && (!m.isLossy || timeout > maxLossyTimeout) {
		return false
	}
	return m.test.requestCount > 1 && now.Sub(m.test.startTime) < min(timeout, maxDownTimeout) && now.Sub(m.lastSendTime) < initialTimeout
}

func (m *Monitor) getTestClass(now mesh.Time) mesh.MessageClass {
	switch {
	// The tests of dead paths must not starve the one that works. A site has at most 16 tunnels to a peer, but many more relayed
	// paths, so those are free only for flows that have lost their path. And no relay avoids a backlog at the site itself.
	case now.Sub(m.lastSendTime) >= probeIntervals[RateNormal] &&
		(!m.Path.IsRelayed() || now >= m.Peer.backlogEndTime && m.shard.ServesFlows(m.Path)):
		return mesh.ClassAgreed
	case !m.isInUse():
		return mesh.ClassSearch
	case now < m.Peer.verdictEndTime, m.isOnlySilentPath() && (now < m.Peer.backlogEndTime || m.isVerdictStarved(now)):
		return mesh.ClassVerdict
	}
	return mesh.ClassTest
}

// isVerdictStarved reports whether earlier tests have spent the budget that the running one needs to meet its deadline.
func (m *Monitor) isVerdictStarved(now mesh.Time) bool {
	return m.FailureDeadline().Sub(now) < failureSilence && !m.shard.options.Sender.HasBudget(now, m.Path, mesh.ClassTest)
}

// isOnlySilentPath reports whether the peer keeps answering on other paths, or the local uplink is down. No backlog explains that.
func (m *Monitor) isOnlySilentPath() bool {
	return m.Peer.lastRoundTripTime > max(m.test.startTime, m.suspicionTime, m.Peer.reachableTime) ||
		m.shard.uplinks[m.Path.Local].state >= StateDown
}

// getTestUrgency returns the urgency of requests and their replies on the path of monitor.
// During a long outage of the peer, they would wake a relay or the peer to no effect.
func (p *Shard) getTestUrgency(now mesh.Time, monitor *Monitor) mesh.Urgency {
	isLongOutage := monitor.state >= StateDown && !monitor.Peer.IsReachable() && now.Sub(monitor.suspicionTime) > mesh.MaxRoundTripAge
	if isLongOutage || p.isOverloaded(now, monitor) {
		return mesh.Routine
	}
	return mesh.Urgent
}
