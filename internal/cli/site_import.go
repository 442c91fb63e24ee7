package cli

import (
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/sitecsv"
)

const maxBatchRetryCount = 3

func newSiteImportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Add the sites in a CSV file",
		Long: `Add the sites in a CSV file. It has one row per uplink, with the columns site, region, carrier and capacity,
and optionally public_key, relay, gateway_of, prefixes, permitted_prefixes, route_preference,
segments, segments.SEGMENT.prefixes, segments.SEGMENT.permitted_prefixes,
route_preference_by_region.REGION, uplink, download_capacity, metered, nat and endpoint.

The whole file is validated first. A large file is then committed as several edits. If one of
them fails, run the command again: it skips the sites that are already in the inventory.`,
		Args: requireArguments(1, 1),
	}
	update := command.Flags().Bool("update", false, "also set the file's non-empty cells on existing sites")
	loadSites := sync.OnceValues(func() ([]sitecsv.Site, error) { return sitecsv.Load(command.Flags().Arg(0)) }) // it may be a pipe
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		sites, err := loadSites()
		if err != nil {
			return err
		}
		current, err := e.fetchBase()
		if err != nil {
			return err
		}
		batches, err := sitecsv.PlanImport(current, arguments[0], sites, *update, e.allowed...)
		if err != nil {
			return e.reportRefusal(err.Error())
		}
		return e.submitBatches(current, batches)
	})
}

// submitBatches commits one edit per batch, planned on current, and stops at the first that is not acknowledged.
func (e *editor) submitBatches(current *config.Config, batches [][]config.Operation) error {
	if e.confirmWithin != "" && len(batches) > 1 {
		return fmt.Errorf("--confirm-within applies to one edit, and the file takes %d; import a smaller file", len(batches))
	}
	if e.dryRun && len(batches) > 1 {
		return e.previewBatches(current, batches)
	}
	e.maxRetryCount = min(len(batches)-1, maxBatchRetryCount)
	for index, batch := range batches {
		requiredVersion := current.Version + uint64(index)
		changesEntry := func(operation config.Operation) bool { return operation.Action != config.ActionCreate }
		if e.ifVersion == 0 && len(batch) > 0 && !slices.ContainsFunc(batch, changesEntry) {
			requiredVersion = 0 // a creation means the same in every version in which it is valid
		}
		err := e.submitOnVersion(requiredVersion, batch)
		if err != nil && index > 0 {
			err = fmt.Errorf("%w\nthe first %d of %d edits are committed; run the command again to continue", err, index, len(batches))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// previewBatches is the dry run of several edits, which the gateway cannot plan because each follows another.
func (e *editor) previewBatches(current *config.Config, batches [][]config.Operation) error {
	operations := slices.Concat(batches...)
	next, err := current.ApplyUnverified(&config.Edit{Operations: operations})
	if err != nil {
		return e.reportRefusal(err.Error())
	}
	request := &pathmeshv1.PlanEditRequest{
		Change: &pathmeshv1.PlanEditRequest_OperationList{
			OperationList: &pathmeshv1.OperationList{Operations: editplan.EncodeOperations(batches[0])},
		},
		IfVersion: current.Version, PreviewFlows: true, Allow: []string{string(config.HazardAll)},
	}
	plan, _, err := e.planChange(request)
	if err != nil {
		return e.reportPlanError(err)
	}
	plan.Id, plan.Payload = "", nil
	plan.Operations, plan.Hazards = editplan.EncodeOperations(operations), editplan.EncodeFindings(hazard.Detect(current, next))
	e.command.PrintErrf("dry run: the import takes %d edits, and live flows are counted for the first, of %d sites\n", len(batches), len(batches[0]))
	return e.reportPreview(plan)
}
