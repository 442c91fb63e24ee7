// Package scenario reads the lab's scenario files and expands them, from a seed
// and a scale, into a topology, policies, traffic classes and resolved events.
//
// Expansion is deterministic: every host that expands the same file with the
// same options gets the same Scenario. All times in the lab are run times:
// durations since the start of warmup.
package scenario

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Scenario is an expanded scenario file. It is immutable and safe for concurrent reads.
type Scenario struct {
	Name     string
	Seed     uint64
	Scale    float64
	Warmup   time.Duration
	Duration time.Duration // after warmup
	// RampPeriod is the period within which the sites start their traffic. It is not part of
	// the file: the process runner sets it, before use, if many gateways share each core.
	RampPeriod time.Duration
	Topology   *Topology
	Policies   []policy.Spec // the file's policies, then the filler policies
	PolicySet  *policy.Set   // Policies compiled, with the built-in default policy
	Traffic    []TrafficClass
	Events     []Event // in file order
	// AnnouncingSites and WatchedPrefixes join those of all announce and withdraw events, in ascending order.
	AnnouncingSites []mesh.SiteID
	WatchedPrefixes []netip.Prefix

	file     *fileSpec
	names    nameIndexes
	patterns []Pattern
}

// EndTime returns the run time at which the run ends.
func (s *Scenario) EndTime() time.Duration { return s.Warmup + s.Duration }

// HasClockDrift reports whether the sites' clocks run at different rates.
func (s *Scenario) HasClockDrift() bool { return s.file.ClockDriftPPM > 0 }

// HasEdits reports whether any event is an edit.
func (s *Scenario) HasEdits() bool {
	return slices.ContainsFunc(s.Events, func(event Event) bool { return event.Action == ActionEdit })
}

// TrafficClass is one resolved entry of the file's traffic list.
type TrafficClass struct {
	Policies     []string // each flow draws one uniformly
	Sources      []TrafficSource
	Target       TrafficTarget
	FlowDuration time.Duration // the mean of an exponential distribution, or the timeout of a transaction
	FlowRate     units.Rate    // offered in each direction
	Elastic      bool
	Pattern      PatternIndex
	Start, Stop  time.Duration // flows open in [Start, Stop)
}

// TrafficSource is a site that opens flows of one class. A class's sources are sorted by Site.
type TrafficSource struct {
	Site           mesh.SiteID
	FlowsPerSecond float64
}

// TrafficTarget selects the destinations of a traffic class. Exactly one field is non-zero.
type TrafficTarget struct {
	Destination mesh.Destination // one site or service
	RegionSites []mesh.SiteID    // the sites of a region, of which each source uses a fixed few
	Peers       bool             // the source's Site.Peers
	Any         bool             // all sites, uniformly
}
