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
	// keyChangeSettleTime is the time after a replica's key change in which messages under its old key may still arrive.
	keyChangeSettleTime = 3 * time.Second

	reasonNoQuorum = "no quorum: the leader cannot reach a majority of the replicas"
)

// requester is the address of a reply.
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
	if query.PrecedesEdit && r.IsLeader() {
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
		r.checkQuorum(now, r.requireQuorum(from, submission.propose))
	}
}

// editSubmission is an EditRequest that the leader has not yet proposed or refused.
type editSubmission struct {
	request   *wire.EditRequest
	requester requester
	edit      *config.Edit
	// isStateCurrent means that a read that began after the request arrived has completed.
	isStateCurrent bool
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
	if hazard.NeedsReview(s.edit) {
		m.queueReview(now, s)
		return
	}
	next, err := m.state.config.Apply(s.edit)
	s.proposeOrRefuse(now, m, next, err)
}

// answerWithoutProposal replies and returns true if the edit already has an outcome, or if m may not propose it.
func (s *editSubmission) answerWithoutProposal(now mesh.Time, m *member) bool {
	if reply, ok := m.state.findReply(s.edit); ok {
		m.replica.sendReply(now, s.requester, reply)
		return true
	}
	if !m.isActive() || !m.isLeader() || m.getTerm() != s.request.Term {
		m.replica.sendUnavailable(now, s.requester, reasonNoQuorum)
		return true
	}
	return false
}

// proposeOrRefuse takes the expected result of the edit.
func (s *editSubmission) proposeOrRefuse(now mesh.Time, m *member, next *config.Config, err error) {
	r := m.replica
	if err != nil && s.canRefuseUncommitted(err) {
		s.refuse(now, r, err)
		return
	}
	if err := m.proposeEdit(now, s, next); err != nil {
		r.sendUnavailable(now, s.requester, formatError(err))
	}
}

// canRefuseUncommitted reports whether an invalid edit needs no log entry. If another copy of it may
// still be proposed, and be valid by then, only a committed refusal guarantees that it never applies.
func (s *editSubmission) canRefuseUncommitted(err error) bool {
	return s.request.IsOnlyCopy || errors.Is(err, config.ErrUnauthorized)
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

// proposeEdit appends the edit to the log. next is its expected result, or nil if it is expected to be invalid.
func (m *member) proposeEdit(now mesh.Time, submission *editSubmission, next *config.Config) error {
	if next != nil {
		if err := m.checkKeyChange(now, next); err != nil {
			return err
		}
	}
	if err := m.node.Propose(submission.edit.Encode()); err != nil {
		return fmt.Errorf("more than %d bytes of edits are waiting to commit: %w", maxUncommittedBytes, err)
	}
	m.proposals = slices.DeleteFunc(m.proposals, func(entry proposal) bool { return now >= entry.expiry })
	m.proposals = append(m.proposals, proposal{
		requester: submission.requester, edit: submission.edit, term: m.getTerm(), expiry: now.Add(proposalLifetime),
	})
	return nil
}

// checkKeyChange refuses to change a replica's key unless three others can commit without it.
func (m *member) checkKeyChange(now mesh.Time, next *config.Config) error {
	changedIndex := findKeyChange(m.state.config, next)
	if changedIndex < 0 {
		return nil
	}
	remainingCount := m.countLiveVoters(now, contactTimeout, func(index int) bool {
		return index != changedIndex && (m.keyChangeTimes[index] == 0 || now.Sub(m.keyChangeTimes[index]) >= keyChangeSettleTime)
	})
	if remainingCount < wire.ReplicaQuorum {
		return fmt.Errorf("changing the key of replica %s would leave %d voting replicas, expected at least %d",
			next.Site(m.replica.sites[changedIndex]).Name, remainingCount, wire.ReplicaQuorum)
	}
	return nil
}

// countLiveVoters counts the leader and the voters that responded within timeout, if isCounted is true for their replica index.
func (m *member) countLiveVoters(now mesh.Time, timeout time.Duration, isCounted func(index int) bool) int {
	count := 0
	for index, contactTime := range m.voterContactTimes {
		if isCounted(index) && (index == m.replica.index || contactTime != 0 && now.Sub(contactTime) < timeout) {
			count++
		}
	}
	return count
}

func (m *member) hasLiveQuorum(now mesh.Time, timeout time.Duration) bool {
	return m.countLiveVoters(now, timeout, func(int) bool { return true }) >= wire.ReplicaQuorum
}

// findKeyChange returns the index of the replica whose key differs between two consecutive versions, or -1.
func findKeyChange(previous, next *config.Config) int {
	return slices.IndexFunc(next.Replicas(), func(site mesh.SiteID) bool { return previous.Site(site).PublicKey != next.Site(site).PublicKey })
}

// applyEdit applies a committed edit, and answers the requests that proposed it.
func (m *member) applyEdit(now mesh.Time, edit *config.Edit) {
	previous := m.state.config
	reply := m.state.applyEdit(edit)
	if index := findKeyChange(previous, m.state.config); index >= 0 {
		m.keyChangeTimes[index] = now
	}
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
	state := r.member.state
	page, err := state.history.readPage(cmp.Or(request.LastVersion, state.config.Version), request.Limit)
	if err != nil {
		r.sendUnavailable(now, from, formatError(err))
		return
	}
	r.sendReply(now, from, wire.ReplicaReply{Code: wire.ReplyOK, Version: state.config.Version, History: page})
}
