package cli

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newPolicyHistoryCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "history", Short: "Show who changed what and when, newest first, inventory edits included", Args: requireArguments(0, 0),
	}
	limit := command.Flags().Uint32P("limit", "n", 20, "maximum `number` of edits; 0 for all")
	lastVersion := command.Flags().Uint64("version", 0, "newest `version` to show (default: the newest that exists)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		history, err := fetchHistory(command, options, &pathmeshv1.ListHistoryRequest{LastVersion: *lastVersion, Limit: *limit})
		if err != nil {
			return err
		}
		return options.printResult(command, history, func(output *textOutput) { writeHistory(output, history.Entries) })
	}
	return command
}

// fetchHistory concatenates pages until it has request.Limit entries, or all entries if that is 0.
func fetchHistory(
	command *cobra.Command, options *globalOptions, request *pathmeshv1.ListHistoryRequest,
) (*pathmeshv1.ListHistoryResponse, error) {
	gateway := options.newClient()
	defer gateway.Close()
	history := &pathmeshv1.ListHistoryResponse{}
	for request.Limit = cmp.Or(request.Limit, math.MaxUint32); request.Limit > 0; {
		page, err := gateway.Config.ListHistory(command.Context(), request)
		if len(page.GetEntries()) == 0 {
			return history, err
		}
		history.Entries = append(history.Entries, page.Entries...)
		request.Limit -= uint32(len(page.Entries))
		request.LastVersion = page.Entries[len(page.Entries)-1].Version - 1
	}
	return history, nil
}

func writeHistory(output *textOutput, entries []*pathmeshv1.HistoryEntry) {
	const maxListedOperations = 20
	if len(entries) == 0 {
		output.writeLinef("no edits")
	}
	for _, entry := range entries {
		if entry.Operator == "" {
			output.writeLinef("version %d  by the replicas", entry.Version)
		} else {
			output.writeLinef("version %d  %s  by %s  edit %s", entry.Version, entry.Time, entry.Operator, entry.Id)
		}
		if len(entry.Allow) > 0 {
			output.writeLinef("  allowed: %s", escapeControlCharacters(strings.Join(entry.Allow, ", ")))
		}
		if entry.ConfirmWithin != "" {
			output.writeLinef("  confirm within: %s", entry.ConfirmWithin)
		}
		if entry.Message != "" {
			output.writeLinef("  message: %s", escapeControlCharacters(entry.Message))
		}
		if entry.Source != "" {
			output.writeLinef("  source: %s", escapeControlCharacters(entry.Source))
		}
		writeOperations(output, "  ", entry.Operations[:min(len(entry.Operations), maxListedOperations)])
		if omittedCount := len(entry.Operations) - maxListedOperations; omittedCount > 0 {
			output.writeLinef("  and %d more, which --json lists", omittedCount)
		}
	}
}

func newPolicyRollbackCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "rollback VERSION",
		Short: "Restore the policies, sites and services of an earlier version",
		Long: "Commit a new version that has the policies, sites and services of an earlier version.\n" +
			"Operators and public keys stay as they are, and a revoked site stays revoked.",
		Args: requireArguments(1, 1),
	}
	policiesOnly := command.Flags().Bool("policies-only", false, "leave the inventory as it is")
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		version, err := parseVersion(arguments[0])
		if err != nil {
			return err
		}
		return e.submitChange(&pathmeshv1.PlanEditRequest{
			Change: &pathmeshv1.PlanEditRequest_RollbackVersion{RollbackVersion: version}, PoliciesOnly: *policiesOnly,
		})
	})
}

func parseVersion(text string) (uint64, error) {
	version, err := strconv.ParseUint(strings.TrimPrefix(text, "v"), 10, 64)
	if err != nil || version == 0 {
		return 0, fmt.Errorf("invalid version %q, expected a positive integer", text)
	}
	return version, nil
}
