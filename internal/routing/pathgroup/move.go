package pathgroup

import (
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// dwellTime exceeds the promised minimum by more than two machines' clocks drift apart in that time.
	dwellTime = mesh.MinDwellTime + 100*time.Millisecond
	// maxAnswerAge bounds the time since the last answer on a path that a move adds. P3 allows a path that died 2.5 s ago, and the
	// group would then need a second verdict within its dwell time. The bound covers a tick between that answer and the next plan.
	maxAnswerAge = 250 * time.Millisecond
)

// Evidence is what the probes show about one path at one instant.
type Evidence struct {
	// RoundTripTime is the start of the latest completed round trip, and AnswerTime its end. Both are 0 without one.
	RoundTripTime, AnswerTime mesh.Time
	IsMissing                 bool // a packet of the path is overdue
	HasFailed                 bool // in P5's sense, by a verdict that is still valid
	// HasStreamFailed means that its dense data has stopped for as long as P5 demands.
	HasStreamFailed bool
	// HasAnswered means that an answer to a probe, however late, has arrived within mesh.MaxMeasurementAge.
	HasAnswered bool
	// SiteSilence is for how long probes have been sent to the path's site without an answer on any path. Pauses do not count.
	SiteSilence time.Duration
}

// Decision is the selector's result for an existing group.
type Decision struct {
	mesh.Decision
	Version uint64    // of the configuration that the selector used
	Time    mesh.Time // from which MeasurementAge counts
	// IsUrgent means that a failover's deadline leaves no time for another round trip, so P3 alone limits the age of the last one.
	IsUrgent bool
	// IsOptional means that the present path meets the SLA, and the flows only seek a lower cost or a higher rate.
	IsOptional bool
}

// The reasons for which MoveGroup refuses a decision. A later call may succeed.
var (
	ErrInvalidMove       = errors.New("the group has ended or is a mirror, or the paths are not distinct paths to one site")
	ErrNotPermitted      = errors.New("the active version does not permit the move (P2)")
	ErrNoRoundTrip       = errors.New("an added path has no recent round trip (P3)")
	ErrStaleSample       = errors.New("the decision used a measurement that has expired (P4)")
	ErrWithinDwell       = errors.New("the group is within its dwell time, and no path of it has failed (P5)")
	ErrCauseHasPassed    = errors.New("the path that was down delivers again")
	ErrTargetUnconfirmed = errors.New("an added path has not answered just now; a probe is in flight")
)

// MoveGroup gives an owned group the paths of decision at once, if the evidence of this instant keeps P2 to P5.
// Its cost does not depend on the number of flows. A decision for the present paths changes nothing.
func (t *Table) MoveGroup(now mesh.Time, group *Group, decision Decision) error {
	next := mesh.PathSet{Primary: decision.Path, Second: decision.Second}
	if !group.IsOwned || group.isClosed || group.parent != nil || !isValidPathSet(&next) {
		return ErrInvalidMove
	} else if next == group.Paths {
		return nil
	} else if err := t.checkMove(now, group, &decision, &next); err != nil {
		return err
	}
	changed := group.GroupDecision
	if changed.Paths = next; !group.Paths.HasSameFlowPaths(next) {
		changed = t.describeDecision(decision.Reason, next)
		changed.Epoch, group.isAdopted = group.Epoch+1, false
		changed.IsSuspended = group.IsSuspended && next.Primary == group.Paths.Primary
		if next.Primary == group.Paths.Primary && !next.Second.Exists() { // The flows stay under the version that chose the path that they have.
			changed.Version, changed.IsProvisional = group.Version, group.IsProvisional
		}
	}
	if group.Paths.IsChangedBy(next) {
		group.dwellEnd = mesh.Never
	}
	if next.Primary != group.Paths.Primary {
		group.hold.recordMove(now, &decision, group.Paths.Primary, group.readings.latest.Max())
	}
	t.commitDecision(now, group, changed, EventChanged)
	t.reviewSuspension(now, group)
	return nil
}

func isValidPathSet(paths *mesh.PathSet) bool {
	second := paths.Second.Path
	return paths.Primary.Site != 0 && (second == mesh.Path{} || second.Site == paths.Primary.Site && second != paths.Primary)
}

