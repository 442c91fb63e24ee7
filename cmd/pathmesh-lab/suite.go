package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/suite"
	"pathmesh.example/pathmesh/internal/lab/suite/family"
)

// defaultSuiteHubLoad is the size for which the promises hold. At full speed, the hubs of a small mesh hide every overload.
const defaultSuiteHubLoad = 3000

const (
	defaultSuiteSeedCount    = 16
	defaultSuiteGatewayCount = 200
	// suiteProgressInterval is the minimum wall time between two progress lines.
	suiteProgressInterval = 15 * time.Second
)

// suiteFlags are the flags of the suite command.
type suiteFlags struct {
	options  suite.Options
	settings *settingsFlags
	profiles *profileFlags
	table    *suiteTableFlags
}

func newSuiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suite",
		Short: "Simulate families of generated scenarios over many seeds, and print one table",
		Long: `Simulate families of generated scenarios over many seeds, and print one table.

The score is the geometric mean over the families of the avoidable share of flow time.
The exit code is 0 only if no run failed or violated a promise, and --max-ratio held.`,
		Example: `  pathmesh-lab suite --output before.json
  pathmesh-lab suite --families herd,flapping --compare before.json
  pathmesh-lab suite --seed-set reporting --shard 0/4 --output part0.json
  pathmesh-lab suite --builtin --gateways 3000 --seeds 3`,
		Args: cobra.NoArgs,
	}
	flags := &suiteFlags{settings: addSettingsFlags(command), profiles: addProfileFlags(command), table: addSuiteTableFlags(command)}
	plan := &flags.options.Plan
	command.Flags().StringSliceVar(&plan.Families, "families", nil, "run only the families, or built-in scenarios, with these `names`")
	command.Flags().BoolVar(&plan.Builtin, "builtin", false, "run the built-in scenarios, scaled down to --gateways, in place of the families")
	command.Flags().IntVar(&plan.SeedCount, "seeds", defaultSuiteSeedCount, "the `count` of seeds for each family")
	command.Flags().StringVar((*string)(&plan.SeedSet), "seed-set",
		string(suite.TuningSeeds), "the `set` of seeds: tuning (even) or reporting (odd)")
	command.Flags().IntVar(&plan.GatewayCount, "gateways", defaultSuiteGatewayCount, "the `count` of gateways in each run")
	command.Flags().IntVar(&flags.options.CoreCount, "parallel", runtime.GOMAXPROCS(0), "the `count` of cores to use")
	command.Flags().StringVar((*string)(&flags.options.Simulation.DataPlane), "data-plane", string(history.DataPlaneModel),
		"the `kind` of data plane: model or none")
	command.Flags().Float64Var(&flags.options.Simulation.CPUSpeed, "cpu-speed", 1, cpuSpeedUsage)
	command.Flags().IntVar(&flags.options.Simulation.HubLoad, "hub-load", defaultSuiteHubLoad, hubLoadUsage+"; 0 leaves them at full speed")
	command.Flags().TextVar(&flags.options.Shard, "shard", suite.WholePlan, "run only the part `INDEX/COUNT`, with INDEX from 0")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.profiles.runProfiled(func() error { return flags.runSuite(command) })
	}
	command.AddCommand(newSuiteShowCommand(), newSuiteScenarioCommand())
	return command
}

func (f *suiteFlags) runSuite(command *cobra.Command) error {
	options := f.options
	options.Plan = completePlan(options.Plan)
	// An unusable baseline or output path must fail before the runs, not after them.
	baseline, err := f.table.prepareFiles()
	if err != nil {
		return err
	}
	options.Simulation.Strategy = f.settings.strategy
	options.Simulation.TickInterval, options.Simulation.IdleProbeInterval = f.settings.tickInterval, f.settings.idleProbeInterval
	options.Simulation.DisabledFeatures = f.settings.disabledFeatures
	options.OnProgress = newSuiteProgressPrinter(command)
	result, err := suite.Execute(command.Context(), options)
	if result == nil {
		return err
	}
	return errors.Join(err, f.table.reportResult(command, result, baseline))
}

// completePlan normalizes the names in plan.Families, and selects all if there are none.
func completePlan(plan suite.Plan) suite.Plan {
	for index, name := range plan.Families {
		plan.Families[index] = strings.ToLower(strings.TrimSpace(name))
	}
	if len(plan.Families) == 0 {
		plan.Families = plan.ListAvailableNames()
	}
	return plan
}

