package main

import (
	"bufio"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
)

// simulationProgressInterval is the minimum wall time between two progress lines.
const simulationProgressInterval = 5 * time.Second

const (
	cpuSpeedUsage = "the speed of the gateways' cores, as a `factor` of a virtual AMD EPYC core; 100 makes computation free"
	hubLoadUsage  = "slow the named sites' cores, so that they are as busy as in a mesh of this gateway `count`"
)

// simulationFlags are the flags of the run command that apply only with --simulate.
type simulationFlags struct {
	window       time.Duration
	workerCount  int
	cpuSpeed     float64
	hubLoad      int
	hubCoreCount int
	eventLogPath string
}

var defaultSimulationFlags = simulationFlags{window: simulator.DefaultWindow, cpuSpeed: 1}

func addSimulationFlags(command *cobra.Command) *simulationFlags {
	flags := &simulationFlags{}
	command.Flags().DurationVar(&flags.window, "window", defaultSimulationFlags.window,
		"with --simulate: the `period` for which sites run independently")
	command.Flags().IntVar(&flags.workerCount, "workers", 0,
		"with --simulate: the thread `count`, which does not affect the result (default: by cores and sites)")
	command.Flags().Float64Var(&flags.cpuSpeed, "cpu-speed", defaultSimulationFlags.cpuSpeed,
		"with --simulate: "+cpuSpeedUsage)
	command.Flags().IntVar(&flags.hubLoad, "hub-load", 0, "with --simulate: "+hubLoadUsage)
	command.Flags().IntVar(&flags.hubCoreCount, "hub-cores", 0, "with --simulate: replace the core `count` of every named site")
	command.Flags().StringVar(&flags.eventLogPath, "event-log", "", "with --simulate: write every gateway's events to this `file`")
	return flags
}

func (f *runFlags) runSimulation(command *cobra.Command, s *scenario.Scenario) (record *history.History, err error) {
	startTime := time.Now()
	progressTime := startTime
	options := simulator.Options{
		Strategy:          f.settings.strategy,
		TickInterval:      f.settings.tickInterval,
		IdleProbeInterval: f.settings.idleProbeInterval,
		DisabledFeatures:  f.settings.disabledFeatures,
		DataPlane:         f.dataPlane,
		Window:            f.simulation.window,
		CPUSpeed:          f.simulation.cpuSpeed,
		HubLoad:           f.simulation.hubLoad,
		HubCoreCount:      f.simulation.hubCoreCount,
		WorkerCount:       f.simulation.workerCount,
		OnProgress: func(now time.Duration) {
			if time.Since(progressTime) >= simulationProgressInterval || s.EndTime()-now < time.Second {
				progressTime = time.Now()
				command.PrintErrf("simulated %.0f s of %.0f s with %d gateways in %.1f s\n",
					now.Seconds(), s.EndTime().Seconds(), len(s.Topology.Sites), time.Since(startTime).Seconds())
			}
		},
	}
	if f.simulation.eventLogPath != "" {
		file, createError := createFile(f.simulation.eventLogPath)
		if createError != nil {
			return nil, fmt.Errorf("create the event log: %w", createError)
		}
		writer := bufio.NewWriter(file)
		defer func() { err = errors.Join(err, writer.Flush(), file.Close()) }()
		options.EventLog = writer
	}
	return simulator.Run(command.Context(), s, options)
}
