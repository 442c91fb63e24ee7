package runner

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// treeLevelTime is how much earlier than its parent a host steps, so that a load crosses three levels within one step.
const treeLevelTime = underlay.StepInterval / 3

// linkFeedback turns the load that gateways place on links into the delay and loss
// of their packets. On each step, load travels one level up the tree of hosts.
// The root integrates the queues and sends the changed link states down.
type linkFeedback struct {
	cluster *Cluster

	loadMutex    sync.Mutex // guards the load since the last step
	flowLoads    []shaping.FlowLoad
	limitChanges []shaping.LimitChange
	controlBytes map[underlay.LinkID]int64

	// mutex guards the fields below. network is a copy of the emulator's, so that a step does not stall packets.
	mutex     sync.Mutex
	network   *underlay.Network
	dynamics  *underlay.Dynamics   // nil unless this host is the root
	shaper    *shaping.Shaper      // likewise
	throttles []history.Throttle   // in lab time
	states    []underlay.LinkState // the latest, by link
	samples   []history.LinkSample // in lab time
}

func newLinkFeedback(c *Cluster) *linkFeedback {
	network := underlay.NewNetwork(c.scenario.Topology)
	l := &linkFeedback{
		cluster: c, controlBytes: map[underlay.LinkID]int64{},
		network: network, states: make([]underlay.LinkState, network.LinkCount()),
	}
	if c.group.IsRoot() {
		l.dynamics = underlay.NewDynamics(network, c.scenario.NewRandom("loss bursts", 0))
		l.shaper = shaping.NewShaper(l.dynamics)
	}
	return l
}

func (l *linkFeedback) run() error {
	c := l.cluster
	leadTime := time.Duration(c.group.TreeDepth()) * treeLevelTime
	var sampleTime time.Duration
	var byteCounts []underlay.LinkBytes
	for {
		stepTime := (c.group.Now() + leadTime).Truncate(underlay.StepInterval) + underlay.StepInterval
		if err := sleep(c.ctx, stepTime-leadTime-c.group.Now()); err != nil {
			return err
		}
		// Draining in the middle of a sample interval lets the counts reach the root within that interval.
		if stepTime >= sampleTime {
			sampleTime = (stepTime + underlay.SampleInterval/2).Truncate(underlay.SampleInterval) + underlay.SampleInterval/2
			byteCounts = c.emulator.DrainBytes(byteCounts[:0])
			l.addLoad(loadUpdate{controlBytes: byteCounts})
		}
		if update := l.drainLoad(); c.group.IsRoot() {
			l.stepDynamics(update)
		} else if len(update.flowLoads)+len(update.limitChanges)+len(update.controlBytes) > 0 {
			c.group.SendToParent(hosts.KindLoad, update.encode())
		}
		c.observeLag(queueLag, c.group.Now()-stepTime)
	}
}

func (l *linkFeedback) addFlowLoad(load shaping.FlowLoad) {
	l.addLoad(loadUpdate{flowLoads: []shaping.FlowLoad{load}})
}

func (l *linkFeedback) addLimitChange(change shaping.LimitChange) {
	l.addLoad(loadUpdate{limitChanges: []shaping.LimitChange{change}})
}

func (l *linkFeedback) addLoad(update loadUpdate) {
	l.loadMutex.Lock()
	defer l.loadMutex.Unlock()
	l.flowLoads = append(l.flowLoads, update.flowLoads...)
	l.limitChanges = append(l.limitChanges, update.limitChanges...)
	for _, count := range update.controlBytes {
		l.controlBytes[count.Link] += count.ByteCount
	}
}

func (l *linkFeedback) drainLoad() loadUpdate {
	l.loadMutex.Lock()
	defer l.loadMutex.Unlock()
	update := loadUpdate{
		flowLoads: l.flowLoads, limitChanges: l.limitChanges, controlBytes: make([]underlay.LinkBytes, 0, len(l.controlBytes)),
	}
	for link, byteCount := range l.controlBytes {
		update.controlBytes = append(update.controlBytes, underlay.LinkBytes{Link: link, ByteCount: byteCount})
	}
	l.flowLoads, l.limitChanges = nil, nil
	clear(l.controlBytes)
	return update
}

func (l *linkFeedback) stepDynamics(update loadUpdate) {
	c := l.cluster
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.throttles = l.shaper.Apply(c.group.Now(), update.flowLoads, update.limitChanges, l.throttles)
	if c.options.Interactive {
		l.throttles = l.throttles[:0]
	}
	l.dynamics.AddControlBytes(update.controlBytes)
	states := l.dynamics.Step(c.group.Now())
	if len(states) == 0 {
		return
	}
	now := c.group.Now()
	l.publishStates(stateUpdate{time: now, states: states})
	for _, state := range states {
		l.network.SetLinkState(state)
		l.states[state.Link] = state
		if !c.options.Interactive {
			l.samples = append(l.samples, history.LinkSample{Time: now, LinkState: state})
		}
	}
}

// publishStates applies update to this host's emulator and sends it to its children.
func (l *linkFeedback) publishStates(update stateUpdate) {
	if group := l.cluster.group; group.HostCount() > 1 {
		group.SendToChildren(hosts.KindLinkStates, update.encode())
	}
	l.cluster.emulator.UpdateNetwork(func(network *underlay.Network) { setLinkStates(network, update.states) })
	l.cluster.dataModel.queueLinkStates(update.states)
}

func setLinkStates(network *underlay.Network, states []underlay.LinkState) {
	for _, state := range states {
		network.SetLinkState(state)
	}
}

func (l *linkFeedback) setFault(event *scenario.Event, active bool) {
	l.cluster.emulator.UpdateNetwork(func(network *underlay.Network) { network.SetFault(*event, active) })
	l.cluster.dataModel.updateEnvironment(func(environment *datamodel.Environment) { environment.Network.SetFault(*event, active) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.network.SetFault(*event, active)
}

func (l *linkFeedback) handleLoadFrame(payload []byte) error {
	update, err := decodeLoadUpdate(payload, l.network)
	if err == nil {
		l.addLoad(update)
	}
	return err
}

func (l *linkFeedback) handleStateFrame(payload []byte) error {
	update, err := decodeStateUpdate(payload, l.network)
	if err == nil {
		l.publishStates(update)
		l.cluster.observeLag(linkStateLag, l.cluster.group.Now()-update.time)
	}
	return err
}
