package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// runFlags are the flags of the run command.
type runFlags struct {
	scenario        *scenarioFlags
	outputDirectory string
	settings        *settingsFlags
	dataPlane       history.DataPlane
	simulate        bool
	simulation      *simulationFlags
	process         *processFlags
	profiles        *profileFlags
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO --output DIR",
		Short: "Play a scenario, check the promises and write the report",
		Long: `Play a scenario, check the promises and write DIR/report.json, DIR/report.html and DIR/history/.

SCENARIO is a file or the name of a built-in scenario; "pathmesh-lab scenario" lists those.
The exit code is 0 only if the run was valid and conclusive, and no promise was violated.`,
		Example: `  pathmesh-lab run uplink-failure --scale 0.1 --output out
  pathmesh-lab run herd --simulate --strategy conventional --output out`,
		Args: cobra.ExactArgs(1),
	}
	flags := &runFlags{
		scenario: addScenarioFlags(command), simulation: addSimulationFlags(command),
		process: addProcessFlags(command), profiles: addProfileFlags(command), settings: addSettingsFlags(command),
	}
	command.Flags().StringVarP(&flags.outputDirectory, "output", "o", "",
		"`directory` for the report and the history; without it, only the summary is printed")
	command.Flags().BoolVar(&flags.simulate, "simulate", false,
		"run the gateways in virtual time, repeatably from the seed, instead of as processes")
	command.Flags().TextVar(&flags.dataPlane, "data-plane", history.DataPlaneModel,
		"the `source` of data packet counts: model draws them from the links, packets sends real ones through the forwarder (as root), and "+
			"none leaves the gateways with probes alone")
	addLateHostsFlag(command)
	command.MarkFlagsMutuallyExclusive("simulate", "hosts")
	command.MarkFlagsMutuallyExclusive("simulate", "upgrade-from")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.profiles.runProfiled(func() error { return flags.runScenario(command, arguments[0]) })
	}
	return command
}

func (f *runFlags) runScenario(command *cobra.Command, nameOrPath string) error {
	if !f.simulate && *f.simulation != defaultSimulationFlags {
		return errors.New("--cpu-speed, --window, --workers and --event-log require --simulate")
	}
	expanded, err := f.loadScenario(command, nameOrPath)
	if err != nil {
		return err
	}
	return playAndReport(command, f.outputDirectory, func() (*history.History, error) {
		if f.simulate {
			return f.runSimulation(command, expanded)
		}
		return f.runProcesses(command, expanded)
	})
}

func (f *runFlags) loadScenario(command *cobra.Command, nameOrPath string) (*scenario.Scenario, error) {
	flags := command.Flags()
	f.scenario.omitsRandomRoutes = !f.simulate &&
		(os.Geteuid() != 0 || flags.Changed("hosts") || flags.Changed("upgrade-from") || f.dataPlane == history.DataPlanePackets)
	if f.dataPlane == history.DataPlanePackets {
		return f.loadPacketScenario(command, nameOrPath)
	}
	return f.scenario.loadScenario(nameOrPath)
}

// playAndReport calls play and reports on its history, unless that is nil. It
// returns an error if the run is not valid or violated a promise.
func playAndReport(command *cobra.Command, outputDirectory string, play func() (*history.History, error)) error {
	// An unusable output directory must fail before the run, not after it.
	if outputDirectory != "" {
		if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
			return fmt.Errorf("create the output directory: %w", err)
		}
	}
	record, err := play()
	if err != nil || record == nil {
		return err
	}
	result, err := newProgress(command).Generate(record, outputDirectory)
	if err != nil {
		return err
	}
	err = result.WriteSummary(command.OutOrStdout())
	if err == nil && outputDirectory != "" {
		_, err = fmt.Fprintln(command.OutOrStdout(), "Report:", filepath.Join(outputDirectory, report.HTMLFileName))
	}
	return errors.Join(err, checkReport(command, result))
}
