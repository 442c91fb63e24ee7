// Package history records what a gateway's uplinks, paths and flows experienced, and answers queries about it.
//
//	Recorder   samples the routing core in small steps, and sums the samples into one Interval per minute
//	Store      fits each Interval into its share of the disk, and appends it to the file of its hour
//	Search     merges the records of the intervals that a Query selects
//
// Data flows only away from the core. The Recorder runs on the core's goroutine and does no I/O;
// if the disk stalls, intervals are dropped.
package history

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

// The types in this file are the disk format. Records are CBOR arrays, so fields can only be appended: see padArray.

// Interval holds the records of about one minute. Sites, uplinks and policies are IDs, which are equal in all versions.
type Interval struct {
	StartUnixMs int64          `cbor:"1,keyasint"`
	Length      Offset         `cbor:"2,keyasint"`
	Uplinks     []UplinkRecord `cbor:"3,keyasint,omitempty"`
	Events      []EventRecord  `cbor:"4,keyasint,omitempty"`
	Paths       []PathRecord   `cbor:"5,keyasint,omitempty"`
	Breaches    []BreachRecord `cbor:"6,keyasint,omitempty"`
	Flows       []FlowRecord   `cbor:"7,keyasint,omitempty"`
	Moves       []MoveRecord   `cbor:"8,keyasint,omitempty"`
	// Incomplete holds the kinds of which some records did not fit.
	Incomplete RecordKinds `cbor:"9,keyasint,omitempty"`
	// Pauses holds the start and the end of each period in which the process did not run, in order.
	Pauses    [][2]Offset   `cbor:"10,keyasint,omitempty"`
	Summaries []FlowSummary `cbor:"11,keyasint,omitempty"`
	// HostTraffic and PolicyTraffic each divide all of the forwarder's traffic.
	HostTraffic   []TrafficRecord `cbor:"12,keyasint,omitempty"`
	PolicyTraffic []TrafficRecord `cbor:"13,keyasint,omitempty"`
}

// Offset is a time in milliseconds since the start of an Interval.
type Offset uint32

// GetTime returns the wall-clock time of offset.
func (i *Interval) GetTime(offset Offset) time.Time {
	return time.UnixMilli(i.StartUnixMs + int64(offset))
}

func (i *Interval) clone() *Interval {
	cloned := *i
	cloned.Uplinks, cloned.Events, cloned.Paths = slices.Clone(i.Uplinks), slices.Clone(i.Events), slices.Clone(i.Paths)
	cloned.Breaches, cloned.Flows, cloned.Moves = slices.Clone(i.Breaches), slices.Clone(i.Flows), slices.Clone(i.Moves)
	cloned.Pauses, cloned.Summaries = slices.Clone(i.Pauses), slices.Clone(i.Summaries)
	return &cloned
}

// RecordKinds is a set of the kinds of records.
type RecordKinds uint8

// The members of RecordKinds.
const (
	KindEvents RecordKinds = 1 << iota
	KindPaths
	KindBreaches
	KindFlows
	KindMoves
)

