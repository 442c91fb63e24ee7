package transport

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// capacityInterval is the period over which the backlog is measured.
	capacityInterval = 50 * time.Millisecond
	// An interval has overload if its urgent datagrams all waited for minBacklog, and for maxBacklog on
	// average. That is half of the least margin of a peer's timeouts.
	minBacklog, maxBacklog = time.Millisecond, 10 * time.Millisecond
	// minOverloadCount datagrams must have been read in such an interval. With fewer, they did not cause the wait.
	minOverloadCount = 100
	// maxQueueTime keeps a backlog below the silence at which peers fail a path. They take an earlier discard for loss.
	maxQueueTime = 800 * time.Millisecond
	// maxSignalQueueTime is the wait after which a relay discards an urgent signal, so that a burst of them delays no binding.
	maxSignalQueueTime = minRetryInterval
	// Without overload, the rate grows by this share in each interval. It must not outrun the probes that carry it.
	rateGrowth = 0.05
	// initialCapacity is the number of messages per second that one thread is assumed to have time for beside the key exchanges of a start.
	initialCapacity = 10_000
	// P6's second runs from a restarted hub's first packet to a peer, and a binding may cross the hub's backlog twice. So the hub
	// contacts no further peer while its backlog exceeds maxRecoveryBacklog. After maxRecoveryDeferral, that second runs anyway.
	maxRecoveryBacklog  = 100 * time.Millisecond
	maxRecoveryDeferral = 1800 * time.Millisecond
)

// capacityMeter sets the rate of messages that a Transport advertises to each of its peers.
//
// A thread with a backlog reads as fast as it can, which measures its capacity. The rate then falls to half of
// an equal share of that, and halves for as long as the backlog lasts. Otherwise it grows, because few peers use theirs.
type capacityMeter struct {
	rate, equalShare float64 // in messages per second
	advertised       wire.MessageRate
	interval         loadInterval
	isOverloaded     bool          // in the previous interval
	firstReadTime    mesh.Time     // of the process's first datagram
	readTime         mesh.Time     // of the latest datagram
	urgentWaitTime   time.Duration // of the latest urgent datagram
	resumeTime       mesh.Time     // the end of the latest pause
}

// loadInterval describes the datagrams that were read since startTime.
type loadInterval struct {
	startTime                  mesh.Time
	datagramCount, urgentCount int
	urgentWaitTime             time.Duration
	hasCaughtUp                bool // an urgent datagram waited for less than minBacklog
}

func (m *capacityMeter) setRate(rate float64) {
	m.rate = min(rate, wire.MaxMessageRate)
	m.advertised = wire.NewMessageRate(m.rate)
}

// finishInterval adjusts the rate, and starts the next interval.
func (t *Transport) finishInterval(now mesh.Time) {
	m, i := &t.capacity, &t.capacity.interval
	hasBacklog := !i.hasCaughtUp && i.urgentWaitTime > maxBacklog*time.Duration(i.urgentCount)
	switch {
	case hasBacklog && i.datagramCount >= minOverloadCount:
		m.equalShare = float64(i.datagramCount) / now.Sub(i.startTime).Seconds() / float64(max(t.peers.Len(), 1))
		m.setRate(min(m.rate, m.equalShare) / 2)
	case hasBacklog && t.config.MayHaveManyPeers(t.site):
		return // A hub that is starved of CPU time takes longer to read that many.
	default:
		m.setRate(m.rate + rateGrowth*max(m.rate, m.equalShare/2))
	}
	if t.group.Sharding.Count > 1 {
		t.shareOverload(now, hasBacklog)
	}
	m.interval, m.isOverloaded = loadInterval{startTime: now}, hasBacklog && t.config.MayHaveManyPeers(t.site)
}

// isExpired reports whether to discard a datagram undecrypted, at a tenth of the cost of an answer. Its sender has repeated it by now.
func (m *capacityMeter) isExpired(now, arrivalTime mesh.Time) bool {
	return m.isOverloaded && (now.Sub(arrivalTime) > maxQueueTime || m.resumeTime.Sub(arrivalTime) > minSilence)
}

// defersRecoveries reports whether the local site is a hub that has just started, and is behind with the peers that it has contacted.
func (t *Transport) defersRecoveries(now mesh.Time) bool {
	m := &t.capacity
	return m.urgentWaitTime > maxRecoveryBacklog && isRecent(now, m.readTime, capacityInterval) &&
		isRecent(now, m.firstReadTime, maxRecoveryDeferral) && t.config.MayHaveManyPeers(t.site)
}

// recordDatagram counts a datagram that arrived at arrivalTime.
func (t *Transport) recordDatagram(now, arrivalTime mesh.Time, urgency mesh.Urgency) {
	interval, waitTime := &t.capacity.interval, max(0, now.Sub(arrivalTime))
	if now.Sub(interval.startTime) >= capacityInterval {
		t.finishInterval(now)
		if waitTime > minSilence+capacityInterval { // The thread was paused, and every peer is testing it.
			t.capacity.setRate(min(t.capacity.rate, t.computeInitialRate(t.site, t.group.Sharding.Count)))
		}
	}
	if min(waitTime, now.Sub(t.capacity.readTime)) > minSilence {
		t.capacity.resumeTime = now
	}
	t.capacity.firstReadTime, t.capacity.readTime = cmp.Or(t.capacity.firstReadTime, now), now
	interval.datagramCount++
	if urgency == mesh.Urgent {
		t.capacity.urgentWaitTime = waitTime
		interval.urgentCount++
		interval.urgentWaitTime += waitTime
		interval.hasCaughtUp = interval.hasCaughtUp || waitTime < minBacklog
		t.counters.UrgentCount++
		t.counters.UrgentWaitTime += waitTime
	}
}

// computeInitialRate returns the rate of site after a start or a pause, when all of its peers send before it has measured a backlog.
func (t *Transport) computeInitialRate(site mesh.SiteID, threadCount int) float64 {
	if !t.config.MayHaveManyPeers(site) {
		return wire.MaxMessageRate
	}
	return min(initialCapacity*float64(max(threadCount, 1))/float64(t.config.SiteCount()), wire.MaxMessageRate)
}

// resetAdvertisedRate assumes the initial rate of p until it states one.
func (t *Transport) resetAdvertisedRate(p *peer) {
	p.advertisedRate = wire.NewMessageRate(wire.MaxMessageRate)
	if p.current != nil {
		p.advertisedRate = wire.NewMessageRate(t.computeInitialRate(p.site.ID, 1))
	}
}
