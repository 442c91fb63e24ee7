package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The leader reviews an edit for hazards before it proposes it, so that no client can skip the review, and no committed
// entry depends on it. Reviews run on the executor, one at a time. Each sees the edits that are proposed and not yet
// applied, so two edits that do harm only together cannot both pass.

// review is the work of one executor job.
type review struct {
	edit     *config.Edit
	applied  *config.Config
	proposed []*config.Edit // in log order

	previous *config.Config // the expected result of proposed
	next     *config.Config // the expected result of edit; nil if it is invalid
	err      error          // why edit must be refused
}

func (r *review) run() error {
	if err := r.edit.CheckUplinkNameCount(); err != nil {
		r.err = cmp.Or(r.applied.VerifyEdit(r.edit), err)
		return nil
	}
	r.next, r.err = r.applied.Apply(r.edit)
	if errors.Is(r.err, config.ErrUnauthorized) {
		return nil
	}
	r.previous = r.applied
	for _, edit := range r.proposed {
		if result, err := r.previous.Apply(edit); err == nil {
			r.previous = result
		}
	}
	if r.previous != r.applied {
		r.next, r.err = r.previous.Apply(r.edit)
	}
	if errors.Is(r.err, config.ErrUnauthorized) {
		r.err = errors.New(r.err.Error()) // not final, because the revocation has not committed
	}
	if r.err == nil {
		_, r.err = hazard.Review(r.previous, r.next, r.edit)
	}
	return nil
}

// hasUnconfirmedEdit reports whether an edit that awaits confirmation may precede the next proposal.
func (m *member) hasUnconfirmedEdit() bool {
	return len(m.state.config.UnconfirmedEdits()) > 0 || m.hasInheritedUnconfirmedEdit() ||
		slices.ContainsFunc(m.proposals, func(entry proposal) bool { return entry.edit.ConfirmWithin != 0 }) ||
		slices.ContainsFunc(m.reviews, func(queued *editSubmission) bool { return queued.edit.ConfirmWithin != 0 })
}

// hasInheritedUnconfirmedEdit searches the entries of earlier leaders that are not yet applied.
func (m *member) hasInheritedUnconfirmedEdit() bool {
	lastIndex, _ := m.storage.LastIndex() // never fails
	if m.applied.GetTerm() == m.getTerm() || lastIndex <= m.applied.GetIndex() {
		return false
	}
	entries, err := m.storage.Entries(m.applied.GetIndex()+1, lastIndex+1, math.MaxUint64)
	return err != nil || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		edit, _ := decodeEntryEdit(entry) // applying the entry reports the error
		return edit != nil && edit.ConfirmWithin != 0
	})
}

func (m *member) queueReview(now mesh.Time, submission *editSubmission) {
	m.reviews = append(m.reviews, submission)
	if len(m.reviews) == 1 {
		m.startReview(now)
	}
}

func (m *member) startReview(now mesh.Time) {
	for len(m.reviews) > 0 && m.reviews[0].answerWithoutProposal(now, m) {
		m.reviews = slices.Delete(m.reviews, 0, 1)
	}
	if len(m.reviews) == 0 {
		return
	}
	submission := m.reviews[0]
	job := &review{edit: submission.edit, applied: m.state.config}
	for _, entry := range m.proposals {
		if entry.edit.ID == submission.edit.ID && entry.term == m.getTerm() {
			break // this copy will get the outcome of that one
		}
		if entry.term == m.getTerm() {
			job.proposed = append(job.proposed, entry.edit)
		}
	}
	m.replica.options.Executor.Submit(job.run, func(now mesh.Time, _ error) {
		if !submission.answerWithoutProposal(now, m) {
			submission.finishReview(now, m, job)
		}
		m.reviews = slices.Delete(m.reviews, 0, 1)
		m.startReview(now)
	})
}

func (s *editSubmission) finishReview(now mesh.Time, m *member, job *review) {
	if job.err == nil {
		job.err = m.replica.checkTokenExpiry(s.edit)
	}
	var unproven error
	if job.err == nil {
		unproven = m.checkReachability(now, job.previous, job.next)
	}
	switch {
	case s.edit.IsExpiry() && job.err != nil: // a confirmation precedes it
	case s.edit.IsExpiry() && unproven != nil:
		m.replica.options.Logger.Warn("an automatic revert is postponed", "edit", s.edit.ID, "reason", unproven)
		m.postponedRevert = postponedRevert{time: now, description: fmt.Sprintf("the %s, is postponed: %v", s.edit.Source, unproven)}
	case unproven != nil:
		m.replica.sendUnavailable(now, s.requester, formatError(unproven))
	default:
		if job.err != nil && !s.canRefuseUncommitted(job.err) {
			s.edit = s.edit.WithRefusal(job.err)
		}
		s.proposeOrRefuse(now, m, job.err)
	}
}

func (r *Replica) checkTokenExpiry(edit *config.Edit) error {
	for _, enrollment := range edit.ListEnrollments() {
		if r.options.ReadWallClock == nil {
			return errors.New("the leader has no clock by which to check the token's expiry")
		}
		if err := enrollment.Grant.CheckExpiry(r.options.ReadWallClock(), r.versions.Config().Site(r.options.Site).Name); err != nil {
			return err
		}
	}
	return nil
}
