package scenario

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

// Action is the kind of an event.
type Action string

// The actions of a scenario file.
const (
	ActionFail      Action = "fail"
	ActionDegrade   Action = "degrade"
	ActionPartition Action = "partition"
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionRebind    Action = "rebind"
	ActionEdit      Action = "edit"
	ActionAnnounce  Action = "announce"
	ActionWithdraw  Action = "withdraw"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Action) UnmarshalText(text []byte) error {
	return parseEnum(a, "action", text,
		ActionFail, ActionDegrade, ActionPartition, ActionKill, ActionPause, ActionRebind, ActionEdit, ActionAnnounce, ActionWithdraw)
}

// IsLinkFault reports whether the action changes the delivery of links for a period.
func (a Action) IsLinkFault() bool {
	return a == ActionFail || a == ActionDegrade || a == ActionPartition
}

// Direction selects the affected directions of a link fault. It is seen from the
// uplink's site, the trunk's region, the core's first region,
// the peering's first carrier or the partition's side.
type Direction string

// The directions of a link fault.
const (
	DirectionBoth Direction = "both"
	DirectionIn   Direction = "in"
	DirectionOut  Direction = "out"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Direction) UnmarshalText(text []byte) error {
	return parseEnum(d, "direction", text, DirectionBoth, DirectionIn, DirectionOut)
}

// Disk is the state of a killed gateway's data directory when it restarts.
type Disk string

// The disk states of a kill event.
const (
	DiskIntact Disk = "intact"
	DiskOld    Disk = "old" // as at event time 0, the end of warmup
	DiskEmpty  Disk = "empty"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Disk) UnmarshalText(text []byte) error {
	return parseEnum(d, "disk state", text, DiskIntact, DiskOld, DiskEmpty)
}

// Event is one entry of the file's event list, with names and selectors resolved.
type Event struct {
	Index  int // in Scenario.Events
	Action Action
	// Start and End are run times, so they include the warmup. An event without
	// "for" has an End of Forever; rebind and edit have End equal to Start.
	Start, End time.Duration

	// Sites are the gateways of kill, pause, announce and withdraw, the side of partition, or the one gateway that takes an edit.
	Sites []mesh.SiteID
	// Uplinks, Trunk, Core and Peering are the alternative targets of fail and degrade.
	// Rebind uses Uplinks. A selector that matches nothing leaves all of them empty.
	Uplinks []UplinkID
	Trunk   *TrunkTarget
	Core    *CoreTarget
	Peering *PeeringTarget
	// TargetsLeader means that Sites and Uplinks list only candidates; see ResolveLeader.
	TargetsLeader bool

	Direction   Direction     // of a link fault
	Flap        Flap          // of a link fault, announce and withdraw; zero for a steady fault
	Degradation Degradation   // of degrade
	Ramp        time.Duration // of degrade: the time in which it reaches its full effect; see AtRampStep
	Disk        Disk          // of kill
	Reboot      bool          // of kill: the runtime directory is cleared; always true unless Disk is DiskIntact
	Edit        *Edit         // of edit

	// Routes are those that announce adds to each site, and withdraw removes. The event's end does the opposite.
	Routes          rib.Set
	WatchedPrefixes []netip.Prefix // the first and the last of Routes
}

// Forever is the End of an event that is never undone. Adding a run time to it does not overflow.
const Forever = time.Duration(1 << 62)

// TrunkTarget identifies a trunk by its region and carrier indexes.
type TrunkTarget struct {
	Region, Carrier int
}

// CoreTarget identifies the core between two regions.
type CoreTarget struct {
	Regions [2]int
	Network int // an index into Topology.Networks, or AllNetworks
}

// AllNetworks is the CoreTarget.Network of an event that names no network.
const AllNetworks = -1

// Flap makes a fault active for Down, then inactive for Up, repeatedly from the event's Start.
type Flap struct {
	Down, Up time.Duration
}

// Degradation is what a degrade event adds to each affected direction. Probabilities range from 0 to 1.
type Degradation struct {
	Delay     time.Duration
	Jitter    time.Duration
	Loss      float64
	LossBurst time.Duration // if not 0, Loss comes in outages of this mean length
	// Capacity, if not 0, replaces the capacity of a trunk, the core or a named site's
	// uplink, and is scaled like those. BranchCapacity is the unscaled value, for a branch's uplink.
	Capacity, BranchCapacity units.Rate
	ForeignLoad              float64 // as a fraction of the capacity without faults

	Duplicate    float64       // the probability that a packet is delivered twice
	Reorder      float64       // the probability that a packet is held for ReorderDelay
	ReorderDelay time.Duration // added to the delay of a held packet
}

// Edit is a series of edits.
type Edit struct {
	Policy policy.Spec // the fields to set
	// The repeats alternately apply SiteChanges to the inventory entries of ChangedSites, and undo them. The underlay does not change.
	ChangedSites []mesh.SiteID
	SiteChanges  []fields.Field
	Repeat       int // the number of edits, at least 1
	Every        time.Duration
}

// RampStepCount is the number of equal steps in which a ramp reaches its full effect.
const RampStepCount = 32

// GetRampStepTime returns the run time at which a step of e's ramp begins. Step 0 begins at Start, and the last after Ramp.
func (e Event) GetRampStepTime(step int) time.Duration {
	return e.Start + e.Ramp*time.Duration(step)/(RampStepCount-1)
}

// AtRampStep returns e with the degradation of a step from 0 to RampStepCount-1. Without a ramp, it returns e.
func (e Event) AtRampStep(step int) Event {
	if e.Ramp == 0 {
		return e
	}
	added, fraction := &e.Degradation, float64(step+1)/RampStepCount
	added.Delay, added.Jitter = time.Duration(fraction*float64(added.Delay)), time.Duration(fraction*float64(added.Jitter))
	added.Loss, added.ForeignLoad = fraction*added.Loss, fraction*added.ForeignLoad
	added.Duplicate, added.Reorder = fraction*added.Duplicate, fraction*added.Reorder
	return e
}

// ResolveLeader returns e restricted to the given leader. If leader is not a
// candidate, or is 0 because there is none, the result affects nothing.
func (e Event) ResolveLeader(leader mesh.SiteID) Event {
	e.TargetsLeader = false
	e.Sites = slices.DeleteFunc(slices.Clone(e.Sites), func(site mesh.SiteID) bool { return site != leader })
	e.Uplinks = slices.DeleteFunc(slices.Clone(e.Uplinks), func(uplink UplinkID) bool { return uplink.Site != leader })
	return e
}
