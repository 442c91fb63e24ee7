package ratecontrol

import (
	"cmp"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const firstLimitedPriority = policy.LowestCriticalPriority + 1

// delayTargets holds the queue delay above which each priority yields. The lowest is above the
// queue of a busy link that is not overloaded, and the highest leaves a call most of its SLA.
var delayTargets = [mesh.PriorityCount]time.Duration{
	2: 16 * time.Millisecond, 3: 14 * time.Millisecond, 4: 12 * time.Millisecond,
	5: 10 * time.Millisecond, 6: 8 * time.Millisecond, 7: lowestDelayTarget,
}

const (
	lowestDelayTarget = 6 * time.Millisecond

	// minFeedbackDelay is the time from a change of rate to its report without queues: a period, a round trip and two ticks.
	minFeedbackDelay = 250 * time.Millisecond
	// drainTime is the time constant with which a queue drains. One below minFeedbackDelay would oscillate.
	drainTime = 300 * time.Millisecond
	// backoffShare leaves an estimate below the link's rate, so that the queue drains completely and baselines stay true.
	backoffShare = 0.03
	// The growth of a queue is a link's overload only within these bounds. Beyond them it is a step or noise.
	minQueueGrowth, maxQueueGrowth = -0.9, 0.5
	// maxSteadyGrowth covers the noise in the growth of a full buffer.
	maxSteadyGrowth = 0.1
	// One experiment cuts at most experimentCutFactor times its mean cut, which alone should have ended the overload.
	experimentCutFactor = 2
	// A full buffer that loses over collapseLoss is exempt, because the tests that such loss provokes add to its load.
	collapseLoss = 0.05

	// An estimate rises by minRiseRate of itself per second after congestion. That fraction doubles every riseDoublingTime
	// up to maxRiseRate, which overshoots a link's rate by a sixth within minFeedbackDelay.
	minRiseRate      = 0.03
	maxRiseRate      = 0.7
	riseDoublingTime = 750 * time.Millisecond
	// policerRiseDelay postpones that after loss without a queue. Each test of a policer's rate costs critical packets too.
	policerRiseDelay = 2 * time.Second
	// The late reports of a thin path let a fast rise overshoot. So once congestion
	// has recurred, the doubling waits for slowRiseFactor times their extra period.
	slowRiseFactor = 20
	// riseOffset is added to an estimate before it rises by a fraction, so that small senders gain on large ones.
	riseOffset = float64(16 * units.Kbit)

	// A limit is at least floorShare of the rate that it first met, within these bounds. The upper keeps TCP out of timeouts.
	floorShare         = 0.02
	minFloor, maxFloor = float64(4 * units.Kbit), float64(128 * units.Kbit)

	// A limit stops rising at unusedLimitFactor times the demand and at minIdleRate. It ends releaseDelay after the last
	// congestion. Until then, the next transfer starts near the link's rate, and does not fill the buffer to find it.
	unusedLimitFactor = 2
	minIdleRate       = float64(units.Mbit)
	releaseDelay      = 30 * time.Second
)

// signal is the congestion of an outbound direction. The zero value is none.
type signal struct {
	queueDelay time.Duration
	growth     float64 // of queueDelay, per second: the fraction by which the link is overloaded
	loss       float64
	period     time.Duration // of the report
}

// isBufferFull reports whether a long queue neither grows nor drains.
func (s signal) isBufferFull() bool {
	return s.queueDelay > 2*onsetDelay && math.Abs(s.growth) < maxSteadyGrowth
}

// classLimit is the limit of one priority on one path. The zero value is no limit. Rates are in bit/s.
//
// It is a proportional-integral controller. The estimate is the rate that the path can sustain, and falls at most once per
// feedback delay. The limit is below the estimate only while a queue drains, so a deep buffer does not cost a slow recovery.
type classLimit struct {
	rate, estimate, floor float64
	proven                provenRate
	congestionTime        mesh.Time     // of the latest signal above the priority's target
	riseTime              mesh.Time     // since when the estimate has been rising
	slowRiseDuration      time.Duration // after riseTime
	nextCutTime           mesh.Time
	cuts                  experimentCuts
}

// experimentCuts describes the cuts of one limit in the current experiment. The zero value has none.
type experimentCuts struct {
	initialRate float64 // in use before the first
	sum, count  float64 // of their logarithms
}

// addCut returns the lowest estimate that the experiment justifies.
func (e *experimentCuts) addCut(usedRate, cut float64) (minEstimate float64) {
	e.initialRate, e.sum, e.count = cmp.Or(e.initialRate, usedRate), e.sum+max(cut, 0), e.count+1
	return e.initialRate * math.Exp(-experimentCutFactor*e.sum/e.count)
}

// getYieldWeight returns how much more a priority cuts, and how much slower it rises, than the default
// priority. That keeps the priorities in order when a report exceeds several targets, and when it has only loss.
func getYieldWeight(priority int) float64 {
	return float64(priority-policy.LowestCriticalPriority) / (policy.DefaultPriority - policy.LowestCriticalPriority)
}

// adjust applies congestion to the limit. demand is the measured or the declared rate of the class.
// gain is the inverse of the share of the link's load that yields with the class.
func (c *classLimit) adjust(now mesh.Time, elapsedTime time.Duration, priority int, congestion signal, demand, gain float64) {
	weight := getYieldWeight(priority)
	excessDelay := max(congestion.queueDelay-delayTargets[priority], 0)
	if excessDelay == 0 && congestion.loss == 0 {
		c.raise(now, elapsedTime, weight, demand)
		if c.rate != 0 && congestion.queueDelay == 0 {
			c.returnToProvenRate(elapsedTime, demand, gain)
		}
		return
	}
	// A limit above the rate of its flows drains nothing, so it starts again from that rate.
	if isIneffective := c.cuts.count > 0 && congestion.isBufferFull() && demand > 0 && overshootFactor*demand < c.rate; c.rate == 0 || isIneffective {
		if demand == 0 {
			return
		}
		*c = classLimit{rate: demand, estimate: demand, proven: provenRate{rate: demand}}
	}
	c.proven.addCongestedStep(elapsedTime, min(c.rate, demand), congestion)
	drainCut := gain * excessDelay.Seconds() / drainTime.Seconds()
	if usedRate := min(c.rate, demand); now >= c.nextCutTime && usedRate > 0 {
		// The data and its report may each wait in a queue.
		c.nextCutTime = now.Add(minFeedbackDelay + 2*congestion.queueDelay)
		// A short queue does no harm yet, so the first cut does not take a sudden one for an overload: it may be a step.
		if c.cuts.count == 0 && congestion.queueDelay <= onsetDelay && congestion.growth > 2*backoffShare {
			congestion.growth = 0
		}
		c.cutEstimate(usedRate, weight, gain, drainCut, congestion)
	}
	c.rate = max(c.estimate*math.Exp(-drainCut), c.floor)
	if hasRecurred := c.congestionTime != 0 && now.Sub(c.congestionTime) > 2*maxPeriod; hasRecurred {
		c.slowRiseDuration = slowRiseFactor * max(congestion.period-controlInterval, 0)
	}
	c.congestionTime, c.riseTime = now, now
	if congestion.queueDelay <= lowestDelayTarget {
		c.riseTime, c.slowRiseDuration = now.Add(policerRiseDelay), 0
	}
}

// cutEstimate lowers the estimate to what the link delivered of usedRate.
func (c *classLimit) cutEstimate(usedRate, weight, gain, drainCut float64, congestion signal) {
	growth := min(max(congestion.growth, minQueueGrowth), maxQueueGrowth)
	cut := gain * (math.Log1p(growth) + weight*(backoffShare+congestion.loss))
	c.floor = min(max(c.floor, floorShare*usedRate, minFloor), maxFloor)
	minEstimate := c.cuts.addCut(usedRate, cut+drainCut)
	if congestion.queueDelay > onsetDelay && congestion.loss > collapseLoss {
		minEstimate = 0
	}
	c.estimate = max(min(c.estimate, max(usedRate*math.Exp(-cut), minEstimate)), c.floor)
}

func (c *classLimit) raise(now mesh.Time, elapsedTime time.Duration, weight, demand float64) {
	switch {
	case c.rate == 0:
		return
	case c.estimate < max(unusedLimitFactor*demand, minIdleRate):
		age := now.Sub(c.riseTime)
		doublingCount := max(min(age, 0), age-c.slowRiseDuration).Seconds() / riseDoublingTime.Seconds()
		c.estimate += (c.estimate + riseOffset) * min(minRiseRate/weight*math.Exp2(doublingCount), maxRiseRate) * elapsedTime.Seconds()
	case now.Sub(c.congestionTime) >= releaseDelay:
		*c = classLimit{}
	default:
		c.riseTime = now
	}
	c.rate = c.estimate
}

// returnToProvenRate must be called in each step without a queue.
func (c *classLimit) returnToProvenRate(elapsedTime time.Duration, demand, gain float64) {
	c.proven.addClearStep(elapsedTime, min(c.rate, demand), gain)
	maxStep := c.estimate * maxRiseRate * elapsedTime.Seconds()
	c.estimate += min(max(c.proven.rate*math.Exp(-gain*backoffShare)-c.estimate, 0), maxStep)
	c.rate = c.estimate
}
