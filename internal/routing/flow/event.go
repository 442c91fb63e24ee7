package flow

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// ID identifies a flow among those of its owner, across restarts too, but not across a reboot. Both ends use the same ID. It is never 0.
type ID uint64

// Decision is a selector's decision with the configuration version under which the owner made it.
type Decision struct {
	mesh.Decision
	Version     uint64
	Provisional bool      // the owner could not confirm that Version was current
	Time        mesh.Time // when the decision took effect at the local gateway
}

// Info is a copy of a flow's state. Its path and tuple are seen from the local site.
type Info struct {
	ID       ID
	Inbound  bool // Decision.Path.Site owns the flow
	Segment  mesh.SegmentID
	Tuple    TupleKey // zero if the flow was opened without a tuple
	Policy   policy.ID
	Service  mesh.ServiceID // 0 if the destination is a site
	Client   ClientID       // the client that holds the flow, or 0
	Rate     units.Rate
	Decision Decision // the latest placement or move
	// IsSuspended means that no packet may be sent, because the policy forbids Decision.Path.
	IsSuspended bool
}

// EventKind is the type of an Event.
type EventKind uint8

const (
	// EventOpened reports the placement or refusal that the running call of Open returns.
	EventOpened EventKind = iota
	// EventDecided reports the placement or refusal of a flow for which Open returned ReasonPending.
	EventDecided
	// EventMoved reports that an owned flow changed paths. The remote site follows.
	EventMoved
	// EventClosed reports the end of an owned flow, placed or pending. None follows a refusal.
	EventClosed
	// EventRestored reports an owned flow of the previous process, once the remote site has confirmed its paths or it has moved.
	// The flow expires after OrphanTimeout unless it is renewed.
	EventRestored
	// EventBound reports a new inbound flow.
	EventBound
	// EventRebound reports that an inbound flow changed its path or version.
	EventRebound
	// EventUnbound reports the end of an inbound flow.
	EventUnbound
	// EventSecondPathChanged reports that only the second path of an owned or an inbound flow
	// was added, replaced, dropped, paused or resumed. EventMoved and EventRebound may change it too.
	EventSecondPathChanged
	// EventSuspensionChanged reports that only Info.IsSuspended of an owned or an inbound flow changed.
	EventSuspensionChanged
)

// CloseCause states why a flow ended.
type CloseCause uint8

const (
	// CauseClosed means that the owner closed the flow.
	CauseClosed CloseCause = iota
	// CauseExpired means that the flow's client, or the owner of an inbound flow, stopped renewing it.
	CauseExpired
	// CauseSiteRevoked means that the remote site left the inventory.
	CauseSiteRevoked
	// CausePeerTableFull means that the remote site has no room for the flow.
	CausePeerTableFull
	// CauseSuperseded means that both ends opened the tuple and the remote site owns it.
	CauseSuperseded
	// CauseDenied means that a policy denies the flow, in the version of either end.
	CauseDenied
)

// String returns the name that the API uses.
func (c CloseCause) String() string {
	return [...]string{"closed", "expired", "site_revoked", "peer_table_full", "superseded", "denied"}[c]
}

// Event reports a change of the table, with the flow's state after the change.
type Event struct {
	Info
	Time           mesh.Time
	IsRestored     bool            // with EventDecided, the flow has the paths that the remote site held for it before a reboot, which is no decision
	Successor      ID              // with CauseSuperseded, the inbound flow that replaces this one
	PreviousPath   mesh.Path       // EventMoved and EventRebound only
	PreviousSecond mesh.SecondPath // likewise, and EventSecondPathChanged
	Kind           EventKind
	Cause          CloseCause // EventClosed and EventUnbound only
}
