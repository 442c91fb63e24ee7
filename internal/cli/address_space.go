package cli

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func newAddressSpaceCommand(options *globalOptions) *cobra.Command {
	show := &cobra.Command{
		Use: "show", Short: "Print the address space and its exceptions, or propose one", Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			current, err := options.fetchConfig(command)
			if err != nil {
				return err
			}
			printAddressSpaceProposal(command, current)
			return printDocument(command, options, current.AddressSpace())
		},
	}
	add := newAddressSpaceEditCommand(options, "add", "Extend the address space, or with --unguarded its exceptions", addPrefixes)
	add.Example = "  pathmesh address-space add 10.0.0.0/8 fd00::/8\n  pathmesh address-space add --unguarded 10.128.0.0/9"
	remove := newAddressSpaceEditCommand(options, "remove", "Take addresses out of the address space, or with --unguarded out of its exceptions",
		config.SubtractPrefixes)
	return newParentCommand("address-space", "Show and change the addresses that never leave by an uplink unencrypted",
		groupConfigure, show, add, remove)
}

func addPrefixes(current, added []netip.Prefix) []netip.Prefix {
	return config.SubtractPrefixes(slices.Concat(current, added), nil)
}

// newAddressSpaceEditCommand returns a command that replaces one list by the result of combine for its arguments.
func newAddressSpaceEditCommand(
	options *globalOptions, verb, summary string, combine func(current, given []netip.Prefix) []netip.Prefix,
) *cobra.Command {
	command := &cobra.Command{Use: verb + " PREFIX...", Short: summary, Args: requireArguments(1, unlimitedArguments)}
	isUnguarded := command.Flags().Bool("unguarded", false,
		"change the exceptions, whose packets follow the hosts' own routes unencrypted until an installed site has the address")
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		prefixes, err := parsePrefixArguments(arguments)
		if err != nil {
			return err
		}
		current, err := options.fetchNewestConfig(e.command)
		if err != nil {
			return err
		}
		next := current.AddressSpace()
		list := &next.AddressSpace
		if *isUnguarded {
			list = &next.UnguardedPrefixes
			e.allowed = append(e.allowed, config.HazardRemovedPrefixes) // The flag asks for exactly that.
		}
		*list = combine(*list, prefixes)
		operations := config.AppendUpdate(nil, config.KindAddressSpace, "", current.AddressSpace(), next)
		if len(operations) == 0 {
			operations = []config.Operation{{Action: config.ActionUpdate, Kind: config.KindAddressSpace}}
		}
		return e.submitOnVersion(current.Version, operations)
	})
}

// parsePrefixArguments also accepts the comma-separated lists that the other commands take.
func parsePrefixArguments(arguments []string) (prefixes []netip.Prefix, _ error) {
	for _, text := range strings.Fields(strings.ReplaceAll(strings.Join(arguments, " "), ",", " ")) {
		prefix, _ := netip.ParsePrefix(text)
		if err := policy.ValidatePrefix(prefix); err != nil {
			return nil, fmt.Errorf("PREFIX is %q: %w", text, err)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// printAddressSpaceProposal prints the command that declares an address space, if current has prefixes and lacks one.
func printAddressSpaceProposal(command *cobra.Command, current *config.Config) {
	if len(current.AddressSpace().AddressSpace) > 0 {
		return
	}
	if proposal := current.ProposeAddressSpace(); len(proposal) > 0 {
		command.PrintErrf(`the mesh has no address space, so a stopped gateway does not guard new prefixes; at feature level %d, declare one:
  pathmesh address-space add %s
first list any part that hosts must still reach outside the mesh, with 'pathmesh address-space add --unguarded'
`, config.LevelAddressSpace, joinValues(proposal, " "))
	}
}

// newGenesisWithAddressSpace is config.NewGenesis, with the proposed address space if inventory declares none.
func newGenesisWithAddressSpace(command *cobra.Command, inventory config.InventorySpec, policies []policy.Spec) (*config.Config, error) {
	genesis, err := config.NewGenesis(inventory, policies)
	if err != nil || inventory.AddressSpace != nil {
		return genesis, err
	}
	if inventory.AddressSpace = genesis.ProposeAddressSpace(); len(inventory.AddressSpace) == 0 {
		return genesis, nil
	}
	command.PrintErrf("the inventory has no address_space, so it is [%s]; "+
		"list in unguarded_prefixes any part that hosts must still reach outside the mesh\n", joinValues(inventory.AddressSpace, ", "))
	return config.NewGenesis(inventory, policies)
}
