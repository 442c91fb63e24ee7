package main

import (
	"log"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/report"
)

const lateHostsFlag = "allow-late-hosts"

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Judge the stored history of a run again",
		Long: `Judge the history in DIR/history/ again, and replace the report in DIR.

The exit code is 0 only if the run was valid and conclusive, and no promise was violated.`,
		Args: cobra.ExactArgs(1),
	}
	profiles := addProfileFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return profiles.runProfiled(func() error {
			result, err := newProgress(command).Regenerate(arguments[0])
			if err != nil {
				return err
			}
			if err := result.WriteSummary(command.OutOrStdout()); err != nil {
				return err
			}
			return checkReport(command, result)
		})
	}
	addLateHostsFlag(command)
	return command
}

// newProgress logs the steps of a judgment that takes longer than a user would wait without a word.
func newProgress(command *cobra.Command) report.Progress {
	const quietTime = 2 * time.Second
	startTime, logger := time.Now(), log.New(command.ErrOrStderr(), "", log.Ltime|log.LUTC)
	return func(format string, arguments ...any) {
		if time.Since(startTime) > quietTime {
			logger.Printf(format, arguments...)
		}
	}
}

func addLateHostsFlag(command *cobra.Command) {
	command.Flags().Bool(lateHostsFlag, false, "exit with 0 if the run is conclusive and has no violation, even if it is not valid")
}

// checkReport returns why command, which need not have lateHostsFlag, fails for result.
func checkReport(command *cobra.Command, result *report.Report) error {
	if allowsLateHosts, err := command.Flags().GetBool(lateHostsFlag); err == nil && allowsLateHosts {
		return result.CheckPromises()
	}
	return result.Err()
}
