package replica

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestStateStaysWithinItsLimits(t *testing.T) {
	state := newStateMachine(configtest.New(t, 5))
	edit := make([]byte, 1<<10)
	const lastVersion = maxOutcomeCount + 10
	for version := uint64(1); version <= lastVersion; version++ {
		state.history.appendEntry(wire.HistoryEntry{Version: version, Edit: edit})
		state.appendOutcome(&editOutcome{ID: config.EditID(fmt.Sprint(version)), Version: version})
	}
	if len(state.outcomeByID) != maxOutcomeCount || state.outcomeByID["11"] == nil {
		t.Errorf("%d outcomes, expected the newest %d", len(state.outcomeByID), maxOutcomeCount)
	}
	state = decodeTestState(t, encodeTestState(t, state))
	minCount, maxCount := retainedHistoryBytes/len(edit), (retainedHistoryBytes+historyBlockBytes)/len(edit)
	if count := len(readWholeHistory(t, state)); count < minCount || count > maxCount {
		t.Errorf("%d history entries, expected %d to %d", count, minCount, maxCount)
	}
	if page, err := state.history.readPage(lastVersion, lastVersion); len(page) != maxHistoryPageBytes/len(edit) ||
		page[0].Version != lastVersion {
		t.Errorf("page has %d entries and error %v, expected %d from version %d", len(page), err, maxHistoryPageBytes/len(edit), lastVersion)
	}
}

func encodeTestState(t *testing.T, state *stateMachine) []byte {
	t.Helper()
	data, err := state.encode()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func decodeTestState(t *testing.T, data []byte) *stateMachine {
	t.Helper()
	state, err := decodeState(data)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// readWholeHistory returns the entries by ascending version. Its pages do not align with the blocks.
func readWholeHistory(t *testing.T, state *stateMachine) []wire.HistoryEntry {
	t.Helper()
	var entries []wire.HistoryEntry
	for lastVersion := ^uint64(0); ; lastVersion = entries[len(entries)-1].Version - 1 {
		page, err := state.history.readPage(lastVersion, 101)
		if err != nil {
			t.Fatal(err)
		}
		if len(page) == 0 {
			slices.Reverse(entries)
			return entries
		}
		entries = append(entries, page...)
	}
}

// applyLabelEdits commits editCount edits like those of the audit's soak, and returns their expected history entries.
func applyLabelEdits(t *testing.T, state *stateMachine, editCount int) []wire.HistoryEntry {
	t.Helper()
	var entries []wire.HistoryEntry
	for range editCount {
		previous := state.config
		id := fmt.Sprint("edit-", previous.Version)
		edit := configtest.SignEdit(t, previous, config.EditID(id),
			configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "payment", "labels.edit="+id),
			configtest.NewOperation(t, config.ActionSet, config.KindPolicy, fmt.Sprint("filler-", previous.Version%10), "labels.edit="+id))
		if reply := state.applyEdit(edit); reply.Code != wire.ReplyOK {
			t.Fatalf("reply %+v, expected an acknowledgement", reply)
		}
		entries = append(entries, wire.HistoryEntry{
			Version: state.config.Version, Edit: edit.Encode(), Undo: config.EncodeUndo(previous, state.config),
		})
	}
	return entries
}

func measureLiveHeap() int {
	runtime.GC() // Two cycles empty every sync.Pool.
	return int(heaptest.MeasureLiveSize())
}

func TestEditAddsLittleToDiskAndMemory(t *testing.T) {
	const editCount, maxDiskBytesPerEdit, maxHeapBytesPerEdit = 1500, 220, 400
	state := newStateMachine(configtest.New(t, 5))
	applyLabelEdits(t, state, 10)
	initialDiskSize, initialHeapSize := len(encodeTestState(t, state)), measureLiveHeap()
	applyLabelEdits(t, state, editCount)
	heapBytesPerEdit := (measureLiveHeap() - initialHeapSize) / editCount
	diskBytesPerEdit := (len(encodeTestState(t, state)) - initialDiskSize) / editCount
	t.Logf("an edit adds %d bytes on disk and %d in memory", diskBytesPerEdit, heapBytesPerEdit)
	if diskBytesPerEdit > maxDiskBytesPerEdit || heapBytesPerEdit > maxHeapBytesPerEdit {
		t.Errorf("expected at most %d bytes on disk and %d in memory", maxDiskBytesPerEdit, maxHeapBytesPerEdit)
	}
}

func TestHistoryAndOutcomesSurviveBothStateFormats(t *testing.T) {
	state := newStateMachine(configtest.New(t, 5))
	expectedEntries := applyLabelEdits(t, state, 300)
	firstFormat, err := cbor.Marshal(map[int]any{1: state.config.EncodeSnapshot(), 2: expectedEntries, 3: state.outcomes, 4: false})
	if err != nil {
		t.Fatal(err)
	}
	for format, data := range map[int][]byte{1: firstFormat, stateFormat: encodeTestState(t, state)} {
		decoded := decodeTestState(t, data)
		if entries := readWholeHistory(t, decoded); len(decoded.history.blocks) < 2 || !reflect.DeepEqual(entries, expectedEntries) {
			t.Errorf("format %d: %d entries in %d blocks, expected the %d committed ones in several",
				format, len(entries), len(decoded.history.blocks), len(expectedEntries))
		}
		if !reflect.DeepEqual(decoded.outcomeByID, state.outcomeByID) {
			t.Errorf("format %d: %d outcomes differ from the %d committed ones", format, len(decoded.outcomeByID), len(state.outcomeByID))
		}
	}
}

func TestListEditsRequiresContiguousVersions(t *testing.T) {
	state := newStateMachine(nil)
	for _, version := range []byte{2, 3, 7, 8} {
		state.history.appendEntry(wire.HistoryEntry{Version: uint64(version), Edit: []byte{version}})
	}
	for versions, expected := range map[[2]uint64][]byte{{1, 3}: {2, 3}, {6, 8}: {7, 8}, {4, 8}: nil, {3, 5}: nil, {1, 8}: nil} {
		if edits := slices.Concat(state.history.listEdits(versions[0], versions[1])...); !slices.Equal(edits, expected) {
			t.Errorf("edits between versions %v are %v, expected %v", versions, edits, expected)
		}
	}
}

func FuzzResolveBootstrap(f *testing.F) {
	checkpoint := &logRecord{identity: identity{raftID: 8, groupID: 8}, hardState: &raftpb.HardState{}}
	valid, err := checkpoint.encodeCheckpoint(&stateSnapshot{config: configtest.New(f, 5), outcomes: []*editOutcome{{ID: "edit"}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Fuzz(func(t *testing.T, record []byte) {
		if _, err := new(storedLog).resolveBootstrap(&wire.Bootstrap{RaftID: 8, Record: record}); err != nil && slices.Equal(record, valid) {
			t.Errorf("valid record: %v", err)
		}
	})
}
