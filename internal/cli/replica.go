package cli

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

func newReplicaCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("replica", "Inspect and repair the five replicas that commit edits", groupConfigure,
		newReplicationStatusCommand(options), newReplicaReplaceCommand(options),
		newReplicaFoundCommand(options), newReplicaVouchCommand(options), newReplicaRestoreCommand(options))
}

func newReplicationStatusCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show the replicas' health and the version that each site runs", Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := options.newClient().Config.GetReplicationStatus(command.Context(), &pathmeshv1.GetReplicationStatusRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output *textOutput) { writeReplicationStatus(output, status) })
		},
	}
}

func writeReplicationStatus(output *textOutput, status *pathmeshv1.GetReplicationStatusResponse) {
	formatNumber := func(number uint64, zeroText string) string {
		if number == 0 {
			return zeroText
		}
		return strconv.FormatUint(number, 10)
	}
	output.writeLinef("%s runs version %d (%s)", status.Local.Site, status.Local.Version, status.Local.State)
	output.writeLinef("")
	output.writeRow("REPLICA", "REGION", "STATE", "TERM", "VERSION", "DETAIL")
	for _, replica := range status.Replicas {
		output.writeRow(replica.Site, replica.Region, replica.State,
			formatNumber(replica.Term, ""), formatNumber(replica.Version, ""), replica.Detail)
	}
	output.writeLinef("")
	output.writeRow("VERSION", "COUNT", "SITES")
	for _, spread := range status.Versions {
		output.writeRow(formatNumber(spread.Version, "unknown"), strconv.Itoa(len(spread.Sites)), formatNameList(spread.Sites))
	}
}

// newReplicaReplaceCommand is 'site set', restricted to replicas.
func newReplicaReplaceCommand(options *globalOptions) *cobra.Command {
	command := newSiteEntryCommands(options).newSetCommand(
		"  pathmesh replica replace dc-east public_key=pmpub1_... uplinks.mpls.endpoint=172.16.0.9:7470")
	command.Use = "replace SITE public_key=KEY [FIELD=VALUE...]"
	command.Short = "Give a replica's site the key, and optionally the uplinks, of new hardware"
	command.Long = command.Short + `.
Then start the new machine with an empty data directory and the output of 'pathmesh export-genesis'.
It catches up and votes without further steps. Replace one replica at a time.

` + exitCodeHelp
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		current, err := options.fetchConfig(command)
		if err != nil {
			return err
		}
		if site := current.SiteByName(arguments[0]); site == nil || !current.IsReplica(site.ID) {
			return fmt.Errorf("%q is not a replica, expected one of: %s", arguments[0], formatNameList(current.ListSiteNames(current.Replicas())))
		}
		return nil
	}
	return command
}

func newReplicaFoundCommand(options *globalOptions) *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "found",
		Short: "Declare that the mesh is new, so that five empty replicas start at version 1",
		Long: `Declare that the mesh is new, so that five empty replicas start at version 1.

Run it once, on one replica, at the first deployment. Never run it for a mesh that has taken
an edit: version numbers would be used again. Use 'pathmesh replica restore' for that.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := foundReplicaGroup(command.Context(), options.newClient(), waitTimeout)
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				if response.HasGroup {
					output.writeLinef("the replica group has formed")
					return
				}
				output.writeLinef("the replica group forms once all five replicas are in contact; 'pathmesh replica status' shows it")
			})
		},
	}
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "wait up to this `duration` for the group to form, and fail if it has not")
	return command
}

// foundReplicaGroup requires the group to have formed only if waitTimeout is positive.
func foundReplicaGroup(ctx context.Context, gatewayClient *client.Client, waitTimeout time.Duration) (*pathmeshv1.FoundReplicaGroupResponse, error) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(statusPollInterval) {
		response, err := gatewayClient.Config.FoundReplicaGroup(ctx, &pathmeshv1.FoundReplicaGroupRequest{})
		if err == nil && waitTimeout > 0 && !response.HasGroup {
			err = fmt.Errorf("the replica group has not formed after %v; 'pathmesh replica status' shows why", waitTimeout)
		}
		if err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition || ctx.Err() != nil || !time.Now().Before(deadline) {
			return response, err
		}
	}
}

func newReplicaVouchCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "vouch",
		Short: "Declare that this replica's disk is current, so that it votes without proof",
		Long: `Declare that this replica's disk has lost no write, so that it votes without proof.

Use it when edits are refused because too few replicas are proven, for example when one is
dead and two have rebooted. Never vouch for a disk that was replaced, restored from a backup
or rolled back: that can lose an acknowledged edit.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := options.newClient().Config.VouchForReplica(command.Context(), &pathmeshv1.VouchForReplicaRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("vouched for this replica's disk; 'pathmesh replica status' shows the group")
			})
		},
	}
}

func newReplicaRestoreCommand(options *globalOptions) *cobra.Command {
	request := &pathmeshv1.RestoreReplicasRequest{}
	command := &cobra.Command{
		Use:   "restore",
		Short: "Restart the replica group from the newest signed version, after its disks were lost",
		Long: `Restart the replica group from the newest signed version that this replica can reach.

Run it on one replica, after the replicas' disks were lost or rolled back. First reconnect as many
gateways as possible: an edit that no reachable replica or gateway holds is lost. The restored
version gets a new, much higher number, so that it shares none with a lost edit.`,
		Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := options.newClient().Config.RestoreReplicas(command.Context(), request)
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("restored the replica group as version %d; 'pathmesh policy history' names the version that it continues",
					response.Version)
			})
		},
	}
	command.Flags().BoolVar(&request.AllowMissing, "allow-missing", false, "proceed without replicas that are permanently lost")
	command.Flags().BoolVar(&request.AllowLoss, "allow-loss", false, "proceed despite evidence of a version that would be lost")
	return command
}
