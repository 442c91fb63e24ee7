package editplan

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// testLog is an in-memory history that returns pages of at most two entries.
type testLog struct {
	History
	t       rapid.TB
	entries []Entry // newest first
}

// parseTestFile returns a file with baseVersion (0: none) and the policies in a YAML flow list.
func parseTestFile(t rapid.TB, baseVersion uint64, policies string) *File {
	file, err := ParseFile("policies.yaml", fmt.Appendf(nil, "base_version: %d\npolicies: [%s]", baseVersion, policies))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

var testInventory = configtest.NewInventory(5)

func newTestLog(t rapid.TB, policies string) *testLog {
	genesis, err := config.NewGenesis(testInventory, parseTestFile(t, 0, policies).Policies)
	if err != nil {
		t.Fatal(err)
	}
	log := &testLog{t: t}
	log.History = History{Current: genesis, FetchPage: func(lastVersion, _ uint64) ([]Entry, error) {
		page := log.entries[log.Current.Version-lastVersion:]
		return page[:min(len(page), 2)], nil
	}}
	return log
}

func (l *testLog) commitPlan(operator string, plan Plan) {
	edit := &config.Edit{Operator: operator, Source: plan.Source, Operations: plan.Operations}
	next, err := l.Current.ApplyUnverified(edit)
	if err != nil {
		l.t.Fatal(err)
	}
	undo, err := config.DecodeUndo(config.EncodeUndo(l.Current, next))
	if err != nil {
		l.t.Fatal(err)
	}
	l.Current, l.entries = next, slices.Insert(l.entries, 0, Entry{Version: next.Version, Edit: edit, Undo: undo})
}

// commitOtherEdit makes the operator "bob" change the policies.
func (l *testLog) commitOtherEdit(policies string) {
	l.commitPlan("bob", Plan{Operations: config.DiffPolicies(l.Current.Policies, parseTestFile(l.t, 0, policies).set)})
}

func (l *testLog) applyFile(file *File, options ApplyOptions) (Plan, error) {
	plan, err := l.PlanApply(file, options)
	if err == nil {
		l.commitPlan(options.Operator, plan)
	}
	return plan, err
}

func (l *testLog) checkPolicies(expected string) {
	l.t.Helper()
	if difference := config.DiffPolicies(l.Current.Policies, parseTestFile(l.t, 0, expected).set); len(difference) > 0 {
		l.t.Fatalf("policies differ from the expected [%s] by %v", expected, difference)
	}
}

func TestPlanApplyMergesWithLaterEdit(t *testing.T) {
	const a, b, c, x, y = "{name: a},", "{name: b},", "{name: c},", "{name: x},", "{name: y},"
	const urgentA, bulkA, cheapA = "{name: a, priority: 1},", "{name: a, priority: 7},", "{name: a, cost: 1},"
	prune := ApplyOptions{Prune: true}
	for name, testCase := range map[string]struct {
		other, file, expected string
		expectedConflict      string
		expectedRetainedCount int
		hasNoBaseVersion      bool
		options               ApplyOptions
	}{
		"different fields": {
			other: urgentA + b + c, file: cheapA + b + c, expected: "{name: a, priority: 1, cost: 1}," + b + c, expectedRetainedCount: 1,
		},
		"same field": {
			other: urgentA + b + c, file: bulkA, expectedConflict: `priority is "7" in the file, but now "1" (version 2, by bob)`,
		},
		"same field, same value":     {other: urgentA + b + c, file: urgentA, expected: urgentA + b + c},
		"same field, force":          {other: urgentA + b + c, file: bulkA, options: ApplyOptions{Force: true}, expected: bulkA + b + c},
		"prune keeps later creation": {other: a + b + c + x, file: a + c, options: prune, expected: a + c + x},
		"prune of changed policy": {
			other: urgentA + b + c, file: b + c, options: prune, expectedConflict: "would be deleted, but it was changed",
		},
		"later deletion":           {other: b + c, file: a + b + c, expected: b + c, expectedRetainedCount: 1},
		"change of deleted policy": {other: b + c, file: urgentA, expectedConflict: "but it was deleted (version 2, by bob)"},
		"different creations": {
			other: a + b + c + x, file: "{name: x, cost: 1}", expectedConflict: `cost is "1" in the file, but now unset`,
		},
		"both insert":             {other: x + a + b + c, file: a + y + b + c, expected: x + a + y + b + c},
		"reorder after insertion": {other: a + x + b + c, file: c + a + b, expected: c + a + x + b},
		"later reorder":           {other: c + b + a, file: urgentA + b + c, expected: c + b + urgentA, expectedRetainedCount: 1},
		"both reorder":            {other: c + b + a, file: b + a + c, expectedConflict: "were reordered"},
		"no base version": {
			other: urgentA + b + c, file: cheapA, hasNoBaseVersion: true, expectedConflict: `priority is unset in the file, but now "1"`,
		},
		"no base version, disjoint": {other: urgentA + b + c, file: x, hasNoBaseVersion: true, expected: urgentA + b + c + x},
		"base from if-version": {
			other: urgentA + b + c, file: cheapA, hasNoBaseVersion: true, options: ApplyOptions{IfVersion: 2}, expected: cheapA + b + c,
		},
	} {
		t.Run(name, func(t *testing.T) {
			log, file := newTestLog(t, a+b+c), parseTestFile(t, 1, testCase.file)
			log.commitOtherEdit(testCase.other)
			if testCase.hasNoBaseVersion {
				file.BaseVersion = 0
			}
			plan, err := log.applyFile(file, testCase.options)
			if testCase.expectedConflict != "" {
				if !errors.Is(err, config.ErrConflict) || !strings.Contains(err.Error(), testCase.expectedConflict) {
					t.Errorf("error %v, expected conflict %q", err, testCase.expectedConflict)
				}
				return
			}
			if err != nil || len(plan.RetainedOperations) != testCase.expectedRetainedCount {
				t.Fatalf("error %v and retained operations %v, expected %d", err, plan.RetainedOperations, testCase.expectedRetainedCount)
			}
			log.checkPolicies(testCase.expected)
		})
	}
}

func TestFileCanBeChangedAndAppliedRepeatedly(t *testing.T) {
	log, alice := newTestLog(t, "{name: a}, {name: b}"), ApplyOptions{Operator: "alice", Prune: true}
	for _, policies := range []string{
		"{name: b}, {name: x}, {name: a, cost: 1}", "{name: a, cost: 2}, {name: x, cost: 1}", "{name: a}, {name: b}", "{name: a, cost: 3}",
	} {
		if _, err := log.applyFile(parseTestFile(t, 1, policies), alice); err != nil {
			t.Fatal(err)
		}
		log.checkPolicies(policies)
	}
	if _, err := log.applyFile(parseTestFile(t, 1, "{name: a, cost: 4}"), ApplyOptions{Operator: "bob"}); !errors.Is(err, config.ErrConflict) {
		t.Errorf("another operator's file with the same name: error %v, expected a conflict", err)
	}
}

func drawPolicies(t *rapid.T, label string) string {
	var text strings.Builder
	for _, name := range rapid.SliceOfDistinct(rapid.SampledFrom([]string{"a", "b", "c", "default"}), rapid.ID).Draw(t, label) {
		fmt.Fprintf(&text, "{name: %s, %s},", name,
			rapid.SampledFrom([]string{"", "", "cost: 1", "cost: 2", "match: {}", "cost: 1, sla: {loss: 1%}"}).Draw(t, name))
	}
	return text.String()
}

// flattenSet returns a field "NAME" for each policy, and "NAME.FIELD" for each of its fields.
func flattenSet(set *policy.Set) (list []fields.Field) {
	for _, spec := range set.Specs() {
		list = append(list, fields.Field{Path: spec.Name})
		for _, field := range fields.Flatten(spec) {
			list = append(list, fields.Field{Path: spec.Name + "." + field.Path, Value: field.Value})
		}
	}
	return list
}

func TestPlanApplyNeverUndoesLaterEdit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		log := newTestLog(t, drawPolicies(t, "base"))
		base := log.Current.Policies
		log.commitOtherEdit(drawPolicies(t, "other"))
		otherChanges := fields.Diff(flattenSet(base), flattenSet(log.Current.Policies))
		for range 10 {
			_, err := log.applyFile(parseTestFile(t, 1, drawPolicies(t, "file")), ApplyOptions{
				Operator: "alice", Prune: rapid.Bool().Draw(t, "prune"),
			})
			if err != nil && !errors.Is(err, config.ErrConflict) {
				t.Fatal(err)
			}
			result := fields.NewIndex(flattenSet(log.Current.Policies))
			for _, change := range otherChanges {
				if result.Get(change.Path) != change {
					t.Fatalf("the later change %v became %v", change, result.Get(change.Path))
				}
			}
		}
	})
}

func TestRollbackAndExportReproduceEveryVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []string{drawPolicies(t, "genesis")}
		log := newTestLog(t, versions[0])
		for range 5 {
			versions = append(versions, drawPolicies(t, "next"))
			log.commitOtherEdit(versions[len(versions)-1])
		}
		rollbackVersion, exportVersion := rapid.Uint64Range(1, 6).Draw(t, "rollback"), rapid.Uint64Range(1, 6).Draw(t, "export")
		plan, err := log.PlanRollback(rollbackVersion, false)
		if err != nil {
			t.Fatal(err)
		}
		log.commitPlan("alice", plan)
		log.checkPolicies(versions[rollbackVersion-1])

		document, exportErr := log.ExportPolicies(exportVersion, nil)
		content, encodeErr := yamlfile.Encode(document)
		file, parseErr := ParseFile("export.yaml", content)
		if err := errors.Join(exportErr, encodeErr, parseErr); err != nil {
			t.Fatal(err)
		}
		if _, err := log.applyFile(file, ApplyOptions{Force: true, Prune: true}); err != nil {
			t.Fatal(err)
		}
		log.checkPolicies(versions[exportVersion-1])
	})
}

func TestMissingHistoryRefusesInsteadOfOverwriting(t *testing.T) {
	log := newTestLog(t, "{name: a}")
	log.commitOtherEdit("{name: a, cost: 1}")
	log.commitOtherEdit("{name: a, cost: 2}")
	log.entries = log.entries[:1]
	if _, err := log.PlanApply(parseTestFile(t, 1, "{name: a}"), ApplyOptions{}); !errors.Is(err, ErrHistoryUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrHistoryUnavailable)
	}
}

