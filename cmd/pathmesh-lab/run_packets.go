package main

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/packets"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// loadPacketScenario expands a scenario at a size that this machine can carry as real packets, and states what it changed.
func (f *runFlags) loadPacketScenario(command *cobra.Command, nameOrPath string) (*scenario.Scenario, error) {
	if f.simulate || f.process.hostsPath != "" {
		return nil, errors.New("--data-plane packets runs gateway processes on one machine, so it excludes --simulate and --hosts")
	}
	if err := packets.CheckPrivileges(); err != nil {
		return nil, err
	}
	s, err := f.scenario.loadScenario(nameOrPath)
	if err != nil {
		return nil, err
	}
	coreCount := runtime.GOMAXPROCS(0)
	if scale := packets.SelectScale(s, coreCount); scale != 1 && !command.Flags().Changed("scale") {
		fullSiteCount := len(s.Topology.Sites)
		f.scenario.scale = scale
		if s, err = f.scenario.loadScenario(nameOrPath); err != nil {
			return nil, err
		}
		command.PrintErrf("using --scale %v: %d of %d sites\n", scale, len(s.Topology.Sites), fullSiteCount)
	}
	if command.Flags().Changed("rate-scale") {
		return s, nil
	}
	rateScale, packetRate, err := packets.SelectRateScale(s, float64(coreCount*packets.MaxPacketRatePerCore))
	if err != nil || rateScale == 1 {
		return s, err
	}
	command.PrintErrf("using --rate-scale %v: at these capacities and flow rates, the sites send up to %.0f packets/s on %d cores\n",
		rateScale, packetRate, coreCount)
	return s.ScaleRates(rateScale)
}
