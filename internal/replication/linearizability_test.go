package replication_test

import (
	"flag"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
)

var scheduleCount = flag.Uint64("schedules", 2, "number of seeded fault schedules in TestRandomFaultSchedulesAreLinearizable")

const scheduleDuration = 40 * time.Second

type clientInput struct {
	editID    config.EditID
	ifVersion uint64
	isLookup  bool
	isRetry   bool
}

// faultSchedule runs random client operations and faults on a cluster.
type faultSchedule struct {
	*cluster
	operations   []porcupine.Operation
	unknownEdits []*config.Edit
	backups      map[*node][]*store.Memory
	rolledBack   []*node // replicas that lost data and have not rejoined; at most two
}

func runFaultSchedule(tb testing.TB, seed uint64) *faultSchedule {
	s := &faultSchedule{cluster: newStoppedCluster(tb, configtest.NewInventory(7), seed), backups: map[*node][]*store.Memory{}}
	startNodes(s.nodes...)
	faultRate := 0.05 + 0.4*s.random.Float64()
	for endTime := s.now.Add(scheduleDuration); s.now < endTime; {
		for _, n := range s.drawNodes(2) {
			if n.process != nil {
				s.startOperation(n)
			}
		}
		s.runFor(s.drawDuration(100 * time.Millisecond))
		if s.random.Float64() < faultRate {
			s.injectFault()
		}
		s.runFor(s.drawDuration(300 * time.Millisecond))
	}
	s.runFor(20 * time.Second) // every fault ends within 5 s
	s.checkRecovery()
	return s
}

func selectRandom[T any](s *faultSchedule, values []T) T { return values[s.random.IntN(len(values))] }

func (s *faultSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *faultSchedule) drawNodes(maxCount int) []*node {
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), reflect.Swapper(nodes))
	return nodes[:1+s.random.IntN(maxCount)]
}

func (s *faultSchedule) injectFault() {
	duration, target := s.drawDuration(5*time.Second), selectRandom(s, s.replicas())
	if index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.process != nil && n.plane.IsLeader() }); index >= 0 &&
		s.random.IntN(3) == 0 {
		target = s.nodes[index]
	}
	for _, n := range s.replicas() {
		s.backups[n] = append(s.backups[n], n.disk.Clone())
	}
	selectRandom(s, []func(){
		func() { s.stopNodes(duration, false, target) },
		func() { s.stopNodes(duration/20, false, s.drawNodes(7)...) },
		func() { s.stopNodes(duration/4, true, s.drawNodes(7)...) },
		func() { s.rollBackDisk(duration/4, target, selectRandom(s, s.backups[target])) },
		func() { s.rollBackDisk(duration/20, target, store.NewMemory()) },
		func() {
			if target.process != nil {
				target.pauseFor(duration)
			}
		},
		func() { s.isolateNodes(append(s.drawNodes(3), target)...); s.schedule(duration, s.healNetwork) },
		func() { s.blockOutput(s.drawNodes(6)...); s.schedule(duration, s.healNetwork) },
		func() { setTemporarily(s, duration, &s.lossRate, 0.3, 0) },
		func() { setTemporarily(s, duration, &s.jitter, 400*time.Millisecond, 2*time.Millisecond) },
		func() { setTemporarily(s, duration, &s.diskDelay, 200*time.Millisecond, 2*time.Millisecond) },
		func() { setTemporarily[error](s, duration, &target.diskError, syscall.EIO, nil) },
	})()
}

func setTemporarily[T any](s *faultSchedule, duration time.Duration, setting *T, value, normalValue T) {
	*setting = value
	s.schedule(duration, func() { *setting = normalValue })
}

func (s *faultSchedule) stopNodes(duration time.Duration, isReboot bool, nodes ...*node) {
	killNodes(nodes...)
	for _, n := range nodes {
		if isReboot {
			n.disk.ClearRuntime()
		}
		s.schedule(duration, func() {
			if n.process == nil {
				startNodes(n)
			}
		})
	}
}

func (s *faultSchedule) rollBackDisk(duration time.Duration, target *node, disk *store.Memory) {
	s.rolledBack = slices.DeleteFunc(s.rolledBack, func(n *node) bool {
		marker, _ := n.disk.ReadMarker(replica.LogName)
		return n == target || len(marker) > 0
	})
	if len(s.rolledBack) < 2 {
		s.rolledBack, target.disk = append(s.rolledBack, target), disk.Clone()
		s.stopNodes(duration, true, target)
	}
}

func (s *faultSchedule) startOperation(n *node) {
	edit, submit := s.newEdit(0), n.plane.SubmitEdit
	isLookup, isRetry := false, false
	switch choice := s.random.IntN(8); {
	case choice < 2:
		edit = s.newEdit(n.getVersion() + s.random.Uint64N(2))
	case choice < 3 && len(s.unknownEdits) > 0:
		edit, submit, isRetry = s.unknownEdits[len(s.unknownEdits)-1], n.plane.RetryEdit, true
	case choice == 7: // copies of one edit race
		s.recordOperation(n, edit, clientInput{editID: edit.ID, isRetry: true}, n.plane.RetryEdit)
		submit, isRetry = n.plane.RetryEdit, true
	case choice < 5 && len(s.operations) > 0:
		recent := selectRandom(s, s.operations[max(len(s.operations)-4, 0):])
		edit, isLookup = &config.Edit{ID: recent.Input.(clientInput).editID}, true
		submit = func(now mesh.Time, edit *config.Edit, onResult resultCallback) {
			n.plane.LookUpEdit(now, edit.ID, onResult)
		}
	}
	s.recordOperation(n, edit, clientInput{edit.ID, edit.IfVersion, isLookup, isRetry}, submit)
}

