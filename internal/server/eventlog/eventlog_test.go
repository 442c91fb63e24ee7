package eventlog

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
)

func appendEvent(t *testing.T, log *Log, category Category, event *pathmeshv1.Event) {
	t.Helper()
	if err := log.Append(category, event); err != nil {
		t.Error(err)
	}
}

func TestBurstEvictsOnlyItsOwnCategory(t *testing.T) {
	var log Log
	appendEvent(t, &log, CategoryGateway, &pathmeshv1.Event{Kind: "uplink_down"})
	for range 2 * Capacity {
		appendEvent(t, &log, CategoryPath, &pathmeshv1.Event{Kind: "path_failed"})
	}
	events, err := log.ListAfter(0)
	if err != nil {
		t.Fatal(err)
	}
	if len(events) != Capacity+1 || events[0].Kind != "uplink_down" || events[1].Sequence != Capacity+2 {
		t.Errorf("%d events that start with %v, expected the uplink event and the last %d path events", len(events), events[:2], Capacity)
	}
}

func TestWaitAfterReturnsOnlyNewEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log Log
		appendEvent(t, &log, CategoryMove, &pathmeshv1.Event{})
		log.Skip(3)
		time.AfterFunc(time.Minute, func() { appendEvent(t, &log, CategoryGateway, &pathmeshv1.Event{}) })
		if events, err := log.WaitAfter(t.Context(), 1); err != nil || len(events) != 1 || events[0].Sequence != 5 {
			t.Errorf("events %v (error %v), expected one with sequence number 5", events, err)
		}
	})
}

func TestEventWithInvalidUTF8LeavesGap(t *testing.T) {
	var log Log
	if log.Append(CategoryPath, &pathmeshv1.Event{Summary: "\xff"}) == nil {
		t.Error("Append succeeded, expected an error")
	}
	appendEvent(t, &log, CategoryPath, &pathmeshv1.Event{})
	if events, err := log.ListAfter(0); err != nil || len(events) != 1 || events[0].Sequence != 2 {
		t.Errorf("events %v (error %v), expected one with sequence number 2", events, err)
	}
}

func newMoveEvent() *pathmeshv1.Event {
	return &pathmeshv1.Event{Kind: "flows_moved", Detail: &pathmeshv1.Event_Move{Move: &pathmeshv1.FlowMove{
		Policy: "voice", FlowCount: 1, FlowIds: []uint64{1 << 60},
		From: &pathmeshv1.PathStatus{Path: &pathmeshv1.Path{Site: "south-1"}},
		To:   &pathmeshv1.PathStatus{Path: &pathmeshv1.Path{Site: "south-2"}},
	}}}
}

// Soak seed 101: decoded events were the largest part of what a hub kept after the faults.
func TestEventMemoryOverheadIsBounded(t *testing.T) {
	const eventCount, maxOverhead = int(CategoryCount) * Capacity, 128
	maxEventSize := int64(proto.Size(newMoveEvent()) + maxOverhead)
	var log Log
	initialSize := heaptest.MeasureLiveSize()
	for index := range eventCount {
		appendEvent(t, &log, Category(index/Capacity), newMoveEvent())
	}
	if eventSize := (heaptest.MeasureLiveSize() - initialSize) / int64(eventCount); eventSize > maxEventSize {
		t.Errorf("an event takes %d bytes, expected at most %d", eventSize, maxEventSize)
	}
	expected := newMoveEvent()
	expected.Sequence = 1
	if events, err := log.ListAfter(0); err != nil || len(events) != eventCount || !proto.Equal(events[0], expected) {
		t.Errorf("%d events (error %v), expected %d that start with %v", len(events), err, eventCount, expected)
	}
}
