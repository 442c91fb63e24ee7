package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

const statusPollInterval = 250 * time.Millisecond

func newStatusCommand(options *globalOptions) *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:               "status",
		Short:             "Show the gateway's state, its uplinks and its services",
		GroupID:           groupInspect,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := fetchStatus(command.Context(), options.newClient(), waitTimeout)
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output *textOutput) { writeGatewayStatus(output, status) })
		},
	}
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this `duration` for the gateway to be ready, and fail if it is not")
	return command
}

// fetchStatus requires the gateway to be ready only if waitTimeout is positive.
func fetchStatus(ctx context.Context, gatewayClient *client.Client, waitTimeout time.Duration) (*pathmeshv1.GetStatusResponse, error) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(statusPollInterval) {
		status, err := gatewayClient.Status.GetStatus(ctx, &pathmeshv1.GetStatusRequest{})
		if err == nil && waitTimeout > 0 && status.NotReadyReason != "" {
			err = fmt.Errorf("%s is not ready after %v: %s", status.Site, waitTimeout, status.NotReadyReason)
		}
		if err == nil || ctx.Err() != nil || !time.Now().Before(deadline) {
			return status, err
		}
	}
}

func writeGatewayStatus(output *textOutput, status *pathmeshv1.GetStatusResponse) {
	state, configuration := "ready", status.ConfigState
	if status.NotReadyReason != "" {
		state = "not ready: " + status.NotReadyReason
	}
	if status.Version != 0 {
		configuration = fmt.Sprint("version ", status.Version)
	}
	output.writeRow("Site:", fmt.Sprintf("%s (%s)", status.Site, strings.Join(listSiteAttributes(status), ", ")))
	if len(status.ClusterGateways) > 0 {
		output.writeRow("Gateways:", strings.Join(status.ClusterGateways, ", "))
	}
	output.writeRow("State:", state)
	output.writeRow("Health:", formatHealth(status.Health))
	output.writeRow("Configuration:", configuration)
	if status.ReleaseWarning != "" {
		output.writeRow("Warning:", status.ReleaseWarning)
	}
	output.writeRow("Peers:", fmt.Sprintf("%d of %d reachable", status.ReachablePeerCount, status.PeerCount))
	output.writeRow("Flows:", fmt.Sprintf("%d owned, %d inbound", status.OwnedFlowCount, status.InboundFlowCount))
	writeRedundancyStatus(output, status.Redundancy)
	output.writeRow("Process:",
		fmt.Sprintf("pathmesh %s, strategy %s, up %s", status.SoftwareVersion, status.Strategy, formatSeconds(status.UptimeSeconds)))
	output.writeLinef("")
	output.writeRow("UPLINK", "STATE", "TRANSPORT", "FLOWS", "LOAD", "CAPACITY", "INTERFACE", "SOCKET")
	for _, uplink := range status.Uplinks {
		output.writeRow(uplink.Name, describeUplinkState(uplink, status.Health),
			appendQualifier(uplink.Transport, "metered", uplink.Metered),
			fmt.Sprint(uplink.FlowCount), formatRoundedRate(uplink.FlowRateBps), formatRoundedRate(uplink.CapacityBps),
			uplink.Interface, cmp.Or(uplink.Error, uplink.Listen))
	}
	if len(status.Services) > 0 {
		output.writeLinef("")
		output.writeRow("SERVICE", "STATE", "REASON")
	}
	for _, service := range status.Services {
		output.writeRow(service.Name, describeServiceState(service), service.Reason)
	}
	writeEffectiveSettings(output, status.Settings)
}

// describeUplinkState returns the verdict of health on uplink. An uplink without a socket has a state of its own.
func describeUplinkState(uplink *pathmeshv1.UplinkStatus, health *pathmeshv1.SiteHealth) string {
	for _, verdict := range health.GetUplinks() {
		if verdict.Name == uplink.Name && uplink.Error == "" {
			return verdict.Summary
		}
	}
	return appendQualifier(uplink.State, "drained", uplink.Drained)
}

func listSiteAttributes(status *pathmeshv1.GetStatusResponse) []string {
	attributes := []string{"region " + status.Region}
	if status.Relay {
		attributes = append(attributes, "relay")
	}
	if status.Replica {
		attributes = append(attributes, appendQualifier("replica", "leader", status.Leader))
	}
	return attributes
}
