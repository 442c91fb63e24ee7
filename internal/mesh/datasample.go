package mesh

import "time"

// MaxCounterStep is the largest change between two readings of DataCounters that is not a restart of the counts.
const MaxCounterStep = 1 << 23

// DataSample describes the data packets that arrived on a path between two readings of its DataCounters.
type DataSample struct {
	StartTime, EndTime Time
	ReceivedCount      int
	LostCount          int // see LossCounter
	DelayCount         int
	// Transit is the mean transit time, with the offset of DataCounters.LatestTransit, and Jitter the mean
	// absolute difference between consecutive ones. Both are 0 if DelayCount is.
	Transit, Jitter time.Duration
	StandingTransit time.Duration // see DataCounters
}

// Follows reports whether c continues the counts of previous.
func (c *DataCounters) Follows(previous *DataCounters) bool {
	return max(c.Expected-previous.Expected, c.Received-previous.Received) <= MaxCounterStep
}

// SampleSince returns the packets since the reading previous, which c must follow. loss must have seen the path's earlier readings.
func (c *DataCounters) SampleSince(previous *DataCounters, loss *LossCounter, reorderTime time.Duration) DataSample {
	sample := DataSample{StartTime: previous.ReadTime, EndTime: c.ReadTime, ReceivedCount: int(c.Received - previous.Received)}
	sample.LostCount = loss.AddPackets(c.ReadTime, int(c.Expected-previous.Expected), sample.ReceivedCount, reorderTime)
	if count := c.DelayCount - previous.DelayCount; count > 0 && count <= MaxCounterStep {
		sample.DelayCount, sample.Transit = int(count), c.computeMeanTransit(c.DelaySum-previous.DelaySum, count)
		sample.StandingTransit = time.Duration(c.StandingTransit) * time.Microsecond
		sample.Jitter = time.Duration((c.JitterSum-previous.JitterSum)/count) * time.Microsecond
	}
	return sample
}

// computeMeanTransit takes the sum of count transit times that are near LatestTransit.
func (c *DataCounters) computeMeanTransit(sum, count uint32) time.Duration {
	offsetSum := time.Duration(int32(sum-count*c.LatestTransit)) * time.Microsecond
	return time.Duration(c.LatestTransit)*time.Microsecond + offsetSum/time.Duration(count)
}

// CompareClassesSince returns by how much the mean delay and the share of lost packets of OtherClasses exceeded
// those of the strictest classes since the reading previous. ok is false unless both had delay samples.
func (c *DataCounters) CompareClassesSince(previous *DataCounters) (excessDelay time.Duration, excessLoss float64, ok bool) {
	other, strictest := c.OtherClasses.Sub(previous.OtherClasses), c.GetStrictestClasses().Sub(previous.GetStrictestClasses())
	if other.DelayCount == 0 || strictest.DelayCount == 0 {
		return 0, 0, false
	}
	excessDelay = c.computeMeanTransit(other.DelaySum, other.DelayCount) - c.computeMeanTransit(strictest.DelaySum, strictest.DelayCount)
	// The strictest classes have few packets, which often escape a loss that all classes share. So one more counts as lost.
	excessLoss = other.computeLossShare(0) - strictest.computeLossShare(1)
	return excessDelay, max(excessLoss, 0), true
}

func (c ClassCounters) computeLossShare(addedLostCount uint32) float64 {
	sentCount := max(c.Expected, c.Received, 1)
	return float64(sentCount-c.Received+addedLostCount) / float64(sentCount)
}

// LossCounter tells lost packets from reordered ones. The zero value has seen no packet.
type LossCounter struct {
	// settlingCount is the fewest packets that have been missing since settlingTime. They are lost at settleDeadline.
	missingCount, settlingCount  int
	settlingTime, settleDeadline Time
	lostCount                    int // so far
}

// AddPackets takes the changes of the counts since the previous call, and returns how many packets have now been
// missing for their reorderTime. The result is negative if packets have arrived that it had counted as lost.
func (c *LossCounter) AddPackets(now Time, expectedCount, receivedCount int, reorderTime time.Duration) (lostCount int) {
	c.missingCount += expectedCount - receivedCount
	if c.missingCount < 0 {
		lostCount, c.missingCount = max(c.missingCount, -c.lostCount), 0
	}
	c.settlingCount = min(c.settlingCount, c.missingCount)
	if c.settlingCount > 0 && now >= c.settleDeadline {
		lostCount = c.settlingCount
		c.missingCount, c.settlingCount = c.missingCount-lostCount, 0
	}
	if c.settlingCount == 0 && c.missingCount > 0 {
		c.settlingCount, c.settlingTime, c.settleDeadline = c.missingCount, now, now.Add(reorderTime)
	}
	c.lostCount += lostCount
	return lostCount
}

// SettlingTime returns the time of the call that found the packets missing which will be counted next.
func (c *LossCounter) SettlingTime() Time { return c.settlingTime }
