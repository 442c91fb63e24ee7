package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newPathsCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "paths [SITE]",
		Short: "List the measured paths to one peer or to all",
		Long: `List the measured paths to one peer or to all.

The figures cover the last 10 s. Latency is the round-trip time, jitter and loss
are those of the worse direction, and AGE is that of the oldest sample. MTU is the
largest packet that reaches the peer. It needs the forwarder at both sites.
PROTECTED BY appears while a path has a standby, or its loss is being repaired.`,
		GroupID:           groupInspect,
		Args:              requireArguments(0, 1),
		ValidArgsFunction: options.completePeerName,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := options.newClient().Status.ListPaths(command.Context(), &pathmeshv1.ListPathsRequest{Site: command.Flags().Arg(0)})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				if site := command.Flags().Arg(0); site != "" && len(response.Paths) == 0 {
					output.writeLinef("No path to %s is measured, because it is not a peer. To test its paths, run 'pathmesh ping %s'.", site, site)
					return
				}
				headings := slices.Concat(pathStatusHeadings, []string{"MTU"})
				if slices.ContainsFunc(response.Paths, func(status *pathmeshv1.PathStatus) bool { return formatProtection(status) != "" }) {
					headings = append(headings, "PROTECTED BY")
				}
				output.writeRow(headings...)
				for _, status := range response.Paths {
					output.writeRow(append(formatPathStatus(status), formatMTU(status.Mtu), formatProtection(status))[:len(headings)]...)
				}
			})
		},
	}
}

func formatProtection(status *pathmeshv1.PathStatus) string {
	parts := slices.Clone(status.RepairMethods)
	for _, standby := range status.Standbys {
		parts = append(parts, "standby "+standby.Format())
	}
	return strings.Join(parts, ", ")
}

func formatMTU(mtu uint32) string {
	if mtu == 0 {
		return ""
	}
	return fmt.Sprint(mtu)
}

var pathStatusHeadings = []string{"PATH", "STATE", "LATENCY", "STDDEV", "JITTER", "LOSS", "SAMPLES", "AGE"}

// formatPathStatus returns one cell for each of pathStatusHeadings.
func formatPathStatus(status *pathmeshv1.PathStatus) []string {
	cells := []string{status.Path.Format(), status.State}
	measurements := status.Measurements
	if measurements == nil {
		return slices.Concat(cells, make([]string, len(pathStatusHeadings)-len(cells)))
	}
	return append(cells, formatMilliseconds(measurements.LatencyMs), formatMilliseconds(measurements.LatencyStddevMs),
		formatMilliseconds(measurements.JitterMs), fmt.Sprintf("%.2f%%", measurements.LossPercent),
		fmt.Sprint(measurements.SampleCount), fmt.Sprintf("%.1fs", measurements.AgeMs/1000))
}
