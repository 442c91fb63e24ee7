package main

import (
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/report"
)

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "summarize DIR...",
		Short: "Tabulate the reports of several runs and pool their recovery times",
		Long: `Print one row for each run, then the recovery times of runs that differ only in their seed, pooled.

A run that is not valid or violated a promise contributes no figures.`,
		Example: "  pathmesh-lab summarize out/uplink-failure-*",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			reports := make([]*report.Report, len(directories))
			for index, directory := range directories {
				var err error
				if reports[index], err = report.Load(directory); err != nil {
					return err
				}
			}
			return report.WriteComparison(command.OutOrStdout(), reports)
		},
	}
}
