// Package simulator runs a scenario in virtual time, on the production gateway core and the lab's underlay model.
//
// Virtual time advances in short windows. Within a window, sites run in parallel
// and share no mutable state except their inboxes: a packet becomes readable
// no earlier than the end of the window in which it was sent, and keeps its true
// arrival time as its timestamp. Faults and new link states take effect between
// windows. Each site has its own random source, so the history depends
// on the scenario and the options, and not on the number of workers.
package simulator

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// startupTime is how long before run time 0 the first gateway starts.
	startupTime = 5 * time.Second
	// A run with edits continues past its end until they are answered, for at most
	// maxEditWait, and then for editPropagationTime before it reads the configurations.
	maxEditWait         = 6 * time.Second
	editPropagationTime = time.Second
)

// publicPorts are the UDP ports of the simulated uplinks. No socket is opened.
var publicPorts = [2]uint16{4500, 4501}

// simulation is the state of one run. During a window, nodes only read it, except for arrivals and visitTimes.
type simulation struct {
	scenario *scenario.Scenario
	options  Options
	genesis  *config.Config
	plan     underlay.AddressPlan
	network  *underlay.Network
	links    *linkStepper
	// dataEnvironment is read by the nodes' data planes.
	dataEnvironment *datamodel.Environment
	dataDrawTime    time.Duration // of the last drawDataPackets
	timeline        *player.Timeline
	history         *history.History
	pool            *workerPool

	nodes    []*node       // by site index
	arrivals []packetStack // by site index
	// visitTimes holds, by site index, a lower bound on the run time of each node's next event.
	visitTimes []atomic.Int64
	now        time.Duration // the start of the current window
	windowEnd  time.Duration

	dueTasks []task // of the current window
}

// Run simulates s and returns its history. A panic in a gateway is returned as an error.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*history.History, error) {
	if err := options.applyDefaults(len(s.Topology.Sites)); err != nil {
		return nil, err
	}
	tuneHeap(len(s.Topology.Sites))
	sim, err := newSimulation(s, options)
	if err != nil {
		return nil, err
	}
	defer sim.pool.stopWorkers()
	if err := sim.runUntil(ctx, s.EndTime()); err != nil {
		return nil, err
	}
	if s.HasEdits() {
		if err := sim.completeEdits(ctx); err != nil {
			return nil, err
		}
	}
	sim.history.Faults = sim.timeline.Faults()
	for _, node := range sim.nodes {
		node.player.Finish(sim.now)
		sim.history.Sites = append(sim.history.Sites, node.recorder.Finish())
	}
	return sim.history, nil
}

func newSimulation(s *scenario.Scenario, options Options) (*simulation, error) {
	sim := &simulation{
		scenario: s,
		options:  options,
		plan:     underlay.AddressPlan{Topology: s.Topology, Ports: publicPorts},
		network:  underlay.NewNetwork(s.Topology),
		history: &history.History{
			Scenario: s,
			Run: history.Run{
				Mode: history.ModeSimulated, Strategy: options.Strategy.String(), DataPlane: options.DataPlane,
				DisabledFeatures: options.DisabledFeatures, HostCount: 1, StartupTime: startupTime,
			},
		},
		arrivals:   make([]packetStack, len(s.Topology.Sites)),
		visitTimes: make([]atomic.Int64, len(s.Topology.Sites)),
		now:        -startupTime,
	}
	sim.links = newLinkStepper(sim.network, underlay.NewDynamics(sim.network, s.NewRandom("loss bursts", 0)), options.WorkerCount)
	sim.dataEnvironment = datamodel.NewEnvironment(sim.network)
	sim.timeline = player.NewTimeline(s, sim)
	var err error
	if sim.genesis, err = s.BuildGenesis(sim.plan.GetInventoryEndpoint); err != nil {
		return nil, err
	}
	for index := range s.Topology.Sites {
		node, err := newNode(sim, &s.Topology.Sites[index])
		if err != nil {
			return nil, err
		}
		sim.nodes = append(sim.nodes, node)
	}
	sim.pool = newWorkerPool(options.WorkerCount, sim.network)
	return sim, nil
}

func (s *simulation) getNode(site mesh.SiteID) *node { return s.nodes[site-1] }

// requestVisit makes a site's node run in the window that contains runTime. Any thread may call it.
func (s *simulation) requestVisit(site mesh.SiteID, runTime time.Duration) {
	visitTime := &s.visitTimes[site-1]
	for {
		current := visitTime.Load()
		if current <= int64(runTime) || visitTime.CompareAndSwap(current, int64(runTime)) {
			return
		}
	}
}

func (s *simulation) runUntil(ctx context.Context, endTime time.Duration) error {
	for s.now < endTime {
		s.windowEnd = min(endTime, getNextMultiple(s.now, s.options.Window), getNextMultiple(s.now, underlay.StepInterval))
		if s.now < s.scenario.EndTime() {
			if err := s.timeline.Advance(s.now); err != nil {
				return err
			}
			s.windowEnd = min(s.windowEnd, s.timeline.NextDeadline())
		}
		if err := cmp.Or(ctx.Err(), s.runWindow()); err != nil {
			return fmt.Errorf("simulate run time %v: %w", s.now, err)
		}
		s.now = s.windowEnd
		s.history.Links, s.history.Throttles = s.links.publishStates(s.now, s.history.Links), s.links.throttles
		if s.now%time.Second == 0 && s.now >= 0 && s.now <= s.scenario.EndTime() {
			s.recordSamples()
		}
	}
	return nil
}

// getNextMultiple returns the lowest multiple of interval above now, which may be negative.
func getNextMultiple(now, interval time.Duration) time.Duration {
	return now + interval - (now%interval+interval)%interval
}

// runWindow runs the link model if its step is due, and every node that has an event before
// windowEnd. Named sites have the lowest indexes, so the longest tasks start first.
func (s *simulation) runWindow() error {
	s.dueTasks = s.dueTasks[:0]
	if s.now%underlay.StepInterval == 0 {
		s.links.collectLoad(s.now, s.pool.workers)
		s.dueTasks = append(s.dueTasks, s.links)
	}
	for index := range s.visitTimes {
		if s.visitTimes[index].Load() < int64(s.windowEnd) {
			s.dueTasks = append(s.dueTasks, s.nodes[index])
		}
	}
	err := s.pool.runTasks(s.dueTasks)
	return cmp.Or(err, s.writeEventLog())
}

func (s *simulation) recordSamples() {
	for _, node := range s.nodes {
		node.recordTraffic(s.now)
		node.recordUsage(s.now)
	}
	if s.scenario.HasEdits() {
		s.history.Leaders = append(s.history.Leaders, history.LeaderSample{Time: s.now, Leader: s.FindLeader()})
	}
	if s.options.OnProgress != nil {
		s.options.OnProgress(s.now)
	}
}

// completeEdits waits for the replies to the last edits and records the configuration of each running replica.
func (s *simulation) completeEdits(ctx context.Context) error {
	deadline := s.now + maxEditWait
	for _, node := range s.nodes {
		for node.player.HasPendingEdits() && s.now < deadline {
			if err := s.runUntil(ctx, s.now+underlay.SampleInterval); err != nil {
				return err
			}
		}
	}
	if err := s.runUntil(ctx, s.now+editPropagationTime); err != nil {
		return err
	}
	for _, replica := range s.scenario.Topology.Replicas {
		if node := s.getNode(replica); node.isRunning() {
			node.recorder.RecordConfig(player.NewConfigSample(s.now, node.process.gateway.Config()))
		}
	}
	return nil
}
