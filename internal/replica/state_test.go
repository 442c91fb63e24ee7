package replica

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestStateStaysWithinItsLimits(t *testing.T) {
	state := newStateMachine(configtest.New(t, 5))
	edit := make([]byte, 1<<10)
	const lastVersion = maxOutcomeCount + 10
	for version := uint64(1); version <= lastVersion; version++ {
		state.appendHistory(wire.HistoryEntry{Version: version, Edit: edit})
		state.appendOutcome(&editOutcome{ID: config.EditID(fmt.Sprint(version)), Version: version})
	}
	if len(state.history) != maxHistoryBytes/len(edit) || len(state.outcomeByID) != maxOutcomeCount || state.outcomeByID["11"] == nil {
		t.Errorf("%d history entries and %d outcomes, expected the newest %d and %d", len(state.history), len(state.outcomeByID), maxHistoryBytes/len(edit), maxOutcomeCount)
	}
	data, err := state.encode()
	if err != nil {
		t.Fatal(err)
	}
	if state, err = decodeState(data); err != nil {
		t.Fatal(err)
	}
	if page := state.readHistoryPage(lastVersion, lastVersion); len(page) != maxHistoryPageBytes/len(edit) || page[0].Version != lastVersion {
		t.Errorf("page has %d entries from version %d, expected %d from %d", len(page), page[0].Version, maxHistoryPageBytes/len(edit), lastVersion)
	}
}

func TestListEditsRequiresContiguousVersions(t *testing.T) {
	state := newStateMachine(nil)
	for _, version := range []byte{2, 3, 7, 8} {
		state.appendHistory(wire.HistoryEntry{Version: uint64(version), Edit: []byte{version}})
	}
	for versions, expected := range map[[2]uint64][]byte{{1, 3}: {2, 3}, {6, 8}: {7, 8}, {4, 8}: nil, {3, 5}: nil, {1, 8}: nil} {
		if edits := slices.Concat(state.listEdits(versions[0], versions[1])...); !slices.Equal(edits, expected) {
			t.Errorf("edits between versions %v are %v, expected %v", versions, edits, expected)
		}
	}
}

func FuzzValidateBootstrap(f *testing.F) {
	checkpoint := &logRecord{identity: identity{raftID: 8, groupID: 8}, hardState: &raftpb.HardState{}}
	valid, err := checkpoint.encodeCheckpoint(&stateSnapshot{config: configtest.New(f, 5), outcomes: []*editOutcome{{ID: "edit"}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, record []byte) {
		if err := validateBootstrap(&wire.Bootstrap{RaftID: 8, Record: record}); err != nil && slices.Equal(record, valid) {
			t.Errorf("valid record: %v", err)
		}
	})
}
