package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// WindowDuration is the age at which a sample expires. The margin to
// mesh.MaxMeasurementAge covers the time for which a summary is cached.
const WindowDuration = mesh.MaxMeasurementAge - 400*time.Millisecond

// maxWindowLength bounds what a flood of probes can cost. The fastest schedule yields a fifth of it.
const maxWindowLength = 1024

// Entry is a sample with the earliest time at which it can have been taken.
type Entry[Sample any] struct {
	Time   mesh.Time
	Sample Sample
}

// Window holds the samples of the last WindowDuration. The zero value is empty.
type Window[Sample any] struct {
	entries    []Entry[Sample] // in time order
	firstIndex int             // the entries before it have expired
}

// Add appends sample. sampleTime must not be earlier than that of the previous sample.
func (w *Window[Sample]) Add(now, sampleTime mesh.Time, sample Sample) {
	w.firstIndex = max(w.firstIndex, len(w.entries)+1-maxWindowLength)
	if len(w.entries) == cap(w.entries) {
		// Compact, and resize unless the capacity is about 1.25 to 1.7 times the length. A wider
		// range keeps the memory of a burst in every window of a hub (journal/resource-growth.md).
		fresh := w.Entries(now)
		if capacity := len(fresh)*3/2 + 4; cap(w.entries) < len(fresh)*5/4+2 || cap(w.entries) > capacity*9/8+2 {
			w.entries = make([]Entry[Sample], 0, capacity)
		}
		w.entries, w.firstIndex = append(w.entries[:0], fresh...), 0
	}
	w.entries = append(w.entries, Entry[Sample]{sampleTime, sample})
}

// Entries returns the samples that have not expired at now, oldest first. The slice is valid until the next Add.
func (w *Window[Sample]) Entries(now mesh.Time) []Entry[Sample] {
	for w.firstIndex < len(w.entries) && now.Sub(w.entries[w.firstIndex].Time) >= WindowDuration {
		w.firstIndex++
	}
	return w.entries[w.firstIndex:]
}

// Last returns the newest sample, which may have expired, or nil. The caller may modify it.
func (w *Window[Sample]) Last() *Sample {
	if len(w.entries) == 0 {
		return nil
	}
	return &w.entries[len(w.entries)-1].Sample
}

// DelaySample is one round trip. Its Entry.Time is the start of the round trip.
type DelaySample struct {
	RoundTripMs float32
	HoldMs      float32 // how long the peer held the echoed probe
	// The one-way delays include the offset between the two clocks, so only their differences have meaning.
	Inbound, Outbound wire.Timestamp
	PrecedesRestart   bool // the next sample may have another clock offset
}

// LossSample counts the packets whose outcome became known at DetectionTime.
type LossSample struct {
	DetectionTime     mesh.Time
	Inbound, Outbound LossCount
}

// Add adds the counts of other to s.
func (s *LossSample) Add(other LossSample) {
	s.Inbound, s.Outbound = s.Inbound.Plus(other.Inbound), s.Outbound.Plus(other.Outbound)
}

// HasLoss reports whether a packet was lost in either direction.
func (s *LossSample) HasLoss() bool { return s.Inbound.Lost+s.Outbound.Lost > 0 }

// LossCount is the outcome of Sent packets.
type LossCount struct {
	Sent, Lost uint32
}

// Plus returns the sum of c and other.
func (c LossCount) Plus(other LossCount) LossCount {
	return LossCount{c.Sent + other.Sent, c.Lost + other.Lost}
}

// FromMilliseconds is the inverse of units.ToMilliseconds.
func FromMilliseconds(milliseconds float32) time.Duration {
	return time.Duration(milliseconds * float32(time.Millisecond))
}
