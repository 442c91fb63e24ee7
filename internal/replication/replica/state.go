package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// These limits and those of the history keep a Raft snapshot within one reliable message.
	// Beyond either, the oldest outcomes are dropped.
	maxOutcomeCount = 100_000
	maxOutcomeBytes = 16 << 20

	// stateFormat is the byte that precedes an encodedState. Format 1 has no such byte and no HistoryBlocks.
	stateFormat = 2
)

// editOutcome is the final result of a committed edit.
type editOutcome struct {
	ID            config.EditID `cbor:"1,keyasint"`
	ContentDigest config.Digest `cbor:"2,keyasint"`
	Version       uint64        `cbor:"3,keyasint,omitzero"` // 0 if the edit was invalid where it landed
	Reason        string        `cbor:"4,keyasint,omitzero"`
}

func (o *editOutcome) size() int { return len(o.ID) + len(o.ContentDigest) + len(o.Reason) }

// stateSnapshot is the replicated state. Elements are never modified, so a copy of the struct is a consistent snapshot.
type stateSnapshot struct {
	config       *config.Config
	history      history
	outcomes     []*editOutcome // in commit order
	evictedIDs   idFilter
	elapsedTimes elapsedTimes
	// isTentative means that the state includes entries that a re-formed group adopted, and that
	// may be on fewer than three disks. Nothing is signed or answered until the next entry commits.
	isTentative bool
}

type encodedState struct {
	Config        []byte              `cbor:"1,keyasint"`
	RecentHistory []wire.HistoryEntry `cbor:"2,keyasint"`
	Outcomes      []*editOutcome      `cbor:"3,keyasint"`
	IsTentative   bool                `cbor:"4,keyasint"`
	HistoryBlocks []historyBlock      `cbor:"5,keyasint"`
	ElapsedTimes  elapsedTimes        `cbor:"6,keyasint,omitempty"`
	EvictedIDs    idFilter            `cbor:"7,keyasint,omitempty"`
}

func (s *stateSnapshot) encode() ([]byte, error) {
	buffer := bytes.NewBuffer([]byte{stateFormat})
	err := cbor.MarshalToBuffer(encodedState{
		Config: s.config.EncodeSnapshot(), HistoryBlocks: s.history.blocks, RecentHistory: s.history.recent,
		Outcomes: s.outcomes, IsTentative: s.isTentative, ElapsedTimes: s.elapsedTimes, EvictedIDs: s.evictedIDs,
	}, buffer)
	return buffer.Bytes(), err
}

// stateMachine applies committed edits deterministically.
type stateMachine struct {
	stateSnapshot
	outcomeByID  map[config.EditID]*editOutcome
	outcomeBytes int
}

func newStateMachine(initial *config.Config) *stateMachine {
	return &stateMachine{stateSnapshot: stateSnapshot{config: initial}, outcomeByID: map[config.EditID]*editOutcome{}}
}

func decodeState(data []byte) (*stateMachine, error) {
	var encoded encodedState
	if err := cbor.Unmarshal(bytes.TrimPrefix(data, []byte{stateFormat}), &encoded); err != nil {
		return nil, fmt.Errorf("decode replica state: %w", err)
	}
	if slices.Contains(encoded.Outcomes, nil) {
		return nil, errors.New("decode replica state: null edit outcome")
	}
	initial, err := config.DecodeSnapshot(encoded.Config)
	if err != nil {
		return nil, fmt.Errorf("decode replica state: %w", err)
	}
	state := newStateMachine(initial)
	state.isTentative, state.elapsedTimes, state.evictedIDs = encoded.IsTentative, encoded.ElapsedTimes, encoded.EvictedIDs
	state.history = newHistory(encoded.HistoryBlocks, encoded.RecentHistory)
	for _, outcome := range encoded.Outcomes {
		state.appendOutcome(outcome)
	}
	return state, nil
}

func (s *stateMachine) clone() *stateMachine {
	clone := *s
	clone.history = newHistory(s.history.blocks, s.history.recent)
	clone.outcomes, clone.outcomeByID = slices.Clip(s.outcomes), maps.Clone(s.outcomeByID)
	return &clone
}

// applyEdit applies a committed edit, unless its ID already has an outcome, and returns the reply to its submitter.
func (s *stateMachine) applyEdit(edit *config.Edit) wire.ReplicaReply {
	if reply, ok := s.findReply(edit); ok {
		return reply
	}
	next, err := s.config.Apply(edit)
	if errors.Is(err, config.ErrUnauthorized) {
		return newInvalidReply(err) // not recorded: only an operator may use up an ID
	}
	outcome := &editOutcome{ID: edit.ID, ContentDigest: edit.ContentDigest()}
	if err != nil {
		outcome.Reason = newInvalidReply(err).Reason
	} else {
		s.history.appendEntry(wire.HistoryEntry{Version: next.Version, Edit: edit.Encode(), Undo: config.EncodeUndo(s.config, next)})
		s.config, outcome.Version = next, next.Version
	}
	s.appendOutcome(outcome)
	return outcome.toReply()
}

// findReply returns the reply for edit if its ID has an outcome.
func (s *stateMachine) findReply(edit *config.Edit) (wire.ReplicaReply, bool) {
	outcome, ok := s.outcomeByID[edit.ID]
	switch {
	case !ok:
		return wire.ReplicaReply{}, false
	case outcome.ContentDigest != edit.ContentDigest():
		return newInvalidReply(fmt.Errorf("edit ID %q belongs to an earlier edit with other contents", edit.ID)), true
	}
	return outcome.toReply(), true
}

func (o *editOutcome) toReply() wire.ReplicaReply {
	if o.Version == 0 {
		return wire.ReplicaReply{Code: wire.ReplyInvalid, Reason: o.Reason}
	}
	return wire.ReplicaReply{Code: wire.ReplyOK, Version: o.Version}
}

func newInvalidReply(err error) wire.ReplicaReply {
	return wire.ReplicaReply{Code: wire.ReplyInvalid, Reason: formatError(err)}
}

// formatError returns the text of err as valid UTF-8, which a CBOR decoder requires.
func formatError(err error) string { return strings.ToValidUTF8(err.Error(), "\uFFFD") }

func (s *stateMachine) appendOutcome(outcome *editOutcome) {
	s.outcomes, s.outcomeByID[outcome.ID] = append(s.outcomes, outcome), outcome
	s.outcomeBytes += outcome.size()
	for s.outcomeBytes > maxOutcomeBytes || len(s.outcomes) > maxOutcomeCount {
		s.outcomeBytes -= s.outcomes[0].size()
		delete(s.outcomeByID, s.outcomes[0].ID)
		s.evictedIDs, s.outcomes = s.evictedIDs.withID(s.outcomes[0].ID), s.outcomes[1:]
	}
}
