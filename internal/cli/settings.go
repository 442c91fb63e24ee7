package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func newSettingsCommand(options *globalOptions) *cobra.Command {
	list := &cobra.Command{
		Use: "list", Short: "List the settings in the inventory; 'pathmesh status' shows those in effect at a gateway", Args: requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			current, err := options.fetchConfig(command)
			if err != nil {
				return err
			}
			return printValue(command, options, current.ExportSettings(), func(output *textOutput) {
				output.writeRow("SCOPE", "SETTING", "VALUE")
				for _, entry := range current.ListSettings() {
					for _, field := range entry.Fields {
						output.writeRow(string(entry.Scope), field.Path, field.Value)
					}
				}
			})
		},
	}
	set := newSettingsEditCommand(options, "set SETTING=VALUE...", "Change settings for the mesh, or for regions or sites",
		func(arguments []string) ([]fields.Field, error) { return parseChanges(nil, arguments) })
	set.Example = `  pathmesh settings set metered_copies_per_day=250MB
  pathmesh settings set --region west forwarder.dscp=mpls=ef:0+1,mpls=af31
  pathmesh settings set --site depot-7 log_level=debug --confirm-within 30m`
	unset := newSettingsEditCommand(options, "unset SETTING...", "Remove settings from the mesh, or from regions or sites",
		func(arguments []string) ([]fields.Field, error) { return parseChanges(arguments, nil) })
	return newParentCommand("settings", "Change gateways' settings while they run", groupConfigure, list, set, unset,
		markLocalOnly(newSettingsCheckCommand()))
}

func newSettingsCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check", Short: "Validate a gateway's settings file", Args: requireArguments(0, 0)}
	path := command.Flags().StringP("config", "c", settings.DefaultFile, "`path` of the settings file")
	command.RunE = func(*cobra.Command, []string) error {
		_, err := settings.Load(*path)
		return err
	}
	return command
}

func newSettingsEditCommand(options *globalOptions, usage, summary string, parse func(arguments []string) ([]fields.Field, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: requireArguments(1, unlimitedArguments), ValidArgsFunction: cobra.NoFileCompletions}
	regions := command.Flags().StringSlice("region", nil, "`names` of the regions to change instead of the mesh")
	sites := command.Flags().StringSlice("site", nil, "`names` of the sites to change instead of the mesh")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("site", newSiteEntryCommands(options).completeNames))
	return attachEditor(options, command, func(e *editor, arguments []string) error {
		changes, err := parse(arguments)
		if err != nil {
			return err
		}
		var operations []config.Operation
		addScope := func(scope config.SettingsScope) {
			operations = append(operations, config.Operation{Action: config.ActionUpdate, Kind: config.KindSettings, Name: string(scope), Changes: changes})
		}
		for _, region := range *regions {
			addScope(config.NewRegionScope(region))
		}
		for _, site := range *sites {
			addScope(config.NewSiteScope(site))
		}
		if len(operations) == 0 {
			// An unset shell variable must not turn a change of one site into one of the whole mesh.
			if command.Flags().Changed("region") || command.Flags().Changed("site") {
				return errors.New("--region or --site is empty; omit both to change the whole mesh")
			}
			addScope(config.MeshScope)
		}
		return e.submitOperations(operations...)
	})
}

func writeEffectiveSettings(output *textOutput, values []*pathmeshv1.Setting) {
	if len(values) > 0 { // A gateway of the previous release sends none.
		output.writeLinef("")
		output.writeRow("SETTING", "VALUE", "SOURCE")
	}
	for _, setting := range values {
		source := setting.Source
		if setting.MaskedSource != "" {
			source += ", which overrides " + setting.MaskedSource
		}
		if setting.Error != "" {
			source += fmt.Sprintf(" (not applied: %s)", setting.Error)
		}
		output.writeRow(setting.Name, setting.Value, source)
	}
}
