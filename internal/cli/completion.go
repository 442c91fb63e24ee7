package cli

import "github.com/spf13/cobra"

// registerNameCompletions completes the values of --policy, --site and --service, where command
// has those flags, from the gateway's configuration.
func registerNameCompletions(options *globalOptions, command *cobra.Command) {
	for flagName, completeNames := range map[string]cobra.CompletionFunc{
		"policy":  newPolicyCommands(options).completeNames,
		"site":    newSiteCommands(options).completeNames,
		"service": newServiceCommands(options).completeNames,
	} {
		_ = command.RegisterFlagCompletionFunc(flagName, completeNames) // fails if command lacks the flag
	}
}