func TestBaseVersionOfAnotherMeshIsIgnored(t *testing.T) {
	log, file := newTestLog(t, "{name: a}"), parseTestFile(t, 2, "{name: a}")
	log.commitOtherEdit("{name: a, cost: 1}")
	file.MeshID = "other"
	if _, err := log.PlanApply(file, ApplyOptions{}); !errors.Is(err, config.ErrConflict) {
		t.Errorf("error %v, expected a conflict", err)
	}
}

func FuzzPlanApply(f *testing.F) {
	f.Add("policies:\n- {name: a, match: {dst_ports: [1-2], src_prefixes: ['::/0']}, " +
		"sla: {loss: 1%}, cost: jitter_ms, labels: {k.x: v}, transports: [private]}")
	f.Fuzz(func(t *testing.T, content string) {
		file, err := ParseFile("policies.yaml", []byte(content))
		if err != nil {
			return
		}
		log := newTestLog(t, "{name: b}, {name: a, match: {dscp: [ef]}, labels: {k: v}}")
		if _, err := log.applyFile(file, ApplyOptions{Force: true, Prune: true}); err != nil ||
			len(config.DiffPolicies(log.Current.Policies, file.set)) > 0 {
			t.Errorf("the policies differ from the applied file, error %v", err)
		}
	})
}

func TestFileAppliesAgainAfterItsEditWasUndone(t *testing.T) {
	const exported, changed = "{name: a}, {name: b}, {name: c}", "{name: x}, {name: b}, {name: a, priority: 1}"
	for _, kind := range []string{"revert", "rollback", "expiry"} {
		log, file, options := newTestLog(t, exported), parseTestFile(t, 1, changed), ApplyOptions{Operator: "alice", Prune: true}
		for range 3 {
			if _, err := log.applyFile(file, options); err != nil {
				t.Fatalf("%s: %v", kind, err)
			}
			log.checkPolicies(changed)
			undo, err := log.PlanRevert(log.Current.Version)
			if kind == "rollback" {
				undo, err = log.PlanRollback(1, false)
			}
			if err != nil {
				t.Fatal(err)
			}
			log.commitPlan("bob", undo)
			if kind == "expiry" {
				log.entries[0].Edit = config.NewExpiry(log.Current.Version - 1)
			}
			log.checkPolicies(exported)
		}
	}
}

func TestPlanThatDependsOnMoreThanItsPreconditionsRequiresItsVersion(t *testing.T) {
	log := newTestLog(t, "{name: a}, {name: b}")
	log.commitOtherEdit("{name: a, priority: 1}, {name: b}")
	for policies, expected := range map[string]bool{
		"{name: a, cost: 1}": false, "{name: a, cost: 1, priority: 1}": true, "{name: b}, {name: a}": true, "{name: x}, {name: a}": true,
	} {
		if plan, err := log.PlanApply(parseTestFile(t, 1, policies), ApplyOptions{}); err != nil || plan.RequiresVersion != expected {
			t.Errorf("%s: RequiresVersion is %t with error %v, expected %t", policies, plan.RequiresVersion, err, expected)
		}
	}
}

func TestUndoOfAnotherEditDoesNotMakeAFileApplyAgain(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		log, options := newTestLog(t, "{name: a}"), ApplyOptions{Operator: "alice"}
		_, applyErr := log.applyFile(parseTestFile(t, 1, "{name: a, cost: 1}"), options)
		log.commitOtherEdit("{name: a, cost: 2}")
		log.commitOtherEdit("{name: a, cost: 3}")
		undo, undoErr := log.PlanRevert(4)
		if isRollback {
			undo, undoErr = log.PlanRollback(3, false)
		}
		log.commitPlan("bob", undo)
		_, err := log.applyFile(parseTestFile(t, 1, "{name: a, cost: 1, priority: 2}"), options)
		if err := errors.Join(applyErr, undoErr, err); err != nil {
			t.Fatal(err)
		}
		log.checkPolicies("{name: a, cost: 2, priority: 2}")
	}
}
