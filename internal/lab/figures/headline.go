package figures

import (
	"cmp"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

// headlineFigures are the README's figures from mainScenario.
var headlineFigures = []column{
	{"Main job: avoidable time, all flows (%)", allFlowsColumn.formatCell},
	{"Main job: avoidable time, critical flows (%)", criticalColumn.formatCell},
	{"Its busiest trunk fails: recovery of all flows, p50 / p99 in ms (flows affected)", failoverColumn.formatCell},
	{"The same, critical flows", criticalFailoverColumn.formatCell},
	{"Main job: copies (% of other data)", overheadColumn.formatCell},
	{"Main job: control traffic of a branch (kbit/s)", controlColumn.formatCell},
}

func (r *Results) buildHeadlineTable() table {
	headline := table{caption: fmt.Sprintf("Simulated with version `%s`, unless a row says otherwise.", r.version), columns: []string{""}}
	for _, next := range headlineVariants {
		headline.columns = append(headline.columns, next.title)
	}
	if len(r.scenarios) > 0 {
		plan := r.scenarios[0].Plan
		headline.caption += fmt.Sprintf(" The main job has %d gateways; seeds: %d.", plan.GatewayCount, plan.SeedCount)
		for _, figure := range headlineFigures {
			headline.addVariantRow(figure.title, formatVariants(r.scenarios, func(runs []suite.Run) string {
				return formatFamily(runs, mainScenario, figure.formatCell)
			}))
		}
	}
	if paired := r.pairSuiteRuns(); len(paired) > 0 {
		label := fmt.Sprintf("Suite, %d networks of %d gateways: avoidable time, all flows (%%)", len(paired[0].Runs), paired[0].Plan.GatewayCount)
		headline.addVariantRow(label, formatVariants(paired, func(runs []suite.Run) string {
			return report.FormatNumber(suite.ComputeScores(runs).All)
		}))
		headline.addVariantRow("The same, critical flows", formatVariants(paired, func(runs []suite.Run) string {
			return report.FormatNumber(suite.ComputeScores(runs).Critical)
		}))
	}
	headline.addReportRow("Real processes", "avoidable critical time (%)", r.listReports(false), getCriticalPercent)
	headline.addReportRow("Real packets", "critical packets lost (%)", r.listReports(true), getCriticalLoss)
	return headline
}

// formatVariants returns one cell for each of results, by variant name.
func formatVariants(results []variantResult, formatCell cellFormatter) map[string]string {
	cells := map[string]string{}
	for _, result := range results {
		cells[result.name] = formatCell(result.Runs)
	}
	return cells
}

// addVariantRow adds a row with the cell of each of headlineVariants. The keys of cells are variant names.
func (t *table) addVariantRow(label string, cells map[string]string) {
	row := []string{label}
	for _, next := range headlineVariants {
		row = append(row, cmp.Or(cells[next.name], missingCell))
	}
	t.rows = append(t.rows, row)
}

// addReportRow adds each variant's worst figure in the scenario of the first of the largest reports.
func (t *table) addReportRow(level, figure string, reports []variantReport, getFigure func(*report.Report) float64) {
	if len(reports) == 0 {
		return
	}
	largest := slices.MaxFunc(reports, func(a, b variantReport) int { return a.GatewayCount - b.GatewayCount })
	cells, worstFigures, hasFailed := map[string]string{}, map[string]float64{}, map[string]bool{}
	for _, next := range reports {
		if next.Scenario != largest.Scenario || next.GatewayCount != largest.GatewayCount || hasFailed[next.name] {
			continue
		}
		worstFigures[next.name] = max(worstFigures[next.name], getFigure(next.Report))
		cells[next.name] = report.FormatNumber(worstFigures[next.name])
		if !next.Passed() {
			cells[next.name], hasFailed[next.name] = describeFailure(next.Report), true
		}
	}
	t.addVariantRow(fmt.Sprintf("%s, %d gateways, `%s`: %s", level, largest.GatewayCount, largest.Scenario, figure), cells)
}
