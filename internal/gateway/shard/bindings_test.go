package shard

import (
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
	const routineCount, moveSequence = 10 * maxBindingBatchSize, 1 << 20
	set, core := newRecordingSet(t)
	for sequence := range uint64(routineCount) {
		receiveUpdate(set, bindingTestTime, 1+sequence, mesh.Routine)
	}
	set.StartStep(bindingTestTime)
	receiveUpdate(set, bindingTestTime, moveSequence, mesh.Urgent)
	for set.NextDeadline() <= bindingTestTime {
		set.StartStep(bindingTestTime)
	}
	if index := slices.Index(core.sequences, moveSequence); index != maxBindingBatchSize || len(core.sequences) != routineCount+1 {
		t.Errorf("the move was message %d of %d, expected %d of %d", index, len(core.sequences), maxBindingBatchSize, routineCount+1)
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
