package underlay

import (
	"math"
	"time"
)

// PathPair is one direction of two paths that each carry a copy of every packet.
type PathPair struct {
	First, Second OneWayQuality
	// Shared is the links that both paths cross. They delay both copies equally, and lose both or neither.
	Shared OneWayQuality
}

// The outcomes of a packet of which at least one copy arrives.
const (
	bothArrive = iota
	onlyFirstArrives
	onlySecondArrives
	outcomeCount
)

// MeasureFirstCopy returns the quality of the first copy to arrive. Its delay is a mixture of three
// distributions, so the result has the variance of the normal distribution with the same jitter.
func (p PathPair) MeasureFirstCopy() OneWayQuality {
	if p.Second.MeanDelivery == 0 {
		return p.First
	}
	if p.First.MeanDelivery == 0 {
		return p.Second
	}
	weights := computeOutcomeWeights(p.getExclusiveDeliveries())
	delays := [outcomeCount]delayDistribution{p.computeMinimum(), newDelayDistribution(p.First), newDelayDistribution(p.Second)}
	var mixture delayDistribution
	for outcome, weight := range weights {
		mixture.mean += weight * delays[outcome].mean
		for other, otherWeight := range weights {
			mixture.jitter += weight * otherWeight * computeMeanDifference(delays[outcome], delays[other])
		}
	}
	return p.newQuality(mixture)
}

// BoundFirstCopy returns bounds on MeasureFirstCopy for every state of the links between best and worst. The results
// for best and worst themselves are not bounds: loss on the slower path lowers the delay, and so can a queue the jitter.
func BoundFirstCopy(best, worst PathPair) (lower, upper OneWayQuality) {
	if best == worst {
		quality := best.MeasureFirstCopy()
		return quality, quality
	}
	if best.First.MeanDelivery == 0 || best.Second.MeanDelivery == 0 {
		return best.MeasureFirstCopy(), worst.MeasureFirstCopy()
	}
	bestFirst, bestSecond := best.getExclusiveDeliveries()
	worstFirst, worstSecond := worst.getExclusiveDeliveries()
	bothWeight := computeOutcomeWeights(bestFirst, bestSecond)[bothArrive]
	firstWeight := computeOutcomeWeights(bestFirst, worstSecond)[onlyFirstArrives]
	secondWeight := computeOutcomeWeights(worstFirst, bestSecond)[onlySecondArrives]

	slowFirst := PathPair{First: worst.First, Second: best.Second, Shared: best.Shared}.computeMinimum()
	slowSecond := PathPair{First: best.First, Second: worst.Second, Shared: best.Shared}.computeMinimum()
	first, second := newDelayDistribution(worst.First), newDelayDistribution(worst.Second)
	// addedDelay is the most that the loss of the earlier copy adds to the mean.
	addedDelay := firstWeight*(first.mean-slowFirst.mean) + secondWeight*(second.mean-slowSecond.mean)
	squaredJitter := bothWeight*square(max(slowFirst.jitter, slowSecond.jitter)) +
		firstWeight*square(first.jitter) + secondWeight*square(second.jitter)
	return best.newQuality(delayDistribution{mean: best.computeMinimum().mean}),
		worst.newQuality(delayDistribution{mean: worst.computeMinimum().mean + addedDelay, jitter: math.Sqrt(squaredJitter) + 2*addedDelay})
}

// getExclusiveDeliveries returns the mean delivery probabilities of the links that only one path crosses.
func (p PathPair) getExclusiveDeliveries() (first, second float64) {
	return min(p.First.MeanDelivery/p.Shared.MeanDelivery, 1), min(p.Second.MeanDelivery/p.Shared.MeanDelivery, 1)
}

// computeOutcomeWeights returns the probability of each outcome, for copies that arrive independently with the given probabilities.
func computeOutcomeWeights(first, second float64) [outcomeCount]float64 {
	either := first + second - first*second
	return [outcomeCount]float64{first * second / either, first * (1 - second) / either, (1 - first) * second / either}
}

func (p PathPair) newQuality(delay delayDistribution) OneWayQuality {
	return OneWayQuality{
		Delay:        time.Duration(math.Round(delay.mean)),
		Variance:     square(delay.jitter) * math.Pi / 4,
		MeanDelivery: combineDeliveries(p.First.MeanDelivery, p.Second.MeanDelivery, p.Shared.MeanDelivery),
		Delivery:     combineDeliveries(p.First.Delivery, p.Second.Delivery, p.Shared.Delivery),
	}
}

// combineDeliveries returns the probability that either copy arrives. first and second both include the factor shared.
func combineDeliveries(first, second, shared float64) float64 {
	if shared == 0 {
		return 0
	}
	return shared * (1 - (1-first/shared)*(1-second/shared))
}

// delayDistribution describes a one-way delay in nanoseconds.
type delayDistribution struct {
	mean, jitter float64
}

func newDelayDistribution(quality OneWayQuality) delayDistribution {
	return delayDistribution{mean: float64(quality.Delay), jitter: float64(quality.Jitter())}
}

// computeMinimum returns the delay of the earlier copy if both arrive, from the moments of the minimum of two normal variables.
func (p PathPair) computeMinimum() delayDistribution {
	faster, slower := p.First, p.Second
	if slower.Delay < faster.Delay {
		faster, slower = slower, faster
	}
	// Beyond this many standard deviations of their difference, the slower copy is never the earlier.
	const maxDeviations = 6
	gap := float64(slower.Delay - faster.Delay)
	gapStddev := math.Sqrt(max(faster.Variance+slower.Variance-2*p.Shared.Variance, 0))
	if gap >= maxDeviations*gapStddev {
		return newDelayDistribution(faster)
	}
	slowerShare := math.Erfc(gap/gapStddev/math.Sqrt2) / 2
	density := gapStddev * math.Exp(-square(gap/gapStddev)/2) / math.Sqrt(2*math.Pi)
	offset := gap*slowerShare - density // from faster.Delay
	meanVariance := (1-slowerShare)*faster.Variance + slowerShare*slower.Variance
	minimum := OneWayQuality{Variance: max(meanVariance+gap*offset-square(offset), 0)}
	minimum.TailWeight = ((1-slowerShare)*faster.TailWeight + slowerShare*slower.TailWeight) * minimum.Variance / meanVariance
	return delayDistribution{mean: float64(faster.Delay) + offset, jitter: float64(minimum.Jitter())}
}

// computeMeanDifference returns the mean absolute difference of two independent delays, taking the difference as normal.
func computeMeanDifference(a, b delayDistribution) float64 {
	gap, jitter := math.Abs(a.mean-b.mean), math.Sqrt((square(a.jitter)+square(b.jitter))/2)
	if jitter == 0 {
		return gap
	}
	scaledGap := gap / (jitter * math.SqrtPi)
	return jitter*math.Exp(-square(scaledGap)) + gap*math.Erf(scaledGap)
}

func square(value float64) float64 { return value * value }
