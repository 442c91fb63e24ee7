package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/client"
)

// localOnlyAnnotation marks a command that must not ignore --gateway: it edits, or works on this machine's files.
// Any other command fails at its first call that the remote site does not serve.
const localOnlyAnnotation = "local_only"

func markLocalOnly(command *cobra.Command) *cobra.Command {
	command.Annotations = map[string]string{localOnlyAnnotation: "true"}
	return command
}

func (o *globalOptions) addRemoteFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&o.remoteSite, "gateway", "", "read or drain at this `site`, through the gateway of --socket; needs --key")
	flags.StringVar(&o.keyPath, "key", os.Getenv(operatorKeyVariable),
		"the operator's private key `file`, for edits and --gateway; overrides $"+operatorKeyVariable)
	_ = root.RegisterFlagCompletionFunc("gateway", newSiteEntryCommands(o).completeNames) // fails only for an unknown flag
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error { return o.prepareRemoteCalls(command) }
}

// prepareRemoteCalls loads the operator's key if --gateway is given.
func (o *globalOptions) prepareRemoteCalls(command *cobra.Command) (err error) {
	if !command.Flags().Changed("gateway") {
		return nil
	}
	switch {
	case o.remoteSite == "":
		return errors.New("--gateway is empty, expected the name of a site")
	case command.Annotations[localOnlyAnnotation] != "":
		return fmt.Errorf("'%s' cannot run at another site: --gateway is for commands that read or drain", command.CommandPath())
	case o.keyPath == "":
		return fmt.Errorf("a remote request must be signed: give an operator's private key file with --key or $%s", operatorKeyVariable)
	}
	o.remoteOperator, err = client.LoadOperator(o.keyPath)
	return err
}

// newClient returns a client of the gateway that --socket and --gateway select.
func (o *globalOptions) newClient() *client.Client {
	if o.remoteOperator != nil {
		return client.NewRemote(o.socketPath, o.remoteSite, o.remoteOperator)
	}
	return client.New(o.socketPath)
}
