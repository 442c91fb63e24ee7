package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newThreadedSet returns a Set that started an hour after time zero.
func newThreadedSet(t *testing.T) *Set {
	t.Helper()
	const site = 1
	set, err := NewSet(mesh.Time(time.Hour), Options{
		Site: site, Key: configtest.SiteKey(site), Config: configtest.New(t, 6), TickInterval: 50 * time.Millisecond,
		Random: rand.NewChaCha8([32]byte{}), Threads: Threads{Shards: []Thread{{Wake: func() {}}}, WakeCore: func() {}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// A hub that opened one flow of its own kept its shards stopped while it read the records of thousands of inbound ones.
func TestShardsRunWhileTheCoreDoesWorkThatDoesNotNeedThem(t *testing.T) {
	const now, taskCount = mesh.Time(time.Hour), 1000
	for name, testCase := range map[string]struct {
		lockInterval                     int
		minStoppedCount, maxStoppedCount int
	}{
		"only the first task locks": {lockInterval: taskCount, minStoppedCount: 1, maxStoppedCount: maxUnlockedWorkCount + 1},
		"every tenth task locks":    {lockInterval: 10, minStoppedCount: taskCount, maxStoppedCount: taskCount},
	} {
		set, stoppedCount := newThreadedSet(t), 0
		for index := range taskCount {
			set.postToCore(now, deliverNow, func(mesh.Time) {
				if index%testCase.lockInterval == 0 {
					set.Lock()
					defer set.Unlock()
				}
				if set.gate.isClosed.Load() {
					stoppedCount++
				}
			})
		}
		set.BeginWakeup(func() mesh.Time { return now })
		set.StartStep(now)
		set.EndWakeup()
		if stoppedCount < testCase.minStoppedCount || stoppedCount > testCase.maxStoppedCount || set.gate.isClosed.Load() {
			t.Errorf("%s: %d tasks ran with stopped shards, expected %d to %d; still stopped: %t",
				name, stoppedCount, testCase.minStoppedCount, testCase.maxStoppedCount, set.gate.isClosed.Load())
		}
	}
}

func TestUnlockedWorkDoesNotEndAnExplicitLock(t *testing.T) {
	const now = mesh.Time(time.Hour)
	set := newThreadedSet(t)
	for _, isInWakeup := range []bool{false, true} {
		if isInWakeup {
			set.BeginWakeup(func() mesh.Time { return now })
		}
		set.Lock()
		for range 2 * maxUnlockedWorkCount {
			set.RecordUnlockedWork()
		}
		if !set.gate.isClosed.Load() {
			t.Errorf("in a wake-up: %t: the shards run before Unlock", isInWakeup)
		}
		set.Unlock()
	}
}
