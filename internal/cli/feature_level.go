package cli

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func newFeatureLevelCommand(options *globalOptions) *cobra.Command {
	status := &cobra.Command{
		Use: "status", Short: "Show the mesh's feature level, and the highest that each site supports", Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := options.newClient().Config.GetReplicationStatus(command.Context(), &pathmeshv1.GetReplicationStatusRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, status, func(output *textOutput) { writeFeatureLevels(output, status) })
		},
	}
	raise := &cobra.Command{
		Use: "raise LEVEL", Short: "Enable the fields of a newer release, once all five replicas run it", Args: requireArguments(1, 1),
		Long: `Enable the fields of a newer release, once all five replicas run it. The level cannot be lowered.
A site with an older release keeps routing, but applies no further version until it is upgraded. --dry-run names such sites.`,
	}
	attachEditor(options, raise, func(e *editor, arguments []string) error {
		level, err := strconv.ParseUint(arguments[0], 10, 8)
		if err != nil || level == 0 {
			return fmt.Errorf("LEVEL is %q, expected a number from 1 to 255", arguments[0])
		}
		current, err := e.options.fetchConfig(e.command)
		if err != nil {
			return err
		}
		guard, err := e.planPrefixGuard(current, config.FeatureLevel(level))
		if err != nil {
			return err
		}
		if err := e.submitOperations(slices.Insert(guard, 0, config.NewLevelRaise(config.FeatureLevel(level)))...); err != nil {
			return err
		}
		if config.FeatureLevel(level) >= config.LevelAddressSpace {
			printAddressSpaceProposal(e.command, current)
		}
		return nil
	})
	return newParentCommand("feature-level", "Show and raise the level that enables a newer release's fields", groupConfigure, status, raise)
}

// planPrefixGuard returns the operations that list the prefixes which edits removed before a raise to level.
// A gateway that is installed later could not know them otherwise.
func (e *editor) planPrefixGuard(current *config.Config, level config.FeatureLevel) ([]config.Operation, error) {
	if !current.StartsListingPrefixes(level) {
		return nil, nil
	}
	history, err := fetchHistory(e.command, e.options, &pathmeshv1.ListHistoryRequest{})
	if err != nil {
		return nil, err
	}
	if current, err = e.options.fetchNewestConfig(e.command); err != nil { // includes all of history
		return nil, err
	}
	formerOwners := make(map[netip.Prefix][]mesh.Destination)
	for _, entry := range history.Entries {
		for _, operation := range entry.Operations {
			for _, prefix := range listChangedPrefixes(operation) {
				formerOwners[prefix] = append(formerOwners[prefix], findChangedDestination(current, operation))
			}
		}
	}
	return current.PlanPrefixGuard(formerOwners), nil
}

// findChangedDestination returns the site or service that operation names, or the zero value if current has none.
func findChangedDestination(current *config.Config, operation *pathmeshv1.Operation) mesh.Destination {
	if site := current.SiteByName(operation.Name); site != nil && config.Kind(operation.Kind) == config.KindSite {
		return mesh.Destination{Site: site.ID}
	}
	if service := current.ServiceByName(operation.Name); service != nil && config.Kind(operation.Kind) == config.KindService {
		return mesh.Destination{Service: service.ID}
	}
	return mesh.Destination{}
}

// listChangedPrefixes returns the old and the new prefixes of a site or a service, because the history may omit old values.
func listChangedPrefixes(operation *pathmeshv1.Operation) (prefixes []netip.Prefix) {
	for _, change := range operation.Changes {
		for text := range strings.SplitSeq(change.GetValue()+","+change.GetPreviousValue(), ",") {
			if prefix, err := netip.ParsePrefix(strings.TrimSpace(text)); err == nil && strings.EqualFold(change.Field, "prefixes") {
				prefixes = append(prefixes, prefix)
			}
		}
	}
	return prefixes
}

func writeFeatureLevels(output *textOutput, status *pathmeshv1.GetReplicationStatusResponse) {
	output.writeLinef("version %d is at feature level %d", status.Local.Version, status.Local.FeatureLevel)
	output.writeLinef("")
	output.writeRow("SUPPORTS", "COUNT", "SITES")
	for _, spread := range status.FeatureLevels {
		output.writeRow(formatSupportedLevel(spread), strconv.Itoa(len(spread.Sites)), formatNameList(spread.Sites))
	}
}

func formatSupportedLevel(spread *pathmeshv1.FeatureLevelSpread) string {
	if spread.MaxFeatureLevel == 0 {
		return "unknown"
	}
	return fmt.Sprint("level ", spread.MaxFeatureLevel)
}

func writeLaggingSites(output *textOutput, spreads []*pathmeshv1.FeatureLevelSpread) {
	for _, spread := range spreads {
		output.writeLinef("lagging, with no further versions until upgraded (supported: %s): %s",
			formatSupportedLevel(spread), formatNameList(spread.Sites))
	}
}
