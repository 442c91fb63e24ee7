package simulator

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const (
	// launchPeriod is the period over which branches start. Named sites start together,
	// so that their long ticks fall in the same windows and run in parallel.
	launchPeriod = time.Second
	// inboxDrainInterval is how often the packets to a stopped or paused gateway are taken from its inbox.
	inboxDrainInterval = 50 * time.Millisecond

	// A machine's clock starts between minUptime and maxUptime, and at minUptime after a reboot.
	minUptime = 5 * time.Second
	maxUptime = 400 * 24 * time.Hour
)

// node is one site's machine: its clock, disk, network interfaces, gateway process and API client.
// One thread at a time runs it.
type node struct {
	simulation *simulation
	site       *scenario.Site
	random     *rand.Rand
	worker     *worker       // the thread that runs the node; nil between windows
	now        time.Duration // the run time of the current event
	launchTime time.Duration // of the first process; scenario.Forever once it has started

	clockOffset time.Duration // the machine's clock minus the run time, without its drift
	genesis     *config.Config
	disk        *store.Memory
	savedDisk   *store.Memory    // for scenario.DiskOld
	groupMemory *mesh.HeapMemory // nil before the first start and after a reboot
	process     *process         // nil while the gateway is stopped

	localRoutes rib.Set

	interfaces      []underlay.Interface
	inbox           inbox
	sentPacketCount uint64

	dataPlane *datamodel.Plane // nil with history.DataPlaneNone

	player     *player.Site
	recorder   history.Recorder
	logEntries []logEntry
}

func newNode(sim *simulation, site *scenario.Site) (*node, error) {
	n := &node{
		simulation: sim,
		site:       site,
		random:     sim.scenario.NewRandom("simulated machine", int(site.ID)),
		now:        sim.now,
		launchTime: sim.now,
		genesis:    sim.genesis,
		disk:       store.NewMemory(),
		interfaces: sim.plan.NewInterfaces(site.ID),
		inbox:      inbox{arrivals: &sim.arrivals[site.ID-1]},
	}
	n.clockOffset = minUptime + n.drawDuration(maxUptime-minUptime) - n.now
	if !site.Named {
		n.launchTime += n.drawDuration(launchPeriod)
	}
	sim.visitTimes[site.ID-1].Store(int64(n.launchTime))
	n.createDataPlane()
	var err error
	n.player, err = player.NewSite(player.SiteOptions{
		Scenario: sim.scenario, Genesis: sim.genesis, Site: site.ID,
		Client: apiClient{n}, Recorder: &n.recorder, OnFlowLoad: n.addFlowLoad,
	})
	return n, err
}

// drawDuration returns a uniform duration in [0, limit).
func (n *node) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit)))
}

// convertTime returns the reading of the machine's clock at a run time.
func (n *node) convertTime(runTime time.Duration) mesh.Time {
	return mesh.Time(runTime + n.clockOffset + n.site.GetClockGain(runTime))
}

// convertTimeout returns the run time in which the machine's clock advances by at least timeout.
func (n *node) convertTimeout(timeout time.Duration) time.Duration {
	if n.site.ClockDrift == 0 || timeout == 0 || timeout == scenario.Forever {
		return timeout
	}
	const roundingMargin = 2 * time.Nanosecond
	return time.Duration(float64(timeout)/(1+n.site.ClockDrift)) + roundingMargin
}

func (n *node) isRunning() bool { return n.process != nil && !n.process.isPaused }

// String implements task.
func (n *node) String() string { return "site " + n.site.Name }

// runWindow implements task. It processes the node's events before the end of the current window.
func (n *node) runWindow(worker *worker) error {
	n.worker = worker
	defer func() { n.worker = nil }()
	// A sender pushes its packet before it requests a visit, so this order loses no wake-up.
	n.simulation.visitTimes[n.site.ID-1].Store(int64(scenario.Forever))
	n.inbox.collectArrivals()
	for {
		next := max(n.getNextEventTime(), n.simulation.now)
		if next >= n.simulation.windowEnd {
			n.simulation.requestVisit(n.site.ID, next)
			return nil
		}
		n.now = max(n.now, next)
		if err := n.processEvents(); err != nil {
			return err
		}
	}
}

func (n *node) getNextEventTime() time.Duration {
	wakeTime := n.now + inboxDrainInterval
	if n.isRunning() {
		wakeTime = n.process.getWakeTime(n.inbox.getReadableTime(mesh.Urgent))
	}
	if n.dataPlane != nil {
		wakeTime = min(wakeTime, n.dataPlane.NextDeadline())
	}
	return min(n.launchTime, n.getPlayerDeadline(), wakeTime)
}

func (n *node) getPlayerDeadline() time.Duration {
	if deadline := n.player.NextDeadline(); deadline < n.simulation.scenario.EndTime() {
		return deadline
	}
	return scenario.Forever
}

func (n *node) processEvents() error {
	n.admitPackets()
	if n.launchTime <= n.now {
		n.launchTime = scenario.Forever
		return n.startFirstProcess()
	}
	if n.dataPlane != nil {
		n.dataPlane.Advance(n.now)
	}
	if n.getPlayerDeadline() <= n.now {
		n.player.Advance(n.now)
	}
	// An urgent packet that the NAT dropped does not wake the gateway.
	if n.isRunning() {
		n.process.runNextStep()
	}
	return nil
}

func (n *node) addFlowLoad(load shaping.FlowLoad) {
	if n.worker == nil {
		n.simulation.links.flowLoads = append(n.simulation.links.flowLoads, load)
	} else {
		n.worker.flowLoads = append(n.worker.flowLoads, load)
	}
}
