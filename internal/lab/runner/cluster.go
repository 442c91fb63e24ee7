// Package runner plays a scenario on real gateway processes, on one host or many.
//
// It composes the launcher (processes), the emulator (packets), the player (flows,
// edits and faults) and the host group, and talks to gateways only through their public API.
//
// Two clocks occur. The lab time, from hosts.Group.Now, exists before any gateway
// does. The run time is the lab time minus the moment at which all gateways were ready.
package runner

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Options configures a Cluster.
type Options struct {
	Gateways launcher.Options
	// Hosts and HostIndex select this host's share of a run on many machines. Hosts is empty on one machine.
	Hosts     []netip.AddrPort
	HostIndex int
	// Interactive makes the cluster keep no history, and save every disk for faults that are added later.
	Interactive bool
	// Logf prints one line of progress. It must be safe for concurrent use.
	Logf func(format string, arguments ...any)
	// OnFlowMove, if not nil, is called concurrently for each move. It must not block.
	OnFlowMove func(now time.Duration, site *scenario.Site, event *pathmeshv1.FlowEvent)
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
	sockets  *emulator.Sockets
	emulator *emulator.Emulator
	links    *linkFeedback
	faults   *faultDriver
	sites    map[mesh.SiteID]*site // the sites of this host
	monitor  monitor
	results  resultCollector
	leaders  []history.LeaderSample // owned by runSampler

	// origin is the lab time of run time 0. It is set before anything reads the run time.
	origin      time.Duration
	startupTime time.Duration

	ctx      context.Context // canceled, with the cause, when the cluster stops or fails
	cancel   context.CancelCauseFunc
	playback sync.WaitGroup // the goroutines that end with the scenario
	workers  sync.WaitGroup // the goroutines that end with ctx
}

// Start launches this host's gateways, waits until those of all hosts are ready
// and starts playing s, whose RampPeriod it may set.
// The cluster runs until ctx is canceled or Close is called.
func Start(ctx context.Context, s *scenario.Scenario, options Options) (*Cluster, error) {
	if siteCount := len(s.Topology.Sites); siteCount > underlay.MaxSites {
		return nil, fmt.Errorf("the scenario has %d sites, expected at most %d", siteCount, underlay.MaxSites)
	}
	c := &Cluster{options: options, scenario: s, sites: map[mesh.SiteID]*site{}}
	var err error
	c.group, err = hosts.NewGroup(ctx, hosts.Options{Addresses: options.Hosts, Index: options.HostIndex, RunDigest: c.computeRunDigest()})
	if err != nil {
		return nil, err
	}
	c.ctx, c.cancel = context.WithCancelCause(c.group.Context())
	c.hostIndexes = hosts.AssignSites(s.Topology, c.group.HostCount())
	for _, step := range []func() error{c.createNetwork, c.createGateways, c.joinHosts, c.startGateways, c.saveAllDisks, c.waitForEmulators, c.startPlayback} {
		if err := step(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	return c, nil
}

// Close kills the gateways and releases all resources. It must be called exactly once.
func (c *Cluster) Close() (err error) {
	c.stopWorkers()
	if c.launcher != nil {
		err = c.launcher.Close()
	}
	c.group.Close()
	if c.sockets != nil {
		c.sockets.Close()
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
	return sha256.Sum256(fmt.Appendln(c.scenario.Source(), c.scenario.Scale, gateways.Strategy, gateways.TickInterval, gateways.IdleProbeInterval, len(c.options.Hosts)))
}

func (c *Cluster) createNetwork() (err error) {
	recorders := make([]history.Recorder, len(c.scenario.Topology.Sites)+1) // by site ID
	for index := range c.scenario.Topology.Sites {
		if spec := &c.scenario.Topology.Sites[index]; c.hostIndexes[spec.ID] == c.group.Index() {
			c.sites[spec.ID] = &site{cluster: c, spec: spec, recorder: &recorders[spec.ID]}
		}
	}
	// The genesis file contains the public port, so all hosts need the same one.
	var ports emulator.Ports
	if c.group.HostCount() > 1 {
		basePort := c.options.Hosts[0].Port()
		ports = emulator.Ports{Public: [2]uint16{basePort + 1, basePort + 2}, Gateway: basePort + 3}
	}
	sharding, err := c.allocateCPUs()
	if err != nil {
		return err
	}
	if c.sockets, err = emulator.Listen(ports, sharding); err != nil {
		return fmt.Errorf("start the emulator: %w", err)
	}
	options := emulator.Options{
		Topology: c.scenario.Topology, Sockets: c.sockets, ShardCPUs: c.cpus.shards,
		LocalSites: slices.Collect(maps.Keys(c.sites)), Now: c.group.Now,
		NewRandom: func(shardIndex int) *rand.Rand {
			return c.scenario.NewRandom("emulator shard", shardIndex*c.group.HostCount()+c.group.Index())
		},
		ForwardPacket: func(site mesh.SiteID, frame []byte) bool {
			return c.group.Send(c.hostIndexes[site], hosts.KindPacket, frame)
		},
	}
	if !c.options.Interactive {
		options.RecordDelivery = func(site mesh.SiteID, delivery history.Delivery) { recorders[site].RecordDelivery(delivery) }
	}
	c.emulator = emulator.New(options)
	c.links = newLinkFeedback(c)
	return nil
}

func (c *Cluster) createGateways() (err error) {
	if c.genesis, err = c.scenario.BuildGenesis(c.emulator.AddressPlan().GetInventoryEndpoint); err != nil {
		return err
	}
	if c.launcher, err = launcher.New(c.options.Gateways); err != nil {
		return err
	}
	if err := c.launcher.WriteSharedFiles(c.scenario, c.genesis); err != nil {
		return err
	}
	if c.isOversubscribed() {
		c.scenario.RampPeriod = c.scenario.Warmup / 2
	}
	for _, site := range c.sites {
		if err := site.createGateway(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) joinHosts() error {
	if c.group.HostCount() > 1 {
		c.options.Logf("host %d is waiting for all %d hosts", c.group.Index(), c.group.HostCount())
	}
	if err := c.group.Join(c.handleFrame); err != nil {
		return err
	}
	c.startWorker(func() error { return c.emulator.Run(c.ctx) })
	c.startWorker(c.links.run)
	return nil
}

func (c *Cluster) handleFrame(senderIndex int, kind hosts.Kind, payload []byte) error {
	switch kind {
	case hosts.KindPacket:
		return c.emulator.InjectPacket(payload)
	case hosts.KindLoad:
		return c.links.handleLoadFrame(payload)
	case hosts.KindLinkStates:
		return c.links.handleStateFrame(payload)
	case hosts.KindResult:
		return c.handleResultFrame(senderIndex, payload)
	default:
		return errors.New("unknown kind")
	}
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

// notify sends on a channel of capacity 1 without blocking.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
