package underlay

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func TestPacketsFollowTheMeasuredQuality(t *testing.T) {
	const packetCount = 100_000
	for name, testCase := range map[string]struct {
		fields                    string
		duplicateChance, heldRate float64
	}{
		"delay and loss": {fields: "delay: 10ms, jitter: 12ms, loss: 5%"},
		"duplication":    {fields: "duplicate: 25%", duplicateChance: 0.25},
		"reordering":     {fields: "reorder: 10%, reorder_delay: 200ms", heldRate: 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addFault("{action: degrade, trunk: {region: east, carrier: isp}, " + testCase.fields + "}")
			tunnel := Tunnel{From: scenario.UplinkID{Site: east, Index: isp}, To: scenario.UplinkID{Site: west, Index: lte}}
			transmitter, random := NewTransmitter(f.Network), f.scenario.NewRandom("packets", 0)
			var deliveredCount, duplicateCount, heldCount float64
			var delaySum, differenceSum, previousDelay time.Duration
			for range packetCount {
				result := transmitter.Transmit(random, tunnel, 100)
				if delay := result.Delays[0]; result.CopyCount > 0 {
					deliveredCount++
					duplicateCount += float64(result.CopyCount - 1)
					heldCount += float64(delay / (200 * time.Millisecond))
					delaySum, differenceSum, previousDelay = delaySum+delay, differenceSum+(delay-previousDelay).Abs(), delay
				}
			}
			expected := f.MeasureTunnel(tunnel, CurrentQueues)
			assertNear(t, "delivery", deliveredCount/packetCount, expected.Delivery, 0.005)
			assertNear(t, "mean delay", delaySum/time.Duration(deliveredCount), expected.Delay, expected.Delay/50)
			assertNear(t, "duplicated fraction", duplicateCount/deliveredCount, testCase.duplicateChance, 0.005)
			assertNear(t, "held fraction", heldCount/deliveredCount, testCase.heldRate, 0.005)
			if jitter := (Quality{Forward: expected}).Jitter(); testCase.heldRate == 0 {
				assertNear(t, "jitter", differenceSum/time.Duration(deliveredCount), jitter, jitter/50)
			}
			if allocationCount := testing.AllocsPerRun(100, func() { transmitter.Transmit(random, tunnel, 100) }); allocationCount != 0 {
				t.Errorf("%v allocations per packet, expected 0", allocationCount)
			}
		})
	}
}

func newVeltoraFixture(b *testing.B) *fixture {
	s, err := scenario.Load("veltora", scenario.Options{})
	if err != nil {
		b.Fatal(err)
	}
	return newScenarioFixture(b, s)
}

func BenchmarkTransmit(b *testing.B) {
	f := newVeltoraFixture(b)
	transmitter, random := NewTransmitter(f.Network), f.scenario.NewRandom("packets", 0)
	for b.Loop() {
		site := &f.topology.Sites[random.IntN(len(f.topology.Sites))]
		transmitter.Transmit(random, Tunnel{
			From: scenario.UplinkID{Site: site.ID, Index: 1}, To: scenario.UplinkID{Site: site.Peers[0], Index: 1},
		}, 100)
	}
}
