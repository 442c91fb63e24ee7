package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func newPolicyEntryCommands(options *globalOptions) entryCommands[policy.Spec] {
	return entryCommands[policy.Spec]{
		options: options, kind: config.KindPolicy,
		listSpecs: func(current *config.Config) []policy.Spec { return current.Policies.Specs() },
		columns:   []string{"NAME", "PRIORITY", "MATCH", "SLA", "ACTION", "SCOPE", "REDUNDANCY"},
		formatRow: func(current *config.Config, spec policy.Spec) []string {
			return []string{
				spec.Name, strconv.Itoa(current.Policies.ByName(spec.Name).Priority), formatFields(spec.Match), formatFields(spec.SLA),
				string(cmp.Or(spec.Action, policy.ActionAllow)), formatFields(&policy.Spec{Sites: spec.Sites, Regions: spec.Regions}),
				current.Policies.ByName(spec.Name).Redundancy.String(),
			}
		},
	}
}

func newPolicyCommand(options *globalOptions) *cobra.Command {
	policies := newPolicyEntryCommands(options)
	get, move := newPolicyGetCommand(options), newPolicyMoveCommand(options)
	get.ValidArgsFunction, move.ValidArgsFunction = policies.completeNames, policies.completeNames
	return newParentCommand("policy", "Read and edit the traffic policies", groupConfigure,
		policies.newListCommand("List the policies in match order"),
		newPolicyAddCommand(options),
		policies.newSetCommand("  pathmesh policy set payment sla.latency=70ms labels.owner=finance --unset sla.jitter"),
		policies.newDeleteCommand("delete", "remove", "Delete policies"),
		get, move, newPolicyApplyCommand(options), newPolicyDiffCommand(options), newPolicyValidateCommand(options),
		newPolicyHistoryCommand(options), newPolicyRollbackCommand(options), newReplicationStatusCommand(options),
	)
}

func formatFields[T any](value *T) string {
	if value == nil {
		return ""
	}
	if list := fields.Flatten(*value); len(list) > 0 {
		return joinValues(list, " ")
	}
	return "any"
}

func newPolicyAddCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME [FIELD=VALUE...]", Short: "Add a policy", Args: requireArguments(1, unlimitedArguments),
		Example: "  pathmesh policy add video priority=2 match.dscp=af41,af42 sla.latency=150ms",
	}
	successorName := command.Flags().String("before", policy.DefaultName, "the `policy` that is to follow it in the match order")
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		changes, err := parseChanges(nil, arguments[1:])
		if err != nil {
			return err
		}
		creation := config.Operation{Action: config.ActionCreate, Kind: config.KindPolicy, Name: arguments[0], Changes: changes}
		if policy.IsSameName(*successorName, policy.DefaultName) {
			return e.submitOperations(creation)
		}
		return e.submitMove(arguments[0], *successorName, creation)
	})
}

// submitMove submits operations, followed by the move of the policy with name.
func (e *editor) submitMove(name, successorName string, operations ...config.Operation) error {
	current, err := e.fetchBase()
	if err != nil {
		return err
	}
	set, err := config.ApplyToPolicies(current.Policies, operations)
	if err != nil {
		return e.reportRefusal(err.Error())
	}
	speller := config.NewSpeller(current)
	name, successorName = speller.RespellName(config.KindPolicy, name), speller.RespellName(config.KindPolicy, successorName)
	reordered, err := movePolicy(set, name, successorName)
	if err != nil {
		return e.reportRefusal(err.Error())
	}
	operations = append(operations, config.DiffPolicies(set, reordered)...)
	if len(operations) == 0 {
		requested := config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: []string{name, successorName}}
		if err := hazard.CheckOutlastsReverts(current, current, []config.Operation{requested}); err != nil {
			return e.reportRefusal(err.Error())
		}
	}
	return e.submitOnVersion(current.Version, operations)
}

func newPolicyMoveCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "move NAME --before OTHER", Short: "Change a policy's position in the match order", Args: requireArguments(1, 1),
	}
	successorName := command.Flags().String("before", "", "the `policy` that is to follow it; 'default' moves it to the end")
	cobra.CheckErr(command.MarkFlagRequired("before"))
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		return e.submitMove(arguments[0], *successorName)
	})
}

func movePolicy(set *policy.Set, name, successorName string) (*policy.Set, error) {
	moved := set.ByName(name)
	if moved == nil {
		return nil, fmt.Errorf("policy %q does not exist", name)
	}
	others := slices.DeleteFunc(slices.Clone(set.All()), func(other *policy.Policy) bool { return other == moved })
	index := slices.Index(others, set.ByName(successorName))
	if index < 0 {
		return nil, fmt.Errorf("--before is %q, expected the name of another policy", successorName)
	}
	return policy.AssembleSet(slices.Insert(others, index, moved), nil)
}
