package flow

import (
	"errors"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Evidence is what the probes show about one path at one instant.
type Evidence struct {
	// RoundTripTime is the start of the latest completed round trip. It is 0 while a packet of the path is missing.
	RoundTripTime mesh.Time
	// EarlierRoundTripTime replaces RoundTripTime while a packet is missing. Only an urgent offer relies on it.
	EarlierRoundTripTime mesh.Time
	IsMissing            bool // a packet of the path is missing
	HasFailed            bool // in P5's sense, by a verdict that is still valid
	HasStreamFailed      bool // its dense data has stopped for as long as P5 demands, which suffices for flows with a second path
	HasAnswered          bool // an answer to a probe, however late, has arrived within mesh.MaxMeasurementAge
}

// transition is all that decides whether flows may exchange their paths for others.
type transition struct {
	reason        mesh.Reason
	sampleTime    mesh.Time // of the oldest sample behind the decision; mesh.Never if it used none
	roundTripTime mesh.Time // the oldest Evidence.RoundTripTime of the added paths; mesh.Never if there is none

	isPathChange bool // see pathPair.isPathChange
	isPermitted  bool // the active version made the decision and permits the added paths
	isSiteSilent bool // no path to the site is live
	isMissing    bool // of either present path
	hasFailed    bool // likewise
}

// The results of transition.check.
var (
	errNotPermitted   = errors.New("the active version does not permit the move (P2)")
	errNoRoundTrip    = errors.New("an added path has no recent round trip (P3)")
	errStaleSample    = errors.New("the decision used a measurement that has expired (P4)")
	errWithinDwell    = errors.New("the flow is within its dwell time, and no path of it has failed (P5)")
	errCauseHasPassed = errors.New("the path that was down delivers again")
)

// check is the only guard of a move. It returns nil if the move may take effect at now for a flow whose dwell time ends at dwellEnd.
func (m *transition) check(now, dwellEnd mesh.Time) error {
	isFailover := m.reason == mesh.ReasonPathFailed
	switch {
	case !m.isPermitted:
		return errNotPermitted
	case m.roundTripTime <= now.Add(-mesh.MaxRoundTripAge) && !m.isUncheckedDefault():
		return errNoRoundTrip
	case m.sampleTime < now.Add(-mesh.MaxMeasurementAge):
		return errStaleSample
	case m.isPathChange && now < dwellEnd && (!isFailover && !m.isUncheckedDefault() || !m.hasFailed):
		return errWithinDwell
	case isFailover && !m.isMissing:
		return errCauseHasPassed
	}
	return nil
}

// isUncheckedDefault reports whether m is P4's move to the default path, which no round trip can precede.
func (m *transition) isUncheckedDefault() bool {
	return m.reason == mesh.ReasonDefaultPath && m.isSiteSilent
}

// describeTransition collects the evidence at now for a decision that replaces current.
func (t *Table) describeTransition(now mesh.Time, current pathPair, decision *Decision, flowPolicy *policy.Policy) transition {
	next := getPathPair(&decision.Decision)
	m := transition{
		reason: decision.Reason, sampleTime: mesh.Never, roundTripTime: mesh.Never,
		isPathChange: current.isPathChange(next), isPermitted: decision.Version == t.config.Version,
	}
	if decision.MeasurementAge > 0 {
		m.sampleTime = decision.Time.Add(-decision.MeasurementAge)
	}
	for path := range next.listPathsNotIn(current) {
		m.roundTripTime = min(m.roundTripTime, t.selector.GetEvidence(now, path).RoundTripTime)
		m.isPermitted = m.isPermitted && t.config.PermitsPath(t.site, path, flowPolicy)
	}
	if decision.Reason == mesh.ReasonPathFailed || decision.Reason == mesh.ReasonDefaultPath {
		for path := range current.listPathsNotIn(pathPair{}) {
			evidence := t.selector.GetEvidence(now, path)
			// The verdict on a very slow path precedes the answers to its requests. Only a failover's deadline justifies that.
			mayWait := evidence.HasAnswered && decision.Reason == mesh.ReasonDefaultPath
			hasFailed := evidence.HasFailed || evidence.HasStreamFailed && current.second.Exists()
			m.isMissing, m.hasFailed = m.isMissing || evidence.IsMissing, m.hasFailed || hasFailed && !mayWait
		}
	}
	if decision.Reason == mesh.ReasonDefaultPath {
		_, _, isLive := t.router.SelectControlPath(now, decision.Path.Site, 0)
		m.isSiteSilent = !isLive
	}
	return m
}

// describeMove is describeTransition for an offer to the flows of group.
func (t *Table) describeMove(now mesh.Time, group *Group, decision *Decision, isUrgent bool) transition {
	m := t.describeTransition(now, group.key.paths, decision, group.Policy)
	if isUrgent {
		m.roundTripTime = mesh.Never
		for path := range getPathPair(&decision.Decision).listPathsNotIn(group.key.paths) {
			evidence := t.selector.GetEvidence(now, path)
			m.roundTripTime = min(m.roundTripTime, max(evidence.RoundTripTime, evidence.EarlierRoundTripTime))
		}
	}
	return m
}
