package pathgroup

import "pathmesh.example/pathmesh/internal/mesh"

// EventKind is the type of an Event.
type EventKind uint8

const (
	// EventOpened reports a new group or mirror.
	EventOpened EventKind = iota
	// EventRestored reports a group or mirror of an earlier process. That is neither a decision nor a path change.
	EventRestored
	// EventChanged reports that the state of a group or mirror differs from Previous. It applies to all of its flows.
	EventChanged
	// EventClosed reports the end of a group or mirror. An EventLeft for each of its members precedes it.
	EventClosed
	// EventJoined reports a new member, or an owned one of an earlier process.
	EventJoined
	// EventLeft reports the end of a member.
	EventLeft
	// EventSplit reports that a flow has left the group with the route Previous for Group.
	// If Member.IsForwarded, the data plane must reassign the connection before OnEvent returns.
	EventSplit
	// EventAnswered reports the end of a query. Group is the tuple's group or mirror, or nil.
	EventAnswered
	// EventNamed reports that a site has named Group for the tuple of a query that still awaits other sites.
	EventNamed
	// EventConfirmed reports that the remote site has an owned member of an earlier process, on the present paths of its group,
	// or that an inbound member is no longer an orphan.
	EventConfirmed
)

// Cause states why a group or a member ended.
type Cause uint8

const (
	// CauseClosed means that the owner ended it.
	CauseClosed Cause = iota
	// CauseExpired means that it was idle, or that its owner has been silent or has forgotten it.
	CauseExpired
	// CauseSiteRevoked means that the local or the remote site left the inventory.
	CauseSiteRevoked
	// CauseDenied means that a policy denies the member, in the version of either end.
	CauseDenied
	// CausePeerTableFull means that the remote site has no room for the member.
	CausePeerTableFull
)

// Event reports a change of the table. Its pointers show the state after the change.
type Event struct {
	Kind     EventKind
	Time     mesh.Time
	Group    *Group
	Previous *Route  // EventChanged and EventSplit only
	Member   *Member // EventJoined, EventLeft, EventSplit and EventConfirmed only
	Cause    Cause   // EventClosed and EventLeft only
	Answer   *Answer // EventAnswered and EventNamed only
}

func (t *Table) emitEvent(now mesh.Time, event Event) {
	event.Time = now
	t.options.OnEvent(event)
}
