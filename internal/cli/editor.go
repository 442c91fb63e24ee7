package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// The exit codes of a command that edits. 0 means acknowledged or nothing to change, and 1 an error before any submission.
const (
	exitRefused = 2
	exitUnknown = 3
)

const (
	operatorKeyVariable = "PATHMESH_OPERATOR_KEY"
	successorKeyFlag    = "successor-key"
)

// planRefusalCodes are the errors of PlanEdit that reject the edit itself, as opposed to a failure to reach the gateway.
var planRefusalCodes = []connect.Code{
	connect.CodeInvalidArgument, connect.CodeAborted, connect.CodeFailedPrecondition,
	connect.CodePermissionDenied, connect.CodeResourceExhausted,
}

// editor plans, signs and submits the edits of one command.
type editor struct {
	options          *globalOptions
	command          *cobra.Command
	message          string
	ifVersion        uint64
	dryRun           bool
	allowed          hazardList
	confirmWithin    string
	successorKeyPath string
	// maxRetryCount is the number of automatic retries after an unknown outcome.
	maxRetryCount int
	// canReplan means that the command runs again after errPlanOutdated.
	canReplan bool
}

// newEditor returns the editor of command, which then refuses --gateway.
func newEditor(options *globalOptions, command *cobra.Command) *editor {
	return &editor{options: options, command: markLocalOnly(command)}
}

// attachEditor adds the flags of every editing command to command, and makes it call run.
func attachEditor(options *globalOptions, command *cobra.Command, run func(e *editor, arguments []string) error) *cobra.Command {
	e, flags := newEditor(options, command), command.Flags()
	flags.StringVarP(&e.message, "message", "m", "", "reason for the edit, kept in the history")
	flags.Uint64Var(&e.ifVersion, "if-version", 0, "refuse the edit unless this `version` is the newest")
	flags.BoolVar(&e.dryRun, "dry-run", false, "change nothing; show the changes and their effect on live flows, with a key at every site")
	flags.StringVar(&e.confirmWithin, "confirm-within", "",
		"have the replicas revert the edit unless 'pathmesh edit confirm' follows within this `duration`")
	addAllowFlag(command, &e.allowed)
	if command.Long == "" {
		command.Long = command.Short + "."
	}
	command.Long += "\n\n" + exitCodeHelp
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if flags.Changed("if-version") && e.ifVersion == 0 {
			return errors.New("--if-version is 0, expected a version of at least 1")
		}
		if flags.Changed("confirm-within") && e.confirmWithin == "" {
			return errors.New("--confirm-within is empty, expected a duration such as 5m")
		}
		if successorFlag := flags.Lookup(successorKeyFlag); successorFlag != nil {
			e.successorKeyPath = successorFlag.Value.String()
		}
		return e.runWithReplanning(func() error { return run(e, arguments) })
	}
	return command
}

const exitCodeHelp = "Exit status: 0 acknowledged, 1 error before submission, 2 refused, 3 outcome unknown."

// addSuccessorKeyFlag returns command, which must have an editor, with the flag that lets its edit give up the signing key.
func addSuccessorKeyFlag(command *cobra.Command) *cobra.Command {
	command.Flags().String(successorKeyFlag, "",
		"private key `file` of an operator who remains; required to give up the key that signs the edit")
	return command
}

// respellOperations gives the names in operations the Unicode normal form that they have in the configuration.
func (e *editor) respellOperations(operations []config.Operation) error {
	if policy.IsASCII(fmt.Sprint(operations)) {
		return nil
	}
	current, err := e.options.fetchConfig(e.command)
	if err != nil {
		return err
	}
	speller := config.NewSpeller(current)
	for index, operation := range operations {
		operations[index] = speller.RespellOperation(operation)
	}
	return nil
}

func (e *editor) submitOperations(operations ...config.Operation) error {
	return e.submitOnVersion(0, operations)
}

// submitOnVersion submits operations that were derived from version and fit no other. With version 0 they fit any.
func (e *editor) submitOnVersion(version uint64, operations []config.Operation) error {
	if err := e.respellOperations(operations); err != nil {
		return err
	}
	list := &pathmeshv1.OperationList{Operations: editplan.EncodeOperations(operations)}
	return e.submitChange(&pathmeshv1.PlanEditRequest{
		Change: &pathmeshv1.PlanEditRequest_OperationList{OperationList: list}, IfVersion: version,
	})
}

