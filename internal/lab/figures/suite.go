package figures

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

var suiteColumns = []column{
	goodputColumn, overheadColumn,
	newMeanColumn("Metered data (MB a run)", func(run suite.Run) float64 { return 1000 * run.MeteredDataGB }),
	controlColumn,
}

// pairSuiteRuns returns the suite's results with only the runs that passed in every variant, or nil if there is no such run.
func (r *Results) pairSuiteRuns() []variantResult {
	passCounts := map[string]int{} // by scenario digest
	for _, result := range r.suite {
		for _, run := range result.Runs {
			if run.Err() == nil {
				passCounts[run.ScenarioDigest]++
			}
		}
	}
	var results []variantResult
	for _, result := range r.suite {
		paired := *result.Result
		paired.Runs = slices.DeleteFunc(slices.Clone(paired.Runs), func(run suite.Run) bool {
			return passCounts[run.ScenarioDigest] < len(r.suite)
		})
		if len(paired.Runs) == 0 {
			return nil
		}
		results = append(results, variantResult{result.variant, &paired})
	}
	return results
}

func (r *Results) describeSuite(paired variantResult) string {
	plan := paired.Plan
	return fmt.Sprintf("Simulated, version `%s`, %d gateways, %s seeds: the %d of %d planned runs that passed in every variant.",
		r.version, plan.GatewayCount, plan.SeedSet, len(paired.Runs), len(plan.Families)*plan.SeedCount)
}

func (r *Results) buildSuiteTable() table {
	summary := table{columns: []string{"Variant", "Score, all (%)", "Score, critical (%)", "Failed runs"}}
	for _, next := range suiteColumns {
		summary.columns = append(summary.columns, next.title)
	}
	for index, result := range r.pairSuiteRuns() {
		scores := suite.ComputeScores(result.Runs)
		allRuns := r.suite[index].Runs
		row := []string{
			result.title, report.FormatNumber(scores.All), report.FormatNumber(scores.Critical),
			fmt.Sprintf("%d of %d", countFailedRuns(allRuns), len(allRuns)),
		}
		for _, next := range suiteColumns {
			row = append(row, next.formatCell(result.Runs))
		}
		summary.caption, summary.rows = r.describeSuite(result), append(summary.rows, row)
	}
	return summary
}

func (r *Results) buildFamilyTable() table {
	results := r.pairSuiteRuns()
	if len(results) == 0 {
		return table{}
	}
	families := table{caption: "Avoidable time (%), all flows / critical flows. " + r.describeSuite(results[0]), columns: []string{"Family"}}
	for _, result := range results {
		families.columns = append(families.columns, result.title)
	}
	for _, family := range results[0].Plan.Families {
		row := []string{formatCode(family)}
		for _, result := range results {
			row = append(row, formatFamily(result.Runs, family, func(runs []suite.Run) string {
				return allFlowsColumn.formatCell(runs) + " / " + criticalColumn.formatCell(runs)
			}))
		}
		families.rows = append(families.rows, row)
	}
	return families
}
