package cli

import (
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newAcceptLocalVersionCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "accept-local-version",
		Short: "Route on this gateway's version, although its data is lost and no quorum has confirmed it",
		Long: `Route on the version that this gateway holds, without waiting for a quorum of the replicas.

A gateway whose data directory is new, empty, corrupt or restored from a copy decides nothing until
the replicas confirm its version. Use this command if they cannot, and the site must route anyway.
The version may be older than one that the site applied before, and permit what a later edit forbade.`,
		GroupID: groupOperate,
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := options.newClient().Config.AcceptLocalVersion(command.Context(), &pathmeshv1.AcceptLocalVersionRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("routing on version %d, which is provisional until a quorum confirms it", response.Version)
			})
		},
	}
}
