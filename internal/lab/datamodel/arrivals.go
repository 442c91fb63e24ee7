package datamodel

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// delaySampleInterval is the minimum time between two delay samples of a path, by the contract of mesh.DataCounters.
const delaySampleInterval = time.Millisecond

// arrival is one packet, or the packets that were sent within one delaySampleInterval and not lost.
type arrival struct {
	time          time.Duration
	expectedCount int64 // the number of the newest packet plus 1
	receivedCount int64
	transitTime   uint32
}

// inboundStream holds the packets of a path that are in flight to the site, and counts them as they arrive.
type inboundStream struct {
	schedule     Schedule  // the sender's latest
	drawnCount   int64     // the packets whose loss or delay is decided
	paddingCount int64     // among the packets that are drawn next
	inFlight     []arrival // in order of time

	counters      mesh.DataCounters // without Sent
	expectedCount int64             // counters.Expected, without wrapping
	sampleTime    time.Duration     // of the latest delay sample; 0 before the first
	standing      mesh.TransitFilter
}

func (s *inboundStream) addArrival(added arrival) {
	index := len(s.inFlight)
	for index > 0 && s.inFlight[index-1].time > added.time {
		index--
	}
	s.inFlight = slices.Insert(s.inFlight, index, added)
}

// countArrivals adds the packets that have arrived at now to the counters.
func (s *inboundStream) countArrivals(now time.Duration, isOtherClass bool) {
	var change mesh.ClassCounters
	arrivedCount := 0
	for ; arrivedCount < len(s.inFlight) && s.inFlight[arrivedCount].time <= now; arrivedCount++ {
		arrived := &s.inFlight[arrivedCount]
		change.Received += uint32(arrived.receivedCount)
		s.expectedCount = max(s.expectedCount, arrived.expectedCount)
		if arrived.time-s.sampleTime >= delaySampleInterval {
			change.DelayCount++
			change.JitterSum += s.sampleDelay(arrived)
			change.DelaySum += s.counters.LatestTransit
		}
	}
	change.Expected = uint32(s.expectedCount) - s.counters.Expected
	s.counters.AddClass(change, isOtherClass)
	s.inFlight = slices.Delete(s.inFlight, 0, arrivedCount)
}

// sampleDelay returns the absolute change of the transit time since the previous sample.
func (s *inboundStream) sampleDelay(arrived *arrival) (jitter uint32) {
	if s.sampleTime != 0 {
		difference := int32(arrived.transitTime - s.counters.LatestTransit)
		jitter = uint32(max(difference, -difference))
	}
	s.sampleTime, s.counters.LatestTransit = arrived.time, arrived.transitTime
	s.standing.AddSample(mesh.Time(arrived.time), arrived.transitTime)
	s.counters.StandingTransit = s.standing.GetMinimum()
	return jitter
}
