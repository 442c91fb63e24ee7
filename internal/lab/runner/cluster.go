// Package runner plays a scenario on real gateway processes, on one host or many.
//
// It composes the launcher (processes), the emulator (packets), the player (flows,
// edits and faults) and the host group, and talks to gateways only through their public API.
//
// Two clocks occur. The lab time, from hosts.Group.Now, exists before any gateway
// does. The run time is the lab time minus the moment at which all gateways were ready.
package runner

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Options configures a Cluster.
type Options struct {
	Gateways  launcher.Options
	DataPlane history.DataPlane // the zero value means history.DataPlaneNone
	// Hosts and HostIndex select this host's share of a run on many machines. Hosts is empty on one machine.
	Hosts     []hosts.Host
	HostIndex int
	// Interactive makes the cluster keep no history, and save every disk for faults that are added later.
	Interactive bool
	// Logf prints one line of progress. It must be safe for concurrent use.
	Logf func(format string, arguments ...any)
	// OnFlowMove, if not nil, is called concurrently for each move. It must not block.
	OnFlowMove func(now time.Duration, site *scenario.Site, event *pathmeshv1.FlowEvent)
}

// CountCores returns the cores of all hosts.
func (o *Options) CountCores() (coreCount int) {
	for _, host := range o.Hosts {
		coreCount += host.CoreCount
	}
	return cmp.Or(coreCount, runtime.GOMAXPROCS(0))
}

// Cluster is one host's running share of a scenario.
type Cluster struct {
	options     Options
	scenario    *scenario.Scenario
	genesis     *config.Config
	hostIndexes []int // by site ID
	cpus        cpuLayout

	group    *hosts.Group
	launcher *launcher.Launcher
	network  network
	// gatewayPort is the UDP port that every uplink binds.
	gatewayPort uint16
	// The parts of network: either emulator and links, or packets.
	emulator     *emulator.Emulator
	links        *linkFeedback
	packets      *packetNetwork
	dataModel    *modelledDataPlane // nil unless options.DataPlane is history.DataPlaneModel
	faults       *faultDriver
	routes       routeTables           // zero unless the scenario has routes
	sites        map[mesh.SiteID]*site // the sites of this host
	monitor      monitor
	disturbances disturbanceRecorder
	// meanStealTime is how long the hypervisor has withheld this host's mean CPU, in nanoseconds. It is 0 before the first sample.
	meanStealTime atomic.Int64
	outages       outageDriver
	checkpoints   checkpointWriter
	results       checkpointStore
	hasLostDisks  bool // see checkpoint

	// origin is the lab time of run time 0. It is set before anything reads the run time.
	origin      time.Duration
	startupTime time.Duration
	// playbackStart is the run time at which this process began to play: 0, unless it has restarted. isPlaying is set then.
	playbackStart time.Duration
	isPlaying     atomic.Bool

	ctx      context.Context // canceled, with the cause, when the cluster stops or fails
	cancel   context.CancelCauseFunc
	playback sync.WaitGroup // the goroutines that end with the scenario
	workers  sync.WaitGroup // the goroutines that end with ctx
}

// Start launches this host's gateways, waits until those of all hosts are ready
// and starts playing s, whose RampPeriod it may set.
// If the other hosts are already playing, this one takes the place of its lost predecessor.
// The cluster runs until ctx is canceled or Close is called.
func Start(ctx context.Context, s *scenario.Scenario, options Options) (*Cluster, error) {
	if s.HasClockDrift() {
		return nil, errors.New("clock_drift_ppm requires --simulate, because the processes of one machine share its clock")
	}
	c := &Cluster{options: options, scenario: s, sites: map[mesh.SiteID]*site{}, outages: outageDriver{inOutage: map[int]bool{}}}
	var err error
	c.group, err = hosts.NewGroup(ctx, hosts.Options{Hosts: options.Hosts, Index: options.HostIndex, RunDigest: c.computeRunDigest()})
	if err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancelCause(c.group.Context())
	c.hostIndexes = hosts.AssignSites(s.Topology, options.Hosts)
	err = runSteps(c.createRouteTables, c.createNetwork, c.joinHosts, c.createGateways)
	switch {
	case err != nil:
	case c.group.RestartCount() > 0:
		err = c.resumePlayback()
	default:
		err = runSteps(c.startGateways, c.saveAllDisks, c.waitForEmulators, c.startPlayback)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// Close kills the gateways and releases all resources. It must be called exactly once.
func (c *Cluster) Close() (err error) {
	c.stopWorkers()
	if c.launcher != nil {
		err = c.launcher.Close()
	}
	c.group.Close()
	c.routes.close()
	if c.network != nil {
		err = errors.Join(err, c.network.Close())
	}
	return err
}

// Context returns a context that is canceled, with the cause, when the cluster stops or fails.
func (c *Cluster) Context() context.Context { return c.ctx }

// Launcher returns the owner of the gateways' files.
func (c *Cluster) Launcher() *launcher.Launcher { return c.launcher }

// Now returns the run time.
func (c *Cluster) Now() time.Duration { return c.group.Now() - c.origin }

func (c *Cluster) computeRunDigest() [sha256.Size]byte {
	gateways := c.options.Gateways
	var coreCounts []int // A name may resolve to another address on its own machine.
	for _, host := range c.options.Hosts {
		coreCounts = append(coreCounts, host.CoreCount)
	}
	return sha256.Sum256(fmt.Appendln(c.scenario.Source(), c.scenario.Scale, gateways.Strategy,
		gateways.TickInterval, gateways.IdleProbeInterval, gateways.DisabledFeatures, c.options.DataPlane, coreCounts))
}

// startWorker runs work in a goroutine. An error stops the cluster.
func (c *Cluster) startWorker(work func() error) { c.workers.Go(func() { c.stopOnError(work()) }) }

func (c *Cluster) stopOnError(err error) {
	if err != nil {
		c.cancel(err)
	}
}

func (c *Cluster) stopWorkers() {
	c.cancel(nil)
	c.playback.Wait()
	c.workers.Wait()
}

// sleep waits for duration. It returns the cause if ctx is canceled first.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
