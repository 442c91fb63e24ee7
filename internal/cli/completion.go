package cli

import (
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// registerNameCompletions completes the values of --policy, --site and --service, where command
// has those flags, from the gateway's configuration.
func registerNameCompletions(options *globalOptions, command *cobra.Command) {
	for flagName, completeNames := range map[string]cobra.CompletionFunc{
		"policy":  newPolicyEntryCommands(options).completeNames,
		"site":    newSiteEntryCommands(options).completeNames,
		"service": newServiceEntryCommands(options).completeNames,
	} {
		_ = command.RegisterFlagCompletionFunc(flagName, completeNames) // fails if command lacks the flag
	}
}

func (o *globalOptions) completePeerName(
	command *cobra.Command, arguments []string, _ string,
) (names []string, _ cobra.ShellCompDirective) {
	if response, err := o.newClient().Status.ListPeers(command.Context(), &pathmeshv1.ListPeersRequest{}); err == nil && len(arguments) == 0 {
		for _, peer := range response.Peers {
			names = append(names, peer.Site)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func (o *globalOptions) completeUplinkName(
	command *cobra.Command, arguments []string, _ string,
) (names []string, _ cobra.ShellCompDirective) {
	if status, err := o.newClient().Status.GetStatus(command.Context(), &pathmeshv1.GetStatusRequest{}); err == nil && len(arguments) == 0 {
		for _, uplink := range status.Uplinks {
			names = append(names, uplink.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
