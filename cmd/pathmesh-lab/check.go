package main

import (
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/report"
)

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Judge the stored history of a run again",
		Long: `Judge the history in DIR/history/ again, and replace the report in DIR.

The exit code is 0 only if the run was valid and no promise was violated.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := report.Regenerate(arguments[0])
			if err != nil {
				return err
			}
			if err := result.WriteSummary(command.OutOrStdout()); err != nil {
				return err
			}
			return result.Err()
		},
	}
}
