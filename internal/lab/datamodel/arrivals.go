package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// delaySampleInterval is the minimum time between two delay samples of a path, by the contract of mesh.DataCounters.
const delaySampleInterval = time.Millisecond

// arrival is one packet, or the packets that were sent within one delaySampleInterval and not lost.
type arrival struct {
	time          time.Duration
	expectedCount int64 // the number of the newest packet plus 1
	receivedCount uint32
	transitTime   uint32
}

// inboundStream holds the packets of a path that are in flight to the site, and counts them as they arrive.
type inboundStream struct {
	schedule     Schedule  // the sender's latest
	drawnCount   int64     // the packets whose loss or delay is decided
	paddingCount int64     // among the packets that are drawn next
	inFlight     []arrival // in order of time
	clockDrift   float64   // the local clock's minus the sender's

	// drawnTime is the time until which packets are drawn. numberOffset counts those that arrived although they were never sent.
	drawnTime    time.Duration
	numberOffset int64

	counters      mesh.DataCounters // without Sent
	expectedCount int64             // counters.Expected, without wrapping
	sampleTime    time.Duration     // of the latest delay sample; 0 before the first
	arrivalTime   time.Duration     // of the latest packet; 0 before the first
	standing      mesh.TransitFilter
	// inlineArrivals backs inFlight until it needs more, which saves most paths a cache miss.
	inlineArrivals [4]arrival
}

func (s *inboundStream) getNextSendTime() time.Duration { return s.schedule.getSendTime(s.drawnCount) }

// setSchedule replaces the schedule. If one from another host was late or lost, the old one may have drawn packets that
// were never sent. They must not stand for the sender's next packets, which would then seem lost until their numbers had caught up.
func (s *inboundStream) setSchedule(schedule Schedule) {
	s.schedule = schedule
	sentCount := schedule.countPackets(max(s.drawnTime, schedule.Time))
	if s.drawnCount <= sentCount {
		return
	}
	s.drawnCount = sentCount
	expectedCount := s.expectedCount
	for index := range s.inFlight {
		expectedCount = max(expectedCount, s.inFlight[index].expectedCount)
	}
	s.numberOffset = max(s.numberOffset, expectedCount-s.drawnCount)
}

func (s *inboundStream) addArrival(added arrival) {
	if s.inFlight == nil {
		s.inFlight = s.inlineArrivals[:0]
	}
	index := len(s.inFlight)
	s.inFlight = append(s.inFlight, added)
	for ; index > 0 && s.inFlight[index-1].time > added.time; index-- {
		s.inFlight[index] = s.inFlight[index-1]
	}
	s.inFlight[index] = added
}

// countArrivals adds the packets that have arrived at now to the counters.
func (s *inboundStream) countArrivals(now time.Duration, isOtherClass bool) {
	if len(s.inFlight) == 0 || s.inFlight[0].time > now {
		return
	}
	var change mesh.ClassCounters
	arrivedCount := 0
	for ; arrivedCount < len(s.inFlight) && s.inFlight[arrivedCount].time <= now; arrivedCount++ {
		arrived := &s.inFlight[arrivedCount]
		change.Received += arrived.receivedCount
		s.expectedCount = max(s.expectedCount, arrived.expectedCount)
		if arrived.time-s.sampleTime >= delaySampleInterval {
			change.DelayCount++
			change.JitterSum += s.sampleDelay(arrived)
			change.DelaySum += s.counters.LatestTransit
		}
	}
	s.arrivalTime = s.inFlight[arrivedCount-1].time
	change.Expected = uint32(s.expectedCount) - s.counters.Expected
	s.counters.AddClass(change, isOtherClass)
	s.inFlight = s.inFlight[:copy(s.inFlight, s.inFlight[arrivedCount:])]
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
