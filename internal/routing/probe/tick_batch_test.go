package probe

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// The shard reads its sockets only between two batches.
func TestTickOfBurstsIsSentInShortBatches(t *testing.T) {
	const siteCount, maxProbeCount = 200, 256
	sender := &tunnelEnd{}
	shard := NewShard(startTime, Options{
		Site: 1, Config: configtest.New(t, siteCount), TickInterval: tickInterval, Random: rand.New(rand.NewPCG(1, 1)),
		Sender: sender, Estimator: estimator.New(true), MissCount: 1,
	})
	for site := mesh.SiteID(2); site <= siteCount; site++ {
		monitor := shard.MonitorPath(mesh.Path{Site: site})
		monitor.state = StateAlive
		shard.SetBaseRate(monitor, RateBurst)
	}
	now, totalCount := startTime.Add(time.Second), 0
	shard.StartTick(now)
	for isComplete := false; !isComplete; sender.outbox = nil {
		isComplete = shard.ContinueTick(now)
		if totalCount += len(sender.outbox); len(sender.outbox) > maxProbeCount {
			t.Fatalf("%d probes in one batch, expected at most %d", len(sender.outbox), maxProbeCount)
		}
	}
	if expected := (siteCount - 1) * burstProbeCount; totalCount != expected {
		t.Errorf("%d probes in the tick, expected %d", totalCount, expected)
	}
}

// The gateway decides flows between two batches, after the first has found a monitor expired.
func TestSiteThatIsActivatedDuringATickKeepsItsTunnels(t *testing.T) {
	const siteCount, activatedSite = 2 * maxTickBatchSize, mesh.SiteID(2)
	shard := NewShard(startTime, Options{
		Site: 1, Config: configtest.New(t, siteCount), TickInterval: tickInterval, Random: rand.New(rand.NewPCG(1, 1)),
		Sender: &tunnelEnd{}, Estimator: estimator.New(true), MissCount: 1,
	})
	for site := activatedSite; site <= siteCount; site++ {
		shard.MonitorPath(mesh.Path{Site: site})
	}
	now := startTime.Add(time.Minute)
	if shard.StartTick(now); shard.ContinueTick(now) {
		t.Fatal("the tick has one batch, expected several")
	}
	shard.ActivatePeer(now, activatedSite, mesh.Never)
	for isComplete := false; !isComplete; {
		isComplete = shard.ContinueTick(now)
	}
	if shard.FindPeer(activatedSite).findMonitor(mesh.Path{Site: activatedSite}) == nil || len(shard.Peers()) != 1 {
		t.Errorf("%d peers, expected only the activated one, with its first tunnel", len(shard.Peers()))
	}
}
