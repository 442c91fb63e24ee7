package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

func newInitCommand(options *globalOptions) *cobra.Command {
	var inputs genesisInputs
	command := newGenesisCommand(options, time.Now(), inputs.buildGenesis)
	command.Use = "init --inventory FILE"
	command.Short = "Create version 1 of the configuration, as the genesis file that every gateway starts from"
	command.Flags().StringVar(&inputs.inventoryPath, "inventory", "", "YAML `file` of carriers, sites, services, replicas and operators")
	command.Flags().StringVar(&inputs.sitesPath, "sites", "", "CSV `file` of further sites")
	command.Flags().StringVar(&inputs.policiesPath, "policies", "", "YAML policy `file` (default: only the built-in policy)")
	addAllowFlag(command, &inputs.allowed)
	cobra.CheckErr(command.MarkFlagRequired("inventory"))
	return command
}

func newExportGenesisCommand(options *globalOptions) *cobra.Command {
	var isLocal bool
	command := newGenesisCommand(options, time.Time{}, func(command *cobra.Command) (*config.Config, error) {
		if isLocal {
			return options.fetchConfig(command)
		}
		newest, err := options.fetchNewestConfig(command)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			err = fmt.Errorf("%w\n--local writes this gateway's version, which may lack later edits and revocations", err)
		}
		return newest, err
	})
	command.Use = "export-genesis"
	command.Short = "Write the newest configuration version as the genesis file of a site that was added later"
	command.Flags().BoolVar(&isLocal, "local", false, "write this gateway's version, which needs no quorum and may be outdated")
	return command
}

// newGenesisCommand takes a zero creationTime unless the command creates a mesh.
func newGenesisCommand(options *globalOptions, creationTime time.Time, getGenesis func(*cobra.Command) (*config.Config, error)) *cobra.Command {
	command := &cobra.Command{GroupID: groupSetup, Args: requireArguments(0, 0)}
	outputPath := command.Flags().StringP("output", "o", "genesis.bin", "`file` to write")
	force := command.Flags().Bool("force", false, "overwrite an existing output file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := getGenesis(command)
		if err != nil {
			return err
		}
		if info, err := os.Stat(*outputPath); err == nil && (!*force || !info.Mode().IsRegular()) {
			return fmt.Errorf("%s already exists; choose another --output, or overwrite a regular file with --force", *outputPath)
		}
		if err := (config.GenesisFile{Config: genesis, CreationTime: creationTime}).Write(*outputPath); err != nil {
			return err
		}
		summary := summarizeGenesis(genesis)
		return printValue(command, options, summary, func(output *textOutput) {
			output.writeLinef("wrote %s: version %d of mesh %.16s, with %s and %s", *outputPath, summary.Version, summary.MeshID,
				formatQuantity(summary.SiteCount, "site", "sites"), formatQuantity(summary.PolicyCount, "policy", "policies"))
			if !creationTime.IsZero() {
				output.writeLinef("start the gateways with it, and then run 'pathmesh replica found' once, on any replica")
			}
		})
	}
	return command
}

type genesisSummary struct {
	MeshID      string `json:"mesh_id"`
	Version     uint64 `json:"version"`
	SiteCount   int    `json:"site_count"`
	PolicyCount int    `json:"policy_count"`
}

func summarizeGenesis(genesis *config.Config) genesisSummary {
	return genesisSummary{genesis.MeshID.String(), genesis.Version, genesis.SiteCount(), len(genesis.Policies.All())}
}

type genesisInputs struct {
	inventoryPath, sitesPath, policiesPath string
	allowed                                hazardList
}

func (i *genesisInputs) buildGenesis(command *cobra.Command) (*config.Config, error) {
	files, err := loadInventoryFiles(i.inventoryPath, i.sitesPath)
	if err != nil {
		return nil, err
	}
	inventory := files.inventory
	var policies []policy.Spec
	if i.policiesPath != "" {
		file, err := loadPolicyFile(command, i.policiesPath)
		if err != nil {
			return nil, err
		}
		policies = file.Policies
	}
	firstImportedIndex := len(inventory.Sites) - len(files.importedSites)
	speller := config.NewSpeller(nil)
	speller.RespellInventory(&inventory)
	speller.RespellPolicies(policies)
	genesis, err := newGenesisWithAddressSpace(command, inventory, policies)
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		for index, site := range files.importedSites {
			if strings.HasPrefix(fieldError.Path, yamlfile.IndexPath("sites", firstImportedIndex+index)) {
				return nil, site.LocateError(i.sitesPath, err)
			}
		}
	}
	if err != nil {
		return nil, files.source.Locate(err)
	}
	return genesis, hazard.RejectUnallowed(hazard.Detect(config.NewEmpty(), genesis), i.allowed)
}
