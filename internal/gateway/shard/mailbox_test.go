package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A thread reads its whole backlog before it calls Advance. The relayed packets of other shards must not wait for that.
func TestBacklogOfDatagramsDoesNotStarveTasks(t *testing.T) {
	const site, backlogLength, arrivalInterval = 1, 10 * maxTaskBatchSize, 10 * time.Microsecond
	genesis, err := config.NewGenesis(configtest.NewInventory(6), nil)
	if err != nil {
		t.Fatal(err)
	}
	startTime := mesh.Time(time.Hour)
	set, err := NewSet(startTime, Options{
		Site: site, Key: configtest.SiteKey(site), Config: genesis, TickInterval: 50 * time.Millisecond, Random: rand.NewChaCha8([32]byte{}),
		Threads: Threads{Shards: []Thread{{Wake: func() {}}}, WakeCore: func() {}},
	})
	if err != nil {
		t.Fatal(err)
	}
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
