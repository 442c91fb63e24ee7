package suite

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// newResult returns a result whose families a, b and so on have the given avoidable percentages, one for each seed.
func newResult(percentsByFamily ...[]float64) *Result {
	result := &Result{FormatVersion: formatVersion, Plan: Plan{SeedSet: TuningSeeds, SeedCount: len(percentsByFamily[0])}}
	for familyIndex, percents := range percentsByFamily {
		name := string(rune('a' + familyIndex))
		result.Plan.Families = append(result.Plan.Families, name)
		for index, percent := range percents {
			run := Run{RunID: RunID{Family: name, Seed: uint64(2*index + 2)}}
			run.FlowSeconds.Critical.AvoidablePercent = percent
			result.Runs = append(result.Runs, run)
		}
	}
	return result
}

func mustSummarize(t *testing.T, result, baseline *Result) *Summary {
	t.Helper()
	summary, err := NewSummary(result, baseline)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func assertError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error %v, expected %q", err, expectedText)
	}
}

func TestScoreIsTheGeometricMeanOfFlooredFamilyMeans(t *testing.T) {
	families := mustSummarize(t, newResult([]float64{0, 0.002}, []float64{1, 3}), nil).families
	if score := estimateFigure(families, getCriticalPercent, computeScore); math.Abs(score.value-0.1) > 1e-12 || score.hasInterval {
		t.Errorf("score %+v, expected 0.1 with no interval", score)
	}
	if mean := estimateFigure(families, getCriticalPercent, computeArithmeticMean); math.Abs(mean.value-1.0005) > 1e-12 {
		t.Errorf("mean %v, expected 1.0005", mean.value)
	}
}

func TestComparisonIsPairedBySeed(t *testing.T) {
	summary := mustSummarize(t, newResult([]float64{0.1, 1, 10, 50}), newResult([]float64{0.2, 2, 20, 100, 7}))
	if ratio := estimateFigure(summary.families, getCriticalPercent, computeScoreRatio).String(); ratio != "0.5 [0.5, 0.5]" {
		t.Errorf("ratio %s, expected exactly 0.5 although the seeds differ widely", ratio)
	}
}

func TestIntervalCoversTheTrueMean(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const trialCount = 200
	coveredCount := 0
	for range trialCount {
		observations := make([]observation, 16)
		for index := range observations {
			observations[index].current = 1 + 0.3*random.NormFloat64()
		}
		if mean := estimateStatistic([][]observation{observations}, computeArithmeticMean); mean.low <= 1 && 1 <= mean.high {
			coveredCount++
		}
	}
	if coveredCount < 178 || coveredCount > 197 {
		t.Errorf("%d of %d intervals cover the mean, expected about 95%%", coveredCount, trialCount)
	}
}

func TestCheckRegression(t *testing.T) {
	const familyCount = 16
	newUniformResult := func(firstPercent, otherPercent float64) *Result {
		percents := [][]float64{{firstPercent}}
		for range familyCount - 1 {
			percents = append(percents, []float64{otherPercent})
		}
		return newResult(percents...)
	}
	check := func(result *Result) error {
		return mustSummarize(t, result, newUniformResult(1, 1)).CheckRegression(1.2)
	}
	if err := check(newUniformResult(2, 1.1)); err != nil {
		t.Error(err)
	}
	assertError(t, check(newUniformResult(1.3, 1.3)), "the score is 1.3 times")
	assertError(t, check(newUniformResult(2.1, 0.5)), "the avoidable time of a is 2.1 times")
}

func TestComparisonRefusesOtherScenarios(t *testing.T) {
	baseline := newResult([]float64{1})
	baseline.Runs[0].ScenarioDigest = "other"
	_, err := NewSummary(newResult([]float64{1}), baseline)
	assertError(t, err, "a seed 2 is a different scenario in the baseline")
	baseline.Runs[0].Seed = 1
	_, err = NewSummary(newResult([]float64{1}), baseline)
	assertError(t, err, "no run is in both")
}

