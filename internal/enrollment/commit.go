package enrollment

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	// maxSubmissionCount keeps the queue at the hub. The leader reviews one edit at a time, and an operator's must not wait there.
	maxSubmissionCount = 2
	// versionTimeout is the time after which a hub that has not received an acknowledged version refers the machine to another.
	versionTimeout = 10 * time.Second
	// snapshotInterval lets the machines that enroll within it share one encoded version.
	snapshotInterval = 500 * time.Millisecond
)

// Plane is the part of replication.Plane that a Server uses.
type Plane interface {
	Config() *config.Config
	RetryEdit(now mesh.Time, edit *config.Edit, onResult func(now mesh.Time, result replication.EditResult))
	GetSnapshotEncoder() func() []byte
}

// snapshotCache holds the last version that was encoded, while there are sessions.
type snapshotCache struct {
	version  *config.Config
	update   []byte
	nextTime mesh.Time // of an encoding; mesh.Never during one
}

// Advance submits the enrollments that wait, and gives a version to those that have committed. It needs no wake-up before the next tick.
func (s *Server) Advance(now mesh.Time) {
	s.sessions = slices.DeleteFunc(s.sessions, func(e *session) bool {
		return now.Sub(e.requestTime) >= sessionIdleTimeout || now.Sub(e.startTime) >= maxSessionAge
	})
	if len(s.sessions) == 0 {
		s.snapshot.version, s.snapshot.update = nil, nil
	}
	for _, e := range s.sessions {
		if e.update == nil && e.response.Status == StatusPending {
			s.advanceSession(now, e)
		}
	}
}

func (s *Server) advanceSession(now mesh.Time, e *session) {
	switch {
	case !e.isSubmitted:
		s.submitEdit(now, e)
	case s.snapshot.version != nil && e.isEnrolledIn(s.snapshot.version):
		e.update = s.snapshot.update
	case e.isEnrolledIn(s.options.Plane.Config()) && s.options.Plane.GetSnapshotEncoder() != nil:
		s.encodeSnapshot(now)
	case e.commitTime != 0 && now.Sub(e.commitTime) >= versionTimeout:
		e.response = newResponse(StatusBlocked, "the enrollment has committed, but this hub has no signed version with its key")
	}
}

// submitEdit always retries, because the machine may have sent its edit to another hub.
func (s *Server) submitEdit(now mesh.Time, e *session) {
	if s.submissionCount >= maxSubmissionCount {
		return
	}
	s.submissionCount++
	e.isSubmitted = true
	s.options.Plane.RetryEdit(now, e.edit, func(now mesh.Time, result replication.EditResult) {
		s.submissionCount--
		s.options.Logger.Info("enrollment ended", "site", e.site, "source", e.remote, "outcome", result.Outcome, "reason", result.Reason)
		switch result.Outcome {
		case replication.OutcomeAcknowledged:
			e.commitTime = now
		case replication.OutcomeRefused:
			e.response = newResponse(StatusRefused, result.Reason)
		case replication.OutcomeUnknown:
			e.response = newResponse(StatusBlocked, result.Reason)
		}
		s.explainQueue(e.response)
	})
}

// explainQueue tells the machines whose edits are not yet submitted why the last submission was blocked, if it was.
func (s *Server) explainQueue(last Response) {
	for _, e := range s.sessions {
		if e.response.Status != StatusPending {
			continue
		}
		e.response.Reason = ""
		if !e.isSubmitted && last.Status == StatusBlocked {
			e.response.Reason = last.Reason
		}
	}
}

func (s *Server) encodeSnapshot(now mesh.Time) {
	if now < s.snapshot.nextTime {
		return
	}
	s.snapshot.nextTime = mesh.Never
	next, encode := snapshotCache{version: s.options.Plane.Config()}, s.options.Plane.GetSnapshotEncoder()
	s.options.Executor.Submit(func() error {
		next.update = encode()
		return nil
	}, func(now mesh.Time, _ error) {
		next.nextTime = now.Add(snapshotInterval)
		s.snapshot = next
	})
}
