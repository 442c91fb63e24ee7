package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A test takes one round trip to miss a packet and another for its requests to time out. A slow path has no time for both, so
// while it has flows, a request leaves in every tick. Those that follow the last answered one are the test.
const (
	// minSlowRoundTrip is the round-trip time from which a test can reach StateFailed too late.
	minSlowRoundTrip = time.Second
	// minQueriedRoundTrip is that for StateDown. The echoes on the path then come too late as well, so the peer is asked on a faster one.
	minQueriedRoundTrip = 1400 * time.Millisecond
	// minSeriesLossCount lost requests start a test, and cause StateDown just before the deadline.
	minSeriesLossCount = 2
)

// requestSeries is a period in which a request left in every tick.
type requestSeries struct{ startTime, endTime mesh.Time }

// IsSlow reports whether the path needs WatchSlowPath for a verdict within the time of a failover.
func (m *Monitor) IsSlow() bool {
	return m.roundTrip >= minSlowRoundTrip && m.shard.options.MissCount == 1
}

// WatchSlowPath must be called in every tick in which the path of monitor is slow and has flows. wireVersion is that of its site.
func (p *Prober) WatchSlowPath(now mesh.Time, monitor *Monitor, isFirstPath, hasDwellingFlow bool, wireVersion uint8) {
	shard, needsQuery := monitor.shard, monitor.roundTrip >= minQueriedRoundTrip
	if !isFirstPath && shard.isOverDailyBudget(monitor) {
		return // No copies can use it.
	}
	if !hasDwellingFlow && !needsQuery || !shard.continueSeries(now, monitor) {
		return
	}
	shard.reviewSeries(now, monitor, monitor.lastEchoTime, now.Sub(monitor.lastEchoTime)-monitor.Timeout(now))
	if needsQuery && wireVersion >= wire.EchoQueryVersion {
		shard.sendEchoQuery(now, monitor)
	}
}

// RenewRoundTrip must be called in every tick in which flows wait for the path of monitor. If its round
// trips may expire (P3) before a move could take effect, it sends a request, so that one completes in every tick.
func (p *Prober) RenewRoundTrip(now mesh.Time, monitor *Monitor) {
	shard, validDuration := monitor.shard, mesh.MaxRoundTripAge-monitor.roundTrip
	mayExpire := validDuration > 0 && validDuration < 4*shard.options.TickInterval
	if monitor.roundTripCount == 0 && monitor.Path.IsRelayed() {
		_, legRoundTrip, _ := p.SelectControlPath(now, monitor.Path.Relay, 0)
		mayExpire = legRoundTrip >= minSlowRoundTrip
	}
	if mayExpire && monitor.lastSendTime < now {
		shard.sendProbe(now, monitor, mesh.Urgent, mesh.ClassSample, true)
	}
}

// mayContinueSeries reports whether a request or a query may leave on the path of monitor. A failover depends
// on them, so only the rates that the two gateways can process limit them.
func (p *Shard) mayContinueSeries(now mesh.Time, monitor *Monitor) bool {
	return p.options.Sender.HasBudget(now, monitor.Path, mesh.ClassSample)
}

// continueSeries sends the request of this tick, and reports whether it could.
func (p *Shard) continueSeries(now mesh.Time, monitor *Monitor) bool {
	series, sequenceNumber := &monitor.series, monitor.sequenceNumber
	if (monitor.state != StateFailed || monitor.HasFailed(now)) && p.mayContinueSeries(now, monitor) {
		p.sendProbe(now, monitor, mesh.Urgent, mesh.ClassSample, true)
	}
	if monitor.sequenceNumber == sequenceNumber {
		*series = requestSeries{}
		return false
	}
	if now.Sub(series.endTime) > 2*p.options.TickInterval {
		series.startTime = now
	}
	series.endTime = now
	return true
}

