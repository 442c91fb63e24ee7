package main

import (
	"context"
	"errors"
	"log"
	"path/filepath"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// processFlags are the flags of the run command that apply only without --simulate.
type processFlags struct {
	gateways  launcher.Options
	hostsPath string
	hostIndex int
}

func addProcessFlags(command *cobra.Command) *processFlags {
	flags := &processFlags{}
	addLauncherFlags(command, &flags.gateways)
	command.Flags().StringVar(&flags.gateways.Directory, "directory", "", "keep the gateways' files in this `directory` (default: a temporary one)")
	command.Flags().StringVar(&flags.hostsPath, "hosts", "", "run on the machines in this `file`, one HOST or HOST:PORT per line")
	command.Flags().IntVar(&flags.hostIndex, "host-index", 0, "this machine's `index` in the --hosts file, from 0; host 0 writes the report")
	command.MarkFlagsRequiredTogether("hosts", "host-index")
	return flags
}

// addLauncherFlags adds the flags of every command that starts gateway processes.
func addLauncherFlags(command *cobra.Command, options *launcher.Options) {
	command.Flags().StringVar(&options.Binary, "gateway-binary", "", "the pathmesh `executable` (default: beside this program, or on PATH)")
	command.Flags().StringVar(&options.LogLevel, "log-level", "", "the gateways' log `level`")
}

// runProcesses returns a nil history on every host but host 0.
func (f *runFlags) runProcesses(command *cobra.Command, s *scenario.Scenario) (_ *history.History, err error) {
	options := runner.Options{Gateways: f.process.gateways, HostIndex: f.process.hostIndex, Logf: log.New(command.ErrOrStderr(), "", 0).Printf}
	options.Gateways.Strategy, options.Gateways.TickInterval = f.strategy.String(), f.tickInterval
	if f.outputDirectory != "" {
		options.Gateways.LogDirectory = filepath.Join(f.outputDirectory, "logs")
	}
	if f.process.hostsPath != "" {
		if options.Hosts, err = hosts.ReadList(command.Context(), f.process.hostsPath); err != nil {
			return nil, err
		}
	}
	return playOnProcesses(command.Context(), s, options)
}

func playOnProcesses(ctx context.Context, s *scenario.Scenario, options runner.Options) (*history.History, error) {
	cluster, err := runner.Start(ctx, s, options)
	if err != nil {
		return nil, err
	}
	record, err := cluster.Wait()
	return record, errors.Join(err, cluster.Close())
}
