package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/sitecsv"
)

const maxBatchRetryCount = 3

func newSiteImportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Add the sites in a CSV file",
		Long: `Add the sites in a CSV file. It has one row per uplink, with the columns site, region, public_key,
carrier and capacity, and optionally relay, prefixes, uplink, download_capacity,
metered, nat and endpoint.

The whole file is validated first. A large file is then committed as several edits. If one of
them fails, run the command again: it skips the sites that are already in the inventory.`,
		Args: requireArguments(1, 1),
	}
	update := command.Flags().Bool("update", false, "also set the file's non-empty cells on existing sites")
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		sites, err := sitecsv.Load(arguments[0])
		if err != nil {
			return err
		}
		current, err := options.fetchConfig(command)
		if err != nil {
			return err
		}
		batches, err := sitecsv.PlanImport(current, arguments[0], sites, *update, e.allowed...)
		if err != nil {
			return e.reportRefusal(err.Error())
		}
		return e.submitBatches(batches)
	})
}

// submitBatches commits one edit per batch, and stops at the first that is not acknowledged.
func (e *editor) submitBatches(batches [][]config.Operation) error {
	if e.confirmWithin != "" && len(batches) > 1 {
		return fmt.Errorf("--confirm-within applies to one edit, and the file takes %d; import a smaller file", len(batches))
	}
	e.maxRetryCount = min(len(batches)-1, maxBatchRetryCount)
	for index, batch := range batches {
		err := e.submitOperations(batch...)
		if err != nil && index > 0 && !e.dryRun {
			err = fmt.Errorf("%w\nthe first %d of %d edits are committed; run the command again to continue", err, index, len(batches))
		}
		if err != nil {
			return err
		}
		if e.ifVersion != 0 && !e.dryRun {
			e.ifVersion++
		}
	}
	return nil
}
