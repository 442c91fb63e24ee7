package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestOnlyALastingOverloadDiscardsLateMessages(t *testing.T) {
	const now = mesh.Time(time.Hour)
	lateTime := now.Add(-maxStandingDelay - 1)
	for name, testCase := range map[string]struct {
		batchCount      int
		batchDuration   time.Duration
		isLastDrained   bool
		arrivalTime     mesh.Time
		expectedDiscard bool
	}{
		"overload":             {batchCount: 200, batchDuration: time.Millisecond, arrivalTime: lateTime, expectedDiscard: true},
		"timely message":       {batchCount: 200, batchDuration: time.Millisecond, arrivalTime: lateTime + 1},
		"unknown arrival time": {batchCount: 200, batchDuration: time.Millisecond},
		"burst":                {batchCount: 199, batchDuration: time.Millisecond, arrivalTime: lateTime},
		"pauses":               {batchCount: 5, batchDuration: time.Second, arrivalTime: lateTime},
		"ended overload":       {batchCount: 500, batchDuration: time.Millisecond, isLastDrained: true, arrivalTime: lateTime},
	} {
		var queue standingQueue
		for index := range testCase.batchCount {
			queue.countBatch(testCase.batchDuration, testCase.isLastDrained && index == testCase.batchCount-1)
		}
		if isDiscarded := queue.shouldDiscard(now, testCase.arrivalTime); isDiscarded != testCase.expectedDiscard {
			t.Errorf("%s: discard is %v, expected %v", name, isDiscarded, testCase.expectedDiscard)
		}
	}
}

func TestOverloadOutlastsTheDiscardThatEmptiesTheSocket(t *testing.T) {
	const discardTime, arrivalTime = mesh.Time(time.Hour), mesh.Time(time.Minute)
	for elapsedTime, expectedDiscard := range map[time.Duration]bool{overloadMemory - 1: true, overloadMemory: false} {
		queue := standingQueue{busyTime: minOverloadTime}
		queue.shouldDiscard(discardTime, arrivalTime)
		queue.countBatch(time.Millisecond, true)
		if isDiscarded := queue.shouldDiscard(discardTime.Add(elapsedTime), arrivalTime); isDiscarded != expectedDiscard {
			t.Errorf("after %v: discard is %v, expected %v", elapsedTime, isDiscarded, expectedDiscard)
		}
	}
}
