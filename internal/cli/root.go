// Package cli implements the pathmesh command. Each command group has its own file.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/buildinfo"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

// Values of cobra.Command.GroupID: the sections of the root command's help.
const (
	groupSetup     = "setup"
	groupInspect   = "inspect"
	groupOperate   = "operate"
	groupConfigure = "configure"
)

const socketVariable = "PATHMESH_SOCKET"

// globalOptions holds the root command's flags. They are valid once a command runs.
type globalOptions struct {
	socketPath string
	jsonOutput bool
	keyPath    string
	remoteSite string
	// remoteOperator is nil without --gateway.
	remoteOperator *client.Operator
}

// exitError makes the process exit with code instead of 1.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// Execute runs the command that arguments select and returns the process's exit code.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "pathmesh:", describeError(err))
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	return 1
}

// describeError omits the API's status code, and says what to check if the API socket did not answer.
func describeError(err error) string {
	apiError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return err.Error()
	}
	message := cmp.Or(apiError.Message(), apiError.Error())
	if dialError, ok := errors.AsType[*net.OpError](apiError); ok && dialError.Op == "dial" {
		advice := "start it, or select its socket with --socket"
		if errors.Is(dialError, os.ErrPermission) {
			advice = "run as root or as a member of the socket's group"
		}
		message = fmt.Sprintf("cannot reach the gateway at %s (%v); %s", dialError.Addr, dialError.Err, advice)
	}
	return strings.Replace(err.Error(), apiError.Error(), message, 1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "pathmesh",
		Short:         "Run and operate a gateway of a controllerless SD-WAN mesh",
		Version:       buildinfo.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	root.AddGroup(
		&cobra.Group{ID: groupSetup, Title: "Set up and run a gateway:"},
		&cobra.Group{ID: groupInspect, Title: "Inspect a gateway or the fleet:"},
		&cobra.Group{ID: groupOperate, Title: "Operate a gateway:"},
		&cobra.Group{ID: groupConfigure, Title: "Configure the mesh:"},
	)

	options := &globalOptions{}
	defaultSocket := cmp.Or(os.Getenv(socketVariable), settings.GetAPISocket(settings.DefaultRuntimeDirectory))
	root.PersistentFlags().StringVar(&options.socketPath, "socket", defaultSocket,
		"`path` of the gateway's API socket; overrides $"+socketVariable)
	root.PersistentFlags().BoolVar(&options.jsonOutput, "json", false, "print JSON instead of text")
	options.addRemoteFlags(root)
	for _, newCommand := range []func(*globalOptions) *cobra.Command{
		newKeygenCommand, newPubkeyCommand, newInitCommand, newEnrollCommand, newRunCommand, newGuardCommand, newRepairCommand,
	} {
		root.AddCommand(markLocalOnly(newCommand(options)))
	}
	for _, newCommand := range []func(*globalOptions) *cobra.Command{
		newExportGenesisCommand, newInventoryCommand, newFleetCommand,
		newStatusCommand, newPeersCommand, newPathsCommand, newRoutesCommand, newFlowsCommand, newExplainCommand, newEventsCommand,
		newHistoryCommand, newPingCommand, newFlowCommand, newUplinkCommand, newAcceptLocalVersionCommand,
		newPolicyCommand, newSiteCommand, newServiceCommand, newOperatorCommand, newCarrierCommand, newEditCommand, newReplicaCommand,
		newFeatureLevelCommand, newPrefixCommand, newAddressSpaceCommand, newSegmentCommand, newApplicationCommand, newSettingsCommand,
	} {
		root.AddCommand(newCommand(options))
	}
	return root
}

// newParentCommand returns a command that only holds subcommands. Unlike a
// cobra command without a Run function, it fails on an unknown subcommand.
func newParentCommand(name, summary, groupID string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:     name,
		Short:   summary,
		GroupID: groupID,
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}
