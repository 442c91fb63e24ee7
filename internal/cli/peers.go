package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newPeersCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:               "peers",
		Short:             "List the sites that this gateway probes",
		GroupID:           groupInspect,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := options.newClient().Status.ListPeers(command.Context(), &pathmeshv1.ListPeersRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) { writePeers(output, response.Peers) })
		},
	}
}

func writePeers(output *textOutput, peers []*pathmeshv1.PeerStatus) {
	output.writeRow("SITE", "REGION", "VERSION", "LIVE PATHS", "OWNED", "INBOUND", "LATENCY", "FASTEST PATH")
	for _, peer := range peers {
		var version, latency string
		if peer.Version != 0 {
			version = fmt.Sprint(peer.Version)
		}
		if measurements := peer.FastestPath.GetMeasurements(); measurements != nil {
			latency = formatMilliseconds(measurements.LatencyMs)
		}
		output.writeRow(peer.Site, peer.Region, version, fmt.Sprintf("%d of %d", peer.LivePathCount, peer.PathCount),
			fmt.Sprint(peer.OwnedFlowCount), fmt.Sprint(peer.InboundFlowCount), latency, peer.FastestPath.GetPath().Format())
	}
}
