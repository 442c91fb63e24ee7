package history

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestBatchesJoinToTheWholeRecord(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var whole, drained Recorder
		var batches []Batch
		for now := time.Second; now < time.Minute; now += time.Duration(random.IntN(400)) * time.Millisecond {
			delivery := Delivery{To: mesh.UplinkIndex(random.IntN(4)), SendTime: now - time.Duration(random.IntN(1e8)), ArrivalTime: now}
			for _, recorder := range []*Recorder{&whole, &drained} {
				recorder.RecordDelivery(delivery)
				recorder.RecordFlow(Flow{RequestTime: now})
				recorder.RecordVersion(AppliedVersion{Time: now})
			}
			if random.IntN(3) == 0 {
				batches = append(batches, drained.DrainBatch(now))
			}
		}
		joined, expected := JoinBatches(append(batches, drained.DrainBatch(scenario.Forever)), time.Minute), whole.Finish()
		if !reflect.DeepEqual(joined, expected) || len(expected.Deliveries) < 10 {
			t.Errorf("seed %d: %d flows and the periods %v, expected %d and %v",
				seed, len(joined.Flows), joined.Deliveries, len(expected.Flows), expected.Deliveries)
		}
	}
}

func TestOnlyRecentPeriodsLastUntilTheFinalBatch(t *testing.T) {
	var recorder Recorder
	recorder.RecordDelivery(Delivery{ArrivalTime: time.Second})
	batches := []Batch{recorder.DrainBatch(2 * time.Second)}
	recorder.RecordDelivery(Delivery{To: 1, ArrivalTime: 9 * time.Second})
	periods := JoinBatches(append(batches, recorder.DrainBatch(10*time.Second)), 10*time.Second).Deliveries
	if len(periods) != 2 || periods[0].End != time.Second || periods[1].End != 10*time.Second {
		t.Errorf("periods %+v, expected ends at 1s and 10s", periods)
	}
}
