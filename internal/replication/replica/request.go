package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// maxQuorumCheckAge lets the quorum check that a ReplicaQuery starts count for the EditRequest that follows it.
	maxQuorumCheckAge = 200 * time.Millisecond
	// proposalLifetime exceeds the time for which a gateway waits for an outcome.
	proposalLifetime = 10 * time.Second

	reasonNoQuorum = "no quorum: the leader cannot reach a majority of the replicas"
)

// requester is the address of a reply. That of an expiry is zero, and gets none.
type requester struct {
	site      mesh.SiteID
	follower  mesh.SiteID // the replica that forwarded the request, or 0
	requestID uint64
}

// proposal is a request whose edit is in the log, but not yet applied.
type proposal struct {
	requester requester
	edit      *config.Edit
	term      uint64
	expiry    mesh.Time
}

func (r *Replica) sendReply(now mesh.Time, to requester, reply wire.ReplicaReply) {
	if to.site == 0 {
		return
	}
	reply.RequestID = to.requestID
	if to.follower != 0 {
		r.options.Network.SendReliable(now, to.follower, wire.EncodeConfigMessage(&wire.ForwardedReply{Origin: to.site, Reply: reply}))
		return
	}
	r.options.Network.SendReliable(now, to.site, wire.EncodeConfigMessage(&reply))
}

func (r *Replica) sendUnavailable(now mesh.Time, to requester, reason string) {
	r.sendReply(now, to, wire.ReplicaReply{Code: wire.ReplyUnavailable, Reason: cmp.Or(r.getStatus(now).Detail, reason)})
}

// requireQuorum returns a callback that runs onQuorum, or replies that there is no quorum.
func (r *Replica) requireQuorum(from requester, onQuorum readCallback) readCallback {
	return func(now mesh.Time, m *member) {
		if m == nil {
			r.sendUnavailable(now, from, reasonNoQuorum)
			return
		}
		onQuorum(now, m)
	}
}

func (r *Replica) handleQuery(now mesh.Time, site mesh.SiteID, query *wire.ReplicaQuery) {
	if query.RequestID == 0 {
		return
	}
	if r.IsLeader() && (query.PrecedesEdit || !r.member.hasRecentQuorum(now, contactTimeout)) {
		r.requestRead(now)
	}
	status := r.getStatus(now)
	status.RequestID = query.RequestID
	if !r.canReachLeader(now, status.Leader) {
		status.Leader = 0
	}
	r.sendMessage(now, site, status)
}

func (r *Replica) handleEditRequest(now mesh.Time, from requester, request *wire.EditRequest) {
	if r.firstLedTerm == 0 || request.Term < r.firstLedTerm {
		return // an earlier process led that term, and may have proposed an earlier transmission of this request
	}
	edit, err := config.DecodeEdit(request.Edit)
	switch {
	case err != nil:
		r.sendReply(now, from, newInvalidReply(err))
	case !r.IsLeader() || !r.member.hasLiveQuorum(now, contactTimeout):
		r.sendUnavailable(now, from, reasonNoQuorum)
	default:
		submission := &editSubmission{request: request, requester: from, edit: edit}
		if submission.needsQuorumCheck(now, r.member) {
			r.checkQuorum(now, r.requireQuorum(from, submission.propose))
		} else {
			submission.propose(now, r.member)
		}
	}
}

// editSubmission is an EditRequest, or an expiry, that the leader has not yet proposed or refused.
type editSubmission struct {
	request   *wire.EditRequest
	requester requester
	edit      *config.Edit
	// isStateCurrent means that a read that began after the request arrived has completed.
	isStateCurrent bool
}

// needsQuorumCheck returns false for an edit with another copy, which no lack of a quorum refuses, and which has no time
// for the check after an election. The check also settles any doubt about the state of m.
func (s *editSubmission) needsQuorumCheck(now mesh.Time, m *member) bool {
	isStateUnconfirmed := m.state.isTentative || m.describeFault(now) != "" || m.lacksVersion(m.replica.versions.Config())
	return s.request.IsOnlyCopy || s.needsReview(m) || isStateUnconfirmed
}

func (s *editSubmission) propose(now mesh.Time, m *member) {
	if s.answerWithoutProposal(now, m) {
		return
	}
	if err := m.checkFeatureLevel(now, s.edit); err != nil {
		if s.request.IsOnlyCopy {
			s.refuse(now, m.replica, err)
		} else {
			m.replica.sendUnavailable(now, s.requester, formatError(err))
		}
		return
	}
	if s.needsReview(m) {
		m.queueReview(now, s)
		return
	}
	_, err := m.state.config.Apply(s.edit)
	s.proposeOrRefuse(now, m, err)
}

func (s *editSubmission) needsReview(m *member) bool {
	return hazard.NeedsReview(s.edit) || s.edit.IsExpiry() || m.hasUnconfirmedEdit()
}

// answerWithoutProposal replies and returns true if the edit already has an outcome, or if m may not propose it.
func (s *editSubmission) answerWithoutProposal(now mesh.Time, m *member) bool {
	if reply, ok := m.state.findReply(s.edit); ok {
		m.replica.sendReply(now, s.requester, reply)
		return true
	}
	if !s.request.IsOnlyCopy && !s.edit.IsExpiry() && m.state.evictedIDs.mayContain(s.edit.ID) {
		m.replica.sendReply(now, s.requester, newEvictedReply())
		return true
	}
	if !m.isActive() || !m.isLeader() || m.getTerm() != s.request.Term {
		m.replica.sendUnavailable(now, s.requester, reasonNoQuorum)
		return true
	}
	return false
}

