package metrics

import (
	"math"
	"slices"
)

// Distribution summarizes samples. Percentiles use the nearest rank. All fields are 0 without samples.
type Distribution struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// NewDistribution sorts samples in place and summarizes them.
func NewDistribution(samples []float64) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	sum := 0.0
	for _, sample := range samples {
		sum += sample
	}
	return Distribution{
		Count: len(samples),
		Mean:  roundToThousandths(sum / float64(len(samples))),
		P50:   roundToThousandths(GetPercentile(samples, 50)),
		P99:   roundToThousandths(GetPercentile(samples, 99)),
		Max:   roundToThousandths(GetPercentile(samples, 100)),
	}
}

// GetPercentile returns the nearest-rank percentile of non-empty sorted samples. percent is from 1 to 100.
func GetPercentile[Sample any](sortedSamples []Sample, percent int) Sample {
	return sortedSamples[getPercentileIndex(len(sortedSamples), percent)]
}

func getPercentileIndex(sampleCount, percent int) int { return (sampleCount*percent+99)/100 - 1 }

func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }

// computePercent returns part as a percentage of total, or 0 if total is 0.
func computePercent[Number ~int | ~int64 | ~float64](part, total Number) float64 {
	if total == 0 {
		return 0
	}
	return 100 * float64(part) / float64(total)
}
