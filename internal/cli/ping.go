package cli

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newPingCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "ping SITE", Short: "Test every path to a site", GroupID: groupInspect,
		Long: `Test every tunnel to a site, metered ones included, and a path to each of its uplinks through each of its home relays.
Each gets ten probes a second. The figures are those of 'pathmesh paths'. It fails if no path answers.`,
		Example: "  pathmesh ping dc-east\n  pathmesh ping dc-east --gateway depot-7",
		Args:    requireArguments(1, 1), ValidArgsFunction: newSiteEntryCommands(options).completeNames,
	}
	duration := command.Flags().Duration("duration", 3*time.Second, "`time` for which to send probes, at most 8s")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *duration < time.Millisecond {
			return fmt.Errorf("--duration is %v, expected a positive time such as 3s", *duration)
		}
		request := &pathmeshv1.QueryPathsRequest{Site: arguments[0], DurationMs: uint32(min(duration.Milliseconds(), math.MaxUint32))}
		response, err := options.newClient().Status.QueryPaths(command.Context(), request)
		if err != nil {
			return err
		}
		answeredCount := 0
		for _, path := range response.Paths {
			if path.Answered {
				answeredCount++
			}
		}
		summary := fmt.Sprintf("%d of %d paths to %s answered within %v", answeredCount, len(response.Paths), response.Site, *duration)
		err = options.printResult(command, response, func(output *textOutput) {
			writePingResults(output, response.Paths)
			if answeredCount > 0 {
				output.writeLinef("")
				output.writeLinef("%s.", summary)
			}
		})
		if err == nil && answeredCount == 0 {
			return errors.New(summary)
		}
		return err
	}
	return command
}

func writePingResults(output *textOutput, paths []*pathmeshv1.QueriedPath) {
	const ageColumnIndex = 7
	output.writeRow(pathStatusHeadings[:ageColumnIndex]...)
	for _, path := range paths {
		status := &pathmeshv1.PathStatus{Path: path.Status.GetPath(), State: "no answer"}
		if path.Answered {
			status.State, status.Measurements = "answered", path.Status.GetMeasurements()
		}
		output.writeRow(formatPathStatus(status)[:ageColumnIndex]...)
	}
}
