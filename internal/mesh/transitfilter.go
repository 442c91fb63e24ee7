package mesh

import "time"

// transitBucketDuration outlasts the burst that ends a stall. Two buckets lag a growing queue no more than a mean of 100 ms does.
const transitBucketDuration = 35 * time.Millisecond

// TransitFilter measures DataCounters.StandingTransit: the least transit time in the latest two buckets of samples. A bucket begins with
// a sample and does not expire, so the burst after a stall is compared with the packets before or after it. The zero value has no sample.
type TransitFilter struct {
	current, previous uint32
	endTime           Time // of the current bucket
}

// AddSample takes a packet's transit time, as in DataCounters.
func (f *TransitFilter) AddSample(arrivalTime Time, transitTime uint32) {
	if f.endTime == 0 {
		f.current = transitTime
	}
	if f.endTime == 0 || arrivalTime >= f.endTime {
		*f = TransitFilter{current: transitTime, previous: f.current, endTime: arrivalTime.Add(transitBucketDuration)}
	}
	f.current = selectLowerTransit(f.current, transitTime)
}

// GetMinimum returns 0 if there is no sample.
func (f *TransitFilter) GetMinimum() uint32 { return selectLowerTransit(f.current, f.previous) }

func selectLowerTransit(a, b uint32) uint32 {
	if int32(a-b) < 0 {
		return a
	}
	return b
}
