// Package eventlog retains a gateway's recent events in bounded memory.
package eventlog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// Capacity is the number of events retained per Category.
const Capacity = 256

// Category separates events, so that a burst of one kind does not evict the rarer event that caused it.
type Category uint8

// The categories of events.
const (
	CategoryGateway Category = iota // uplinks and drains
	CategoryStall
	CategoryVersion
	CategoryPath
	CategoryCriticalMove
	CategoryMove
	CategoryCriticalBreach
	CategoryBreach
	CategorySecondPath
	CategoryCount
)

// entry is an encoded event. Decoded, a move is many small allocations that outlive the
// burst which allocated them, and keep its pages resident (journal/resource-growth.md).
type entry struct {
	sequence uint64
	encoding []byte
}

func (e entry) decodeEvent() (*pathmeshv1.Event, error) {
	event := new(pathmeshv1.Event)
	if err := proto.Unmarshal(e.encoding, event); err != nil {
		return nil, fmt.Errorf("decode event %d: %w", e.sequence, err)
	}
	event.Sequence = e.sequence
	return event, nil
}

// Log is a sequence of immutable events. It is safe for concurrent use, and the zero value is empty.
type Log struct {
	mutex        sync.Mutex
	entries      [CategoryCount][]entry
	lastSequence uint64
	appended     chan struct{} // closed by the next Append; nil while nobody waits
}

// Append retains a copy of event under the next sequence number. If event cannot be encoded, it leaves a gap instead.
func (l *Log) Append(category Category, event *pathmeshv1.Event) error {
	encoding, err := proto.Marshal(event)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	if err != nil {
		return fmt.Errorf("encode %s event: %w", event.Kind, err)
	}
	entries := l.entries[category]
	if len(entries) == Capacity {
		entries = slices.Delete(entries, 0, 1)
	}
	l.entries[category] = append(entries, entry{l.lastSequence, encoding})
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
	return nil
}

// Skip leaves a gap in the sequence numbers for eventCount events that were not recorded.
func (l *Log) Skip(eventCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence += eventCount
}

// ListAfter returns the retained events whose sequence number exceeds sequence, oldest first.
func (l *Log) ListAfter(sequence uint64) ([]*pathmeshv1.Event, error) {
	l.mutex.Lock()
	entries := slices.Concat(l.entries[:]...)
	l.mutex.Unlock()
	entries = slices.DeleteFunc(entries, func(e entry) bool { return e.sequence <= sequence })
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.sequence, b.sequence) })
	events := make([]*pathmeshv1.Event, 0, len(entries))
	for _, e := range entries {
		event, err := e.decodeEvent()
		if err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}

// FindLast returns the newest event of category that satisfies isMatch, or nil.
func (l *Log) FindLast(category Category, isMatch func(*pathmeshv1.Event) bool) (*pathmeshv1.Event, error) {
	l.mutex.Lock()
	entries := slices.Clone(l.entries[category])
	l.mutex.Unlock()
	for _, e := range slices.Backward(entries) {
		if event, err := e.decodeEvent(); err != nil || isMatch(event) {
			return event, err
		}
	}
	return nil, nil
}

// WaitAfter is ListAfter, but waits until the result is not empty.
func (l *Log) WaitAfter(ctx context.Context, sequence uint64) ([]*pathmeshv1.Event, error) {
	for {
		appended := l.watchAppend()
		if events, err := l.ListAfter(sequence); err != nil || len(events) > 0 {
			return events, err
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
