package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestGapsOfThinUnevenStreamRarelyStartTests(t *testing.T) {
	const tickCount, arrivalChance = int(10 * time.Minute / tickInterval), 0.3 // six packets a second
	f, random := newTunnelFixture(t, mesh.DataCounters{}), rand.New(rand.NewPCG(1, 2))
	f.receiver.monitor.SetProtected(true)
	for range tickCount {
		var packetCount uint32
		if random.Float64() < arrivalChance {
			packetCount = 1
		}
		f.runTick(packetCount, packetCount)
	}
	if maxMissCount := tickCount / 200; f.missCount > maxMissCount {
		t.Errorf("the healthy path was suspect in %d of %d ticks, expected at most %d", f.missCount, tickCount, maxMissCount)
	}
}

func TestStreamThatHasPausedGetsFewerTestsAndStillShowsItsEnd(t *testing.T) {
	const tickCount, arrivalChance = int(10 * time.Minute / tickInterval), 0.7 // 14 packets a second
	f, random := newTunnelFixture(t, mesh.DataCounters{}), rand.New(rand.NewPCG(1, 2))
	f.receiver.monitor.SetProtected(true)
	for range tickCount {
		var packetCount uint32
		if random.Float64() < arrivalChance {
			packetCount = 1
		}
		f.runTick(packetCount, packetCount)
	}
	if maxMissCount := 25; f.missCount > maxMissCount {
		t.Errorf("the healthy path was suspect in %d of %d ticks, expected at most %d", f.missCount, tickCount, maxMissCount)
	}
	f.runTick(1, 1)
	f.sender.isLinkDown, f.missCount = true, 0
	for range inUseInterval / tickInterval {
		f.runTick(0, 0)
	}
	if f.missCount == 0 {
		t.Errorf("the path is not suspect after a silence of %v", inUseInterval)
	}
}

func TestOnlyUnprotectedCriticalFlowsNeedFastProbes(t *testing.T) {
	for name, testCase := range map[string]struct {
		isProtected  bool
		expectedRate Rate
	}{
		"one path":                {expectedRate: RateFast},
		"copies on a second path": {isProtected: true, expectedRate: RateNormal},
	} {
		f := newTunnelFixture(t, mesh.DataCounters{})
		f.receiver.monitor.SetProtected(testCase.isProtected)
		for range 2 * time.Second / tickInterval {
			f.runTick(0, 0)
		}
		if rate := f.sender.monitor.getRate(f.now); rate != testCase.expectedRate {
			t.Errorf("%s: the peer probes at rate %d, expected %d", name, rate, testCase.expectedRate)
		}
	}
}
