package shard

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// recordingCore lists the sequence numbers of the updates that it gets, and 0 for a restart.
type recordingCore struct {
	Core
	sequences []uint64
}

func (c *recordingCore) HandleMessage(_, _ mesh.Time, path mesh.Path, message []byte) {
	header, _, _ := wire.ParseGroupMessage(message, path.Site, nil)
	c.sequences = append(c.sequences, header.Sequence)
}

func (c *recordingCore) HandlePeerRestart(mesh.Time, mesh.SiteID) {
	c.sequences = append(c.sequences, 0)
}

const bindingTestTime = mesh.Time(time.Hour)

var bindingTestPath = mesh.Path{Site: 6}

func newRecordingSet(t *testing.T) (*Set, *recordingCore) {
	set, core := newThreadedSet(t), &recordingCore{}
	set.options.Core = core
	return set, core
}

func receiveUpdate(set *Set, now mesh.Time, sequence uint64, urgency mesh.Urgency) {
	var writer wire.GroupWriter
	writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: sequence, AckUrgency: urgency})
	(*dispatcher)(set.GetShard(0)).HandleMessage(now, now, bindingTestPath, writer.Bytes())
}

func TestMoveOvertakesABacklogOfRoutineUpdates(t *testing.T) {
	const routineCount, moveSequence = 10 * maxCoreBatchSize, 1 << 20
	set, core := newRecordingSet(t)
	for sequence := range uint64(routineCount) {
		receiveUpdate(set, bindingTestTime, 1+sequence, mesh.Routine)
	}
	set.StartStep(bindingTestTime)
	receiveUpdate(set, bindingTestTime, moveSequence, mesh.Urgent)
	for set.NextDeadline() <= bindingTestTime {
		set.StartStep(bindingTestTime)
	}
	if index := slices.Index(core.sequences, moveSequence); index != maxCoreBatchSize || len(core.sequences) != routineCount+1 {
		t.Errorf("the move was message %d of %d, expected %d of %d", index, len(core.sequences), maxCoreBatchSize, routineCount+1)
	}
}

func TestNoUpdateOfAnEarlierProcessFollowsItsRestart(t *testing.T) {
	set, core := newRecordingSet(t)
	restartTime := bindingTestTime.Add(time.Millisecond)
	receiveUpdate(set, bindingTestTime, 1, mesh.Routine)
	(*dispatcher)(set.GetShard(0)).HandlePeerRestart(restartTime, bindingTestPath.Site)
	receiveUpdate(set, restartTime, 2, mesh.Routine)
	set.StartStep(restartTime)
	if expected := []uint64{0, 2}; !slices.Equal(core.sequences, expected) {
		t.Errorf("the core got %v, expected %v", core.sequences, expected)
	}
}

// A cold start fills each update with joins. A batch of 4,096 such updates delayed moves and acknowledgements by almost a second.
func TestBatchOfUpdatesIsBoundedByTheirRecords(t *testing.T) {
	const updateCount, joinCount = 1000, 30
	set, core := newRecordingSet(t)
	for sequence := range uint64(updateCount) {
		var writer wire.GroupWriter
		writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: 1 + sequence, AckUrgency: mesh.Routine})
		for index := range uint16(joinCount) {
			endpoint := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index)}), index)
			key := mesh.NewConnectionKey(mesh.DefaultSegment, 6, endpoint, endpoint)
			writer.AppendRecord(&wire.GroupRecord{Kind: wire.RecordJoin, Label: 1, MemberID: 1 + uint64(index), Key: key})
		}
		(*dispatcher)(set.GetShard(0)).HandleMessage(bindingTestTime, bindingTestTime, bindingTestPath, writer.Bytes())
	}
	set.StartStep(bindingTestTime)
	if count := len(core.sequences) * joinCount; count < maxCoreBatchSize/2 || count > 2*maxCoreBatchSize {
		t.Errorf("the batch had %d joins, expected about %d", count, maxCoreBatchSize)
	}
}

func TestRoutineMessagesOfAStepWakeTheirShardOnce(t *testing.T) {
	for urgency, expectedEarlyCount := range map[mesh.Urgency]int{mesh.Routine: 0, mesh.Urgent: 1} {
		set, wakeupCount := newThreadedSet(t), 0
		set.GetShard(0).mailbox.wake = func() { wakeupCount++ }
		for range 100 {
			set.Transport().Send(bindingTestTime, bindingTestPath, urgency, []byte{byte(wire.MessageGroupAck)})
		}
		earlyCount := wakeupCount
		if set.FinishStep(bindingTestTime); earlyCount != expectedEarlyCount || wakeupCount != 1 {
			t.Errorf("urgency %v: %d wake-ups during the step and %d in all, expected %d and 1", urgency, earlyCount, wakeupCount, expectedEarlyCount)
		}
	}
}
