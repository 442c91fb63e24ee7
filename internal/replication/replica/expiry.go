package replica

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The configuration lists the edits that await confirmation, and the leader proposes the expiry of each when its timeout has
// passed. If a confirmation commits first, the expiry is invalid, and the other way round.
//
// No two clocks are compared. Each replica times an edit from the moment at which it applied it, and the leader commits
// the elapsed times now and then, so that a replica that restarts resumes the count. An expiry is therefore never early.

const (
	// elapsedTimesFormat precedes the CBOR of an elapsedTimes in a log entry. It is no format of an edit.
	elapsedTimesFormat = 0x80
	// progressStepCount is the number of times that an edit's elapsed time is committed. A restart of all replicas loses one step.
	progressStepCount = 60
	// minTimerProposalInterval bounds the disk writes for a short timeout, and is the time after which an expiry is proposed again.
	minTimerProposalInterval = time.Second
)

// elapsedTimes holds a lower bound of the time since each unconfirmed edit committed, by version. It is replaced, never modified.
type elapsedTimes map[uint64]time.Duration

// confirmationTimers is the local clock's view of the unconfirmed edits.
type confirmationTimers struct {
	startTimes       map[uint64]mesh.Time // by version
	lastProposalTime mesh.Time
}

// postponedRevert is the last expiry that the leader did not propose, for lack of a proven quorum after it.
type postponedRevert struct {
	time        mesh.Time
	description string
}

// describe returns "" once the leader has stopped repeating the attempt. The result keeps a status within one packet.
func (p postponedRevert) describe(now mesh.Time) string {
	if now.Sub(p.time) >= 3*minTimerProposalInterval {
		return ""
	}
	return strings.ToValidUTF8(p.description[:min(len(p.description), 2*maxDetailLength)], "")
}

// applyElapsedTimes applies entry if it holds elapsed times.
func (s *stateMachine) applyElapsedTimes(entry *raftpb.Entry) {
	encoded, hasFormat := bytes.CutPrefix(entry.GetData(), []byte{elapsedTimesFormat})
	var committed elapsedTimes
	if entry.GetType() != raftpb.EntryNormal || !hasFormat || cbor.Unmarshal(encoded, &committed) != nil {
		return
	}
	merged := elapsedTimes{}
	for _, edit := range s.config.UnconfirmedEdits() {
		merged[edit.Version] = max(committed[edit.Version], s.elapsedTimes[edit.Version])
	}
	s.elapsedTimes = merged
}

func (r *Replica) advanceConfirmations(now mesh.Time) {
	if !r.IsProven() {
		return
	}
	state, timers := r.member.state, &r.confirmations
	unconfirmed := state.config.UnconfirmedEdits()
	maps.DeleteFunc(timers.startTimes, func(version uint64, _ mesh.Time) bool {
		isListed := slices.ContainsFunc(unconfirmed, func(edit *config.UnconfirmedEdit) bool { return edit.Version == version })
		return !isListed && version <= state.config.Version
	})
	isProposalDue, canRepeat := false, now.Sub(timers.lastProposalTime) >= minTimerProposalInterval
	for _, edit := range unconfirmed {
		startTime := now.Add(-state.elapsedTimes[edit.Version])
		if earlier, isKnown := timers.startTimes[edit.Version]; isKnown {
			startTime = min(startTime, earlier)
		}
		timers.startTimes[edit.Version] = startTime
		step := max(edit.Timeout.Duration()/progressStepCount, minTimerProposalInterval)
		deadline, progressTime := startTime.Add(edit.Timeout.Duration()), startTime.Add(state.elapsedTimes[edit.Version]+step)
		hasJustExpired := timers.lastProposalTime < deadline && deadline <= now
		isProposalDue = isProposalDue || hasJustExpired || canRepeat && now >= min(deadline, progressTime)
	}
	if isProposalDue && r.IsLeader() {
		timers.lastProposalTime = now
		r.requestRead(now, r.proposeExpiries) // as for any edit, the read shows that the group has lost no version
	}
}

// proposeExpiries proposes the expiry of each edit whose timeout has passed, and the elapsed times of the others.
func (r *Replica) proposeExpiries(now mesh.Time, m *member) {
	if m == nil || !m.isLeader() {
		return
	}
	elapsed := elapsedTimes{}
	for _, edit := range m.state.config.UnconfirmedEdits() {
		startTime, isKnown := r.confirmations.startTimes[edit.Version]
		if isKnown && now.Sub(startTime) >= edit.Timeout.Duration() {
			r.options.Logger.Warn("reverting an edit that was not confirmed", "version", edit.Version, "timeout", edit.Timeout)
			submission := &editSubmission{request: &wire.EditRequest{Term: m.getTerm()}, edit: config.NewExpiry(edit.Version)}
			submission.propose(now, m)
		} else if isKnown {
			elapsed[edit.Version] = now.Sub(startTime)
		}
	}
	if encoded, err := cbor.Marshal(elapsed); err == nil && len(elapsed) > 0 {
		m.logRaftError(m.node.Propose(append([]byte{elapsedTimesFormat}, encoded...)))
	}
}
