package repair

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The lab judges a repaired flow by a formula. This compares the formula with the code that repairs real packets.
func TestLabModelMatchesTheStream(t *testing.T) {
	const packetCount, interval, tolerance = 60000, 20 * time.Millisecond, 0.25
	requests := func(maxDelay time.Duration, copyCount uint8) mesh.RepairMethod {
		return mesh.RepairMethod{MaxDelay: maxDelay, MaxWait: 30 * time.Millisecond, CopyCount: copyCount}
	}
	for name, testCase := range map[string]struct {
		method      mesh.RepairMethod
		loss        float64
		burstLength time.Duration
	}{
		"one round, light loss":    {requests(60*time.Millisecond, 1), 0.03, 0},
		"three rounds, heavy loss": {requests(150*time.Millisecond, 1), 0.2, 0},
		"double requests":          {requests(100*time.Millisecond, 2), 0.25, 0},
		"outages":                  {requests(200*time.Millisecond, 1), 0.1, 100 * time.Millisecond},
		"parity, light loss":       {mesh.RepairMethod{MaxWait: 65 * time.Millisecond, ParityGroupSize: 4, CopyCount: 1}, 0.03, 0},
		"copies, heavy loss":       {mesh.RepairMethod{MaxWait: 5 * time.Millisecond, ParityGroupSize: 1, CopyCount: 1}, 0.2, 0},
		"parity and retransmission": {
			mesh.RepairMethod{MaxDelay: 70 * time.Millisecond, MaxWait: 25 * time.Millisecond, ParityGroupSize: 2, CopyCount: 1}, 0.15, 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, direction := newTestStream(t, 1<<24), underlay.OneWayQuality{Delay: testRoundTrip / 2, MeanDelivery: 1 - testCase.loss}
			modelled := underlay.RepairedFlow{
				Method: testCase.method, RetryInterval: mesh.GetRepairRetryInterval(testRoundTrip), PacketInterval: interval, PacketSize: 700,
				LatencyLimit: time.Second,
			}
			reverse := direction
			if s.setRandomLoss(testCase.loss); testCase.burstLength > 0 {
				s.setOutages(testCase.loss, testCase.burstLength)
				modelled.Bursts, reverse.MeanDelivery = underlay.Bursts{Loss: testCase.loss, MeanLength: testCase.burstLength}, 1
			}
			s.sendPackets(packetCount, 1, interval, testCase.method)
			loss, expected := s.finish(), modelled.Evaluate(underlay.Quality{Forward: direction, Reverse: reverse})
			expectedLoss, overhead := 1-expected.Quality.MeanDelivery, float64(s.repairPacketCount)/packetCount
			t.Logf("loss %.3f%%, modelled %.3f%%; overhead %.1f%%, modelled %.1f%%", 100*loss, 100*expectedLoss, 100*overhead, 100*expected.Overhead)
			if math.Abs(expectedLoss/loss-1) > tolerance || math.Abs(expected.Overhead/overhead-1) > tolerance {
				t.Errorf("expected the model within %v%%", 100*tolerance)
			}
		})
	}
}

// setOutages loses the share loss of the sender's packets, in outages with exponential lengths.
func (s *testStream) setOutages(loss float64, meanLength time.Duration) {
	isDown, changeTime := true, s.now
	s.isLost = func(payload []byte) bool {
		for s.now >= changeTime {
			length := s.random.ExpFloat64() * float64(meanLength)
			if isDown = !isDown; !isDown {
				length *= (1 - loss) / loss
			}
			changeTime = changeTime.Add(time.Duration(length))
		}
		return isDown && !IsRequest(payload)
	}
}
