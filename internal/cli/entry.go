package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
)

// fetchConfig returns the gateway's current configuration version.
func (o *globalOptions) fetchConfig(command *cobra.Command) (*config.Config, error) {
	response, err := o.newClient().Config.GetSnapshot(command.Context(), &pathmeshv1.GetSnapshotRequest{})
	if err != nil {
		return nil, err
	}
	warnIfProvisional(command, response.Provisional)
	return config.DecodeSnapshot(response.Snapshot)
}

// waitForNewestVersion returns once the gateway has every acknowledged edit. It fails without a quorum.
func (o *globalOptions) waitForNewestVersion(command *cobra.Command) error {
	// The gateway returns an empty plan only after a quorum read.
	noChange := &pathmeshv1.PlanEditRequest_OperationList{OperationList: &pathmeshv1.OperationList{}}
	_, err := o.newClient().Config.PlanEdit(command.Context(), &pathmeshv1.PlanEditRequest{Change: noChange})
	return err
}

// fetchNewestConfig is fetchConfig for a version that includes every acknowledged edit.
func (o *globalOptions) fetchNewestConfig(command *cobra.Command) (*config.Config, error) {
	if err := o.waitForNewestVersion(command); err != nil {
		return nil, err
	}
	return o.fetchConfig(command)
}

func warnIfProvisional(command *cobra.Command, isProvisional bool) {
	if isProvisional {
		command.PrintErrln("pathmesh: warning: this gateway's version is provisional, and may be older than one that it ran before")
	}
}

// entryCommands builds the subcommands that all kinds of configuration entries share.
type entryCommands[Spec any] struct {
	options   *globalOptions
	kind      config.Kind
	listSpecs func(*config.Config) []Spec
	columns   []string
	formatRow func(*config.Config, Spec) []string // the first cell is the entry's name
}

func (c entryCommands[Spec]) newListCommand(summary string) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: summary, Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			current, err := c.options.fetchConfig(command)
			if err != nil {
				return err
			}
			specs := append([]Spec{}, c.listSpecs(current)...)
			return printValue(command, c.options, specs, func(output *textOutput) {
				output.writeRow(c.columns...)
				for _, spec := range specs {
					output.writeRow(c.formatRow(current, spec)...)
				}
			})
		},
	}
}

func (c entryCommands[Spec]) newAddCommand(summary, example string) *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME [FIELD=VALUE...]", Short: summary, Example: example, Args: requireArguments(1, unlimitedArguments),
	}
	return attachEditor(c.options, command, func(e *editor, arguments []string) error {
		changes, err := parseChanges(nil, arguments[1:])
		if err != nil {
			return err
		}
		return e.submitOperations(config.Operation{Action: config.ActionCreate, Kind: c.kind, Name: arguments[0], Changes: changes})
	})
}

func (c entryCommands[Spec]) newSetCommand(example string) *cobra.Command {
	command := &cobra.Command{
		Use: "set NAME [FIELD=VALUE...]", Short: fmt.Sprintf("Change fields of one %s", c.kind), Example: example,
		Args: requireArguments(1, unlimitedArguments), ValidArgsFunction: c.completeNames,
	}
	unsetPaths := command.Flags().StringSlice("unset", nil, "`fields` to remove")
	return attachEditor(c.options, command, func(e *editor, arguments []string) error {
		changes, err := parseChanges(*unsetPaths, arguments[1:])
		if err != nil {
			return err
		}
		if len(changes) == 0 {
			return errors.New("no field to change, expected FIELD=VALUE or --unset FIELD")
		}
		update := config.Operation{Action: config.ActionUpdate, Kind: c.kind, Name: arguments[0], Changes: changes}
		return e.submitOperations(update.ClearEmptyRecords())
	})
}

func (c entryCommands[Spec]) newDeleteCommand(name, alias, summary string) *cobra.Command {
	command := &cobra.Command{
		Use: name + " NAME...", Aliases: []string{alias}, Short: summary,
		Args: requireArguments(1, unlimitedArguments), ValidArgsFunction: c.completeNames,
	}
	return attachEditor(c.options, command, func(e *editor, names []string) error {
		return e.submitOperations(c.newOperations(config.ActionDelete, names)...)
	})
}

// newOperations returns one operation, without changes, for each of names.
func (c entryCommands[Spec]) newOperations(action config.Action, names []string) []config.Operation {
	operations := make([]config.Operation, len(names))
	for index, name := range names {
		operations[index] = config.Operation{Action: action, Kind: c.kind, Name: name}
	}
	return operations
}

func (c entryCommands[Spec]) completeNames(command *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	var names []cobra.Completion
	if current, err := c.options.fetchConfig(command); err == nil {
		for _, spec := range c.listSpecs(current) {
			names = append(names, c.formatRow(current, spec)[0])
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// parseChanges returns the removal of unsetPaths, then the FIELD=VALUE assignments.
func parseChanges(unsetPaths, assignments []string) ([]fields.Field, error) {
	var changes []fields.Field
	for _, path := range unsetPaths {
		changes = append(changes, fields.Field{Path: path, Absent: true})
	}
	for _, assignment := range assignments {
		var change fields.Field
		if err := change.UnmarshalText([]byte(assignment)); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, fields.CheckAssignments(changes)
}
