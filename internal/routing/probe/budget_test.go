package probe

import (
	"testing"
	"time"
)

func TestExhaustedBudgetDoesNotStarveVerdict(t *testing.T) {
	for _, isPeerAnswering := range []bool{false, true} {
		monitor := &Monitor{shard: &Shard{options: Options{Sender: &tunnelEnd{}}}, Peer: &Peer{}, roundTrip: 100 * time.Millisecond}
		monitor.demand.flowRate, monitor.lastRoundTripTime = RateNormal, startTime
		monitor.test = test{startTime: startTime.Add(500 * time.Millisecond), requestCount: 1}
		if isPeerAnswering {
			monitor.Peer.lastRoundTripTime = startTime.Add(700 * time.Millisecond)
		}
		if mayContinue := monitor.shard.mayContinueTest(startTime.Add(time.Second), monitor); mayContinue != isPeerAnswering {
			t.Errorf("peer answers on another path: %t; mayContinueTest %t, expected the same", isPeerAnswering, mayContinue)
		}
	}
}