// ListNames returns the members as the API names them.
func (k RecordKinds) ListNames() (names []string) {
	for index, name := range [...]string{"events", "paths", "breaches", "flows", "moves"} {
		if k&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// PathKey is a compact mesh.Path.
type PathKey struct {
	_           struct{} `cbor:",toarray"`
	Site, Relay mesh.SiteID
	Uplinks     uint8 // 2 bits each, from the lowest: Local, Remote, RelayIn, RelayOut
}

const _ = uint(4 - mesh.MaxUplinks) // An uplink index must fit into 2 bits.

func newPathKey(path mesh.Path) PathKey {
	return PathKey{Site: path.Site, Relay: path.Relay, Uplinks: uint8(path.Local | path.Remote<<2 | path.RelayIn<<4 | path.RelayOut<<6)}
}

// Path returns the path that k denotes.
func (k PathKey) Path() mesh.Path {
	getUplink := func(index int) mesh.UplinkIndex { return mesh.UplinkIndex(k.Uplinks >> (2 * index) & 3) }
	return mesh.Path{
		Site: k.Site, Relay: k.Relay, Local: getUplink(0), Remote: getUplink(1), RelayIn: getUplink(2), RelayOut: getUplink(3),
	}
}

// UplinkRecord is the quality of a local uplink: in each sample, the median over its live direct paths.
type UplinkRecord struct {
	_        struct{} `cbor:",toarray"`
	Uplink   mesh.UplinkIndex
	Summary  Summary
	PeakRate units.Rate
}

// PathRecord is the quality of a monitored path.
type PathRecord struct {
	_       struct{} `cbor:",toarray"`
	Path    PathKey
	Summary Summary

	isInUse, hasCriticalBreach bool
}

// The kinds of events that the process adds to those of its core.
const (
	EventStarted         gateway.EventKind = "gateway_started"
	EventStopped         gateway.EventKind = "gateway_stopped" // absent after a crash
	EventUplinkDrained   gateway.EventKind = "uplink_drained"
	EventUplinkUndrained gateway.EventKind = "uplink_undrained"
)

// EventRecord is a gateway.Event that concerns no path.
type EventRecord struct {
	_        struct{} `cbor:",toarray"`
	Time     Offset
	Kind     gateway.EventKind
	Uplink   mesh.UplinkIndex
	Version  uint64
	Duration time.Duration
	Cause    shard.StallCause
}

// Usage identifies the flows that share their paths and an SLA.
type Usage struct {
	_         struct{} `cbor:",toarray"`
	Path      PathKey
	Policy    policy.ID
	IsInbound bool
	Second    PathKey // zero unless a second path carries copies
}

// Incident sums the samples in which a path broke an SLA. It is empty if Seconds is 0.
type Incident struct {
	_           struct{} `cbor:",toarray"`
	First, Last Offset
	Seconds     uint32
	Breaches    gateway.Breaches
	Summary     Summary
	Limits      Quality
	// Diagnosis is the one that most samples had.
	Diagnosis Diagnosis

	locationCounts  [locationCount]uint8
	stayCauseCounts [stayCauseCount]uint8
}

// BreachRecord is an SLA breach of the flows with one Usage, whether or not they moved.
type BreachRecord struct {
	_             struct{} `cbor:",toarray"`
	Usage         Usage
	PeakFlowCount uint32
	Incident      Incident

	isCritical bool
}

// FlowKey identifies a flow by its tuple, as the local site sends it, or by its ID if it has none.
type FlowKey struct {
	_                   struct{} `cbor:",toarray"`
	Protocol            policy.Protocol
	Source, Destination netip.AddrPort
	ID                  flow.ID
}

func newFlowKey(info *flow.Info) FlowKey {
	if info.Tuple.IsZero() {
		return FlowKey{ID: info.ID}
	}
	tuple := info.Tuple.FiveTuple()
	return FlowKey{Protocol: tuple.Protocol, Source: tuple.Source, Destination: tuple.Destination}
}

// FlowRecord is the stay of one flow on one path. Critical flows always have one, and others while they are out of SLA.
type FlowRecord struct {
	_           struct{} `cbor:",toarray"`
	Flow        FlowKey
	Usage       Usage
	First, Last Offset
	Incident    *Incident // nil if every sample was within the SLA; replaced, never modified
	// Hidden holds the samples in which the first path broke the SLA, and the copies kept the flow within it. It may be nil.
	Hidden *Incident

	isCritical bool
}

// MoveRecord is the move of one flow to Usage.Path, or its refusal if both paths are zero.
// If they are otherwise equal, the flow took Usage.Second, which starts the dwell time as a move does.
type MoveRecord struct {
	_                    struct{} `cbor:",toarray"`
	Time                 Offset
	Flow                 FlowKey
	Usage                Usage
	From                 PathKey
	Reason               mesh.Reason
	FromSample, ToSample Sample

	isCritical bool
}
