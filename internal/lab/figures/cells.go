package figures

import (
	"cmp"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

const (
	missingCell = "-"
	// failedCell replaces the figures of a run that was not valid or violated a promise.
	failedCell = "failed"
)

// cellFormatter formats one figure of a non-empty set of runs.
type cellFormatter func(runs []suite.Run) string

// column is a figure and its heading.
type column struct {
	title      string
	formatCell cellFormatter
}

var (
	criticalColumn = newMeanColumn("Avoidable, critical (%)", func(run suite.Run) float64 { return run.FlowSeconds.Critical.AvoidablePercent })
	allFlowsColumn = newMeanColumn("Avoidable, all (%)", func(run suite.Run) float64 { return run.FlowSeconds.All.AvoidablePercent })
	overheadColumn = newMeanColumn("Copies (% of other data)", func(run suite.Run) float64 { return run.Redundancy.OverheadPercent })
	controlColumn  = newMeanColumn("Branch control traffic (kbit/s)", func(run suite.Run) float64 { return run.ControlKbit })
	goodputColumn  = newMeanColumn("Goodput (%)", func(run suite.Run) float64 { return run.GoodputPercent })
)

func newMeanColumn(title string, getFigure func(suite.Run) float64) column {
	return column{title, func(runs []suite.Run) string {
		sum := 0.0
		for _, run := range runs {
			sum += getFigure(run)
		}
		return report.FormatNumber(sum / float64(len(runs)))
	}}
}

// formatWorstRecovery formats the recovery of critical flows in the worst event of any of runs.
func formatWorstRecovery(runs []suite.Run) string {
	worst := slices.MaxFunc(runs, func(a, b suite.Run) int { return cmp.Compare(a.WorstRecoveryMs.P99, b.WorstRecoveryMs.P99) })
	return formatRecovery(worst.WorstRecoveryMs)
}

// formatRecovery adds the number of flows to the p99, because a flow that its copies keep within SLA is no sample.
func formatRecovery(recovery metrics.Recovery) string {
	return fmt.Sprintf("%s (%d)", report.FormatNumber(recovery.P99), recovery.Count)
}

// formatFamily applies formatCell to those of runs that belong to one family or built-in scenario.
func formatFamily(runs []suite.Run, family string, formatCell cellFormatter) string {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run suite.Run) bool { return run.Family != family })
	if len(runs) == 0 {
		return missingCell
	}
	if countFailedRuns(runs) > 0 {
		return failedCell
	}
	return formatCell(runs)
}

func countFailedRuns(runs []suite.Run) (failedCount int) {
	for _, run := range runs {
		if run.Err() != nil {
			failedCount++
		}
	}
	return failedCount
}

// buildComparisonTable has one row for each family of results, which must not be empty, and one column for each variant.
func buildComparisonTable(caption, heading string, results []variantResult, formatCell cellFormatter) table {
	comparison := table{caption: caption, columns: []string{heading}}
	for _, result := range results {
		comparison.columns = append(comparison.columns, result.title)
	}
	for _, family := range results[0].Plan.Families {
		row := []string{formatCode(family)}
		for _, result := range results {
			row = append(row, formatFamily(result.Runs, family, formatCell))
		}
		comparison.rows = append(comparison.rows, row)
	}
	return comparison
}

func formatCode(text string) string { return "`" + text + "`" }
