package underlay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// StepInterval is how often a driver calls Dynamics.Step.
	StepInterval = 10 * time.Millisecond
	// SampleInterval is the period over which control packets are averaged into
	// load, at which elastic flows adapt, and at which trunk loads are published.
	SampleInterval = 100 * time.Millisecond

	// A link's state is published again when it has changed by this much. Packets
	// and the checker both use the published state, so they never disagree.
	delayResolution   = 50 * time.Microsecond
	lossResolution    = 0.0001
	backoffResolution = 0.005
)

// Dynamics computes the queues and loss bursts of a Network's links. It only
// reads the Network. It is not safe for concurrent use. Its results do not
// depend on the order of the calls between two steps.
type Dynamics struct {
	network      *Network
	random       *rand.Rand
	queues       []queue  // by LinkID
	activeLinks  []LinkID // the links whose state can change in the next step
	elasticFlows map[elasticPath]elasticFlows
	elasticLinks []LinkID // the links with elastic demand
	variations   []variation
	changes      []LinkState

	stepTime     time.Duration
	sampleTime   time.Duration
	faultVersion int
}

// queue is the load and backlog of one link.
type queue struct {
	inelasticLoad     units.Rate
	expeditedLoad     units.Rate // a part of inelasticLoad
	expeditedBacklog  time.Duration
	controlLoad       units.Rate
	controlBytes      int64      // since Dynamics.sampleTime
	elasticDemand     units.Rate // what elastic flows would send without congestion
	elasticLoad       units.Rate // what they send
	elasticBackoff    float64    // see LinkState
	backlog           time.Duration
	capacityReduction float64       // the current fraction of scenario.CapacityVariation
	addedDelay        time.Duration // the current delay of scenario.DelayVariation
	// burstPhaseEnd is when the current outage, or the gap between two, ends. It is 0 without loss bursts.
	burstPhaseEnd time.Duration
	burstLoss     float64 // from which burstPhaseEnd was drawn
	active        bool    // listed in Dynamics.activeLinks
	published     LinkState
}

// NewDynamics returns the dynamics of network with no load, at run time 0. random draws the loss bursts and the variations.
func NewDynamics(network *Network, random *rand.Rand) *Dynamics {
	d := &Dynamics{
		network:      network,
		random:       random,
		queues:       make([]queue, network.LinkCount()),
		elasticFlows: map[elasticPath]elasticFlows{},
		variations:   listVariations(network),
	}
	for id := range LinkID(network.LinkCount()) {
		if network.ForeignLoad(id) > 0 {
			d.activateLink(id)
		}
	}
	return d
}

// AddFlowLoad adds rate to the links of path in the direction away from source.
// A negative rate removes load that an earlier call added.
func (d *Dynamics) AddFlowLoad(source mesh.SiteID, path mesh.Path, rate units.Rate, elastic bool) {
	if elastic {
		key := elasticPath{source: source, path: path}
		flows := d.elasticFlows[key]
		d.elasticFlows[key] = elasticFlows{demand: flows.demand + rate, count: flows.count + cmp.Compare(rate, 0)}
		if d.elasticFlows[key] == (elasticFlows{}) {
			delete(d.elasticFlows, key)
		}
		return
	}
	var buffer [2 * maxTunnelLinks]LinkID
	for _, id := range d.network.AppendPathLinks(buffer[:0], source, path) {
		d.queues[id].inelasticLoad += rate
		d.activateLink(id)
	}
}

// AddControlBytes adds the result of Transmitter.DrainBytes to the links' load.
func (d *Dynamics) AddControlBytes(counts []LinkBytes) {
	for _, count := range counts {
		d.queues[count.Link].controlBytes += count.ByteCount
	}
}

// Step advances to run time now and returns the states that changed, sorted by
// link. The caller records them and passes each to Network.SetLinkState. The
// result is valid until the next call.
func (d *Dynamics) Step(now time.Duration) []LinkState {
	isSampleDue := now/SampleInterval > d.sampleTime/SampleInterval
	if isSampleDue {
		d.sampleControlLoad(now)
		d.advanceVariations(now)
	}
	if isSampleDue || d.faultVersion != d.network.faultVersion {
		d.faultVersion = d.network.faultVersion
		for id := range d.network.faults {
			d.activateLink(id)
		}
		d.allocateElasticLoad()
	}

	d.changes = d.changes[:0]
	slices.Sort(d.activeLinks)
	for _, id := range d.activeLinks {
		queue := &d.queues[id]
		state := d.advanceQueue(id, now-d.stepTime)
		state.Outage = d.advanceLossBursts(id, now)
		isTrunkSample := isSampleDue && id < d.network.firstUplinkLink && state.Load != queue.published.Load
		if isTrunkSample || state.differsFrom(queue.published) {
			queue.published = state
			d.changes = append(d.changes, state)
		}
		queue.active = id < d.network.firstUplinkLink || state.Overloaded || queue.backlog > 0 || queue.burstPhaseEnd != 0
	}
	d.activeLinks = slices.DeleteFunc(d.activeLinks, func(id LinkID) bool { return !d.queues[id].active })
	d.stepTime = now
	return d.changes
}

