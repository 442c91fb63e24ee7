package main

import (
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// The demo prints a sample of the moves: a burst of this many, then one per interval.
const (
	printedMoveBurst    = 8
	printedMoveInterval = 2 * time.Second
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a mesh sized to this machine, fail a link, show flows moving and check the promises",
		Args:  cobra.NoArgs,
	}
	flags := addClusterFlags(command)
	outputDirectory := command.Flags().StringP("output", "o", "out/demo", "`directory` for the report and the history")
	command.RunE = func(command *cobra.Command, _ []string) error {
		s, err := flags.loadScenario("demo")
		if err != nil {
			return err
		}
		options := flags.buildOptions()
		options.Logf("Pathmesh demo: %d real gateways route traffic over an emulated network for %v, with no controller.",
			len(s.Topology.Sites), s.EndTime())
		for _, event := range s.Events {
			options.Logf("  at %v: %s", event.Start, s.DescribeEvent(event))
		}
		limiter := rate.NewLimiter(rate.Every(printedMoveInterval), printedMoveBurst)
		options.OnFlowMove = func(now time.Duration, site *scenario.Site, event *pathmeshv1.FlowEvent) {
			if decision := event.Flow.Decision; now >= s.Warmup && limiter.Allow() {
				options.Logf("%s %s moved a %s flow from [%s] to [%s]: %s", runner.FormatRunTime(now),
					site.Name, event.Flow.Policy, event.PreviousPath.Format(), decision.Path.Format(), decision.Reason)
			}
		}
		return playAndReport(command, *outputDirectory, func() (*history.History, error) {
			return playOnProcesses(command.Context(), s, options)
		})
	}
	return command
}