// checkMove is the only guard of a move.
func (t *Table) checkMove(now mesh.Time, group *Group, decision *Decision, next *mesh.PathSet) error {
	current, prober := &group.Paths, t.options.Prober
	addedPaths := slices.DeleteFunc(slices.Collect(next.ListFlowPaths()), func(path mesh.Path) bool {
		return path == current.Primary || path == current.Second.Path
	})
	var present Evidence
	for path := range current.ListFlowPaths() {
		evidence := prober.GetEvidence(now, path)
		// The verdict on a very slow path precedes the answers to its requests. Only a failover's deadline justifies that.
		mayWait := evidence.HasAnswered && decision.Reason == mesh.ReasonDefaultPath
		hasFailed := (evidence.HasFailed || evidence.HasStreamFailed) && !mayWait
		present.IsMissing, present.HasFailed = present.IsMissing || evidence.IsMissing, present.HasFailed || hasFailed
	}
	isFailover, isChange := decision.Reason == mesh.ReasonPathFailed, current.IsChangedBy(*next)
	isUncheckedDefault := decision.Reason == mesh.ReasonDefaultPath && prober.GetEvidence(now, next.Primary).SiteSilence >= mesh.MaxMeasurementAge
	isForbidden := func(path mesh.Path) bool { return !t.permitsPath(group, path) }
	switch {
	case decision.Version != t.options.Config.Version || slices.ContainsFunc(addedPaths, isForbidden):
		return ErrNotPermitted
	case now.Sub(decision.Time)+decision.MeasurementAge > mesh.MaxMeasurementAge:
		return ErrStaleSample
	case isChange && group.IsDwelling(now) && (!isFailover && !isUncheckedDefault || !present.HasFailed):
		return ErrWithinDwell
	case isFailover && !present.IsMissing && !current.HasSameFlowPaths(*next):
		return ErrCauseHasPassed
	case isUncheckedDefault: // No round trip can precede P4's move to the default path.
		return nil
	}
	return t.checkAddedPaths(now, addedPaths, decision.IsUrgent)
}

// checkAddedPaths probes each path that lacks evidence. All groups that wait for a path share that probe.
func (t *Table) checkAddedPaths(now mesh.Time, paths []mesh.Path, isUrgent bool) (err error) {
	for _, path := range paths {
		switch evidence := t.options.Prober.GetEvidence(now, path); {
		case evidence.RoundTripTime == 0 || now.Sub(evidence.RoundTripTime) >= mesh.MaxRoundTripAge:
			err = ErrNoRoundTrip
		case !isUrgent && (evidence.IsMissing || now.Sub(evidence.AnswerTime) > maxAnswerAge):
			if err == nil {
				err = ErrTargetUnconfirmed
			}
		default:
			continue
		}
		t.options.Prober.RequestRoundTrip(now, path)
	}
	return err
}

func (t *Table) permitsPath(group *Group, path mesh.Path) bool {
	active := t.options.Config
	return active.PermitsPath(t.options.Site, path, active.ResolvePolicy(t.options.Site, group.PolicyID()))
}

// commitDecision stores, publishes, sends and reports a new decision of an owned group, in that order.
func (t *Table) commitDecision(now mesh.Time, group *Group, decision wire.GroupDecision, kind EventKind) {
	next, isNewEpoch := *group.Route, decision.Epoch != group.Epoch
	if isNewEpoch || decision.IsSuspended || decision.Paths.Second != group.Paths.Second {
		t.endJoins(group)
	}
	next.GroupDecision, next.isEpochUnconfirmed = decision, next.isEpochUnconfirmed || isNewEpoch
	previous := t.setRoute(group, &next)
	t.storeGroup(group)
	if isNewEpoch {
		t.announceEpoch(now, group, mesh.Urgent)
	} else {
		t.sendGroup(now, group, mesh.Urgent)
	}
	if previous.Site() != group.Site() {
		t.sendClose(now, previous.Site(), group.Label)
		t.sendMembers(now, group)
	}
	for _, member := range group.pendingMembers {
		member.pendingGroup.dwellEnd, member.pendingGroup.hold = group.dwellEnd, group.hold
		t.commitDecision(now, member.pendingGroup, decision, kind)
	}
	if group.parent == nil {
		t.emitEvent(now, Event{Kind: kind, Group: group, Previous: previous})
	}
}

// reviewSuspension handles an edit that forbids the primary path of an owned group while no permitted one delivers. The group may then
// neither move (P3) nor end (P4). So once it has had time to move, it keeps its paths, and neither end sends its packets.
func (t *Table) reviewSuspension(now mesh.Time, group *Group) {
	if group.parent != nil || t.isCatchingUp {
		return
	}
	path := group.Paths.Primary
	if t.permitsPath(group, path) || !t.options.Config.HasPath(t.options.Site, path) {
		group.forbiddenTime = 0
	} else if group.forbiddenTime == 0 {
		group.forbiddenTime = now
	}
	suspensionTime := group.forbiddenTime.Add(dwellTime)
	if group.dwellEnd > suspensionTime.Add(-mesh.MaxFailoverTime) { // A group that moved just before the edit needs time for its next move.
		suspensionTime = suspensionTime.Add(mesh.MaxFailoverTime)
	}
	decision := group.GroupDecision
	if decision.IsSuspended = group.forbiddenTime != 0 && (group.IsSuspended || now >= suspensionTime); decision != group.GroupDecision {
		t.commitDecision(now, group, decision, EventChanged)
	}
}
