package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	// maxSitesPerCore gateways fill a core in the steady state, with the emulator's share.
	maxSitesPerCore = 100
	// suggestedSitesPerCore gateways leave capacity for the bursts of any scenario.
	suggestedSitesPerCore = 20
	gigabytesPerSite      = 0.01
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
	command.Flags().StringVar(&flags.gateways.Directory, "directory", "",
		"keep the gateways' files in this `directory` (default: a temporary one)")
	command.Flags().StringVar(&flags.gateways.PreviousBinary, "upgrade-from", "",
		"run each gateway with this `executable` of the previous release until an event restarts it")
	command.Flags().StringVar(&flags.hostsPath, "hosts", "", "run on the machines in this `file`, one HOST[:PORT] [cores=COUNT] per line")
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
	options := runner.Options{
		Gateways:  f.settings.completeOptions(f.process.gateways),
		HostIndex: f.process.hostIndex, Logf: log.New(command.ErrOrStderr(), "", 0).Printf,
	}
	options.DataPlane = f.dataPlane
	if f.outputDirectory != "" {
		options.Gateways.LogDirectory = filepath.Join(f.outputDirectory, "logs")
	}
	if f.process.hostsPath != "" {
		if options.Hosts, err = hosts.ReadList(command.Context(), f.process.hostsPath); err != nil {
			return nil, err
		}
	}
	if len(options.Hosts) > 1 { // The time of day relates the logs of different hosts, and the faults of their machines.
		options.Logf = log.New(command.ErrOrStderr(), "", log.Ltime|log.LUTC).Printf
	}
	if warning := describeExcessScale(s, options.CountCores()); warning != "" {
		options.Logf("warning: %s", warning)
	}
	return playOnProcesses(command.Context(), s, options)
}

// describeExcessScale returns an empty string unless s has too many gateways for coreCount cores.
func describeExcessScale(s *scenario.Scenario, coreCount int) string {
	siteCount := len(s.Topology.Sites)
	if siteCount <= maxSitesPerCore*coreCount {
		return ""
	}
	return fmt.Sprintf(
		"%d gateway processes need at least %d cores and about %.1f GB of memory; with a core count of %d the run will not be valid. "+
			"Press Ctrl-C and use --scale %.2g, or --simulate.", siteCount, (siteCount+maxSitesPerCore-1)/maxSitesPerCore,
		gigabytesPerSite*float64(siteCount), coreCount, s.Scale*float64(suggestedSitesPerCore*coreCount)/float64(siteCount))
}

func playOnProcesses(ctx context.Context, s *scenario.Scenario, options runner.Options) (*history.History, error) {
	cluster, err := runner.Start(ctx, s, options)
	if err != nil {
		return nil, err
	}
	record, err := cluster.Wait()
	return record, errors.Join(err, cluster.Close())
}
