package main

import (
	"log"
	"runtime"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// Without --scale, up and demo start about this many branches, which leaves most of the machine idle.
const (
	branchesPerCore    = 3
	minDefaultBranches = 12
	maxDefaultBranches = 300
)

// clusterFlags are the flags that the up and demo commands share.
type clusterFlags struct {
	scenario *scenarioFlags
	gateways launcher.Options
	settings *settingsFlags
}

func addClusterFlags(command *cobra.Command) *clusterFlags {
	flags := &clusterFlags{scenario: addScenarioFlags(command), settings: addSettingsFlags(command)}
	scaleFlag := command.Flags().Lookup("scale")
	scaleFlag.DefValue, scaleFlag.Usage = "0", scaleFlag.Usage+" (default: sized to this machine)"
	addLauncherFlags(command, &flags.gateways)
	return flags
}

// loadScenario expands a scenario at --scale or, without that flag, at a scale that fits this machine.
func (f *clusterFlags) loadScenario(nameOrPath string) (*scenario.Scenario, error) {
	f.scenario.omitsRandomRoutes = true
	s, err := f.scenario.loadScenario(nameOrPath)
	if err != nil || f.scenario.command.Flags().Changed("scale") {
		return s, err
	}
	branchCount := min(max(branchesPerCore*runtime.GOMAXPROCS(0), minDefaultBranches), maxDefaultBranches)
	f.scenario.scale = min(1, float64(branchCount)/float64(len(s.Topology.Sites)))
	return f.scenario.loadScenario(nameOrPath)
}

func (f *clusterFlags) buildOptions() runner.Options {
	return runner.Options{Gateways: f.settings.completeOptions(f.gateways), Logf: log.New(f.scenario.command.OutOrStdout(), "", 0).Printf}
}
