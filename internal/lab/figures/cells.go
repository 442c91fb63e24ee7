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
	overloadColumn = newMeanColumn("Overload (ms)", func(run suite.Run) float64 { return run.OverloadMs })

	failoverColumn = newFailoverColumn("Link failure: recovery p50 / p99 in ms (flows)",
		func(run suite.Run) metrics.Recovery { return run.Failover.All })
	criticalFailoverColumn = newFailoverColumn("The same, critical", func(run suite.Run) metrics.Recovery { return run.Failover.Critical })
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

// newFailoverColumn has the median and the p99 of one class in suite.Run.Failover, from the run in which that p99 is highest.
func newFailoverColumn(title string, getRecovery func(suite.Run) metrics.Recovery) column {
	return column{title, func(runs []suite.Run) string {
		worst := getRecovery(slices.MaxFunc(runs, func(a, b suite.Run) int { return cmp.Compare(getRecovery(a).P99, getRecovery(b).P99) }))
		if worst.Count == 0 {
			return missingCell
		}
		return fmt.Sprintf("%s / %s (%d)", report.FormatNumber(worst.P50), report.FormatNumber(worst.P99), worst.Count)
	}}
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

func formatCode(text string) string { return "`" + text + "`" }
