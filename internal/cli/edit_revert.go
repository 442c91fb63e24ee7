package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
)

func newEditRevertCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "revert {VERSION | ID}",
		Short: "Undo one edit, and keep the later ones",
		Long: "Commit a new version that undoes one edit, in the fields that still have the values that it wrote.\n" +
			"It never restores a public key.",
		Args: requireArguments(1, 1),
	}
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		version, err := findEditVersion(command, options, arguments[0])
		if err != nil {
			return err
		}
		return e.submitChange(&pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_RevertVersion{RevertVersion: version}})
	})
}

// findEditVersion returns the version that text names, directly or by the ID of the edit that created it.
func findEditVersion(command *cobra.Command, options *globalOptions, text string) (uint64, error) {
	if version, err := parseVersion(text); err == nil {
		return version, nil
	}
	result := lookUpEdit(command, options, text)
	if result.Version == 0 {
		return 0, fmt.Errorf("%q is neither a version nor the ID of an acknowledged edit: %s", text, result.Reason)
	}
	return result.Version, nil
}

func newEditConfirmCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm {VERSION | ID}...",
		Short: "Keep edits that were made with --confirm-within",
		Args:  requireArguments(1, unlimitedArguments),
	}
	return attachEditor(options, command, func(e *editor, names []string) error {
		operations := make([]config.Operation, len(names))
		for index, name := range names {
			version, err := findEditVersion(command, options, name)
			if err != nil {
				return err
			}
			operations[index] = config.Operation{Action: config.ActionConfirm, Kind: config.KindEdit, Name: strconv.FormatUint(version, 10)}
		}
		return e.submitOperations(operations...)
	})
}

// unconfirmedSummary is a config.UnconfirmedEdit without its undo record.
type unconfirmedSummary struct {
	Version       uint64        `json:"version"`
	ID            config.EditID `json:"id"`
	Operator      string        `json:"operator"`
	ConfirmWithin string        `json:"confirm_within"`
}

func newEditUnconfirmedCommand(options *globalOptions) *cobra.Command {
	edits := entryCommands[unconfirmedSummary]{
		options: options, kind: config.KindEdit,
		listSpecs: func(current *config.Config) (summaries []unconfirmedSummary) {
			for _, edit := range current.UnconfirmedEdits() {
				summaries = append(summaries, unconfirmedSummary{edit.Version, edit.ID, edit.Operator, edit.Timeout.String()})
			}
			return summaries
		},
		columns: []string{"VERSION", "ID", "OPERATOR", "CONFIRM WITHIN"},
		formatRow: func(_ *config.Config, edit unconfirmedSummary) []string {
			return []string{strconv.FormatUint(edit.Version, 10), string(edit.ID), edit.Operator, edit.ConfirmWithin}
		},
	}
	command := edits.newListCommand("List the edits that the replicas will revert unless they are confirmed")
	command.Use = "unconfirmed"
	return command
}
