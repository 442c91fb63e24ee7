package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/control"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// faultAction describes the subcommand of one scenario action. Its flags are the event's fields.
type faultAction struct {
	action  scenario.Action
	summary string
	flags   string // separated by spaces
	example string
}

var faultActions = []faultAction{
	{scenario.ActionFail, "Silently drop every packet on uplinks, a trunk or the core",
		"uplinks trunk core direction flap at for", "--uplinks region=midwest,carrier=mpls,fraction=30% --for 40s"},
	{scenario.ActionDegrade, "Add delay, jitter or loss to uplinks, a trunk or the core, or lower their capacity",
		"uplinks trunk core delay jitter loss loss-burst capacity duplicate reorder reorder-delay direction flap at for",
		"--trunk region=midwest,carrier=mpls --delay 30ms --loss 5%"},
	{scenario.ActionPartition, "Disconnect some sites from all others", "side direction flap at for", "--side regions=britain,europe"},
	{
		scenario.ActionKill, "Send SIGKILL to gateways, and restart them when the fault ends",
		"sites disk reboot at for", "--sites role=leader --for 10s --disk empty",
	},
	{
		scenario.ActionPause, "Send SIGSTOP to gateways, and SIGCONT when the fault ends",
		"sites at for", "--sites region=south,count=3 --for 15s",
	},
	{scenario.ActionRebind, "Change the public address and port of uplinks behind NAT", "uplinks at", "--uplinks carrier=lte,count=10"},
	{
		scenario.ActionEdit, "Edit a policy through a gateway",
		"via policy repeat every at", "--via south-1 --policy name=payment,sla.latency=70ms",
	},
}

var faultFlagUsages = map[string]string{
	"uplinks": "uplink `selector`: the keys of a site selector (name, " +
		"names, region, regions, profile, role, fraction, count), carrier, transport",
	"trunk":         "`selector` of a trunk: region=NAME,carrier=NAME",
	"core":          "`selector` of the core between two regions: between=NAME,NAME and optionally network=NAME",
	"side":          "site `selector`: name, names, region, regions, profile, role, fraction, count",
	"sites":         "site `selector`: name, names, region, regions, profile, role, fraction, count",
	"direction":     "the affected `direction`: both (default), in or out",
	"flap":          "alternate between two `periods`: down=2s,up=5s",
	"at":            "begin after this `duration` (default: now)",
	"for":           "end after this `duration` (default: when healed)",
	"delay":         "added one-way delay, a `duration`",
	"jitter":        "added standard deviation of the delay, a `duration`",
	"loss":          "added loss, a `percentage`",
	"loss-burst":    "concentrate the loss in outages of this mean `duration`",
	"capacity":      "the new capacity, a `rate` that is scaled as in a scenario file",
	"duplicate":     "the `percentage` of packets to deliver twice",
	"reorder":       "the `percentage` of packets to hold for --reorder-delay",
	"reorder-delay": "the `duration` for which a reordered packet is held",
	"disk":          "the `state` of the disk at the restart: intact (default), empty or old",
	"reboot":        "also clear the runtime directory",
	"via":           "the `site` whose gateway takes the edit",
	"policy":        "the policy's name and the `fields` to set",
	"repeat":        "the `number` of edits",
	"every":         "the `duration` between edits",
}

func newFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault",
		Short: `Inject and heal faults in the mesh of "pathmesh-lab up"`,
		Long: `Inject and heal faults in the mesh of "pathmesh-lab up".

Each action takes the fields of a scenario event as flags. Write a selector as
region=midwest,carrier=mpls or, as in a scenario file, as '{region: midwest, carrier: mpls}'.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	client := &control.Client{}
	command.PersistentFlags().StringVar(&client.Directory, "directory", getDefaultLabDirectory(), "the `directory` of the running lab")
	for _, action := range faultActions {
		command.AddCommand(action.newCommand(client))
	}
	command.AddCommand(newFaultListCommand(client), newFaultHealCommand(client))
	return command
}

func (a faultAction) newCommand(client *control.Client) *cobra.Command {
	command := &cobra.Command{
		Use:     string(a.action),
		Short:   a.summary,
		Example: fmt.Sprintf("  pathmesh-lab fault %s %s", a.action, a.example),
		Args:    cobra.NoArgs,
	}
	command.Flags().SortFlags = false
	for name := range strings.FieldsSeq(a.flags) {
		if name == "reboot" {
			command.Flags().Bool(name, false, faultFlagUsages[name])
		} else {
			command.Flags().String(name, "", faultFlagUsages[name])
		}
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		event, err := a.formatEvent(command)
		if err != nil {
			return err
		}
		result, err := client.AddEvent(command.Context(), event)
		switch {
		case err != nil:
			return err
		case a.action == scenario.ActionEdit:
			return printEditResults(command.OutOrStdout(), result.Edits)
		}
		return printFaults(command.OutOrStdout(), "added ", []runner.Fault{result.Fault})
	}
	return command
}

// formatEvent returns the flags of command as an event in YAML.
func (a faultAction) formatEvent(command *cobra.Command) (string, error) {
	fields := []string{"action: " + string(a.action)}
	for name := range strings.FieldsSeq(a.flags) {
		if flag := command.Flags().Lookup(name); flag.Changed {
			value, err := convertFlagValue(flag.Value.String())
			if err != nil {
				return "", fmt.Errorf("--%s: %w", name, err)
			}
			fields = append(fields, strings.ReplaceAll(name, "-", "_")+": "+value)
		}
	}
	return "{" + strings.Join(fields, ", ") + "}", nil
}

func newFaultListCommand(client *control.Client) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the faults that are in effect or scheduled",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			faults, err := client.ListFaults(command.Context())
			if err != nil {
				return err
			}
			return printFaults(command.OutOrStdout(), "", faults)
		},
	}
}

func newFaultHealCommand(client *control.Client) *cobra.Command {
	return &cobra.Command{
		Use:   "heal [ID...]",
		Short: "End the given faults, or all of them",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			ids := make([]int, len(arguments))
			for index, argument := range arguments {
				if ids[index], err = strconv.Atoi(argument); err != nil {
					return fmt.Errorf(`fault ID %q is not a number; see "pathmesh-lab fault list"`, argument)
				}
			}
			faults, err := client.HealFaults(command.Context(), ids)
			if err != nil {
				return err
			}
			return printFaults(command.OutOrStdout(), "healed ", faults)
		},
	}
}

func printFaults(output io.Writer, prefix string, faults []runner.Fault) error {
	var text strings.Builder
	for _, fault := range faults {
		period := fmt.Sprintf("from %.1f s to %.1f s", fault.StartSeconds, fault.EndSeconds)
		switch fault.EndSeconds {
		case 0:
			period = fmt.Sprintf("from %.1f s until healed", fault.StartSeconds)
		case fault.StartSeconds:
			period = fmt.Sprintf("at %.1f s", fault.StartSeconds)
		}
		fmt.Fprintf(&text, "%sfault %d: %s (%s)\n", prefix, fault.ID, fault.Description, period)
	}
	_, err := io.WriteString(output, cmp.Or(text.String(), "no faults\n"))
	return err
}

// printEditResults prints the acknowledged edits and returns an error for the others.
func printEditResults(output io.Writer, results []player.EditResult) (err error) {
	for _, result := range results {
		resultErr := fmt.Errorf("%s: %s: %s", result.ID, result.Outcome, result.Detail)
		if result.Outcome == history.EditAcknowledged {
			_, resultErr = fmt.Fprintf(output, "%s: acknowledged as version %d\n", result.ID, result.Version)
		}
		err = errors.Join(err, resultErr)
	}
	return err
}
