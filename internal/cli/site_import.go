package cli

import (
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/sitecsv"
)

func newSiteImportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Add the sites in a CSV file",
		Long: `Add the sites in a CSV file. It has one row per uplink, with the columns site, region, public_key,
carrier and capacity, and optionally relay, prefixes, uplink, metered, nat and endpoint.

The whole file is validated first. A large file is then committed as several edits. If one of
them fails, run the command again: it skips the sites that are already in the inventory.`,
		Args: requireArguments(1, 1),
	}
	update := command.Flags().Bool("update", false, "also set the file's non-empty cells on existing sites")
	return withEditor(options, command, func(e *editor, arguments []string) error {
		sites, err := sitecsv.Load(arguments[0])
		if err != nil {
			return err
		}
		current, err := options.fetchConfig(command)
		if err != nil {
			return err
		}
		batches, err := sitecsv.PlanImport(current, arguments[0], sites, *update)
		if err != nil {
			return e.reportRefusal(err.Error())
		}
		for _, batch := range batches {
			if err := e.submitOperations(batch...); err != nil {
				return err
			}
			if e.ifVersion != 0 && !e.dryRun {
				e.ifVersion++
			}
		}
		return nil
	})
}