func (d *Dynamics) activateLink(id LinkID) {
	if !d.queues[id].active {
		d.queues[id].active = true
		d.activeLinks = append(d.activeLinks, id)
	}
}

func (d *Dynamics) sampleControlLoad(now time.Duration) {
	// A late step shortens the next interval, which must not inflate its load.
	bitsPerByteSecond := 8 / max(now-d.sampleTime, SampleInterval).Seconds()
	d.sampleTime = now
	d.activeLinks = d.activeLinks[:0] // rebuilt in order, which makes the sort in Step linear
	for id := range d.queues {
		queue := &d.queues[id]
		load := units.Rate(float64(queue.controlBytes) * bitsPerByteSecond)
		queue.active = queue.active || load != queue.controlLoad
		if queue.active {
			d.activeLinks = append(d.activeLinks, LinkID(id))
		}
		queue.controlLoad, queue.controlBytes = load, 0
	}
}

// getInelasticLoad returns the load of a link that does not back off.
func (d *Dynamics) getInelasticLoad(id LinkID) units.Rate {
	return d.queues[id].inelasticLoad + d.queues[id].controlLoad + d.network.ForeignLoad(id)
}

// GetSpareCapacity returns the rate that the load which does not back off leaves of a link. It is math.MaxInt64 if the link is unlimited.
func (d *Dynamics) GetSpareCapacity(id LinkID) units.Rate {
	if capacity := d.Capacity(id); capacity != 0 {
		return max(capacity-d.getInelasticLoad(id), 0)
	}
	return math.MaxInt64
}

// advanceQueue integrates a link's fluid backlog over elapsedTime and returns its state.
func (d *Dynamics) advanceQueue(id LinkID, elapsedTime time.Duration) LinkState {
	queue, capacity, buffer := &d.queues[id], d.Capacity(id), d.network.Queue(id).Buffer
	state := LinkState{Link: id, Load: d.getInelasticLoad(id) + queue.elasticLoad, QueueDelay: queue.addedDelay}
	state.ElasticBackoff = queue.elasticBackoff
	if capacity == 0 {
		queue.backlog = 0
		return state
	}
	state.Overloaded = state.Load > capacity
	utilization := float64(state.Load) / float64(capacity)
	fillRate := utilization - 1
	if state.Overloaded {
		// Elastic flows back off on loss, so they fill the queue at their whole demand.
		fillRate += float64(queue.elasticDemand-queue.elasticLoad) / float64(capacity)
	}
	queue.backlog = min(max(queue.backlog+time.Duration(fillRate*float64(elapsedTime)), 0), buffer)
	if state.Overloaded && queue.backlog == buffer {
		state.OverflowLoss = 1 - 1/utilization
	}
	if buffer > 0 {
		state.QueueDelay += queue.backlog + d.computeWaitingTime(utilization)
	}
	if d.network.Queue(id).HasPriorityQueue {
		d.advancePriorityQueue(&state, elapsedTime)
	}
	return state
}

// advanceLossBursts runs a link's two-state Markov process up to now and reports whether it is in an outage.
func (d *Dynamics) advanceLossBursts(id LinkID, now time.Duration) bool {
	queue, link := &d.queues[id], &d.network.links[id]
	if !link.hasLossBursts() {
		queue.burstPhaseEnd = 0
		return false
	}
	loss, outage := link.impairments.burstLoss, queue.published.Outage
	drawPhaseLength := func() time.Duration {
		meanLength := float64(link.impairments.burstLength)
		if !outage {
			meanLength *= (1 - loss) / loss
		}
		return time.Duration(min(meanLength*d.random.ExpFloat64(), float64(scenario.Forever)))
	}
	if queue.burstPhaseEnd == 0 {
		outage = d.random.Float64() < loss
	}
	// Phase lengths are memoryless, so the rest of a phase can be drawn again when a ramp changes the loss.
	if queue.burstPhaseEnd == 0 || queue.burstLoss != loss {
		queue.burstPhaseEnd, queue.burstLoss = now+drawPhaseLength(), loss
	}
	for queue.burstPhaseEnd <= now {
		outage = !outage
		queue.burstPhaseEnd += drawPhaseLength()
	}
	return outage
}

func (s LinkState) differsFrom(published LinkState) bool {
	return s.Overloaded != published.Overloaded || s.Outage != published.Outage ||
		(s.QueueDelay-published.QueueDelay).Abs() >= delayResolution ||
		math.Abs(s.OverflowLoss-published.OverflowLoss) >= lossResolution ||
		(s.ExpeditedDelay-published.ExpeditedDelay).Abs() >= delayResolution ||
		math.Abs(s.ExpeditedLoss-published.ExpeditedLoss) >= lossResolution ||
		math.Abs(s.ElasticBackoff-published.ElasticBackoff) >= backoffResolution ||
		(s.ElasticBackoff == 0) != (published.ElasticBackoff == 0)
}
