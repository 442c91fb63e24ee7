package suite

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// floorPercent is the avoidable time below which a family counts as solved. Without
	// it, a family near 0 would dominate a geometric mean with gains that nobody notices.
	floorPercent = 0.005
	// resampleCount leaves 50 resamples beyond each end of a 95% interval.
	resampleCount = 2000
	// minIntervalSeedCount is the number of seeds below which a bootstrap interval is only the range of the sample.
	minIntervalSeedCount = 4
)

// estimate is a statistic and its 95% confidence interval, which is missing if a family has too few seeds.
type estimate struct {
	value, low, high float64
	hasInterval      bool
}

// observation is the avoidable percentage of one run, and of the same run in the baseline if there is one.
type observation struct {
	current, baseline float64
}

// statistic reduces the mean observation of each family to one number.
type statistic func(familyMeans []observation) float64

func computeArithmeticMean(familyMeans []observation) float64 {
	return averageObservations(familyMeans).current
}

// computeScore returns the geometric mean of the floored family means.
func computeScore(familyMeans []observation) float64 {
	return math.Exp(averageLogarithms(familyMeans).current)
}

// computeScoreRatio returns the score over the baseline's score.
func computeScoreRatio(familyMeans []observation) float64 {
	mean := averageLogarithms(familyMeans)
	return math.Exp(mean.current - mean.baseline)
}

// computeMeanRatio returns the floored arithmetic mean over the baseline's.
func computeMeanRatio(familyMeans []observation) float64 {
	return computeScoreRatio([]observation{averageObservations(familyMeans)})
}

func averageLogarithms(observations []observation) observation {
	logarithms := make([]observation, len(observations))
	for index, next := range observations {
		logarithms[index] = observation{math.Log(max(next.current, floorPercent)), math.Log(max(next.baseline, floorPercent))}
	}
	return averageObservations(logarithms)
}

func averageObservations(observations []observation) observation {
	var mean observation
	for _, next := range observations {
		mean.current += next.current / float64(len(observations))
		mean.baseline += next.baseline / float64(len(observations))
	}
	return mean
}

// estimateStatistic returns compute's value and its percentile bootstrap interval. Seeds are resampled within
// each family, together with their baseline values, so a comparison is paired. No family may be empty.
func estimateStatistic(families [][]observation, compute statistic) estimate {
	means := make([]observation, len(families))
	for index, observations := range families {
		means[index] = averageObservations(observations)
	}
	result := estimate{value: compute(means)}
	if slices.ContainsFunc(families, func(observations []observation) bool { return len(observations) < minIntervalSeedCount }) {
		return result
	}
	random := rand.New(rand.NewPCG(0, 0)) // one result always prints the same table
	values := make([]float64, resampleCount)
	var resample []observation
	for valueIndex := range values {
		for index, observations := range families {
			resample = resample[:0]
			// Resamples of the full size would understate the variance by one part in len(observations).
			for range len(observations) - 1 {
				resample = append(resample, observations[random.IntN(len(observations))])
			}
			means[index] = averageObservations(resample)
		}
		values[valueIndex] = compute(means)
	}
	slices.Sort(values)
	const tailCount = resampleCount / 40
	result.low, result.high, result.hasInterval = values[tailCount], values[resampleCount-1-tailCount], true
	return result
}
