package replication

import (
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Outcome is the result of an edit.
type Outcome uint8

const (
	// OutcomeUnknown means that the edit may or may not apply. Looking it up and retrying it are safe.
	OutcomeUnknown Outcome = iota
	// OutcomeAcknowledged means that three replicas have stored the edit.
	OutcomeAcknowledged
	// OutcomeRefused means that the edit will never apply, unless it is submitted again.
	OutcomeRefused
)

// String returns the name that the API, the CLI and the lab's history use.
func (o Outcome) String() string { return [...]string{"unknown", "acknowledged", "refused"}[o] }

// EditResult is the answer to a submission or a look-up.
type EditResult struct {
	Outcome Outcome
	Version uint64 // the version that an acknowledged edit produced
	Reason  string // why the edit is refused or unknown
}

// HistoryEntry records how one version was produced.
type HistoryEntry = wire.HistoryEntry

// SubmitEdit commits an edit whose ID has never been submitted to any gateway.
// onResult is called once, within 5 s, and possibly before SubmitEdit returns.
func (p *Plane) SubmitEdit(now mesh.Time, edit *config.Edit, onResult func(now mesh.Time, result EditResult)) {
	p.submitEdit(now, edit, true, onResult)
}

// RetryEdit is SubmitEdit for an ID that may have been submitted before. The edit applies at most once.
// Without a quorum its outcome is unknown, because an earlier attempt may have committed.
func (p *Plane) RetryEdit(now mesh.Time, edit *config.Edit, onResult func(now mesh.Time, result EditResult)) {
	p.submitEdit(now, edit, false, onResult)
}

func (p *Plane) submitEdit(now mesh.Time, edit *config.Edit, isFirstAttempt bool, onResult func(now mesh.Time, result EditResult)) {
	submission := &call{query: wire.ReplicaQuery{PrecedesEdit: true}}
	hasNoOtherCopy := func() bool { return isFirstAttempt && len(submission.unanswered) == 0 && !submission.isForwarded }
	submission.selectTarget = func(_ mesh.Time, _ mesh.SiteID, status *wire.ReplicaStatus) mesh.SiteID {
		if slices.ContainsFunc(submission.unanswered, func(request sentRequest) bool { return request.term >= status.Term }) {
			return 0
		}
		return status.Leader
	}
	submission.newRequest = func(requestID uint64, status *wire.ReplicaStatus) wire.ConfigMessage {
		return &wire.EditRequest{RequestID: requestID, Term: status.Term, Edit: edit.Encode(), IsOnlyCopy: hasNoOtherCopy()}
	}
	delay := forwardDelay + wire.EstimateTransferTime(len(edit.Encode()))
	submission.newForwardedRequest = func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) *wire.ForwardedEdit {
		isRemoteFollower := status.Leader != 0 && site != status.Leader && site != p.network.localSite
		// A leader that has answered no query is not receiving the edit either, so its transfer time is not waited for.
		leaderIndex := slices.Index(p.Config().Replicas(), status.Leader)
		isLeaderSilent := leaderIndex >= 0 && submission.statuses[leaderIndex] == nil && !submission.isForwarded
		if age := now.Sub(submission.lastRequestTime); !isRemoteFollower || age < forwardDelay || age < delay && !isLeaderSilent {
			return nil
		}
		return &wire.ForwardedEdit{Leader: status.Leader, Request: wire.EditRequest{Term: status.Term, Edit: edit.Encode()}}
	}
	submission.onReply = func(now mesh.Time, reply *wire.ReplicaReply) {
		result := newEditResult(reply)
		if reply.Code == wire.ReplyUnavailable && hasNoOtherCopy() {
			result.Outcome = OutcomeRefused
		}
		onResult(now, result)
	}
	p.client.startCall(now, submission)
}

func newEditResult(reply *wire.ReplicaReply) EditResult {
	switch reply.Code {
	case wire.ReplyOK:
		return EditResult{Outcome: OutcomeAcknowledged, Version: reply.Version}
	case wire.ReplyInvalid, wire.ReplyOnlyCopyInvalid:
		return EditResult{Outcome: OutcomeRefused, Reason: reply.Reason}
	case wire.ReplyNotFound:
		return EditResult{Reason: fmt.Sprintf("not committed as of version %d; retry the edit to get a final outcome", reply.Version)}
	default:
		return EditResult{Reason: reply.Reason}
	}
}

// LookUpEdit reads the outcome of an edit linearizably. An edit that is not in the log is unknown,
// because a delayed copy may still be proposed. onResult is called as for SubmitEdit.
func (p *Plane) LookUpEdit(now mesh.Time, id config.EditID, onResult func(now mesh.Time, result EditResult)) {
	lookup := &call{
		newRequest: func(requestID uint64, _ *wire.ReplicaStatus) wire.ConfigMessage {
			return &wire.LookupRequest{RequestID: requestID, EditID: []byte(id)}
		},
		onReply: func(now mesh.Time, reply *wire.ReplicaReply) { onResult(now, newEditResult(reply)) },
	}
	p.startRead(now, lookup, func(_ mesh.Time, _ mesh.SiteID, status *wire.ReplicaStatus) bool { return status.Leader != 0 })
}

// FetchHistory reads up to limit entries, from lastVersion (0: the newest) backwards. A page is
// shorter if its entries are large, and empty if nothing older is kept. One proven replica suffices.
// onResult is called as for SubmitEdit.
func (p *Plane) FetchHistory(
	now mesh.Time, lastVersion uint64, limit int, onResult func(now mesh.Time, entries []HistoryEntry, err error),
) {
	fetch := &call{
		newRequest: func(requestID uint64, _ *wire.ReplicaStatus) wire.ConfigMessage {
			return &wire.HistoryRequest{RequestID: requestID, LastVersion: lastVersion, Limit: limit}
		},
		onReply: func(now mesh.Time, reply *wire.ReplicaReply) {
			if reply.Code != wire.ReplyOK {
				onResult(now, nil, errors.New(reply.Reason))
				return
			}
			onResult(now, reply.History, nil)
		},
	}
	p.startRead(now, fetch, func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) bool {
		// A follower may lack the newest entries, so it is asked for them only if no leader answers.
		hasEntries := status.Leader == site || lastVersion != 0 && status.LogVersion >= lastVersion
		return status.Phase == ReplicaVoter && (hasEntries || now.Sub(fetch.startTime) >= readRetryInterval)
	})
}

// startRead runs a call whose request has no effect, on the first replica that isEligible.
func (p *Plane) startRead(now mesh.Time, read *call, isEligible func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) bool) {
	read.selectTarget = func(now mesh.Time, site mesh.SiteID, status *wire.ReplicaStatus) mesh.SiteID {
		if isEligible(now, site, status) && (len(read.unanswered) == 0 || now.Sub(read.lastRequestTime) >= readRetryInterval) {
			return site
		}
		return 0
	}
	p.client.startCall(now, read)
}
