package suite

import (
	"context"
	"errors"
	"reflect"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/suite/family"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func newSmallOptions() Options {
	return Options{
		Plan:  Plan{Families: []string{"heavy-trunk-loss"}, SeedSet: TuningSeeds, SeedCount: 2, GatewayCount: family.MinGatewayCount},
		Shard: WholePlan, CoreCount: 2, OnProgress: func(Run, int, int) {},
	}
}

func TestShardGivesTheSameFiguresAsTheWholeSuite(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := newSmallOptions()
	whole, err := Execute(t.Context(), options)
	if err != nil || len(whole.Runs) != 2 {
		t.Fatalf("result %+v and error %v, expected 2 runs", whole, err)
	}
	if run := whole.Runs[1]; run.Error != "" || run.FlowSeconds.All.Avoidable == 0 || run.ControlKbit == 0 || run.CostRatio < 1 {
		t.Errorf("run %#v, expected avoidable time, control traffic and a cost ratio", run)
	}
	options.Shard = Shard{Index: 1, Count: 2}
	part, err := Execute(t.Context(), options)
	if err != nil || !reflect.DeepEqual(part.Runs, whole.Runs[1:]) {
		t.Errorf("shard has the runs %#v and error %v, expected %#v", part.Runs, err, whole.Runs[1:])
	}
}

func TestCanceledSuiteKeepsItsFinishedRuns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newSmallOptions()
	options.CoreCount, options.OnProgress = 1, func(Run, int, int) { cancel() }
	result, err := Execute(ctx, options)
	if !errors.Is(err, context.Canceled) || len(result.Runs) != 1 {
		t.Errorf("%d runs and error %v, expected 1 and a cancellation", len(result.Runs), err)
	}
}

func TestBuiltinScenarioIsScaledDownToTheGatewayCount(t *testing.T) {
	for gatewayCount, expected := range map[int]int{300: 310, 5000: 3000} {
		s, err := Plan{Builtin: true, GatewayCount: gatewayCount}.LoadScenario(RunID{Family: "herd", Seed: 4})
		if err != nil {
			t.Fatal(err)
		}
		if len(s.Topology.Sites) != expected || s.Seed != 4 {
			t.Errorf("gateway count %d: %d sites with seed %d, expected %d with seed 4", gatewayCount, len(s.Topology.Sites), s.Seed, expected)
		}
	}
}

// A change of the generator makes every saved result useless as a baseline, so it must not happen by accident.
func TestGeneratorStillWritesTheScenariosOfTheSavedBaseline(t *testing.T) {
	saved, err := Load("testdata/short.json")
	if err != nil {
		t.Fatal(err)
	}
	if expected := len(family.List()) * saved.Plan.SeedCount; len(saved.Runs) != expected {
		t.Errorf("the baseline has %d runs, expected %d", len(saved.Runs), expected)
	}
	for _, run := range saved.Runs {
		s, err := saved.Plan.LoadScenario(run.RunID)
		if err != nil {
			t.Fatal(err)
		}
		if digest := computeDigest(s); digest != run.ScenarioDigest {
			t.Errorf("%v: scenario digest %s, expected %s", run.RunID, digest, run.ScenarioDigest)
		}
	}
}
