// Package eventlog retains a gateway's recent events in bounded memory.
package eventlog

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// Capacity is the number of events retained per Category.
const Capacity = 256

// Category separates events, so that a burst of one kind does not evict the rarer event that caused it.
type Category uint8

// The categories of events.
const (
	CategoryGateway Category = iota // uplinks and stalls
	CategoryVersion
	CategoryPath
	CategoryCriticalMove
	CategoryMove
	CategoryCount
)

// Log is a sequence of immutable events. It is safe for concurrent use, and the zero value is empty.
type Log struct {
	mutex        sync.Mutex
	events       [CategoryCount][]*pathmeshv1.Event
	lastSequence uint64
	appended     chan struct{} // closed by the next Append; nil while nobody waits
}

// Append sets the sequence number of event and retains it.
func (l *Log) Append(category Category, event *pathmeshv1.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	event.Sequence = l.lastSequence
	events := l.events[category]
	if len(events) == Capacity {
		events = slices.Delete(events, 0, 1)
	}
	l.events[category] = append(events, event)
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
}

// Skip leaves a gap in the sequence numbers for eventCount events that were not recorded.
func (l *Log) Skip(eventCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence += eventCount
}

// ListAfter returns the retained events whose sequence number exceeds sequence, oldest first.
func (l *Log) ListAfter(sequence uint64) []*pathmeshv1.Event {
	l.mutex.Lock()
	events := slices.Concat(l.events[:]...)
	l.mutex.Unlock()
	events = slices.DeleteFunc(events, func(event *pathmeshv1.Event) bool { return event.Sequence <= sequence })
	slices.SortFunc(events, func(a, b *pathmeshv1.Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return events
}

// WaitAfter is ListAfter, but waits until the result is not empty.
func (l *Log) WaitAfter(ctx context.Context, sequence uint64) ([]*pathmeshv1.Event, error) {
	for {
		appended := l.watchAppend()
		if events := l.ListAfter(sequence); len(events) > 0 {
			return events, nil
		}
		select {
		case <-appended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (l *Log) watchAppend() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.appended == nil {
		l.appended = make(chan struct{})
	}
	return l.appended
}
