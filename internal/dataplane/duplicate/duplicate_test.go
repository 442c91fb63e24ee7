package duplicate

import (
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestFilterRemembersExactlyItsWindow(t *testing.T) {
	for _, highest := range []Sequence{0, 63, 64, WindowSize, math.MaxInt32, math.MaxUint32} {
		var filter Filter
		filter.AcceptSequence(highest - 2*WindowSize)
		for _, sequence := range []Sequence{highest, highest - 1, highest - WindowSize} {
			if first, second := filter.AcceptSequence(sequence), filter.AcceptSequence(sequence); !first || second {
				t.Errorf("sequence %d after %d: accepted %t, then %t, expected only the first", sequence, highest, first, second)
			}
		}
		if filter.AcceptSequence(highest - WindowSize - 1) {
			t.Errorf("a sequence number before the window of %d was accepted", highest)
		}
	}
}

func TestConcurrentReceiversAcceptEachSequenceOnce(t *testing.T) {
	var filter Filter
	var acceptedCount atomic.Int64
	var receivers sync.WaitGroup
	for range 4 {
		receivers.Go(func() {
			for sequence := range Sequence(WindowSize) {
				if filter.AcceptSequence(sequence) {
					acceptedCount.Add(1)
				}
			}
		})
	}
	receivers.Wait()
	if count := acceptedCount.Load(); count != WindowSize {
		t.Errorf("%d sequence numbers accepted, expected %d", count, WindowSize)
	}
}

func FuzzFilterAgreesWithSet(f *testing.F) {
	f.Add(uint32(math.MaxUint32-5), []byte{0, 0, 0, 9, 0xff, 0xf7, 0x7f, 0xff, 0, 1, 0x80, 0x40, 0x7f, 0xc0})
	f.Fuzz(func(t *testing.T, start uint32, steps []byte) {
		var filter Filter
		filter.AcceptSequence(Sequence(start))
		position, highest := int64(start), int64(start)
		accepted := map[int64]bool{position: true}
		for steps = steps[:min(len(steps), 1<<12)]; len(steps) >= 2; steps = steps[2:] {
			position += int64(int16(binary.BigEndian.Uint16(steps)))
			highest = max(highest, position)
			expected := !accepted[position] && highest-position <= WindowSize
			accepted[position] = true
			if filter.AcceptSequence(Sequence(position)) != expected {
				t.Fatalf("position %d with highest %d: accepted %t, expected %t", position, highest, !expected, expected)
			}
		}
	})
}

func TestPolicerAdmitsAllOfASmallFlowAndNoneOfALargeOne(t *testing.T) {
	const packetSize = 1000
	var policer Policer
	now := mesh.Time(time.Hour)
	sendForOneSecond := func(rate units.Rate) (admittedShare float64) {
		packetCount, admittedCount := int(rate/8/packetSize), 0
		for range packetCount {
			now = now.Add(time.Second / time.Duration(packetCount))
			if policer.AdmitPacket(now, packetSize) {
				admittedCount++
			}
		}
		return float64(admittedCount) / float64(packetCount)
	}
	for _, step := range []struct {
		name               string
		rate               units.Rate
		minShare, maxShare float64
	}{
		{"at the limit", MaxFlowRate, 1, 1},
		{"first second of a transfer", 25 * MaxFlowRate, 0, 0.03},
		{"just above the limit", MaxFlowRate * 11 / 10, 0, 0},
		{"first second after the transfer", MaxFlowRate / 10, 0.4, 0.9},
		{"small again", MaxFlowRate / 10, 1, 1},
	} {
		if share := sendForOneSecond(step.rate); share < step.minShare || share > step.maxShare {
			t.Errorf("%s: admitted share %.3f, expected %.2f to %.2f", step.name, share, step.minShare, step.maxShare)
		}
	}
}

func TestSavingsCountOnlyCopiesWhoseOriginalsAreLost(t *testing.T) {
	const packetCount, lagCount, lossInterval, takeInterval = 1000, 30, 10, 100
	for _, start := range []Sequence{0, math.MaxInt32 + 7, math.MaxUint32 - 500} {
		var savings Savings
		var savedCount uint64
		for index := range Sequence(packetCount + 3*takeInterval) {
			if index < packetCount {
				savings.RecordDeliveredCopy(start + index)
			}
			if original := index - lagCount; original < packetCount && original%lossInterval != 0 {
				savings.RecordDiscardedOriginal(start + original)
			}
			if index%takeInterval == 0 {
				savedCount += savings.TakeSavedCount()
			}
		}
		if savedCount != packetCount/lossInterval {
			t.Errorf("from sequence %d: %d packets saved, expected %d", start, savedCount, packetCount/lossInterval)
		}
	}
}