// recordOperation starts an operation. It is unknown, and may take effect at any later time, until it has another result.
func (s *faultSchedule) recordOperation(
	n *node, edit *config.Edit, input clientInput, submit func(mesh.Time, *config.Edit, resultCallback),
) {
	index := len(s.operations)
	s.operations = append(s.operations, porcupine.Operation{
		Input: input, Call: int64(s.now), Output: replication.EditResult{}, Return: math.MaxInt64,
	})
	n.wake(func(now mesh.Time) {
		submit(now, edit, func(now mesh.Time, result replication.EditResult) {
			s.recordResult(edit.ID, result)
			if result.Outcome == unknown && !input.isLookup {
				s.unknownEdits = append(s.unknownEdits, edit)
			} else {
				s.operations[index].Output, s.operations[index].Return = result, int64(now)
			}
		})
	})
}

// isLinearizable checks operations against a sequential log whose state is its version.
// versions, the final history, tells which unknown edits took effect.
func isLinearizable(operations []porcupine.Operation, versions map[config.EditID]uint64) bool {
	var observable []porcupine.Operation
	indexByEdit := map[config.EditID]int{}
	for _, operation := range operations {
		input := operation.Input.(clientInput)
		result, finalVersion := operation.Output.(replication.EditResult), versions[input.editID]
		if result.Outcome != unknown && result.Version != finalVersion {
			return false // lost, or applied after a refusal
		}
		if finalVersion != 0 && !input.isLookup {
			// The attempts of one edit are one operation, from the first call to the first acknowledgement.
			if index, ok := indexByEdit[input.editID]; ok {
				observable[index].Return = min(observable[index].Return, operation.Return)
				continue
			}
			indexByEdit[input.editID] = len(observable)
		}
		if step := newModelStep(input, result, finalVersion); step != nil {
			operation.Input = step
			observable = append(observable, operation)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return uint64(1) },
		Step: func(version, step, _ any) (bool, any) { return step.(modelStep)(version.(uint64)) },
	}, observable)
}

// modelStep reports whether an operation's result is legal at version, and returns the next version.
type modelStep func(version uint64) (bool, uint64)

// newModelStep returns nil for an operation that observed and changed nothing. finalVersion is 0 if the edit never applied.
func newModelStep(input clientInput, result replication.EditResult, finalVersion uint64) modelStep {
	var readVersion uint64
	_, scanError := fmt.Sscanf(result.Reason, "not committed as of version %d", &readVersion)
	switch {
	case scanError == nil:
		return func(version uint64) (bool, uint64) {
			return version == readVersion && (finalVersion == 0 || finalVersion > version), version
		}
	case input.isLookup && result.Outcome == acknowledged:
		return func(version uint64) (bool, uint64) { return finalVersion <= version, version }
	case input.isLookup:
		return nil
	case finalVersion != 0:
		return func(version uint64) (bool, uint64) {
			return finalVersion == version+1 && (input.ifVersion == 0 || input.ifVersion == version), version + 1
		}
	case !input.isRetry && strings.Contains(result.Reason, config.ErrConflict.Error()):
		return func(version uint64) (bool, uint64) { return version != input.ifVersion, version }
	}
	return nil
}

func TestRandomFaultSchedulesAreLinearizable(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := runFaultSchedule(t, seed)
			if !isLinearizable(s.operations, s.branch().fetchVersions()) {
				t.Errorf("history is not linearizable: %+v", s.operations)
			}
			t.Logf("%d operations: %d acknowledged, %d refused, %d unknown",
				len(s.operations), len(s.acknowledged), len(s.refused), len(s.unknownEdits))
		})
	}
}

func TestFaultScheduleIsDeterministic(t *testing.T) {
	const seed = 187 // also a regression test: a lagging replica answers a wiped gateway during an election
	if first, second := runFaultSchedule(t, seed), runFaultSchedule(t, seed); !slices.Equal(first.operations, second.operations) {
		t.Error("two runs of one seed have different histories")
	}
}

func TestLinearizabilityCheckRejectsAnomalies(t *testing.T) {
	newOperation := func(callTime int64, input clientInput, result replication.EditResult) porcupine.Operation {
		return porcupine.Operation{Input: input, Call: callTime, Output: result, Return: callTime + 1}
	}
	versions := map[config.EditID]uint64{"first": 2, "second": 3}
	first := newOperation(10, clientInput{editID: "first"}, replication.EditResult{Outcome: acknowledged, Version: 2})
	if !isLinearizable([]porcupine.Operation{first}, versions) {
		t.Fatal("a single edit is not linearizable")
	}
	for name, anomaly := range map[string]porcupine.Operation{
		"lost edit":       newOperation(20, clientInput{editID: "lost"}, replication.EditResult{Outcome: acknowledged, Version: 3}),
		"refused applied": newOperation(20, clientInput{editID: "second"}, replication.EditResult{Outcome: refused}),
		"reversed order":  newOperation(0, clientInput{editID: "second"}, replication.EditResult{Outcome: acknowledged, Version: 3}),
		"stale condition": newOperation(20, clientInput{editID: "second", ifVersion: 1},
			replication.EditResult{Outcome: acknowledged, Version: 3}),
		"stale look-up": newOperation(20, clientInput{editID: "first", isLookup: true},
			replication.EditResult{Reason: "not committed as of version 1"}),
	} {
		if isLinearizable([]porcupine.Operation{first, anomaly}, versions) {
			t.Errorf("%s: the history is accepted", name)
		}
	}
}
