// Package mesh defines the value types that every layer of a gateway shares:
// time, site and uplink identifiers, paths, datagrams and path decisions.
package mesh

import (
	"math"
	"time"
)

// Time is a reading of one machine's monotonic clock, in nanoseconds. The clock
// advances during suspend (CLOCK_BOOTTIME) or is virtual. Readings are positive,
// so the zero value means "not set". Readings of two machines are not comparable.
type Time int64

// Never is later than every clock reading. It is the deadline of a component with no pending work.
const Never Time = math.MaxInt64

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// The time limits of the routing promises.
const (
	// MaxRoundTripAge is the maximum time since the start of a completed round trip on a path that takes a new flow (P3).
	MaxRoundTripAge = 2500 * time.Millisecond
	// MaxMeasurementAge is the maximum age of any input to a path decision (P4).
	MaxMeasurementAge = 10 * time.Second
	// MaxFailoverTime is the maximum time for which a flow stays on a failed path while another path to its site delivers.
	MaxFailoverTime = 3 * time.Second
	// FailureTimeout is the silence after which a path in use has failed. The rest of MaxFailoverTime is for a late wake-up and the move.
	FailureTimeout = MaxFailoverTime - 200*time.Millisecond
	// MinDwellTime is the minimum interval between a flow's path changes, except on path failure (P5).
	MinDwellTime = 30 * time.Second
)
