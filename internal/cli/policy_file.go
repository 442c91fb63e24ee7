package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

func addPolicyFileFlag(command *cobra.Command) *string {
	return command.Flags().StringP("file", "f", "", "policy `file`; - reads standard input")
}

// readPolicyFile reads one byte more than editplan.MaxFileSize at most, so that the parser rejects a larger file.
func readPolicyFile(command *cobra.Command, path string) (_ *pathmeshv1.PolicyFile, err error) {
	policyFile, reader := &pathmeshv1.PolicyFile{Name: editplan.UnnamedFile}, command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		reader, policyFile.Name = file, identifyFile(path)
	}
	policyFile.Content, err = io.ReadAll(io.LimitReader(reader, editplan.MaxFileSize+1))
	return policyFile, err
}

// identifyFile returns the name by which the history recognizes a file. A pipe has none.
func identifyFile(path string) string {
	absolutePath, absoluteErr := filepath.Abs(path)
	resolvedPath, resolveErr := filepath.EvalSymlinks(absolutePath)
	info, statErr := os.Stat(resolvedPath)
	if errors.Join(absoluteErr, resolveErr, statErr) != nil || !info.Mode().IsRegular() {
		return editplan.UnnamedFile
	}
	return resolvedPath
}

func loadPolicyFile(command *cobra.Command, path string) (*editplan.File, error) {
	file, err := readPolicyFile(command, path)
	if err != nil {
		return nil, err
	}
	parsed, err := editplan.ParseFile(file.Name, file.Content)
	if err != nil {
		return nil, err
	}
	return parsed, parsed.CheckCosts()
}

func fetchPolicies(command *cobra.Command, options *globalOptions, version uint64, names []string) (*editplan.File, error) {
	response, err := options.newClient().Config.GetPolicies(command.Context(), &pathmeshv1.GetPoliciesRequest{Version: version, Names: names})
	if err != nil {
		return nil, err
	}
	warnIfProvisional(command, response.Provisional)
	return editplan.ParseFile(fmt.Sprintf("version %d", response.Version), []byte(response.PolicyFile))
}

func newPolicyGetCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use: "get [NAME...]", Short: "Print policies as a file that 'policy apply' accepts",
		Example: "  pathmesh policy get > policies.yaml",
	}
	version := command.Flags().Uint64("version", 0, "an earlier `version` (default: this gateway's version)")
	command.RunE = func(command *cobra.Command, names []string) error {
		file, err := fetchPolicies(command, options, *version, names)
		if err != nil {
			return err
		}
		return printDocument(command, options, file.Document)
	}
	return command
}

func newPolicyValidateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "validate -f FILE", Short: "Check a policy file without a gateway", Args: requireArguments(0, 0)}
	path := addPolicyFileFlag(command)
	var allowed hazardList
	addAllowFlag(command, &allowed)
	cobra.CheckErr(command.MarkFlagRequired("file"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadPolicyFile(command, *path)
		if err != nil {
			return err
		}
		if err := hazard.RejectUnallowed(hazard.DetectInPolicies(file.Set()), allowed); err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
		return printValue(command, options, file.Document, func(output *textOutput) {
			output.writeLinef("valid: %s", formatQuantity(len(file.Policies), "policy", "policies"))
		})
	}
	return command
}

// mergeFlags selects a policy file and how it is merged.
type mergeFlags struct {
	path         *string
	prune, force *bool
}

func addMergeFlags(command *cobra.Command) mergeFlags {
	return mergeFlags{
		path:  addPolicyFileFlag(command),
		prune: command.Flags().Bool("prune", false, "delete the policies that the file omits"),
		force: command.Flags().Bool("force", false, "overwrite the edits made since the file was exported"),
	}
}

func (f mergeFlags) buildRequest(command *cobra.Command) (*pathmeshv1.PlanEditRequest, error) {
	file, err := readPolicyFile(command, *f.path)
	if err != nil {
		return nil, err
	}
	file.Prune, file.Force = *f.prune, *f.force
	return &pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_PolicyFile{PolicyFile: file}}, nil
}

func newPolicyApplyCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Commit the changes in a policy file",
		Long: `Commit the changes between a policy file and the version that it was exported from.
Edits that were made since then stay in effect. If one of them changed a field that the file
changes too, nothing is committed.`,
		Example: "  pathmesh policy get > policies.yaml\n  $EDITOR policies.yaml\n  pathmesh " +
			"policy apply -f policies.yaml --dry-run\n  pathmesh policy apply -f policies.yaml",
		Args: requireArguments(0, 0),
	}
	flags := addMergeFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("file"))
	buildRequest := sync.OnceValues(func() (*pathmeshv1.PlanEditRequest, error) { return flags.buildRequest(command) }) // it may read a pipe
	return attachEditor(options, command, func(e *editor, _ []string) error {
		request, err := buildRequest()
		if err != nil {
			return err
		}
		return e.submitChange(&pathmeshv1.PlanEditRequest{Change: request.Change})
	})
}

func newPolicyDiffCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "diff {-f FILE | FROM_VERSION [TO_VERSION]}",
		Short: "Show what applying a file would change, or how the policies of two versions differ",
		Args:  requireArguments(0, 2),
	}
	flags, e := addMergeFlags(command), newEditor(options, command)
	command.RunE = func(command *cobra.Command, versions []string) error {
		if (*flags.path == "") == (len(versions) == 0) {
			return fmt.Errorf("expected either a file or versions; usage: %s", command.UseLine())
		}
		if len(versions) > 0 {
			return diffVersions(command, options, versions)
		}
		request, err := flags.buildRequest(command)
		if err != nil {
			return err
		}
		request.Allow = []string{string(config.HazardAll)}
		plan, _, err := e.planChange(request)
		if err != nil {
			return err
		}
		return options.printResult(command, plan, func(output *textOutput) {
			writePlan(output, plan)
			writeHazards(output, plan.Hazards)
		})
	}
	return command
}

func diffVersions(command *cobra.Command, options *globalOptions, arguments []string) (err error) {
	var files [2]*editplan.File
	for index := range files {
		var version uint64
		if index < len(arguments) {
			if version, err = parseVersion(arguments[index]); err != nil {
				return err
			}
		}
		if files[index], err = fetchPolicies(command, options, version, nil); err != nil {
			return err
		}
	}
	difference := &pathmeshv1.OperationList{Operations: editplan.EncodeOperations(config.DiffPolicies(files[0].Set(), files[1].Set()))}
	return options.printResult(command, difference, func(output *textOutput) {
		writeOperations(output, "", difference.Operations)
		if len(difference.Operations) == 0 {
			output.writeLinef("versions %d and %d have the same policies", files[0].BaseVersion, files[1].BaseVersion)
		}
	})
}