// submitChange completes request from the flags, and prints its plan and then, unless it is a dry run, its outcome.
func (e *editor) submitChange(request *pathmeshv1.PlanEditRequest) error {
	request.IfVersion, request.Message, request.PreviewFlows = cmp.Or(request.IfVersion, e.ifVersion), e.message, e.dryRun
	request.Allow, request.ConfirmWithin = e.allowed.listNames(), e.confirmWithin
	if e.dryRun {
		request.Allow = []string{string(config.HazardAll)} // a hazardous edit gets its preview too, and then its refusal
	}
	if e.options.keyPath == "" && !e.dryRun {
		return fmt.Errorf("an edit must be signed: give the operator's private key file with --key or $%s", operatorKeyVariable)
	}
	plan, operator, err := e.planChange(request)
	if err != nil {
		return e.reportPlanError(err)
	}
	if e.dryRun || len(plan.Operations) == 0 {
		return e.reportPreview(plan)
	}
	submission, err := operator.SignPlan(request, plan)
	if err != nil {
		return err
	}
	result := submitEdit(e.command, e.options, plan.Id, submission)
	submission.Retry = true
	for retryCount := 0; retryCount < e.maxRetryCount && result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN; retryCount++ {
		result = submitEdit(e.command, e.options, plan.Id, submission)
	}
	if result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED && e.shouldReplan(result.Reason) {
		return errPlanOutdated
	}
	if err := reportEditResult(e.command, e.options, result, plan); err != nil {
		return err
	}
	if e.confirmWithin != "" {
		e.command.PrintErrf("the replicas revert it in %s unless you run 'pathmesh edit confirm %d'\n", e.confirmWithin, result.Version)
	}
	return nil
}

func (e *editor) reportPreview(plan *pathmeshv1.PlanEditResponse) error {
	refusal := rejectHazards(plan, e.allowed)
	err := e.options.printResult(e.command, plan, func(output *textOutput) {
		writePlan(output, plan)
		if refusal == nil {
			writeHazards(output, plan.Hazards)
		}
		if len(plan.Operations) > 0 {
			writeFlowImpacts(output, plan.FlowImpacts)
			writeMeshImpact(output, plan)
		}
	})
	if err == nil && refusal != nil {
		return &exitError{code: exitRefused, err: fmt.Errorf("would be refused: %w", refusal)}
	}
	return err
}

// planChange returns a nil operator if no key is given.
func (e *editor) planChange(request *pathmeshv1.PlanEditRequest) (plan *pathmeshv1.PlanEditResponse, operator *client.Operator, err error) {
	if e.options.keyPath != "" {
		if operator, err = client.LoadOperator(e.options.keyPath); err != nil {
			return nil, nil, err
		}
		request.OperatorPublicKey = operator.PublicKey()
	}
	if operator != nil && e.successorKeyPath != "" {
		successor, err := client.LoadOperator(e.successorKeyPath)
		if err != nil {
			return nil, nil, err
		}
		request.Successor = successor.ProvePossession(operator)
	}
	plan, err = e.requestPlan(operator, request)
	return plan, operator, err
}

// requestPlan also obtains the preview at every site, unless operator is nil.
func (e *editor) requestPlan(operator *client.Operator, request *pathmeshv1.PlanEditRequest) (*pathmeshv1.PlanEditResponse, error) {
	service := e.options.newClient().Config
	plan, err := service.PlanEdit(e.command.Context(), request)
	if operator != nil && len(plan.GetPreviewPayload()) > 0 {
		request.PreviewSignature = operator.SignPreview(plan)
		return service.PlanEdit(e.command.Context(), request)
	}
	return plan, err
}

// fetchBase returns the newest version, for a command that derives its operations from it.
func (e *editor) fetchBase() (*config.Config, error) {
	base, err := e.options.fetchNewestConfig(e.command)
	if err != nil {
		return nil, e.reportPlanError(err)
	}
	if err := base.CheckVersion(e.ifVersion); err != nil {
		return nil, e.reportRefusal(err.Error())
	}
	return base, nil
}

// reportPlanError returns the error that sets the exit code for an error of PlanEdit.
func (e *editor) reportPlanError(err error) error {
	if refusal, ok := errors.AsType[*connect.Error](err); ok && slices.Contains(planRefusalCodes, refusal.Code()) {
		return e.reportRefusal(refusal.Message())
	}
	return err
}

func (e *editor) reportRefusal(reason string) error {
	if e.shouldReplan(reason) {
		return errPlanOutdated
	}
	return reportEditResult(e.command, e.options,
		&pathmeshv1.EditResult{Outcome: pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED, Reason: reason}, nil)
}

// reportEditResult prints result, after plan if that is not nil, and returns the error that sets the exit code.
func reportEditResult(
	command *cobra.Command, options *globalOptions, result *pathmeshv1.EditResult, plan *pathmeshv1.PlanEditResponse,
) error {
	isAcknowledged := result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_ACKNOWLEDGED
	err := options.printResult(command, result, func(output *textOutput) {
		if isAcknowledged && plan != nil {
			writePlan(output, plan)
			writeHazards(output, plan.Hazards)
		}
		if isAcknowledged {
			output.writeLinef("acknowledged: edit %s is version %d", result.Id, result.Version)
		}
	})
	if err != nil {
		command.PrintErrln("pathmesh:", err) // the exit code must still state the outcome
	}
	switch {
	case isAcknowledged:
		return nil
	case result.Outcome == pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED:
		return &exitError{code: exitRefused, err: fmt.Errorf("refused: %s", result.Reason)}
	}
	const format = "unknown: edit %[1]s may or may not commit: " +
		"%[2]s\nlook it up with 'pathmesh edit status %[1]s', or submit it again with 'pathmesh edit retry %[1]s'"
	return &exitError{code: exitUnknown, err: fmt.Errorf(format, result.Id, result.Reason)}
}