func TestTableMarksFailedAndMissingRuns(t *testing.T) {
	result := newResult([]float64{1, 2, 99})
	result.Runs[0].Violations, result.Runs[2].Error = map[string]int{"dwell": 7}, "panic"
	var output strings.Builder
	if err := mustSummarize(t, result, nil).WriteTable(&output); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"a 2 1.5 0 7 0 -", "INCOMPLETE: the table has 2 of 3", "NOT VALID"} {
		if !strings.Contains(strings.Join(strings.Fields(output.String()), " "), expected) {
			t.Errorf("table lacks %q:\n%s", expected, &output)
		}
	}
	assertError(t, result.Err(), "2 of 3 runs did not pass:\na seed 2: promise violations: [dwell:7]\na seed 6: panic")
}

func TestShardsPartitionThePlan(t *testing.T) {
	for seedSet, expectedParity := range map[SeedSet]uint64{TuningSeeds: 0, ReportingSeeds: 1} {
		plan := Plan{Families: []string{"a", "b", "c"}, SeedSet: seedSet, SeedCount: 5}
		counts := map[RunID]int{}
		for index := range 4 {
			for _, id := range plan.listRuns(Shard{Index: index, Count: 4}) {
				counts[id]++
			}
		}
		for _, id := range plan.listRuns(WholePlan) {
			if counts[id] != 1 || id.Seed%2 != expectedParity {
				t.Errorf("%s: %v is in %d shards, expected 1 and a seed with parity %d", seedSet, id, counts[id], expectedParity)
			}
		}
		if len(counts) != 15 {
			t.Errorf("%s: %d runs, expected 15", seedSet, len(counts))
		}
	}
}

func TestLoadMergesOnlyDifferentShardsOfOneSuite(t *testing.T) {
	whole := newResult([]float64{1, 2}, []float64{3, 4})
	whole.Subject.DataPlane = history.DataPlaneModel
	savePart := func(strategy string, runs ...Run) string {
		part, path := *whole, filepath.Join(t.TempDir(), "part.json")
		part.Runs, part.Subject.Strategy = runs, strategy
		if err := part.Save(path); err != nil {
			t.Fatal(err)
		}
		return path
	}
	first, second := savePart("", whole.Runs[1], whole.Runs[3]), savePart("", whole.Runs[0], whole.Runs[2])
	if merged, err := Load(first, second); err != nil || !reflect.DeepEqual(merged, whole) {
		t.Errorf("merged result %+v with error %v, expected %+v", merged, err, whole)
	}
	_, err := Load(first, first)
	assertError(t, err, "a seed 4 is also in")
	_, err = Load(first, savePart("tuned", whole.Runs[0]))
	assertError(t, err, "strategy tuned")
}

func TestHistogramP99NeedsOneHundredSamples(t *testing.T) {
	histogram := Histogram{}
	for index := range 99 {
		histogram.addSamples([]float64{12.4 * float64(index+1)})
	}
	if _, hasEnoughSamples := histogram.findP99(); hasEnoughSamples {
		t.Error("99 samples gave a percentile")
	}
	histogram.addSamples([]float64{50_000})
	if p99, hasEnoughSamples := histogram.findP99(); p99 != 1300 || !hasEnoughSamples {
		t.Errorf("p99 %d (%t), expected 1227.6 rounded up to 1300", p99, hasEnoughSamples)
	}
}

func FuzzShardUnmarshalText(f *testing.F) {
	for _, text := range []string{"0/1", " 3 / 4", "4/4", "-1/2", "1", "0/0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var shard Shard
		if shard.UnmarshalText([]byte(text)) == nil && (shard.Index < 0 || shard.Index >= shard.Count) {
			t.Errorf("%q gave the invalid shard %+v", text, shard)
		}
	})
}
