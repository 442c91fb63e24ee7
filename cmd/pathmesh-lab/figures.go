package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/figures"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/suite"
)

const (
	defaultScenarioGatewayCount = 3000
	defaultFiguresSeedCount     = 4
)

func newFiguresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "figures",
		Short: "Measure and render the documentation's tables of figures",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newFiguresRunCommand(), newFiguresRenderCommand())
	return command
}

func newFiguresRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run RESULTS_DIR",
		Short: "Simulate the suite and the built-in scenarios in each variant, and save the results",
		Example: `  pathmesh-lab figures run results --shard 0/8
  pathmesh-lab figures run results --variants default,tuned --suite-seeds 0 --scenarios main-job,herd`,
		Args: cobra.ExactArgs(1),
	}
	options := figures.MeasureOptions{OnStart: func(path string) { command.PrintErrln("measuring", path) }}
	options.Suite.Simulation.DataPlane, options.Suite.Simulation.TickInterval = history.DataPlaneModel, gateway.DefaultTickInterval
	options.Suite.Simulation.HubLoad = defaultSuiteHubLoad
	families, scenarios := suite.Plan{SeedSet: suite.ReportingSeeds}, suite.Plan{SeedSet: suite.ReportingSeeds, Builtin: true}
	flags := command.Flags()
	flags.StringSliceVar(&options.VariantNames, "variants", figures.ListHeadlineVariantNames(),
		"run the variants with these `names`; the others are no-rate-control and selection-only")
	flags.StringSliceVar(&families.Families, "families", nil, "run only the suite's families with these `names`")
	flags.IntVar(&families.SeedCount, "suite-seeds", defaultFiguresSeedCount, "the `count` of seeds for each family; 0 omits the suite")
	flags.IntVar(&families.GatewayCount, "suite-gateways", defaultSuiteGatewayCount, "the `count` of gateways in each run of the suite")
	flags.StringSliceVar(&scenarios.Families, "scenarios", figures.ListScenarioNames(),
		"run the built-in scenarios with these `names`; only main-job runs in every variant")
	flags.IntVar(&scenarios.SeedCount, "scenario-seeds", 1, "the `count` of seeds for each built-in scenario; 0 omits them")
	flags.IntVar(&scenarios.GatewayCount, "scenario-gateways", defaultScenarioGatewayCount,
		"the maximum `count` of gateways in a built-in scenario")
	flags.IntVar(&options.Suite.CoreCount, "parallel", runtime.GOMAXPROCS(0), "the `count` of cores to use")
	flags.TextVar(&options.Suite.Shard, "shard", suite.WholePlan, "run only the part `INDEX/COUNT`, with INDEX from 0")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for _, plan := range []suite.Plan{families, scenarios} {
			if plan.SeedCount != 0 {
				options.Plans = append(options.Plans, completePlan(plan))
			}
		}
		if len(options.Plans) == 0 || len(options.VariantNames) == 0 {
			return errors.New("nothing to run: --variants is empty, or --suite-seeds and --scenario-seeds are both 0")
		}
		options.ResultsDirectory, options.Suite.OnProgress = arguments[0], newSuiteProgressPrinter(command)
		return figures.Measure(command.Context(), options)
	}
	return command
}

func newFiguresRenderCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "render RESULTS_DIR MARKDOWN_FILE...",
		Short:   "Replace the marked tables of Markdown files with those of the saved results",
		Example: "  pathmesh-lab figures render results README.md docs/performance.md",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			results, err := figures.Load(arguments[0])
			if err != nil {
				return err
			}
			for _, path := range arguments[1:] {
				if err := renderFiguresFile(results, path); err != nil {
					return fmt.Errorf("render %s: %w", path, err)
				}
			}
			return nil
		},
	}
}

func renderFiguresFile(results *figures.Results, path string) error {
	document, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	rendered, err := results.RenderDocument(string(document))
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(rendered), 0o644)
}
