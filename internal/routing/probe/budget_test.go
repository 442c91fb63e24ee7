package probe

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// classRecorder notes the class of each probe, and sends none.
type classRecorder struct {
	*tunnelEnd
	classes []mesh.MessageClass
}

func (r *classRecorder) SendProbe(_ mesh.Time, _ mesh.Path, _ mesh.Urgency, class mesh.MessageClass, _ []byte) bool {
	r.classes = append(r.classes, class)
	return true
}

func TestOnlyTheFirstTestAfterASitesReturnUsesTheBudgetOfVerdicts(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	shard, recorder := f.receiver.prober, &classRecorder{tunnelEnd: f.receiver}
	shard.options.Sender = recorder
	idle := shard.MonitorPath(mesh.Path{Site: f.receiver.monitor.Path.Site, Local: 1, Remote: 1})
	idle.state, idle.lastTestTime, idle.Peer.reachableTime = StateDown, f.now.Add(-time.Second), f.now
	shard.Test(f.now, idle)
	shard.Test(f.now.Add(minRetestInterval), idle)
	if classes := recorder.classes; len(classes) != 2 || classes[0] != mesh.ClassVerdict || classes[1] == mesh.ClassVerdict {
		t.Errorf("classes %v, expected two of which only the first is %v", classes, mesh.ClassVerdict)
	}
}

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
