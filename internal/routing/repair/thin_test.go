package repair

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestThinStreamIsRepairedOnlyForItsOwnLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		rate           units.Rate
		hasOwnLoss     bool
		expectedRepair bool
	}{
		"dense, another path's loss": {minDenseRate, false, true},
		"thin, another path's loss":  {minDenseRate - 1, false, false},
		"thin, its own loss":         {minDenseRate - 1, true, true},
	} {
		f := newFixture(t, wired)
		if f.rate = testCase.rate; testCase.hasOwnLoss {
			f.lostPerTick = 1
		}
		otherPath := f.receiver.path
		otherPath.Site = 1
		f.receiver.HandleDataSample(f.now, otherPath, &mesh.DataSample{StartTime: f.now.Add(-tickInterval), EndTime: f.now, LostCount: 1})
		if f.runFor(time.Second); f.sender.isRepairing() != testCase.expectedRepair {
			t.Errorf("%s: repair %t, expected %t", name, f.sender.isRepairing(), testCase.expectedRepair)
		}
	}
}

func TestSuspicionDefersOnlyTheThinStreamOfAPath(t *testing.T) {
	rates := Rates{0: minDenseCriticalRate - 1, policy.DefaultPriority: minDenseRate}
	deferred, isComplete := listDeferredPriorities(&rates, &wire.RepairGrant{Evidence: wire.EvidenceShared})
	if expected := wire.PrioritySet(0).With(0).With(policy.LowestCriticalPriority); deferred != expected || isComplete {
		t.Errorf("deferred priorities %08b, complete %t; expected %08b and false", deferred, isComplete, expected)
	}
}
