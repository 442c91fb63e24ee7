package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newEditCommand(options *globalOptions) *cobra.Command {
	status := &cobra.Command{
		Use:   "status ID",
		Short: "Look up the outcome of an edit",
		Long:  "Look up the outcome of an edit that was submitted through any gateway.\n\n" + exitCodeHelp,
		Args:  requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return reportEditResult(command, options, lookUpEdit(command, options, arguments[0]), nil)
		},
	}
	retry := &cobra.Command{
		Use:   "retry ID",
		Short: "Submit an edit again after an unknown outcome",
		Long: "Submit an edit again, through any gateway, " +
			"after this user got an unknown outcome on this machine.\nThe edit applies at most once.\n\n" + exitCodeHelp,
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return reportEditResult(command, options, retryEdit(command, options, arguments[0]), nil)
		},
	}
	return newParentCommand("edit", "Look up, retry, confirm or revert an edit", groupConfigure,
		status, markLocalOnly(retry), newEditConfirmCommand(options), newEditUnconfirmedCommand(options), newEditRevertCommand(options))
}

func newUnknownResult(id string, err error) *pathmeshv1.EditResult {
	return &pathmeshv1.EditResult{Id: id, Outcome: pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN, Reason: describeError(err)}
}

func lookUpEdit(command *cobra.Command, options *globalOptions, id string) *pathmeshv1.EditResult {
	response, err := options.newClient().Config.LookUpEdit(command.Context(), &pathmeshv1.LookUpEditRequest{Id: id})
	if err != nil {
		return newUnknownResult(id, err)
	}
	return response.Result
}

// retryEdit submits the saved copy of an edit. Without a copy, as after an earlier retry succeeded, it looks the edit up.
func retryEdit(command *cobra.Command, options *globalOptions, id string) *pathmeshv1.EditResult {
	edit, err := loadPendingEdit(id)
	if err == nil {
		return submitEdit(command, options, id, &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: true})
	}
	result := lookUpEdit(command, options, id)
	if result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN {
		result.Reason += fmt.Sprintf("; it was not submitted again, because this user has no saved copy on this machine (%v)", err)
	}
	return result
}

// submitEdit keeps a copy of the edit for a retry while its outcome is unknown.
func submitEdit(command *cobra.Command, options *globalOptions, id string, request *pathmeshv1.SubmitEditRequest) *pathmeshv1.EditResult {
	request.WaitForApply = true
	response, err := options.newClient().Config.SubmitEdit(command.Context(), request)
	result := response.GetResult()
	if err != nil {
		result = newUnknownResult(id, err)
	}
	switch {
	case result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN:
		err = savePendingEdit(id, request)
	case request.Retry:
		err = deletePendingEdit(id)
	}
	if err != nil {
		command.PrintErrf("pathmesh: update the saved copy of edit %s: %v\n", id, err)
	}
	return result
}
