package flow

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// arrival is work that an event of the group table causes, and that has to wait until that table may be modified.
type arrival struct {
	kind   arrivalKind
	flow   *Flow
	member *pathgroup.Member // arrivalDenied only
	group  *Group            // arrivalAnswer only
}

type arrivalKind uint8

const (
	arrivalDenied   arrivalKind = iota // an inbound member that the active version denies
	arrivalConflict                    // an inbound flow with the tuple of an owned one
	arrivalAnswer                      // the group of a pending flow, from a query
	arrivalSplit                       // an owned flow in a group of its own
)

func (t *Table) addArrival(now mesh.Time, added arrival) {
	t.arrivals, t.deadline = append(t.arrivals, added), now
}

func (t *Table) handleArrivals(now mesh.Time) {
	for count := 0; count < workLimit && len(t.arrivals) > 0; count++ {
		switch next := popFront(&t.arrivals); next.kind {
		case arrivalDenied:
			t.groups.RemoveMember(now, next.member, pathgroup.CauseDenied)
		case arrivalConflict:
			t.resolveOwnership(now, next.flow)
		case arrivalAnswer:
			t.restoreFlow(now, next.flow, next.group)
		case arrivalSplit:
			t.reviewMembership(now, next.flow)
		}
	}
}

// popFront removes and returns the first element of queue, which must not be empty.
func popFront[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}
