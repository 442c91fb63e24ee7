package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// settingsFlags are the settings of all gateways of a run, real or simulated.
type settingsFlags struct {
	strategy          selector.Strategy
	tickInterval      time.Duration
	idleProbeInterval time.Duration
	disabledFeatures  history.Features
}

// addSettingsFlags also makes command validate them before it runs.
func addSettingsFlags(command *cobra.Command) *settingsFlags {
	flags := &settingsFlags{}
	command.Flags().TextVar(&flags.strategy, "strategy", flags.strategy,
		"the gateways' path selection `strategy`; conventional and tuned are the baselines")
	command.Flags().DurationVar(&flags.tickInterval, "tick", gateway.DefaultTickInterval, "the gateways' tick `interval`")
	command.Flags().DurationVar(&flags.idleProbeInterval, "idle-probe-interval", 0,
		"the `interval` at which gateways probe idle tunnels (default 2.4s with a data plane, 1s without)")
	command.Flags().Var(&flags.disabledFeatures, "disable",
		"the `features` to switch off, separated by commas: grants, rate-control, redundancy, repair, standby")
	command.PreRunE = func(*cobra.Command, []string) error { return flags.checkRanges() }
	return flags
}

func (f *settingsFlags) checkRanges() error {
	if err := config.CheckTickInterval(f.tickInterval); err != nil {
		return fmt.Errorf("--tick: %w", err)
	}
	if err := config.CheckIdleProbeInterval(f.idleProbeInterval); err != nil && f.idleProbeInterval != 0 {
		return fmt.Errorf("--idle-probe-interval: %w", err)
	}
	return nil
}

func (f *settingsFlags) completeOptions(options launcher.Options) launcher.Options {
	options.Strategy, options.TickInterval, options.IdleProbeInterval = f.strategy.String(), f.tickInterval, f.idleProbeInterval
	options.DisabledFeatures = f.disabledFeatures
	return options
}
