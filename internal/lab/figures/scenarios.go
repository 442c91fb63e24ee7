package figures

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/lab/suite"
)

// mainScenario is the built-in scenario in which the variants are compared. The others run only with the default settings.
const mainScenario = "main-job"

// ListScenarioNames returns the built-in scenarios that the documentation publishes.
func ListScenarioNames() []string {
	return []string{
		mainScenario, "main-job-busy", "veltora", "noisy-lines", "uplink-failure", "lossy-uplink", "carrier-outage", "cellular-rush",
		"herd", "excess-demand", "datacenter-restart", "futile-search",
	}
}

var scenarioColumns = []column{
	allFlowsColumn, criticalColumn, failoverColumn, overloadColumn, goodputColumn, overheadColumn,
	newMeanColumn("Metered probes and copies (GB/month)", func(run suite.Run) float64 { return run.Redundancy.MeteredGBPerMonth }),
	controlColumn,
}

func (r *Results) buildScenarioTable() table {
	if len(r.scenarios) == 0 || r.scenarios[0].name != defaultVariantName {
		return table{}
	}
	plan := r.scenarios[0].Plan
	scenarios := table{columns: []string{"Scenario"}, caption: fmt.Sprintf(
		"Default settings. Simulated, version `%s`, up to %d gateways, %s seeds for each scenario: %d.",
		r.version, plan.GatewayCount, plan.SeedSet, plan.SeedCount)}
	for _, next := range scenarioColumns {
		scenarios.columns = append(scenarios.columns, next.title)
	}
	for _, name := range plan.Families {
		row := []string{formatCode(name)}
		for _, next := range scenarioColumns {
			row = append(row, formatFamily(r.scenarios[0].Runs, name, next.formatCell))
		}
		scenarios.rows = append(scenarios.rows, row)
	}
	return scenarios
}