// proposeOrRefuse takes the error with which the edit is expected to fail, or nil.
func (s *editSubmission) proposeOrRefuse(now mesh.Time, m *member, err error) {
	r := m.replica
	if err != nil && s.canRefuseUncommitted(err) {
		s.refuse(now, r, err)
		return
	}
	if err := m.proposeEdit(now, s); err != nil {
		r.sendUnavailable(now, s.requester, formatError(err))
	}
}

// canRefuseUncommitted reports whether an invalid edit needs no log entry. If another copy of it may
// still be proposed, and be valid by then, only a committed refusal guarantees that it never applies.
// An enrollment gets no such guarantee: any hub can put it into other edits, whose refusals would fill the log.
func (s *editSubmission) canRefuseUncommitted(err error) bool {
	return s.request.IsOnlyCopy || s.edit.IsEnrollment() || errors.Is(err, config.ErrUnauthorized)
}

// refuse replies that the edit is invalid, once that is known to hold for the latest version.
func (s *editSubmission) refuse(now mesh.Time, r *Replica, err error) {
	if s.isStateCurrent {
		reply := newInvalidReply(err)
		if s.request.IsOnlyCopy {
			reply.Code = wire.ReplyOnlyCopyInvalid
		}
		r.sendReply(now, s.requester, reply)
		return
	}
	s.isStateCurrent = true
	r.requestRead(now, r.requireQuorum(s.requester, s.propose))
}

// proposeEdit appends the edit to the log.
func (m *member) proposeEdit(now mesh.Time, submission *editSubmission) error {
	if err := m.node.Propose(submission.edit.Encode()); err != nil {
		return fmt.Errorf("more than %d bytes of edits are waiting to commit: %w", maxUncommittedBytes, err)
	}
	// A proposal of the current term may still commit, so reviews must see it.
	m.proposals = slices.DeleteFunc(m.proposals, func(entry proposal) bool { return now >= entry.expiry && entry.term != m.getTerm() })
	m.proposals = append(m.proposals, proposal{
		requester: submission.requester, edit: submission.edit, term: m.getTerm(), expiry: now.Add(proposalLifetime),
	})
	return nil
}

// hasLiveQuorum reports whether the leader and the voters that responded within timeout are a majority.
func (m *member) hasLiveQuorum(now mesh.Time, timeout time.Duration) bool {
	return m.isQuorumWithin(now, timeout, &m.voterContactTimes)
}

// hasRecentQuorum reports whether a majority still responds, in round trips that began under maxAge ago.
// Responses that the network delayed keep arriving after a split.
func (m *member) hasRecentQuorum(now mesh.Time, maxAge time.Duration) bool {
	return m.hasLiveQuorum(now, quorumHintTimeout) && m.isQuorumWithin(now, maxAge, &m.voterRoundTripTimes)
}

func (m *member) isQuorumWithin(now mesh.Time, timeout time.Duration, voterTimes *[wire.ReplicaCount]mesh.Time) bool {
	count := 0
	for index, contactTime := range voterTimes {
		if index == m.replica.index || contactTime != 0 && now.Sub(contactTime) < timeout {
			count++
		}
	}
	return count >= wire.ReplicaQuorum
}

// applyEdit applies a committed edit, and answers the requests that proposed it.
func (m *member) applyEdit(now mesh.Time, edit *config.Edit) {
	reply := m.state.applyEdit(edit)
	m.proposals = slices.DeleteFunc(m.proposals, func(entry proposal) bool {
		isAnswered := bytes.Equal(entry.edit.Encode(), edit.Encode())
		if isAnswered {
			m.replica.sendReply(now, entry.requester, reply)
		}
		return isAnswered
	})
}

func (r *Replica) handleLookupRequest(now mesh.Time, from requester, id config.EditID) {
	r.requestRead(now, r.requireQuorum(from, func(now mesh.Time, m *member) {
		reply := wire.ReplicaReply{Code: wire.ReplyNotFound, Version: m.state.config.Version}
		if outcome, ok := m.state.outcomeByID[id]; ok {
			reply = outcome.toReply()
		} else if m.state.evictedIDs.mayContain(id) {
			reply = newEvictedReply()
		}
		r.sendReply(now, from, reply)
	}))
}

// handleHistoryRequest needs no quorum, because committed entries never change.
func (r *Replica) handleHistoryRequest(now mesh.Time, from requester, request *wire.HistoryRequest) {
	if !r.IsProven() {
		r.sendUnavailable(now, from, "the replica is recovering")
		return
	}
	if r.historyBudget.isExhausted(now, from.site) {
		r.sendUnavailable(now, from, "the replicas receive too many requests for the history")
		return
	}
	state := r.member.state
	lastVersion := cmp.Or(request.LastVersion, state.config.Version)
	page, err := state.history.readPage(lastVersion, request.Limit)
	r.historyBudget.chargeBytes(now, from.site, state.history.measureWork(lastVersion, page))
	if err != nil {
		r.sendUnavailable(now, from, formatError(err))
		return
	}
	r.sendReply(now, from, wire.ReplicaReply{Code: wire.ReplyOK, Version: state.config.Version, History: page})
}
