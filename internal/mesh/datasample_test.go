package mesh

import (
	"math"
	"testing"
	"time"
)

func TestLossCounterCountsOnlyPacketsThatStayMissing(t *testing.T) {
	var counter LossCounter
	for index, step := range []struct{ expectedCount, receivedCount, lostCount int }{
		{10, 5, 0}, {10, 13, 0}, {10, 10, 2}, {10, 11, -1}, {10, 15, -1}, {10, 10, 0},
	} {
		if lostCount := counter.AddPackets(Time(1+index), step.expectedCount, step.receivedCount, 2); lostCount != step.lostCount {
			t.Errorf("reading %d: %d lost packets, expected %d", index, lostCount, step.lostCount)
		}
	}
}

func TestSampleOfCountersThatWrap(t *testing.T) {
	const transit = math.MaxUint32 - 1000
	previous := DataCounters{Received: math.MaxUint32, Expected: math.MaxUint32, ReadTime: 1}
	current := DataCounters{
		Received: 1, Expected: 1, DelayCount: 2, DelaySum: (2*transit - 200) % (1 << 32), JitterSum: 400, LatestTransit: transit, ReadTime: 2,
	}
	expected := DataSample{
		StartTime: 1, EndTime: 2, ReceivedCount: 2, DelayCount: 2, Transit: (transit - 100) * time.Microsecond, Jitter: 200 * time.Microsecond,
	}
	if sample := current.SampleSince(&previous, new(LossCounter), 0); !current.Follows(&previous) || sample != expected {
		t.Errorf("sample %+v, expected %+v", sample, expected)
	}
}
