package probe

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// failureRequestCount unanswered requests are necessary for StateFailed. A path that
	// delivers half of its round trips loses that many in a row once in a million tests.
	failureRequestCount = 20
	// renewalRequestCount renew that verdict. No scheduled probe has been answered since either.
	renewalRequestCount = lossyDownRequestCount
	// verdictLifetime is how long StateFailed justifies a move. The move must take effect within 3 s of the loss (P5).
	verdictLifetime = 1500 * time.Millisecond
	// The requests leave in bursts, which saves wake-ups. Even at minBurstInterval, they span the 100 ms of loss that P5 calls a failure.
	burstSize        = 4
	minBurstInterval = 25 * time.Millisecond
	// requestLeadTime is by how much the last request times out before the deadline, in case it has to wait for a budget.
	requestLeadTime = 300 * time.Millisecond

	// minSlowRoundTrip is the round-trip time from which a miss and then the timeout of a request may exceed the deadline.
	minSlowRoundTrip = time.Second
	// slowRequestInterval puts failureRequestCount requests on a slow path within the time that a failover has beyond its round trip.
	slowRequestInterval = 100 * time.Millisecond
)

// verdict is the evidence that a path in use has failed (P5). The zero value is none.
//
// A path has failed once its deadline has passed and failureRequestCount requests have timed out, with no answer to a later probe.
type verdict struct {
	requestTimes []mesh.Time // of the requests after the last probe that was echoed, oldest first
	expiryTime   mesh.Time   // until when the latest verdict of the present outage justifies a move; 0 if there has been none
}

func (v *verdict) getRequiredCount() int {
	if v.expiryTime != 0 {
		return renewalRequestCount
	}
	return failureRequestCount
}

// forgetRequestsBefore discards the requests that the echo of a probe sent at sendTime has answered or overtaken.
func (v *verdict) forgetRequestsBefore(sendTime mesh.Time) {
	count, _ := slices.BinarySearch(v.requestTimes, sendTime)
	v.requestTimes = slices.Delete(v.requestTimes, 0, count)
}

// getRequestTime returns when the next request is due, or mesh.Never if enough have left.
// The bursts divide the remaining time evenly, so that an outage that ends meanwhile is noticed.
func (v *verdict) getRequestTime(l limits) mesh.Time {
	count := len(v.requestTimes)
	missingCount := v.getRequiredCount() - count
	switch {
	case missingCount <= 0:
		return mesh.Never
	case count == 0:
		return 0
	case count%burstSize != 0:
		return v.requestTimes[count-1]
	}
	lastTime := v.requestTimes[count-1]
	remainingTime := min(l.deadline, cmp.Or(l.earlyTime, mesh.Never)).Sub(lastTime) - l.timeout - requestLeadTime
	return lastTime.Add(max(minBurstInterval, remainingTime/time.Duration(missingCount/burstSize)))
}

// getFailureTime returns when the path has failed unless it answers before, or mesh.Never while requests are missing.
func (v *verdict) getFailureTime(l limits) mesh.Time {
	requiredCount := v.getRequiredCount()
	if len(v.requestTimes) < requiredCount {
		return mesh.Never
	}
	return max(l.deadline, v.requestTimes[requiredCount-1].Add(l.timeout))
}

// HasFailed reports whether the path is in StateFailed by a verdict that still justifies a move (P5).
func (m *Monitor) HasFailed(now mesh.Time) bool {
	return m.state == StateFailed && now <= m.verdict.expiryTime
}

// ConfirmFailure keeps the verdict on a path in StateFailed valid for flows that wait. The path may recover
// without a round trip to show it, so it is tested again, early enough for the verdict not to expire.
func (p *Shard) ConfirmFailure(now mesh.Time, monitor *Monitor) {
	if monitor.Peer.Site.ClusterID() != 0 { // The flows can take another member, so the requests to a silent one are not in vain.
		monitor.Peer.verdictEndTime = now.Add(verdictLifetime)
	}
	if monitor.state != StateFailed {
		return
	}
	if now.Add(monitor.Timeout(now)+requestLeadTime) > monitor.verdict.expiryTime && !monitor.isTesting() {
		p.startTest(now, monitor, now, cause{isMiss: true})
	}
	if !monitor.HasFailed(now) {
		monitor.state = StateDown
	}
}

// IsSlow reports whether the path needs PrepareVerdict to meet its deadline.
func (m *Monitor) IsSlow() bool {
	return m.roundTrip+m.jitterMargin >= minSlowRoundTrip && m.shard.options.MissCount == 1
}

// PrepareVerdict must be called in every tick in which the path of monitor is slow and has flows within their dwell time.
// It keeps requests in flight, so that those of a verdict have left by the time that a failure shows.
func (p *Prober) PrepareVerdict(now mesh.Time, monitor *Monitor) {
	shard, requestTimes := monitor.shard, monitor.verdict.requestTimes
	isDue := len(requestTimes) == 0 || now.Sub(requestTimes[len(requestTimes)-1]) > slowRequestInterval-p.TickInterval()/2
	if isDue && monitor.verdict.expiryTime == 0 && shard.options.Sender.HasBudget(now, monitor.Path, mesh.ClassSample) {
		sequenceNumber := monitor.sequenceNumber
		if shard.sendProbe(now, monitor, mesh.Urgent, mesh.ClassSample, true); monitor.sequenceNumber != sequenceNumber {
			monitor.verdict.requestTimes = append(monitor.verdict.requestTimes, now)
		}
	}
}
