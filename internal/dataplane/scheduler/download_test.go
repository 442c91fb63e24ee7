package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// downloadLine is a fluid model of a carrier's queue of up to 500 ms, which a greedy sender fills at the rate that the shaper allows.
type downloadLine struct {
	DownloadRate
	now                mesh.Time
	lineRate, meshRate units.Rate
	routeDelay         time.Duration // that a longer route adds to every round trip
	jitter             *rand.Rand    // adds up to 20 ms to each, unless it is nil
	limit              units.Rate
	queuedSeconds      float64
}

// runFor returns the mean rate of the download, and the longest queue.
func (l *downloadLine) runFor(duration time.Duration) (meanRate units.Rate, maxDelay time.Duration) {
	seconds, stepCount := DownloadInterval.Seconds(), int(duration/DownloadInterval)
	for range stepCount {
		l.now = l.now.Add(DownloadInterval)
		line, offered := float64(l.lineRate), capacityShare*float64(l.limit)+float64(l.meshRate)
		if l.limit == 0 {
			offered = 1.3 * line
		}
		arrived := min(line, offered+l.queuedSeconds*line/seconds)
		l.queuedSeconds = min(l.queuedSeconds+(offered-arrived)/line*seconds, 0.5)
		delay := time.Duration(l.queuedSeconds * float64(time.Second))
		sample := delay + l.routeDelay
		if l.jitter != nil {
			sample += time.Duration(l.jitter.Int64N(int64(20 * time.Millisecond)))
		}
		l.HandleDelay(sample)
		meshSize := int(float64(l.meshRate) * seconds / 8)
		l.limit = l.Advance(l.now, meshSize, int(arrived*seconds/8)-meshSize)
		meanRate, maxDelay = meanRate+(units.Rate(arrived)-l.meshRate)/units.Rate(stepCount), max(maxDelay, delay)
	}
	return meanRate, maxDelay
}

func TestDownloadRateFindsTheLineAndLeavesNoQueue(t *testing.T) {
	for name, capacity := range map[string]PathCapacity{
		"stated": {Rate: 100 * units.Mbit}, "understated": {Rate: 10 * units.Mbit}, "unstated": {Rate: 5 * units.Mbit, IsLowerBound: true},
	} {
		l := &downloadLine{lineRate: 100 * units.Mbit}
		l.SetCapacity(capacity)
		check := func(phase string, minRate units.Rate) {
			l.runFor(20 * time.Second)
			if rate, delay := l.runFor(2 * time.Minute); rate < minRate || delay > 25*time.Millisecond {
				t.Errorf("%s, %s: %v with a queue of up to %v, expected at least %v and at most 25ms", name, phase, rate, delay, minRate)
			}
		}
		check("alone", 85*units.Mbit)
		l.jitter = rand.New(rand.NewPCG(1, 2))
		check("with jitter", 85*units.Mbit)
		l.jitter, l.meshRate = nil, 40*units.Mbit
		check("beside the mesh", 45*units.Mbit)
		l.meshRate = 0
		check("after the mesh", 85*units.Mbit)
		l.routeDelay = 30 * time.Millisecond
		if rate, _ := l.runFor(10 * time.Second); rate < 75*units.Mbit {
			t.Errorf("%s: %v after a longer route, expected one cut at most", name, rate)
		}
		if l.routeDelay, l.lineRate = 0, 60*units.Mbit; capacity.Rate < l.lineRate {
			check("on a slower line", 50*units.Mbit)
		}
	}
}

func TestEveryBreakoutPacketIsReleasedOrDroppedOnce(t *testing.T) {
	const packetCount = 1000
	s, now := New(func(mesh.Path) PathCapacity { return PathCapacity{} }), mesh.Time(time.Hour)
	s.SetCapacity(now, 10*units.Mbit)
	for id := range uint32(packetCount) {
		s.Enqueue(now, &Label{Route: datapath.Route{Path: BreakoutPath, Priority: 7}, WireSize: fullPacketSize, KernelID: id}, nil)
	}
	s.Enqueue(now, &Label{Route: datapath.Route{Path: mesh.Path{Site: 1}}, WireSize: 200}, nil)
	verdictCounts, releasedCount := make(map[uint32]int), 0
	for hasBacklog := true; hasBacklog; now, hasBacklog = s.GetReadyTime() {
		batch := s.Dequeue(now, nil, 1)
		for _, packet := range batch {
			if releasedCount++; packet.IsBreakout() == (releasedCount == 1) {
				t.Fatalf("packet %d is %+v, expected only the first to be the call's", releasedCount, packet.Label)
			} else if packet.IsBreakout() {
				verdictCounts[packet.KernelID]++
			}
		}
		s.FinishBatch(batch)
		for _, id := range s.TakeDroppedKernelIDs(nil) {
			verdictCounts[id]++
		}
	}
	for id := range uint32(packetCount) {
		if verdictCounts[id] != 1 {
			t.Fatalf("packet %d has %d verdicts, expected 1", id, verdictCounts[id])
		}
	}
}
