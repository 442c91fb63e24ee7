package packets

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/lab/emulator"
)

// One worker carries about 30,000 packets/s, and must also catch up after each delay. The lab takes about a third of
// a run's CPU time, so half of the cores leave it that slack. Beyond maxWorkerCount, workers wait for the links' mutex.
const (
	coresPerWorker = 2
	maxWorkerCount = 8
)

// pollState serializes the polls of one site.
type pollState struct {
	mutex    sync.Mutex
	pollTime time.Time // when the last poll began
}

// pollSites calls poll for each site once per interval, until ctx is canceled. The calls for one site are serialized.
//
// Each site belongs to one worker goroutine. Any worker polls a site that has missed
// an interval, so a busy hub or a preempted worker does not delay that worker's other sites.
func pollSites[Site any](ctx context.Context, sites []Site, interval time.Duration, poll func(Site) error) error {
	states := make([]pollState, len(sites))
	pollIfDue := func(index int, minAge time.Duration) error {
		state := &states[index]
		if !state.mutex.TryLock() {
			return nil
		}
		defer state.mutex.Unlock()
		if time.Since(state.pollTime) < minAge {
			return nil
		}
		state.pollTime = time.Now()
		return poll(sites[index])
	}
	group, ctx := errgroup.WithContext(ctx)
	workerCount := min(max(runtime.GOMAXPROCS(0)/coresPerWorker, 1), maxWorkerCount, len(sites))
	for workerIndex := range workerCount {
		// The workers' phases differ, so that their sites do not all send at one instant.
		phase := interval * time.Duration(workerIndex) / time.Duration(workerCount)
		group.Go(func() error {
			return runTicks(ctx, interval, phase, len(sites), func(index int) error {
				if index%workerCount == workerIndex {
					return pollIfDue(index, 0)
				}
				return pollIfDue(index, 2*interval)
			})
		})
	}
	return group.Wait()
}

// runTicks calls visit with each index below siteCount once per interval, until ctx is canceled or visit fails.
func runTicks(ctx context.Context, interval, phase time.Duration, siteCount int, visit func(index int) error) error {
	for startTime := time.Now().Add(-phase); ctx.Err() == nil; {
		tickTime := time.Since(startTime).Truncate(interval)
		for index := range siteCount {
			if err := visit(index); err != nil {
				return err
			}
		}
		emulator.SleepThread(tickTime + interval - time.Since(startTime))
	}
	return nil
}
