package runner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/packets"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	// apiTimeout is how long a new process may take to open its API socket.
	apiTimeout = 30 * time.Second
	// versionTimeout is how long the lab waits for all gateways to confirm their first
	// version. It then starts anyway: a topology may contain unreachable sites.
	versionTimeout = 45 * time.Second
	// startDelay is the time from the last gateway's readiness to run time 0, in which all hosts learn of it.
	startDelay = 200 * time.Millisecond

	// originBarrier gives all hosts the lab time of run time 0.
	originBarrier = "start of the run"

	maxSettleRounds = 15
	pollInterval    = 10 * time.Millisecond
)

// createGateways writes the gateways' files and creates their players.
func (c *Cluster) createGateways() (err error) {
	inventory := c.scenario.BuildInventory(c.network.AddressPlan().GetInventoryEndpoint)
	if c.packets != nil {
		if topology := c.scenario.Topology; topology.CountSites() < len(topology.Sites) {
			return errors.New("the data plane \"packets\" gives each gateway a LAN of its own, so it cannot run a site with further gateways")
		}
		packets.AddPrefixes(&inventory)
	}
	level := config.MaxFeatureLevel
	if c.options.Gateways.PreviousBinary != "" {
		level = config.PreviousFeatureLevel
	}
	if c.genesis, err = c.scenario.BuildGenesisFrom(inventory, level); err != nil {
		return err
	}
	c.enableHubMetrics()
	c.options.Gateways.KeepsFiles = c.group.RestartCount() > 0
	if c.launcher, err = launcher.New(c.options.Gateways); err != nil {
		return err
	}
	if err := c.launcher.WriteSharedFiles(c.scenario, c.genesis); err != nil {
		return err
	}
	if c.exceedsCores(len(c.scenario.Topology.Sites), c.options.CountCores()) {
		c.scenario.RampPeriod = c.scenario.Warmup / 2
	}
	for _, site := range c.sites {
		if err := site.createGateway(); err != nil {
			return err
		}
	}
	return nil
}