// newSuiteProgressPrinter returns a suite.Options.OnProgress.
func newSuiteProgressPrinter(command *cobra.Command) func(run suite.Run, finishedCount, totalCount int) {
	startTime := time.Now()
	progressTime := startTime
	return func(run suite.Run, finishedCount, totalCount int) {
		if err := run.Err(); err != nil {
			command.PrintErrln(err)
		}
		if time.Since(progressTime) >= suiteProgressInterval || finishedCount == totalCount {
			progressTime = time.Now()
			command.PrintErrf("finished %d of %d runs in %.0f s\n", finishedCount, totalCount, time.Since(startTime).Seconds())
		}
	}
}

// suiteTableFlags are the flags of the commands that print a suite's table.
type suiteTableFlags struct {
	outputPath   string
	baselinePath string
	maxRatio     float64
}

func addSuiteTableFlags(command *cobra.Command) *suiteTableFlags {
	flags := &suiteTableFlags{}
	command.Flags().StringVarP(&flags.outputPath, "output", "o", "", "save the result to this JSON `file`")
	command.Flags().StringVar(&flags.baselinePath, "compare", "", "compare, seed by seed, with the baseline saved in this `file`")
	command.Flags().Float64Var(&flags.maxRatio, "max-ratio", 0, "with --compare: fail if a score exceeds the baseline's by this `factor`")
	return flags
}

// prepareFiles creates the directory of the output file, and returns the baseline or nil.
func (f *suiteTableFlags) prepareFiles() (*suite.Result, error) {
	if isUsable := f.maxRatio == 0 || f.maxRatio >= 1 && f.baselinePath != ""; !isUsable {
		return nil, fmt.Errorf("--max-ratio is %v, expected 1 or more together with --compare", f.maxRatio)
	}
	if f.outputPath != "" {
		if info, err := os.Stat(f.outputPath); err == nil && info.IsDir() {
			return nil, fmt.Errorf("--output %s is a directory, expected a file", f.outputPath)
		}
		if err := os.MkdirAll(filepath.Dir(f.outputPath), 0o755); err != nil {
			return nil, fmt.Errorf("create the directory of --output: %w", err)
		}
	}
	if f.baselinePath == "" {
		return nil, nil
	}
	return suite.Load(f.baselinePath)
}

// reportResult saves result and prints its table. If baseline turns out not to be comparable, the table omits it.
func (f *suiteTableFlags) reportResult(command *cobra.Command, result, baseline *suite.Result) error {
	var saveError, comparisonError error
	if f.outputPath != "" {
		saveError = result.Save(f.outputPath)
	}
	summary, err := suite.NewSummary(result, baseline)
	if err != nil && baseline != nil {
		comparisonError = err
		summary, err = suite.NewSummary(result, nil)
	} else if f.maxRatio != 0 {
		comparisonError = summary.CheckRegression(f.maxRatio)
	}
	if err == nil {
		err = summary.WriteTable(command.OutOrStdout())
	}
	return errors.Join(saveError, err, comparisonError, result.Err())
}

func newSuiteShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show FILE...",
		Short: "Print the table of a saved result, or merge the results of its shards",
		Example: `  pathmesh-lab suite show after.json --compare before.json
  pathmesh-lab suite show part*.json --output whole.json`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addSuiteTableFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		baseline, err := flags.prepareFiles()
		if err != nil {
			return err
		}
		result, err := suite.Load(paths...)
		if err != nil {
			return err
		}
		return flags.reportResult(command, result, baseline)
	}
	return command
}

func newSuiteScenarioCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "scenario [FAMILY]",
		Short:     "List the families, or print one generated scenario as a file that run plays",
		Example:   "  pathmesh-lab suite scenario herd --seed 4 > herd-4.yaml",
		Args:      cobra.MaximumNArgs(1),
		ValidArgs: family.ListNames(),
	}
	seed := command.Flags().Uint64("seed", 2, "the seed of the scenario")
	gatewayCount := command.Flags().Int("gateways", defaultSuiteGatewayCount, "the `count` of gateways")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			writer := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, next := range family.List() {
				fmt.Fprintf(writer, "%s\t%s\n", next.Name, next.Description)
			}
			return writer.Flush()
		}
		generated, err := suite.Plan{GatewayCount: *gatewayCount}.LoadScenario(suite.RunID{Family: arguments[0], Seed: *seed})
		if err != nil {
			return err
		}
		_, err = command.OutOrStdout().Write(generated.Source())
		return err
	}
	return command
}
