package eventlog

import (
	"testing"
	"testing/synctest"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func TestBurstEvictsOnlyItsOwnCategory(t *testing.T) {
	var log Log
	log.Append(CategoryGateway, &pathmeshv1.Event{Kind: "uplink_down"})
	for range 2 * Capacity {
		log.Append(CategoryPath, &pathmeshv1.Event{Kind: "path_failed"})
	}
	events := log.ListAfter(0)
	if len(events) != Capacity+1 || events[0].Kind != "uplink_down" || events[1].Sequence != Capacity+2 {
		t.Errorf("%d events that start with %v, expected the uplink event and the last %d path events", len(events), events[:2], Capacity)
	}
}

func TestWaitAfterReturnsOnlyNewEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log Log
		log.Append(CategoryMove, &pathmeshv1.Event{})
		log.Skip(3)
		time.AfterFunc(time.Minute, func() { log.Append(CategoryGateway, &pathmeshv1.Event{}) })
		if events, err := log.WaitAfter(t.Context(), 1); err != nil || len(events) != 1 || events[0].Sequence != 5 {
			t.Errorf("events %v (error %v), expected one with sequence number 5", events, err)
		}
	})
}