// startGateways starts the named sites first, and only as many processes at a time as can boot in parallel.
func (c *Cluster) startGateways() error {
	c.options.Logf("starting %d gateway processes in %s", len(c.sites), c.launcher.Directory())
	launchTime := c.group.Now()
	progressCtx, stopProgress := context.WithCancel(c.ctx)
	var progress sync.WaitGroup
	defer progress.Wait()
	defer stopProgress()
	progress.Go(func() { c.logStartupProgress(progressCtx) })

	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(2 * runtime.NumCPU())
	for _, id := range slices.Sorted(maps.Keys(c.sites)) {
		if ctx.Err() == nil {
			group.Go(c.sites[id].bootGateway)
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.waitForVersions(); err != nil {
		return err
	}
	_, err := c.group.ReduceMax("start of the gateways", 0)
	c.startupTime = c.group.Now() - launchTime
	return err
}

// saveAllDisks lets faults that are added later roll any gateway's disk back.
func (c *Cluster) saveAllDisks() error {
	if !c.options.Interactive {
		return nil
	}
	var group errgroup.Group
	for _, site := range c.sites {
		group.Go(site.gateway.SaveDisk)
	}
	return group.Wait()
}

// waitForEmulators waits until every host has caught up with the cold start, or for at most maxSettleRounds seconds.
func (c *Cluster) waitForEmulators() error {
	for round := range maxSettleRounds {
		statistics, err := c.network.DrainStatistics()
		if err != nil {
			return err
		}
		reasonCount, err := c.group.ReduceMax(fmt.Sprint("settling round ", round), int64(len((&Health{Packets: statistics}).ListInvalidReasons())))
		if err != nil || reasonCount == 0 {
			return err
		}
		if err := sleep(c.ctx, time.Second); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) logStartupProgress(ctx context.Context) {
	for sleep(ctx, progressInterval) == nil {
		readyCount := 0
		for _, site := range c.sites {
			if site.readStatus().version > 0 {
				readyCount++
			}
		}
		statistics, err := c.network.DrainStatistics()
		c.stopOnError(err)
		c.options.Logf("%d of %d gateways are ready; %s", readyCount, len(c.sites), describePackets(statistics))
	}
}

func (s *site) bootGateway() error {
	session := s.startSession(scenario.DiskIntact, false)
	isConnected, err := s.waitUntil(s.cluster.group.Now()+apiTimeout, session.isConnected.Load)
	if err == nil && !isConnected {
		return fmt.Errorf("gateway %s did not open its API socket within %v", s.spec.Name, apiTimeout)
	}
	if err != nil || !s.cluster.genesis.IsReplica(s.spec.ID) || s.cluster.group.RestartCount() > 0 {
		return err
	}
	// The previous release forms its first group unasked, and does not know this method.
	_, err = session.client.Config.FoundReplicaGroup(s.cluster.ctx, &pathmeshv1.FoundReplicaGroupRequest{})
	if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
		return fmt.Errorf("found the replica group at %s: %w", s.spec.Name, err)
	}
	return nil
}

func (c *Cluster) waitForVersions() error {
	deadline := c.group.Now() + versionTimeout
	var unconfirmedNames []string
	for _, site := range c.sites {
		hasVersion, err := site.waitUntil(deadline, func() bool { return site.readStatus().version > 0 })
		if err != nil {
			return err
		}
		if !hasVersion {
			unconfirmedNames = append(unconfirmedNames, site.spec.Name)
		}
	}
	if len(unconfirmedNames) > 0 {
		c.options.Logf("%d gateways, such as %s, have no confirmed version after %v",
			len(unconfirmedNames), slices.Min(unconfirmedNames), versionTimeout)
	}
	return nil
}

// waitUntil polls condition until the lab time deadline. It fails if the gateway exits or the cluster stops.
func (s *site) waitUntil(deadline time.Duration, condition func() bool) (bool, error) {
	for !condition() {
		if err := s.gateway.CheckRunning(); err != nil || s.cluster.group.Now() > deadline {
			return false, err
		}
		if err := sleep(s.cluster.ctx, pollInterval); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *Cluster) startPlayback() error {
	c.options.Logf("all %d gateways were ready after %.1f s", len(c.scenario.Topology.Sites), c.startupTime.Seconds())
	origin, err := c.group.ReduceMax(originBarrier, int64(c.group.Now()+startDelay))
	if err != nil {
		return err
	}
	c.origin = time.Duration(origin)
	if c.group.HostCount() > 1 {
		c.options.Logf("the run begins now, and ends in %v", c.scenario.EndTime())
	}
	if err := sleep(c.ctx, -c.Now()); err != nil {
		return err
	}
	c.group.BeginRun()
	c.faults = newFaultDriver(c)
	return c.startTasks()
}

func (c *Cluster) startTasks() error {
	// Lag during the cold start does not invalidate the run.
	if _, err := c.network.DrainStatistics(); err != nil {
		return err
	}
	c.group.DrainClockError()
	c.monitor.resetHealth()
	c.drainDisturbances(scenario.Forever)
	c.dataModel.start()
	c.isPlaying.Store(true)
	tasks := []func() error{c.faults.run, c.runSampler, c.runUsageSampler, c.runCheckpoints}
	if c.options.Interactive {
		tasks = []func() error{c.faults.run, c.runInteractiveSampler}
	} else {
		c.startWorker(c.runStallDetector)
		c.startWorker(c.runSchedulerSampler)
	}
	for _, task := range tasks {
		c.playback.Go(func() { c.stopOnError(task()) })
	}
	if c.packets != nil {
		c.startWorker(func() error { return c.packets.endpoints.Run(c.ctx) })
	}
	for _, site := range c.sites {
		c.startWorker(site.runPlayer)
		if c.scenario.HasRoutes() {
			c.startWorker(site.runRouteSampler)
		}
		if site.metricsURL != "" {
			c.startWorker(site.runLoadSampler)
		}
	}
	return nil
}
