package history

import (
	"cmp"
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/units"
)

// Quality holds a round-trip time and a jitter in units of 0.1 ms, and a loss in units of 0.01%. Each saturates.
type Quality struct {
	_                     struct{} `cbor:",toarray"`
	Latency, Jitter, Loss uint16
}

// Saturated is the highest value in a Quality. In an SLA it means no limit.
const Saturated = math.MaxUint16

func quantizeMetric(value float64) uint16 { return uint16(min(max(math.Round(value), 0), Saturated)) }

func newQuality(latencyMs, jitterMs, lossPercent float64) Quality {
	return Quality{Latency: quantizeMetric(10 * latencyMs), Jitter: quantizeMetric(10 * jitterMs), Loss: quantizeMetric(100 * lossPercent)}
}

func newLimits(sla policy.SLA) Quality {
	return newQuality(units.ToMilliseconds(sla.Latency), units.ToMilliseconds(sla.Jitter), sla.LossPercent)
}

// LatencyMs returns the round-trip time.
func (q Quality) LatencyMs() float64 { return float64(q.Latency) / 10 }

// JitterMs returns the jitter of the worse direction.
func (q Quality) JitterMs() float64 { return float64(q.Jitter) / 10 }

// LossPercent returns the loss of the worse direction.
func (q Quality) LossPercent() float64 { return float64(q.Loss) / 100 }

func (q *Quality) raiseTo(other Quality) {
	q.Latency, q.Jitter, q.Loss = max(q.Latency, other.Latency), max(q.Jitter, other.Jitter), max(q.Loss, other.Loss)
}

// Sample is the state of a path or an uplink at one time.
type Sample struct {
	_                  struct{} `cbor:",toarray"`
	Quality            Quality  // zero unless IsMeasured is set
	IsDown, IsMeasured bool
}

func newSample(quality *gateway.PathQuality) Sample {
	return Sample{
		Quality: newQuality(quality.LatencyMs, quality.JitterMs, quality.LossPercent),
		IsDown:  quality.IsDown, IsMeasured: quality.IsMeasured,
	}
}

// Summary sums the samples of a period. Mean and Worst cover MeasuredSeconds, and are void if that is 0.
type Summary struct {
	_                            struct{} `cbor:",toarray"`
	Mean, Worst                  Quality
	MeasuredSeconds, DownSeconds uint32

	sums [3]float32 // of each metric times seconds, so that the rounding errors of Mean do not accumulate
}

func (s *Summary) addSample(sample Sample, seconds uint32) {
	if sample.IsDown {
		s.DownSeconds += seconds
	} else if sample.IsMeasured {
		s.add(&Summary{Mean: sample.Quality, Worst: sample.Quality, MeasuredSeconds: seconds})
	}
}

// add merges other into s, which must not have been decoded.
func (s *Summary) add(other *Summary) {
	s.DownSeconds += other.DownSeconds
	s.MeasuredSeconds += other.MeasuredSeconds
	s.Worst.raiseTo(other.Worst)
	addMetric := func(index int, mean uint16) uint16 {
		s.sums[index] += float32(mean) * float32(other.MeasuredSeconds)
		return quantizeMetric(float64(s.sums[index]) / float64(max(s.MeasuredSeconds, 1)))
	}
	s.Mean.Latency, s.Mean.Jitter = addMetric(0, other.Mean.Latency), addMetric(1, other.Mean.Jitter)
	s.Mean.Loss = addMetric(2, other.Mean.Loss)
}

// compareSeverity orders the summary with the longer outage first, and then the one with more loss.
func (s *Summary) compareSeverity(other *Summary) int {
	return cmp.Or(cmp.Compare(other.DownSeconds, s.DownSeconds), cmp.Compare(other.Mean.Loss, s.Mean.Loss))
}
