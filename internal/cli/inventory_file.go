package cli

import (
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/inventoryplan"
	"pathmesh.example/pathmesh/internal/config/sitecsv"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

func newInventoryCommand(options *globalOptions) *cobra.Command {
	get := &cobra.Command{
		Use: "get", Short: "Print the inventory as a file that 'inventory apply' accepts", Args: requireArguments(0, 0),
		Example: "  pathmesh inventory get > inventory.yaml",
		RunE: func(command *cobra.Command, _ []string) error {
			current, err := options.fetchConfig(command)
			if err != nil {
				return err
			}
			return printDocument(command, options, inventoryplan.Export(current))
		},
	}
	return newParentCommand("inventory", "Keep the whole inventory in a file", groupConfigure, get, newInventoryApplyCommand(options))
}

func newInventoryApplyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "apply -f FILE", Short: "Make the inventory equal to a file",
		Long: `Give each carrier, site, service, operator and scope of settings in a file exactly its fields there. The files are those of 'pathmesh init'.
It overwrites the changes that other commands have made to those entries, but never a site's key.

A large change is validated whole, and then committed as several edits. If one fails, run the command again.`,
		Example: "  pathmesh inventory apply -f inventory.yaml --sites sites.csv --prune --dry-run",
		Args:    requireArguments(0, 0),
	}
	inventoryPath := command.Flags().StringP("file", "f", "", "YAML inventory `file`")
	sitesPath := command.Flags().String("sites", "", "CSV `file` of further sites")
	prune := command.Flags().Bool("prune", false, "remove the sites, services, operators and settings that the files omit")
	cobra.CheckErr(command.MarkFlagRequired("file"))
	loadFiles := sync.OnceValues(func() (inventoryFiles, error) { return loadInventoryFiles(*inventoryPath, *sitesPath) }) // they may be pipes
	return attachEditor(options, command, func(e *editor, _ []string) error {
		files, err := loadFiles()
		if err != nil {
			return err
		}
		current, err := e.fetchBase()
		if err != nil {
			return err
		}
		config.NewSpeller(current).RespellInventory(&files.inventory)
		plan, err := inventoryplan.PlanApply(current, files.inventory, *prune, e.allowed)
		if err != nil {
			return e.reportRefusal(fmt.Sprintf("%s: %v", *inventoryPath, err))
		}
		if len(plan.OmittedEntries) > 0 {
			command.PrintErrf("not in the file, and kept without --prune: %s\n", formatNameList(plan.OmittedEntries))
		}
		return e.submitBatches(current, plan.Batches)
	})
}

// inventoryFiles is an inventory file, with the sites of a CSV file after its own.
type inventoryFiles struct {
	inventory     config.InventorySpec
	source        *yamlfile.Source
	importedSites []sitecsv.Site
}

// loadInventoryFiles takes an empty sitesPath if there is no CSV file.
func loadInventoryFiles(inventoryPath, sitesPath string) (files inventoryFiles, err error) {
	if files.source, err = yamlfile.Load(inventoryPath, &files.inventory); err != nil {
		return inventoryFiles{}, err
	}
	if sitesPath != "" {
		files.importedSites, err = sitecsv.Load(sitesPath)
	}
	for _, site := range files.importedSites {
		files.inventory.Sites = append(files.inventory.Sites, site.SiteSpec)
	}
	return files, err
}
