package apiserver

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

func TestUnsentWakeupsOfOneVersionShareAResponse(t *testing.T) {
	var subscriber flowSubscriber
	first, second := &config.Config{Version: 1}, &config.Config{Version: 2}
	for index, active := range []*config.Config{first, first, first, second} {
		subscriber.addNotification(flowNotification{requestID: uint64(index)})
		subscriber.publishBatches(active)
	}
	for _, expected := range []struct{ count, lastID int }{{3, 2}, {1, 3}} {
		batch := subscriber.takeBatch()
		if events := batch.notifications; len(events) != expected.count || events[len(events)-1].requestID != uint64(expected.lastID) {
			t.Fatalf("events %+v, expected %+v", events, expected)
		}
		subscriber.backlog.Add(-batch.getWeight())
	}
	if backlog := subscriber.backlog.Load(); backlog != 0 || subscriber.takeBatch() != nil {
		t.Errorf("backlog %d after the last batch, expected none", backlog)
	}
}

func TestStandbyOvertakesUnsentEvents(t *testing.T) {
	subscriber, active := &flowSubscriber{}, &config.Config{Version: 1}
	for range 3 * eventsPerResponse {
		subscriber.addNotification(flowNotification{})
	}
	subscriber.publishBatches(active)
	dataPlane := &externalDataPlane{reporter: subscriber, standbys: make([]pathStandbys, 1)}
	dataPlane.flushRequests(active)
	if batch := subscriber.takeBatch(); len(batch.standbys) != 1 || len(batch.notifications) != 0 {
		t.Errorf("the first response has %d standbys and %d events, expected 1 and 0", len(batch.standbys), len(batch.notifications))
	}
}
