package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

func newUplinkCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("uplink", "Drain an uplink for maintenance, or return it to service", groupOperate,
		newDrainCommand(options), newUndrainCommand(options))
}

func newDrainCommand(options *globalOptions) *cobra.Command {
	var (
		force, wait bool
		timeout     time.Duration
	)
	command := &cobra.Command{
		Use:   "drain UPLINK",
		Short: "Move flows off an uplink without loss",
		Long: `Move flows off an uplink without loss.

New flows avoid the uplink at once, here and at the peers. Each existing flow
leaves when its 30 s dwell time permits. A flow that has no other path stays.
The drain lasts until "uplink undrain", across restarts too.`,
		Example:           "  pathmesh uplink drain mpls --wait",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: options.completeUplinkName,
		RunE: func(command *cobra.Command, arguments []string) error {
			gatewayClient := options.newClient()
			request := &pathmeshv1.SetUplinkDrainedRequest{Uplink: arguments[0], Drained: true, Force: force}
			response, err := gatewayClient.Status.SetUplinkDrained(command.Context(), request)
			if err == nil && wait {
				response.Uplink, err = waitUntilUplinkIsEmpty(command.Context(), gatewayClient, response.Uplink.Name, timeout)
			}
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("Uplink %s is drained. Flows still on it: %d.", response.Uplink.Name, response.Uplink.FlowCount)
				if response.Uplink.Relaying {
					output.writeLinef("It still relays traffic between other sites.")
				}
			})
		},
	}
	command.Flags().BoolVar(&force, "force", false, "drain even if no other uplink is usable")
	command.Flags().BoolVar(&wait, "wait", false, "return only when no flow uses the uplink")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "with --wait, fail if flows remain after this `duration`")
	return command
}

// waitUntilUplinkIsEmpty first checks after one interval, by when the peers' bindings that were in flight have arrived.
func waitUntilUplinkIsEmpty(
	ctx context.Context, gatewayClient *client.Client, name string, timeout time.Duration,
) (*pathmeshv1.UplinkStatus, error) {
	deadline := time.Now().Add(timeout)
	for {
		time.Sleep(statusPollInterval)
		status, err := gatewayClient.Status.GetStatus(ctx, &pathmeshv1.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(status.Uplinks, func(uplink *pathmeshv1.UplinkStatus) bool { return uplink.Name == name })
		switch {
		case index < 0 || !status.Uplinks[index].Drained:
			return nil, fmt.Errorf("uplink %s was undrained or removed during the wait", name)
		case status.Uplinks[index].FlowCount == 0 && !status.Uplinks[index].Relaying:
			return status.Uplinks[index], nil
		case status.Uplinks[index].FlowCount == 0 && time.Now().After(deadline):
			return nil, fmt.Errorf("uplink %s stays drained, but after %v it still relays traffic between other sites", name, timeout)
		case time.Now().After(deadline):
			return nil, fmt.Errorf("uplink %s stays drained, but after %v its flow count is still %d; see 'pathmesh flows' and 'pathmesh explain'",
				name, timeout, status.Uplinks[index].FlowCount)
		}
	}
}

func newUndrainCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:               "undrain UPLINK",
		Short:             "Return a drained uplink to service",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: options.completeUplinkName,
		RunE: func(command *cobra.Command, arguments []string) error {
			response, err := options.newClient().Status.SetUplinkDrained(command.Context(),
				&pathmeshv1.SetUplinkDrainedRequest{Uplink: arguments[0]})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("Uplink %s is in service, and its state is %s.", response.Uplink.Name, response.Uplink.State)
			})
		},
	}
}
