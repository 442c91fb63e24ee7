package scheduler

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// capacityShare keeps the modem's queue empty, and leaves room for control packets, which bypass the Scheduler.
	capacityShare = 0.96

	// Probes are at least probeInterval and probeSpacing sent bytes apart, so they cost under 1% of the uplink.
	probeInterval = 10 * time.Millisecond
	probeSpacing  = 16 << 10
	// roundAnswerCount answers judge one rate. Their least delay discounts jitter.
	roundAnswerCount = 3
	// answerTimeout gives up a path whose probes get no answer.
	answerTimeout = time.Second

	// A round is congested beyond maxQueueDelay, which a burst of the shaper does not reach for a whole round,
	// or, as behind a policer, beyond maxLoss with more than maxLostCount packets.
	maxQueueDelay = 3 * time.Millisecond
	maxLoss       = 0.02
	maxLostCount  = 2
	// minUtilization of the rate in a round shows that the shaper is what limits the traffic.
	minUtilization = 0.8

	// The rate rises by a fraction per round, which itself grows beyond cautiousRange, where the previous search ended.
	// A correct capacity is thus exceeded by a few percent, and one that is 40 times too low is corrected in about 30 rounds.
	minGrowth, maxGrowth = 0.01, 0.5
	cautiousRange        = 0.1
	growthFactor         = 1.25
	backoffFactor        = 0.95
	// The pause after a search doubles between these bounds while searches find no higher rate.
	minPause, maxPause = time.Second, 32 * time.Second
)

// Answer is the remote site's reply to a probe of the rate search.
type Answer struct {
	SendTime mesh.Time // of the probe
	// ArrivalTime is on the remote site's clock, so only its changes relative to SendTime have a meaning.
	ArrivalTime mesh.Time
	// The counts of the path's data packets, as in mesh.DataCounters.
	ExpectedCount, ReceivedCount uint32
}

// rateSearch raises a shaper's rate above the inventory's capacity for as long as that builds no queue beyond the
// gateway. It never goes below that capacity: the congestion of one path must not slow the others, and has its own limits.
type rateSearch struct {
	minRate, rate float64 // bytes per second
	cleanRate     float64 // of the latest round without congestion
	startRate     float64 // of this search
	growth        float64 // 0 between searches
	pause         time.Duration
	resumeTime    mesh.Time

	latestPath    mesh.Path // of the latest packet, or its outbound leg at a relay
	hasBacklog    bool      // the shaper has delayed a packet since the last probe
	unprobedSize  int       // sent since the last probe
	nextProbeTime mesh.Time

	path           mesh.Path // that the probes take; zero if there is none
	unansweredTime mesh.Time // of the first probe since the latest answer, or 0
	hasBaseline    bool
	baseTransit    time.Duration
	queueDelay     time.Duration // of the previous round
	lastAnswer     Answer
	loss           mesh.LossCounter
	round          searchRound
}

// searchRound is the time for which one rate is tried.
type searchRound struct {
	startTime                mesh.Time
	sentSize                 int
	answerCount              int
	receivedCount, lostCount int
	minTransit               time.Duration
}

// setCapacity restarts the search if capacity has changed.
func (r *rateSearch) setCapacity(capacity units.Rate) {
	if minRate := capacityShare * float64(capacity) / 8; minRate != r.minRate {
		*r = rateSearch{minRate: minRate, rate: minRate}
	}
}

func (r *rateSearch) countSent(label *Label) {
	r.latestPath = label.Route.Path
	r.unprobedSize += label.WireSize
	r.round.sentSize += label.WireSize
}

// isProbeDue needs no backlog above the capacity,
// because a TCP sender that a slower link paces never fills the shaper's queue.
func (r *rateSearch) isProbeDue(now mesh.Time) bool {
	return r.unprobedSize >= probeSpacing && now >= r.nextProbeTime && (r.rate > r.minRate || r.hasBacklog && now >= r.resumeTime)
}

// takeProbe returns the path of a probe that is sent now.
func (r *rateSearch) takeProbe(now mesh.Time) mesh.Path {
	hasTimedOut := r.unansweredTime != 0 && now.Sub(r.unansweredTime) >= answerTimeout
	// A baseline from before an idle time may be that of another route.
	wasIdle := now.Sub(r.nextProbeTime) >= answerTimeout
	if r.path == (mesh.Path{}) || hasTimedOut || wasIdle || r.growth == 0 && r.hasBacklog && now >= r.resumeTime {
		r.path, r.hasBaseline, r.unansweredTime, r.round = r.latestPath, false, 0, searchRound{startTime: now}
		r.growth, r.startRate, r.cleanRate = minGrowth, r.rate, r.rate
	}
	if r.unansweredTime == 0 {
		r.unansweredTime = now
	}
	r.hasBacklog, r.unprobedSize, r.nextProbeTime = false, 0, now.Add(probeInterval)
	return r.path
}

func (r *rateSearch) handleAnswer(now mesh.Time, path mesh.Path, answer Answer) {
	if path != r.path {
		return
	}
	r.unansweredTime = 0
	if r.hasBaseline {
		expectedCount := int(int32(answer.ExpectedCount - r.lastAnswer.ExpectedCount))
		receivedCount := int(int32(answer.ReceivedCount - r.lastAnswer.ReceivedCount))
		r.round.receivedCount += receivedCount
		r.round.lostCount += r.loss.AddPackets(now, expectedCount, receivedCount, 0)
	}
	r.lastAnswer = answer
	if answer.SendTime < r.round.startTime {
		return
	}
	transit := answer.ArrivalTime.Sub(answer.SendTime)
	if r.round.answerCount == 0 || transit < r.round.minTransit {
		r.round.minTransit = transit
	}
	r.round.answerCount++
	if r.round.answerCount == roundAnswerCount {
		r.finishRound(now)
		r.round = searchRound{startTime: now}
	}
}

func (r *rateSearch) finishRound(now mesh.Time) {
	if !r.hasBaseline {
		r.hasBaseline, r.baseTransit, r.queueDelay, r.loss = true, r.round.minTransit, 0, mesh.LossCounter{}
		return
	}
	r.baseTransit = min(r.baseTransit, r.round.minTransit)
	previousDelay := r.queueDelay
	r.queueDelay = r.round.minTransit - r.baseTransit
	lostCount := r.round.lostCount
	hasLoss := lostCount > maxLostCount && float64(lostCount) > maxLoss*float64(r.round.receivedCount+lostCount)
	sentRate := float64(r.round.sentSize) / now.Sub(r.round.startTime).Seconds()
	switch {
	case hasLoss || r.queueDelay > maxQueueDelay:
		if hasLoss || r.queueDelay > previousDelay-maxQueueDelay/2 { // Otherwise the queue is draining already.
			r.rate = max(backoffFactor*min(r.cleanRate, r.rate, sentRate), r.rate/2, r.minRate)
		}
		r.endSearch(now)
	case r.growth != 0 && sentRate >= minUtilization*r.rate:
		r.cleanRate, r.rate = r.rate, r.rate*(1+r.growth)
		if r.rate > (1+cautiousRange)*r.startRate {
			r.growth = min(r.growth*growthFactor, maxGrowth)
		}
	case r.growth != 0:
		r.growth = max(r.growth/growthFactor, minGrowth)
	}
}

func (r *rateSearch) endSearch(now mesh.Time) {
	if r.growth != 0 {
		r.pause = min(max(2*r.pause, minPause), maxPause)
		if backoffFactor*r.rate > r.startRate {
			r.pause = minPause
		}
	}
	r.growth, r.resumeTime = 0, now.Add(r.pause)
}
