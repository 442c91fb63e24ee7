package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/store"
)

func newRepairCommand(options *globalOptions) *cobra.Command {
	var settingsPath string
	var baseVersion uint64
	command := newGenesisCommand(options, time.Time{}, func(command *cobra.Command) (*config.Config, error) {
		operations, err := parseRepairs(command.Flags().Args())
		if err != nil {
			return nil, err
		}
		local, err := settings.Load(settingsPath)
		if err != nil {
			return nil, err
		}
		genesis, err := config.ReadGenesisFile(local.GenesisFile)
		if err != nil {
			return nil, err
		}
		current, err := readStoredVersion(local.DataDirectory, genesis, baseVersion)
		if err != nil {
			return nil, err
		}
		repaired, err := current.Repair(operations)
		if err != nil {
			return nil, err
		}
		if names := repaired.ListRevokedKeyHolders(genesis); len(names) > 0 {
			return nil, fmt.Errorf("a repair of version %d would restore the keys of %q, which the genesis file has revoked: "+
				"give --base-version %d to repair that file, or replace those keys in this command", current.Version, names, genesis.Version)
		}
		if repaired = repaired.RenumberRepair(genesis.Version); options.jsonOutput {
			return repaired, nil
		}
		return repaired, printValue(command, options, operations, func(output *textOutput) {
			output.writeLinef("changes to version %d:", current.Version)
			writeOperations(output, "", editplan.EncodeOperations(current.AddPreviousValues(operations)))
			if gossip.GetReplicaKeys(repaired) != gossip.GetReplicaKeys(current) {
				output.writeLinef("a replica's key changes, so every site needs this genesis file, and not only the replicas")
			}
		})
	})
	command.Use, command.Args = "repair KIND/NAME FIELD=VALUE... [KIND/NAME FIELD=VALUE...]", requireArguments(2, unlimitedArguments)
	command.Short = "Write a corrected genesis file from this machine's data, when no edit can commit"
	command.Long = command.Short + `.

It needs no running gateway, no quorum and no operator key, and changes nothing but the output file.
KIND is site, operator, carrier, service or policy. '!FIELD' removes a field. Run it on the replica with
the highest version. Then install the file as the genesis file of all five replicas, restart them, and run
'pathmesh replica restore' on one, which carries the repair to the other sites.
If the repair changes a replica's key, every site needs the file.`
	command.Example = `  pathmesh repair --output repaired.bin operator/alice public_key=pmpub1_... \
    site/dc-east uplinks.isp.endpoint=192.0.2.1:7470 site/dc-west uplinks.isp.endpoint=192.0.2.2:7470`
	command.Flags().StringVarP(&settingsPath, "config", "c", settings.DefaultFile, "`path` of the gateway's settings file")
	command.Flags().Uint64Var(&baseVersion, "base-version", 0, "`version` to repair, if the genesis file and the data directory differ")
	return command
}

// parseRepairs returns one operation for each KIND/NAME, with the changes that follow it.
func parseRepairs(arguments []string) ([]config.Operation, error) {
	var operations []config.Operation
	for _, argument := range arguments {
		var change fields.Field
		kind, name, isEntry := strings.Cut(argument, "/")
		switch err := change.UnmarshalText([]byte(argument)); {
		case err == nil && len(operations) > 0:
			operations[len(operations)-1].Changes = append(operations[len(operations)-1].Changes, change)
		case err != nil && isEntry:
			operations = append(operations, config.Operation{Action: config.ActionSet, Kind: config.Kind(strings.ToLower(kind)), Name: name})
		default:
			return nil, fmt.Errorf("invalid argument %q, expected KIND/NAME and then FIELD=VALUE or !FIELD", argument)
		}
	}
	changesByEntry := make(map[string][]fields.Field)
	for _, operation := range operations {
		if len(operation.Changes) == 0 {
			return nil, fmt.Errorf("%s/%s has no field to change, expected FIELD=VALUE", operation.Kind, operation.Name)
		}
		entry := strings.ToLower(string(operation.Kind) + "/" + operation.Name)
		changesByEntry[entry] = append(changesByEntry[entry], operation.Changes...)
		if err := fields.CheckAssignments(changesByEntry[entry]); err != nil {
			return nil, err
		}
	}
	return operations, nil
}

func readStoredVersion(dataDirectory string, genesis *config.Config, baseVersion uint64) (_ *config.Config, err error) {
	if _, err := os.Stat(filepath.Join(dataDirectory, gossip.LogName)); err != nil {
		return nil, fmt.Errorf("data_directory has no version to repair: %w", err)
	}
	emptyDirectory, err := os.MkdirTemp("", "pathmesh") // keeps the gateway's own markers untouched
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(emptyDirectory)) }()
	disk, err := store.OpenDisk(dataDirectory, emptyDirectory, filepath.Join(emptyDirectory, store.VersionFileName))
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	return replication.ReadNewestVersion(disk, genesis, baseVersion)
}
