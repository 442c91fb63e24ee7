package enrollment

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	// submitInterval collects enrollments into one edit, because every gateway verifies, stores and applies each version.
	submitInterval = time.Second
	// versionTimeout is the time after which a hub that has not received an acknowledged version refers the machine to another.
	versionTimeout = 10 * time.Second
	// refusalDelay lets the version arrive in which another hub has committed the same enrollment, which is a reason for a refusal.
	refusalDelay = 3 * time.Second
)

// checkSession decides e by the hub's own version if it can. That is at least the version of the grant.
// So a spent, cancelled or expired token costs the replicas nothing, and cannot spoil the edit of other machines.
func (s *Server) checkSession(now mesh.Time, e *session) {
	if e.stage == stageFailed {
		return
	}
	active := s.options.Plane.Config()
	if e.checkedVersion != active.Version {
		e.checkedVersion = active.Version
		if !active.HasEnrolled(e.enrollment) {
			if err := active.CheckEnrollment(e.enrollment); err != nil {
				e.fail(newResponse(StatusRefused, err.Error()))
			}
		} else if e.stage < stageEnrolled {
			e.stage, e.response = stageEnrolled, Response{}
		}
	}
	switch {
	case e.stage == stageQueued:
		if err := e.enrollment.Grant.CheckExpiry(s.options.ReadWallClock(), active.Site(s.options.Site).Name); err != nil {
			e.fail(newResponse(StatusExpired, err.Error()))
		}
	case (e.stage == stageAnswered || e.stage == stageDownloading) && now >= e.deadline:
		e.fail(e.lateResponse)
	}
}

// selectBatch returns the oldest queued sessions that can share an edit.
func (s *Server) selectBatch() (batch []*session) {
	active, maxSize := s.options.Plane.Config(), config.MaxEnrollmentsPerEdit
	for _, e := range s.sessions {
		if e.stage != stageQueued {
			continue
		}
		grant, limit := e.enrollment.Grant, e.maxBatchSize
		if active.IsHub(active.SiteByName(grant.Site).ID) {
			limit = 1 // the leader may postpone a relay's new key
		}
		hasConflict := slices.ContainsFunc(batch, func(other *session) bool {
			return other.enrollment.Grant.Operator != grant.Operator || other.enrollment.Grant.Site == grant.Site ||
				other.enrollment.SiteKey.Exchange == e.enrollment.SiteKey.Exchange
		})
		if !hasConflict && len(batch) < limit {
			batch, maxSize = append(batch, e), min(maxSize, limit)
		}
		if len(batch) == maxSize {
			break
		}
	}
	return batch
}

// submitBatch keeps one edit in progress, so that an operator's does not wait for long at the leader.
func (s *Server) submitBatch(now mesh.Time) {
	if now < s.nextSubmitTime {
		return
	}
	batch := s.selectBatch()
	if len(batch) == 0 {
		return
	}
	enrollments := make([]*config.Enrollment, len(batch))
	for index, e := range batch {
		e.stage, enrollments[index] = stageSubmitted, e.enrollment
	}
	edit, err := config.NewEnrollmentEdit(enrollments, s.options.ReadWallClock())
	if err != nil {
		s.finishBatch(now, batch, replication.EditResult{Reason: err.Error()})
		return
	}
	s.nextSubmitTime = mesh.Never
	// It is a retry, because the machines may have sent their enrollments to other hubs.
	s.options.Plane.RetryEdit(now, edit, func(now mesh.Time, result replication.EditResult) { s.finishBatch(now, batch, result) })
}

func (s *Server) finishBatch(now mesh.Time, batch []*session, result replication.EditResult) {
	s.nextSubmitTime = now.Add(submitInterval)
	// The refusal of a batch names no culprit, so its halves are submitted again.
	isSplit := result.Outcome == replication.OutcomeRefused && len(batch) > 1
	if isSplit {
		s.nextSubmitTime = now
	}
	for _, e := range batch {
		if !isSplit {
			s.options.Logger.Info("enrollment submitted", "site", e.enrollment.Grant.Site, "source", e.remote,
				"outcome", result.Outcome, "reason", result.Reason)
		}
		switch {
		case e.stage != stageSubmitted: // the hub's version has decided it
		case isSplit:
			e.stage, e.maxBatchSize = stageQueued, (len(batch)+1)/2
		case result.Outcome == replication.OutcomeAcknowledged:
			e.awaitVersion(now.Add(versionTimeout), newResponse(StatusBlocked, "the enrollment has committed, but its version has not arrived"))
		case result.Outcome == replication.OutcomeRefused:
			e.awaitVersion(now.Add(refusalDelay), newLeaderRefusal(result.Reason))
		default:
			e.fail(newResponse(StatusBlocked, result.Reason))
		}
	}
	s.explainQueue(result)
}

func (e *session) awaitVersion(deadline mesh.Time, lateResponse Response) {
	e.stage, e.deadline, e.lateResponse = stageAnswered, deadline, lateResponse
}

// newLeaderRefusal leaves a spent token to a hub whose version shows who spent it: it may have been the same machine.
func newLeaderRefusal(reason string) Response {
	if reason == config.ErrTokenUsed.Error() {
		return newResponse(StatusBlocked, "the token is spent, and the version that shows by which machine has not arrived")
	}
	return newResponse(StatusRefused, reason)
}

// explainQueue tells the machines that are still queued why the last submission had no outcome, if it had none.
func (s *Server) explainQueue(last replication.EditResult) {
	var response Response
	if last.Outcome == replication.OutcomeUnknown {
		response = newResponse(StatusPending, last.Reason)
	}
	for _, e := range s.sessions {
		if e.stage == stageQueued {
			e.response = response
		}
	}
}
