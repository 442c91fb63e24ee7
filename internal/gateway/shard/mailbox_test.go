package shard

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A thread reads its whole backlog before it calls Advance. The relayed packets of other shards must not wait for that.
func TestBacklogOfDatagramsDoesNotStarveTasks(t *testing.T) {
	const backlogLength, arrivalInterval, startTime = 10 * maxTaskBatchSize, 10 * time.Microsecond, mesh.Time(time.Hour)
	set := newThreadedSet(t)
	getArrivalTime := func(index int) mesh.Time { return startTime.Add(time.Duration(index) * arrivalInterval) }
	shard, runCount := set.GetShard(0), 0
	for index := range backlogLength {
		shard.post(getArrivalTime(index), deliverPacket, func(mesh.Time) { runCount++ })
	}
	for index := range backlogLength {
		shard.Receive(getArrivalTime(backlogLength), mesh.Datagram{ArrivalTime: getArrivalTime(index)})
		if runCount != index+1 {
			t.Fatalf("%d tasks ran up to datagram %d, expected the %d that were posted before it", runCount, index, index+1)
		}
	}
}
