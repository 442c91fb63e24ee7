package cli

import (
	"net/netip"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
)

func newPrefixCommand(options *globalOptions) *cobra.Command {
	entries := entryCommands[netip.Prefix]{
		options: options, kind: config.KindPrefix, listSpecs: (*config.Config).RemovedPrefixes, columns: []string{"REMOVED PREFIX"},
		formatRow: func(_ *config.Config, prefix netip.Prefix) []string { return []string{prefix.String()} },
	}
	release := &cobra.Command{
		Use: "release PREFIX...", Short: "Let packets for removed prefixes follow the hosts' own routes again, unencrypted",
		Long: `Let packets for removed prefixes follow the hosts' own routes again, unencrypted.
PREFIX also releases the removed prefixes within it. A default route, such as 0.0.0.0/0, releases only default routes.
Addresses within the address space stay guarded; see 'pathmesh address-space'.`,
		Example: "  pathmesh prefix release 10.7.0.0/24",
		Args:    requireArguments(1, unlimitedArguments), ValidArgsFunction: entries.completeNames,
	}
	attachEditor(options, release, func(e *editor, names []string) error {
		return e.submitOperations(entries.newOperations(config.ActionRelease, names)...)
	})
	return newParentCommand("prefix", "List and release the prefixes that edits removed", groupConfigure,
		entries.newListCommand("List the removed prefixes, whose packets leave by no uplink"), release)
}
