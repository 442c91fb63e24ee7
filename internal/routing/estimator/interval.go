package estimator

import "math"

const (
	// lossScore is the confidence of a loss bound, as a standard normal score. It is high because
	// every run of every path is tested ten times a second, and chance losses must not move flows.
	lossScore = 3.5
	// delayScore is the same for latency and jitter, whose runs must also have minRunLength samples.
	delayScore = 2.0
	// minRunLength samples at the fastest probe rate outlast a spike in delay.
	minRunLength = 6
	// priorPacketCount delivered packets are assumed beside losses that may be chance, so that one of few is not a high rate.
	priorPacketCount = 100
	// backgroundLossPercent is the loss of a healthy link. A lower bound under it shows no fault.
	backgroundLossPercent = 0.15
)

// Interval is an estimate with its confidence bounds.
type Interval struct {
	Lower, Mean, Upper float64
}

// selectRun returns the interval that describes the present, and its span. That is the one with the highest lower bound,
// which is the longest run unless the value has risen. A fall takes effect only as the samples before it expire.
func selectRun(bound func(span int) Interval) (selected Interval, selectedSpan int) {
	selectedSpan = spanCount - 1
	selected = bound(selectedSpan)
	for span := spanCount - 2; span >= 0; span-- {
		if interval := bound(span); interval.Lower > selected.Lower {
			selected, selectedSpan = interval, span
		}
	}
	return selected, selectedSpan
}

func (s sum) computeMean() float64 { return float64(s.total / max(s.count, 1)) }

func (s packetSum) computeMean() float64 { return float64(s.total / max(s.count, 1)) }

func (s sum) computeStddev() float64 {
	return math.Sqrt(max(0, float64(s.squareTotal)-float64(s.total)*s.computeMean()) / float64(max(s.count-1, 1)))
}

// boundMean bounds the mean of delays. A few samples can agree by chance, so it assumes a deviation of minStddev at least.
func boundMean(values sum, minStddev float64) Interval {
	mean := values.computeMean()
	margin := delayScore * max(values.computeStddev(), minStddev) / math.Sqrt(float64(max(values.count, 1)))
	if values.count < minRunLength {
		return Interval{Mean: mean, Upper: mean + margin}
	}
	return Interval{Lower: max(0, mean-margin), Mean: mean, Upper: mean + margin}
}

// boundLoss bounds a loss rate in percent, by the Wilson-Hilferty approximation for a Poisson count.
func boundLoss(packets packetSum) Interval {
	if packets.total <= 0 || packets.count <= 0 {
		return Interval{}
	}
	lostCount, percentPerPacket := float64(packets.total), 100/float64(max(packets.count, packets.total))
	root := max(0, 1-1/(9*lostCount)-lossScore/(3*math.Sqrt(lostCount)))
	interval := Interval{Lower: lostCount * root * root * root * percentPerPacket, Mean: lostCount * percentPerPacket}
	interval.Upper = interval.Mean
	if interval.Lower < backgroundLossPercent {
		interval.Lower, interval.Mean = 0, 100*max(0, lostCount-1)/float64(packets.count+priorPacketCount)
	}
	return interval
}

// lossViews holds the packets of the inbound direction, of the outbound one, and of both.
// Loss in both directions is significant in their sum first.
type lossViews [3]packetSum

const bothDirections = 2

func (s *lossSamples) listLossViews() lossViews {
	both := s.loss[Inbound]
	both.add(s.loss[Outbound])
	return lossViews{s.loss[Inbound], s.loss[Outbound], both}
}

// boundWorseLoss bounds the loss of the worse direction.
func boundWorseLoss(views lossViews) (worse Interval) {
	for _, packets := range views {
		interval := boundLoss(packets)
		if interval.Lower > worse.Lower || interval.Lower == worse.Lower && interval.Mean > worse.Mean {
			worse.Lower, worse.Mean = interval.Lower, interval.Mean
		}
		worse.Upper = max(worse.Upper, interval.Upper)
	}
	return worse
}

// lossCount is the outcome of the packets in both directions: the lower count of packets, and the higher count of losses.
type lossCount struct {
	count, lostCount float32
}

func (c *lossCount) add(other lossCount) {
	c.count, c.lostCount = c.count+other.count, c.lostCount+other.lostCount
}

func (s *lossSamples) countLoss() lossCount {
	return lossCount{min(s.loss[Inbound].count, s.loss[Outbound].count), max(s.loss[Inbound].total, s.loss[Outbound].total)}
}

// compare tests whether the packets had a loss rate of percent in one direction.
func (c lossCount) compare(percent float64) Comparison {
	const minExpectedCount = 4 // That rate loses none of these packets in one of 50 trials.
	expectedCount := c.count * float32(percent) / 100
	switch {
	case 2*c.lostCount+minExpectedCount <= expectedCount:
		return ComparisonUnaffected
	case c.lostCount >= minExpectedCount-1 && 2*c.lostCount >= expectedCount:
		return ComparisonAffected
	}
	return ComparisonUnknown
}

// contradicts reports whether far fewer packets were lost than a rate of percent would lose. It needs half the packets of compare.
func (c lossCount) contradicts(percent float64) bool {
	return 2*float64(c.lostCount+1) < float64(c.count)*percent/100
}
