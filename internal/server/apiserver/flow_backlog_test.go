package apiserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// runSubscribers adds eventCount events to one subscriber per element of readCounts, in each of 200 wake-ups 50 ms apart.
// Each subscriber reads that many responses per wake-up. It returns the largest total of unsent events.
func runSubscribers(eventCount int, readCounts []int) (subscribers []*flowSubscriber, peakCount int64) {
	for range readCounts {
		subscribers = append(subscribers, &flowSubscriber{cancel: func(error) {}})
	}
	now, active := mesh.Time(time.Hour), new(config.Config)
	for range 200 {
		now = now.Add(50 * time.Millisecond)
		for _, subscriber := range subscribers {
			for range eventCount {
				subscriber.addNotification(flowNotification{})
			}
			subscriber.recordProgress(now, 0)
			subscriber.publishBatches(active)
		}
		limitBacklogs(now, subscribers, 0)
		var totalCount int64
		for index, subscriber := range subscribers {
			totalCount += subscriber.countUnsentEvents()
			for range readCounts[index] {
				if batch := subscriber.takeBatch(); batch != nil {
					subscriber.backlog.Add(-batch.getWeight())
				}
			}
		}
		peakCount = max(peakCount, totalCount)
	}
	return subscribers, peakCount
}

func TestStalledSubscribersShareOneLimit(t *testing.T) {
	const eventCount = 20
	readCounts := make([]int, 100)
	readCounts[0] = 1
	subscribers, peakCount := runSubscribers(eventCount, readCounts)
	if subscribers[0].isEvicted || peakCount > minBacklogLimit+eventCount+1 {
		t.Errorf("%d unsent events (reader evicted: %t), expected at most %d", peakCount, subscribers[0].isEvicted, minBacklogLimit)
	}
}

func TestSlowSubscribersShareTheTotalLimit(t *testing.T) {
	readCounts := []int{3}
	for range 30 {
		readCounts = append(readCounts, 1)
	}
	subscribers, peakCount := runSubscribers(2*eventsPerResponse, readCounts)
	if expected := int64(totalLimitFactor * minBacklogLimit); subscribers[0].isEvicted || peakCount > expected {
		t.Errorf("%d unsent events (reader evicted: %t), expected at most %d", peakCount, subscribers[0].isEvicted, expected)
	}
}

func TestBlockedWriteIsAbortedOnlyWhileItsHandlerRuns(t *testing.T) {
	for _, hasReturned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			aborts := make(chan struct{}, 1)
			ctx, stop := withWriteAborter(t.Context(), func() { aborts <- struct{}{} })
			ctx, cancel := context.WithCancel(ctx)
			abortWriteAfter(ctx)
			cancel()
			if hasReturned {
				stop()
			}
			time.Sleep(writeAbortDelay + time.Second)
			if isAborted := len(aborts) > 0; isAborted == hasReturned {
				t.Errorf("aborted: %t, handler returned: %t", isAborted, hasReturned)
			}
		})
	}
}

func TestStuckWatcherHoldsLittleMoreThanItsBacklog(t *testing.T) {
	for _, eventsPerWakeUp := range []int{1, smallBatchLength + 1, eventsPerResponse + 1} {
		watcher := &flowSubscriber{}
		for watcher.backlog.Load() < backpressureBacklog {
			for range eventsPerWakeUp {
				watcher.addNotification(flowNotification{})
			}
			watcher.publishBatches(nil)
		}
		capacity := 0
		for _, batch := range watcher.readyBatches {
			capacity += cap(batch.notifications)
		}
		if backlog := int(watcher.backlog.Load()); capacity > 2*backlog {
			t.Errorf("%d events per wake-up: capacity %d, expected at most twice the backlog of %d", eventsPerWakeUp, capacity, backlog)
		}
	}
}
