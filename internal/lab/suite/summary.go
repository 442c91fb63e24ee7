package suite

import (
	"errors"
	"fmt"
	"math"
)

// Summary is a result's runs by family, each paired with the same run of a baseline if there is one.
// It omits the runs that have no figures and, with a baseline, those that have none there.
type Summary struct {
	result, baseline *Result
	families         []familyRuns // in the plan's order; none is empty
}

type familyRuns struct {
	name               string
	runs, baselineRuns []*Run
}

// NewSummary groups the runs of result. baseline may be nil. It fails if the two results played different scenarios.
func NewSummary(result, baseline *Result) (*Summary, error) {
	summary := &Summary{result: result, baseline: baseline}
	baselineRuns := map[RunID]*Run{}
	if baseline != nil {
		for _, run := range baseline.listMeasuredRuns() {
			baselineRuns[run.RunID] = run
		}
	}
	groups := map[string]familyRuns{}
	for _, run := range result.listMeasuredRuns() {
		group, other := groups[run.Family], baselineRuns[run.RunID]
		if baseline != nil && other == nil {
			continue
		}
		if other != nil {
			if other.ScenarioDigest != run.ScenarioDigest {
				return nil, fmt.Errorf("%v is a different scenario in the baseline (%d gateways, here %d); measure the baseline again",
					run.RunID, baseline.Plan.GatewayCount, result.Plan.GatewayCount)
			}
			group.baselineRuns = append(group.baselineRuns, other)
		}
		group.name, group.runs = run.Family, append(group.runs, run)
		groups[run.Family] = group
	}
	for _, name := range result.Plan.Families {
		if group, exists := groups[name]; exists {
			summary.families = append(summary.families, group)
		}
	}
	if len(summary.families) > 0 {
		return summary, nil
	}
	if baseline != nil {
		return nil, fmt.Errorf("no run is in both the result (%s seeds) and the baseline (%s seeds)", result.Plan.SeedSet, baseline.Plan.SeedSet)
	}
	return nil, errors.New("the result has no run with figures")
}

func (r *Result) listMeasuredRuns() []*Run {
	var runs []*Run
	for index := range r.Runs {
		if r.Runs[index].Error == "" {
			runs = append(runs, &r.Runs[index])
		}
	}
	return runs
}

// Scores reduces the avoidable time of a set of runs, in percent, over their families.
type Scores struct {
	Critical, All float64 // the geometric means
}

// ComputeScores returns the scores of runs, which must be sorted by family, have figures and not be empty.
func ComputeScores(runs []Run) Scores {
	var families []familyRuns
	for index := range runs {
		if index == 0 || runs[index].Family != runs[index-1].Family {
			families = append(families, familyRuns{name: runs[index].Family})
		}
		group := &families[len(families)-1]
		group.runs = append(group.runs, &runs[index])
	}
	return Scores{
		Critical: estimateFigure(families, getCriticalPercent, computeScore).value,
		All:      estimateFigure(families, getAllPercent, computeScore).value,
	}
}

// runFigure reads one figure of a run.
type runFigure func(*Run) float64

func getCriticalPercent(run *Run) float64 { return run.FlowSeconds.Critical.AvoidablePercent }

func getAllPercent(run *Run) float64 { return run.FlowSeconds.All.AvoidablePercent }

// estimateFigure applies compute to one figure of families.
func estimateFigure(families []familyRuns, getFigure runFigure, compute statistic) estimate {
	observations := make([][]observation, len(families))
	for familyIndex, group := range families {
		for index, run := range group.runs {
			next := observation{current: getFigure(run)}
			if group.baselineRuns != nil {
				next.baseline = getFigure(group.baselineRuns[index])
			}
			observations[familyIndex] = append(observations[familyIndex], next)
		}
	}
	return estimateStatistic(observations, compute)
}

// CheckRegression returns an error if the score of critical flows or of all flows is more than maxRatio times the
// baseline's, or if one family's ratio exceeds the fourth power of maxRatio. s must have a baseline.
func (s *Summary) CheckRegression(maxRatio float64) error {
	var regressions []error
	checkRatios := func(name string, families []familyRuns, limit float64) {
		critical := estimateFigure(families, getCriticalPercent, computeScoreRatio).value
		all := estimateFigure(families, getAllPercent, computeScoreRatio).value
		if max(critical, all) > limit {
			regressions = append(regressions, fmt.Errorf("%s is %.3g times the baseline's for critical flows and %.3g times for all, "+
				"expected at most %.3g", name, critical, all, limit))
		}
	}
	checkRatios("the score", s.families, maxRatio)
	// The score averages about 16 families, so one of them varies 4 times as much in its logarithm.
	for index, group := range s.families {
		checkRatios("the avoidable time of "+group.name, s.families[index:index+1], math.Pow(maxRatio, 4))
	}
	return errors.Join(regressions...)
}
