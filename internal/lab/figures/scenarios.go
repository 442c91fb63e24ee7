package figures

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

var costColumns = []column{
	allFlowsColumn, goodputColumn,
	newMeanColumn("`cost_ratio`", func(run suite.Run) float64 { return run.CostRatio }),
	overheadColumn,
	newMeanColumn("Packets saved", func(run suite.Run) float64 { return float64(run.Redundancy.SavedPacketCount) }),
	newMeanColumn("Metered probes and copies (GB/month)", func(run suite.Run) float64 { return run.Redundancy.MeteredGBPerMonth }),
	{"Still metered after a repair", formatMeteredUse},
	controlColumn,
}

// formatMeteredUse formats the worst repair of any of runs.
func formatMeteredUse(runs []suite.Run) string {
	cell, maxPercent := missingCell, 0.0
	for _, run := range runs {
		for _, use := range run.MeteredUses {
			if use.RemainingPercent >= maxPercent {
				maxPercent = use.RemainingPercent
				cell = fmt.Sprintf("%s%% of %d after %.0f s",
					report.FormatNumber(maxPercent), use.AtRepair.Flows+use.AtRepair.Copies, use.ObservedSeconds)
			}
		}
	}
	return cell
}

func (r *Results) describeScenarios() string {
	plan := r.scenarios[0].Plan
	return fmt.Sprintf("Simulated, version `%s`, up to %d gateways, %s seeds for each scenario: %d.",
		r.version, plan.GatewayCount, plan.SeedSet, plan.SeedCount)
}

func (r *Results) buildScenarioTable(figure string, formatCell cellFormatter) table {
	if len(r.scenarios) == 0 {
		return table{}
	}
	return buildComparisonTable(figure+" "+r.describeScenarios(), "Scenario", r.scenarios, formatCell)
}

func (r *Results) buildAvoidableTable() table {
	return r.buildScenarioTable("Avoidable critical time (%).", criticalColumn.formatCell)
}

func (r *Results) buildRecoveryTable() table {
	return r.buildScenarioTable("Recovery of critical flows in the worst event: p99 in ms (flows that left their SLA).", formatWorstRecovery)
}

func (r *Results) buildCostTable() table {
	if len(r.scenarios) == 0 || r.scenarios[0].name != defaultVariantName {
		return table{}
	}
	costs := table{caption: "Default settings. " + r.describeScenarios(), columns: []string{"Scenario"}}
	for _, next := range costColumns {
		costs.columns = append(costs.columns, next.title)
	}
	for _, name := range r.scenarios[0].Plan.Families {
		row := []string{formatCode(name)}
		for _, next := range costColumns {
			row = append(row, formatFamily(r.scenarios[0].Runs, name, next.formatCell))
		}
		costs.rows = append(costs.rows, row)
	}
	return costs
}