// reviewSeries applies the finding that the probe sent at deliveryTime arrived, and that the requests of the following lossDuration timed out.
func (p *Shard) reviewSeries(now mesh.Time, monitor *Monitor, deliveryTime mesh.Time, lossDuration time.Duration) {
	tickInterval, suspicionTime := p.options.TickInterval, deliveryTime.Add(2*wire.TimestampResolution)
	// A restart of the peer loses the requests and the answers that were in flight.
	startTime := max(deliveryTime, monitor.series.startTime, monitor.Peer.restartTime)
	lossDuration = min(deliveryTime.Add(lossDuration), monitor.series.endTime).Sub(startTime)
	if lossDuration < minSeriesLossCount*tickInterval || monitor.state == StateFailed {
		return
	}
	p.suspectPath(now, monitor, suspicionTime, 0)
	// A queue may be filling, so the verdict waits for as long as a failover allows.
	deadline := max(deliveryTime, monitor.demand.firstUseTime).Add(maxVerdictDelay - 2*tickInterval)
	if deadline.Sub(now) > downLeadTime {
		return
	}
	previous := monitor.state
	monitor.state, monitor.suspicionTime = StateDown, max(monitor.suspicionTime, suspicionTime)
	if now >= deadline && lossDuration >= max(failureSilence+tickInterval, failureRequestCount*tickInterval) {
		monitor.state, monitor.failureTime, monitor.test = StateFailed, now, test{}
	}
	p.handleTransition(now, monitor, previous)
}

// sendEchoQuery asks the site of monitor what has arrived on its path, if another path to that site is fast.
func (p *Shard) sendEchoQuery(now mesh.Time, monitor *Monitor) {
	var fastest *Monitor
	for _, other := range monitor.Peer.monitors {
		isUsable := other.state == StateAlive && !other.IsSlow() && !other.IsOverdue(now) && p.mayContinueSeries(now, other)
		if isUsable && (fastest == nil || other.getControlCost(now) < fastest.getControlCost(now)) {
			fastest = other
		}
	}
	if fastest != nil {
		p.buffer = wire.EchoMessage{Type: wire.MessageEchoQuery, QueryTime: wire.NewTimestamp(now), Path: monitor.Path}.Append(p.buffer[:0])
		p.options.Sender.SendProbe(now, fastest.Path, mesh.Urgent, mesh.ClassSample, p.buffer)
	}
}

// handleEchoMessage answers a query or applies a report that arrived on path.
func (p *Shard) handleEchoMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte) {
	parsed, err := wire.ParseEchoMessage(message)
	if err != nil {
		return
	}
	peer, queried := p.FindPeer(path.Site), parsed.Path
	queried.Site = path.Site
	if parsed.Type == wire.MessageEchoQuery {
		// A gateway with a backlog may not have read the probes yet.
		if monitor := peer.findMonitor(queried.Reverse(path.Site)); monitor != nil && now.Sub(arrivalTime) <= schedulingMargin {
			p.sendEchoReport(now, path, parsed, monitor.inbound.buildEcho(now))
		}
		return
	}
	monitor, deliveryTime := peer.findMonitor(queried), parsed.SendTime.Expand(now)
	if monitor != nil && deliveryTime >= monitor.lastEchoTime && now.Sub(parsed.QueryTime.Expand(now)) < minSlowRoundTrip &&
		now.Sub(monitor.series.endTime) < minSlowRoundTrip {
		p.reviewSeries(now, monitor, deliveryTime, parsed.HoldTime-monitor.getDelayMargin(now))
	}
}

func (p *Shard) sendEchoReport(now mesh.Time, path mesh.Path, message wire.EchoMessage, echo wire.Echo) {
	if echo.IsValid {
		message.Type, message.SendTime, message.HoldTime = wire.MessageEchoReport, echo.SendTime, echo.HoldTime
		p.buffer = message.Append(p.buffer[:0])
		p.options.Sender.SendProbe(now, path, mesh.Urgent, mesh.ClassAgreed, p.buffer)
	}
}
