package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Late packets cause checks, and checks cost CPU and bandwidth, which makes packets later. Without
// a limit, an overloaded host or link would stay overloaded by that alone. So probes beyond the
// schedule draw on a budget, and false suspicions lengthen the timeouts. Both scale with the path count.
const (
	// minBudgetPathCount is the path count that a gateway with fewer paths is budgeted for.
	minBudgetPathCount = 100
	// The requests per path that may be sent at once, and per second in the long run.
	requestBurst, requestRate = 6, 0.2
	// trainReserve is kept for the paths in use, so that checks of idle paths cannot delay a failover.
	trainReserve = 8
	// The burst and the rate of expedited reports.
	reportBurst, reportRate = 8, 0.1

	// While more than maxCheckShare of the paths are being checked, a suspect path without owned flows waits idleCheckDelay
	// for its first request, unless a flow needs it. A spike in the delay of one uplink would otherwise check all its paths.
	maxCheckShare  = 0.03
	idleCheckDelay = 400 * time.Millisecond

	// False suspicions are forgotten at suspicionDecayRate per path and second. Beyond
	// toleratedSuspicions per path, they add up to maxSuspicionMargin to every timeout.
	suspicionDecayRate  = 0.04
	toleratedSuspicions = 0.08
	maxSuspicions       = 0.3
	maxSuspicionMargin  = 300 * time.Millisecond
	// latenessFactor allows for a round trip that is late at both ends, and for a load that is still rising.
	latenessFactor = 4
	// The margin for lateness falls by one second in latenessDecayDivisor seconds.
	latenessDecayDivisor = 8
)

// budget holds levels per path. The zero value is a full budget.
type budget struct {
	pathShare                          float64 // the level that one event adds
	requests, reports, falseSuspicions float64
	latenessMargin                     time.Duration // see HandleLateWakeup
}

// refill lowers the levels for the elapsed time.
func (b *budget) refill(elapsed time.Duration, pathCount int) {
	seconds := elapsed.Seconds()
	b.pathShare = 1 / float64(max(pathCount, minBudgetPathCount))
	b.requests = max(0, b.requests-requestRate*seconds)
	b.reports = max(0, b.reports-reportRate*seconds)
	b.falseSuspicions = max(0, min(b.falseSuspicions, maxSuspicions)-suspicionDecayRate*seconds)
	b.latenessMargin = max(0, b.latenessMargin-elapsed/latenessDecayDivisor)
}

func (b *budget) hasSpareRequests() bool { return b.requests < requestBurst/2 }

// getMargin returns by how much the recent false suspicions and late wake-ups lengthen timeouts.
func (b *budget) getMargin() time.Duration {
	excess := min(max(0, b.falseSuspicions-toleratedSuspicions)/(maxSuspicions-toleratedSuspicions), 1)
	return max(time.Duration(excess*float64(maxSuspicionMargin)), b.latenessMargin)
}

// HandleLateWakeup lengthens the timeouts if a wake-up is later than they allow for. A host
// that is short of CPU shows here first, before the checks that would add to its load.
func (p *Prober) HandleLateWakeup(lateness time.Duration) {
	if lateness > schedulingMargin && lateness < maxBufferedStall {
		p.budget.latenessMargin = max(p.budget.latenessMargin, min(latenessFactor*(lateness-schedulingMargin), maxStallMargin))
	}
}

// isOverloaded reports whether the timeouts have grown by more than the two ticks that a routine round trip can wait.
// Nothing is then gained by waking either end early.
func (p *Prober) isOverloaded() bool { return p.budget.getMargin() > 2*p.options.TickInterval }

// getCheckUrgency returns the urgency of requests and their replies on the path of monitor.
// During a long outage of the peer, they would wake a relay or the peer to no effect.
func (p *Prober) getCheckUrgency(now mesh.Time, monitor *Monitor) mesh.Urgency {
	isLongOutage := monitor.state >= StateDown && !monitor.Peer.IsReachable() && now.Sub(monitor.suspicionTime) > mesh.MaxProofAge
	if isLongOutage || p.isOverloaded() {
		return mesh.Routine
	}
	return mesh.Urgent
}

// TimeoutMargin returns by how much recent stalls and late answers lengthen every timeout.
func (p *Prober) TimeoutMargin() time.Duration { return p.budget.getMargin() }

// HasSpareBudget reports whether probes that no flow is waiting for may be sent. They leave half of the budget to the others.
func (p *Prober) HasSpareBudget() bool {
	return p.budget.hasSpareRequests() && !p.isOverloaded()
}

// mayDeferCheck reports whether idleCheckDelay applies. It never does between relays, whose verdicts show other sites that a site is dead.
func (p *Prober) mayDeferCheck(monitor *Monitor) bool {
	isIdle := !monitor.CarriesFlows() && monitor.demand.baseRate < RateFast
	return isIdle && !p.options.Conventional && float64(len(p.watchedMonitors))*p.budget.pathShare > maxCheckShare
}

// mayContinueCheck reports whether the budget allows the next request of the check of monitor.
func (p *Prober) mayContinueCheck(monitor *Monitor) bool {
	isFlowWaiting := monitor.check.probeCount == 0 && !monitor.check.isSuspicion
	return isFlowWaiting || p.budget.requests < getRequestLimit(monitor)
}

// getRequestLimit grants all of trainReserve only if a verdict can move flows: the path has not failed yet, and its peer has a live one.
func getRequestLimit(monitor *Monitor) float64 {
	switch {
	case !monitor.isInUse() || monitor.state == StateFailed:
		return requestBurst
	case !monitor.Peer.IsReachable():
		return requestBurst + trainReserve/2 // flows to a service can still change site
	}
	return requestBurst + trainReserve
}

// chargeRequest does not count beyond the limit of monitor, so that the requests that are always sent cannot use up trainReserve.
func (b *budget) chargeRequest(monitor *Monitor) {
	if b.requests < getRequestLimit(monitor) {
		b.requests += b.pathShare
	}
}

// isPeerOverloaded reports whether the peer of monitor has stalled recently. A hub's peers
// each have a budget of their own, so they must not spend it on the hub all at once.
func (m *Monitor) isPeerOverloaded(now mesh.Time) bool {
	return m.Peer.stallMargin.getDuration(now) > 0
}

// maySuspect reports whether a missed probe on the path of monitor is worth a check.
func (p *Prober) maySuspect(now mesh.Time, monitor *Monitor) bool {
	return monitor.CarriesFlows() || p.HasSpareBudget() && !monitor.isPeerOverloaded(now)
}
