package pathgroup

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// IdleTimeout ends an owned group without members and packets. It exceeds the dwell time, so its connections may take any path afterwards.
	IdleTimeout = time.Minute
	// OrphanTimeout is how long an inbound member outlasts a restart of its owner that does not renew it. It exceeds the dwell time.
	OrphanTimeout = 35 * time.Second

	reviewInterval = time.Second
	// maxReviewsPerStep limits one Advance to about a millisecond.
	maxReviewsPerStep = 8192
	// An owner sends each record again every refreshInterval, and a mirror without a record or a packet ends after mirrorTimeout.
	// So an owner whose updates were unanswered for resyncTimeout must assume that its members are gone, and sends them again.
	refreshInterval = time.Minute
	resyncTimeout   = 3 * time.Minute
	mirrorTimeout   = 5 * time.Minute
)

// reviewQueue holds all groups and mirrors in order of reviewTime. It may also hold closed ones.
type reviewQueue struct{ groups []*Group }

func (q *reviewQueue) pushGroup(group *Group) { q.groups = append(q.groups, group) }

// takeDueGroup returns nil if no review is due.
func (q *reviewQueue) takeDueGroup(now mesh.Time) (group *Group) {
	if len(q.groups) > 0 && now.Sub(q.groups[0].reviewTime) >= reviewInterval {
		group, q.groups[0] = q.groups[0], nil
		q.groups = q.groups[1:]
	}
	return group
}

func (q *reviewQueue) listGroups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for _, group := range q.groups {
			if !group.isClosed && !yield(group) {
				return
			}
		}
	}
}

func (t *Table) reviewGroups(now mesh.Time) {
	for range maxReviewsPerStep {
		group := t.reviews.takeDueGroup(now)
		if group == nil {
			return
		} else if group.isClosed {
			continue
		}
		t.measureGroup(now, group)
		if group.IsOwned {
			t.reviewOwnedGroup(now, group)
		} else {
			t.reviewMirror(now, group)
		}
		group.reviewTime = now
		t.reviews.pushGroup(group)
	}
}

func (t *Table) measureGroup(now mesh.Time, group *Group) {
	seconds := now.Sub(group.reviewTime).Seconds()
	takeRate := func(byteCount *atomic.Uint64) units.Rate {
		return units.Rate(math.Ceil(8 * float64(byteCount.Swap(0)) / seconds))
	}
	rate := DuplexRate{Sent: takeRate(&group.usage.sentBytes), Received: takeRate(&group.usage.receivedBytes)}
	group.readings.addReading(rate)
	group.hold.recordRate(now, rate.Max(), group.PeakRate())
	group.activeFlowCount = int(math.Round(float64(group.usage.flowCount.Swap(0)) / seconds))
	if group.isSplit {
		group.activeFlowCount = min(group.activeFlowCount, 1)
	}
	t.setRates(group, group.declaredRate, rate.Max())
	if rate.Max() > 0 {
		group.activityTime = now
	}
}

func (t *Table) reviewOwnedGroup(now mesh.Time, group *Group) {
	// A connection that resumes takes another group, which must not follow a move of this one within the dwell time.
	isIdle := now.Sub(group.activityTime) >= IdleTimeout && (!group.IsDwelling(now) || group.dwellEnd == mesh.Never)
	switch {
	case isIdle && len(group.members) == 0 && group.parent == nil:
		t.closeGroup(now, group, CauseExpired)
		return
	case now >= group.refreshTime:
		t.sendGroup(now, group, mesh.Routine)
	}
	if group.forbiddenTime != 0 {
		t.reviewSuspension(now, group)
	}
}

func (t *Table) reviewMirror(now mesh.Time, mirror *Group) {
	state := t.getSiteState(mirror.Site())
	state.removals.expireTombstones(now)
	if now.Sub(mirror.activityTime) >= mirrorTimeout {
		t.closeGroup(now, mirror, CauseExpired)
		return
	}
	if mirror.reviewTime < state.orphanExpiryTime && state.orphanExpiryTime <= now {
		for _, member := range slices.Clone(mirror.members) {
			if member.recordSequence == 0 {
				t.dropMember(now, member, CauseExpired)
			}
		}
	}
}
