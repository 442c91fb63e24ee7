package underlay

import (
	"math"
	"math/rand/v2"
	"time"
)

// minTailShape is the shape below which a lognormal distribution is taken as normal, to avoid cancellation.
const minTailShape = 1e-3

// DrawDelay returns the delay of one packet. Its distribution has the mean and the variance
// of q. It is normal, or shifted lognormal if the links have a jitter tail, and is floored at 0.
func (q OneWayQuality) DrawDelay(random *rand.Rand) time.Duration {
	stddev, shape := math.Sqrt(q.Variance), q.getTailShape()
	if shape < minTailShape {
		return max(0, q.Delay+time.Duration(stddev*random.NormFloat64()))
	}
	return max(0, q.Delay+time.Duration(stddev*(drawLognormal(random, shape)-1)/getLognormalStddev(shape)))
}

// Jitter returns the mean absolute difference between two results of DrawDelay, which is 2σ/√π for a normal distribution.
func (q OneWayQuality) Jitter() time.Duration {
	shape := q.getTailShape()
	if shape < minTailShape {
		return time.Duration(2 * math.Sqrt(q.Variance/math.Pi))
	}
	return time.Duration(2 * math.Erf(shape/2) * math.Sqrt(q.Variance) / getLognormalStddev(shape))
}

// getTailShape returns the mean of the links' jitter tails, weighted by their variances.
func (q OneWayQuality) getTailShape() float64 {
	if q.TailWeight == 0 {
		return 0
	}
	return q.TailWeight / q.Variance
}

// drawLognormal returns a lognormal value with mean 1, whose logarithm has the standard deviation shape.
func drawLognormal(random *rand.Rand, shape float64) float64 {
	return math.Exp(shape*random.NormFloat64() - shape*shape/2)
}

// getLognormalStddev returns the standard deviation of drawLognormal's results.
func getLognormalStddev(shape float64) float64 { return math.Sqrt(math.Expm1(shape * shape)) }
