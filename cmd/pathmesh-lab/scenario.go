package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/units"
)

// scenarioFlags are the flags of every command that expands a scenario.
type scenarioFlags struct {
	command   *cobra.Command
	scale     float64
	rateScale float64
	seed      uint64
	warmup    time.Duration

	transactionRate float64
	// omitsRandomRoutes is set by a command that cannot play announce and withdraw events.
	omitsRandomRoutes bool
}

func addScenarioFlags(command *cobra.Command) *scenarioFlags {
	flags := &scenarioFlags{command: command}
	command.Flags().Float64Var(&flags.scale, "scale", 1,
		"multiply branch counts, trunk capacities and named sites' uplink capacities by this `factor`")
	command.Flags().Float64Var(&flags.rateScale, "rate-scale", 1,
		"multiply all capacities and flow rates by this `factor`, which preserves utilizations")
	command.Flags().Float64Var(&flags.transactionRate, "transactions", 0,
		"add this `rate` of short TCP transactions, per second and source, beside the first critical traffic class")
	command.Flags().Uint64Var(&flags.seed, "seed", 0, "replace the scenario's seed")
	command.Flags().DurationVar(&flags.warmup, "warmup", 0, "replace the `duration` of the scenario's warmup")
	command.ValidArgsFunction = cobra.FixedCompletions(scenario.ListBuiltinNames(), cobra.ShellCompDirectiveDefault)
	return flags
}

// loadScenario expands a scenario file or a built-in scenario.
func (f *scenarioFlags) loadScenario(nameOrPath string) (*scenario.Scenario, error) {
	if f.scale == 0 {
		return nil, errors.New("--scale is 0, expected a positive factor")
	}
	options := scenario.Options{Scale: f.scale, OmitsRandomRoutes: f.omitsRandomRoutes}
	if f.command.Flags().Changed("seed") {
		options.Seed = &f.seed
	}
	if f.command.Flags().Changed("warmup") {
		options.Warmup = new(units.Duration(f.warmup))
	}
	s, err := scenario.Load(nameOrPath, options)
	if err == nil && f.transactionRate != 0 {
		if s, err = s.AddTransactions(f.transactionRate); err != nil {
			return nil, fmt.Errorf("--transactions %v: %w", f.transactionRate, err)
		}
	}
	if err != nil || f.rateScale == 1 {
		return s, err
	}
	return s.ScaleRates(f.rateScale)
}

func newScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scenario [SCENARIO]",
		Short: "List the built-in scenarios, or validate one and print it as a self-contained file",
		Example: `  pathmesh-lab scenario
  pathmesh-lab scenario herd > my-herd.yaml
  pathmesh-lab scenario random --seed 7
  pathmesh-lab scenario herd --hosts hosts.txt`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addScenarioFlags(command)
	hostsPath := command.Flags().String("hosts", "", "print instead the gateways of each machine in this `file`, as run --hosts assigns them")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(scenario.ListBuiltinNames(), "\n"))
			return err
		}
		expanded, err := flags.loadScenario(arguments[0])
		if err != nil {
			return err
		}
		if *hostsPath != "" {
			return printAssignment(command, expanded.Topology, *hostsPath)
		}
		_, err = command.OutOrStdout().Write(expanded.Source())
		return err
	}
	return command
}

// printAssignment prints one line for each host: its index, its address and its gateways.
func printAssignment(command *cobra.Command, topology *scenario.Topology, hostsPath string) error {
	list, err := hosts.ReadList(command.Context(), hostsPath)
	if err != nil {
		return err
	}
	lines := make([]string, len(list))
	for index, host := range list {
		lines[index] = fmt.Sprint(index, " ", host.Address)
	}
	hostIndexes := hosts.AssignSites(topology, list)
	for _, site := range topology.Sites {
		lines[hostIndexes[site.ID]] += " " + site.Name
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(lines, "\n"))
	return err
}
