package runner

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

const (
	// loadLeadTime is how much earlier than the root the other hosts step, so that their loads arrive for its step.
	loadLeadTime = underlay.StepInterval / 3
	// Up to maxPromptHostCount hosts write their loads at each step. More would overload the root, so theirs travel with the checkpoints.
	maxPromptHostCount = 128
	// stateRequestInterval is how long a host waits for the link states that it has missed before it asks again.
	stateRequestInterval = time.Second
)

// linkFeedback turns the load that gateways place on links into the delay and loss of their packets. Each
// host sends its changes of load to the root, which integrates the queues and sends the changed link states down a tree.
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
	// changeTimes holds, by link, the time of the update that last set its state, and updateTime that of the newest update.
	changeTimes []time.Duration
	updateTime  time.Duration
	gap         *stateGap // nil unless updates are missing
	// lagStart is the lab time before which missing link states had no effect, because this host was cut off.
	lagStart time.Duration
}

// stateGap is the updates that a host has missed: some of those after startTime and up to endTime.
type stateGap struct {
	startTime, endTime, requestTime time.Duration
}

func newLinkFeedback(c *Cluster) *linkFeedback {
	network := underlay.NewNetwork(c.scenario.Topology)
	l := &linkFeedback{
		cluster: c, controlBytes: map[underlay.LinkID]int64{},
		network: network, states: make([]underlay.LinkState, network.LinkCount()), changeTimes: make([]time.Duration, network.LinkCount()),
	}
	if c.group.IsRoot() {
		l.dynamics = underlay.NewDynamics(network, c.scenario.NewRandom("loss bursts", 0))
		l.shaper = shaping.NewShaper(l.dynamics)
	}
	return l
}

func (l *linkFeedback) run() error {
	c := l.cluster
	var leadTime, sampleTime time.Duration
	if !c.group.IsRoot() {
		leadTime = loadLeadTime
	}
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
			if !l.isCutOff() { // The root would count all bytes of the outage as the load of one interval.
				l.addLoad(loadUpdate{controlBytes: byteCounts})
			}
		}
		if update := l.drainLoad(); c.group.IsRoot() {
			l.stepDynamics(update)
		} else if len(update.flowLoads)+len(update.limitChanges)+len(update.controlBytes) > 0 {
			c.group.QueueForRoot(hosts.KindLoad, update.encode())
			if c.group.HostCount() <= maxPromptHostCount {
				c.group.FlushToRoot()
			}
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
	if c.group.HostCount() > 1 {
		c.group.SendToChildren(hosts.KindLinkStates, stateUpdate{stateHeader{PreviousTime: l.updateTime, Time: now}, states}.encode())
	}
	l.updateTime = now
	l.applyStates(states)
	for _, state := range states {
		l.network.SetLinkState(state)
		l.states[state.Link], l.changeTimes[state.Link] = state, now
		if !c.options.Interactive {
			l.samples = append(l.samples, history.LinkSample{Time: now, LinkState: state})
		}
	}
}

// applyStates passes states to this host's emulator and data plane. The caller holds l.mutex, which keeps updates in order.
func (l *linkFeedback) applyStates(states []underlay.LinkState) {
	l.cluster.emulator.UpdateNetwork(func(network *underlay.Network) { setLinkStates(network, states) })
	l.cluster.dataModel.queueLinkStates(states)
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

// handleStateFrame applies an update, which may be a duplicate, overtake another, or follow one that was lost with a host.
func (l *linkFeedback) handleStateFrame(payload []byte) error {
	c := l.cluster
	update, err := decodeStateUpdate(payload, l.network)
	if err != nil {
		return err
	}
	if !update.IsReply {
		c.group.SendToChildren(hosts.KindLinkStates, payload)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	states := slices.DeleteFunc(update.states, func(state underlay.LinkState) bool { return l.changeTimes[state.Link] >= update.Time })
	for _, state := range states {
		l.changeTimes[state.Link] = update.Time
	}
	l.applyStates(states)
	now, dueTime := c.group.Now(), update.Time
	switch {
	case l.gap != nil && update.PreviousTime <= l.gap.startTime && update.Time >= l.gap.endTime:
		dueTime, l.gap = l.gap.startTime, nil
	case update.PreviousTime > l.updateTime:
		l.gap = cmp.Or(l.gap, &stateGap{startTime: l.updateTime, requestTime: now - stateRequestInterval})
		l.gap.endTime = update.PreviousTime
	case len(states) == 0:
		dueTime = now
	}
	l.updateTime = max(l.updateTime, update.Time)
	if l.gap != nil && now-l.gap.requestTime >= stateRequestInterval {
		l.gap.requestTime = now
		c.group.QueueForRoot(hosts.KindLinkStateRequest, stateUpdate{stateHeader: stateHeader{PreviousTime: l.gap.startTime}}.encode())
		c.group.FlushToRoot()
	}
	c.observeLag(linkStateLag, now-min(max(dueTime, l.lagStart), now))
	return nil
}

// handleStateRequest sends a host the links that have changed since the PreviousTime of its request. Only the root gets one.
func (l *linkFeedback) handleStateRequest(hostIndex int, payload []byte) error {
	update, err := decodeStateUpdate(payload, l.network)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	update.Time, update.IsReply = l.updateTime, true
	for link, changeTime := range l.changeTimes {
		if changeTime > update.PreviousTime {
			update.states = append(update.states, l.states[link])
		}
	}
	l.mutex.Unlock()
	l.cluster.group.Send(hostIndex, hosts.KindLinkStates, update.encode())
	return nil
}

// setCutOff states whether this host's sites are cut off from all others.
func (l *linkFeedback) setCutOff(isCutOff bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isCutOff {
		l.lagStart = scenario.Forever
	} else {
		l.lagStart = min(l.lagStart, l.cluster.group.Now())
	}
}

func (l *linkFeedback) isCutOff() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lagStart == scenario.Forever
}
