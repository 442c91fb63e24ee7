package underlay

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Network is the state of every link at one instant. SetFault and SetLinkState
// need exclusive access; all other methods only read and may run concurrently.
type Network struct {
	topology         *scenario.Topology
	firstUplinkLink  LinkID
	firstCoreLink    LinkID
	firstPeeringLink LinkID
	uplinkTrunks     []int32        // the trunk index, by uplink number
	coreCrossings    []coreCrossing // by fromTrunk*trunkCount + toTrunk

	links []link
	// faults holds the active fail and degrade events of every link that ever had one.
	faults     map[LinkID][]scenario.Event
	partitions []partition
	// faultVersion counts SetFault calls, so that Dynamics notices new capacities and loss bursts.
	faultVersion int
}

// coreCrossing is the route across the core from one trunk to another.
type coreCrossing struct {
	link      LinkID
	peering   LinkID // or noLink
	connected bool
	delay     time.Duration
}

// partition is an active partition event.
type partition struct {
	eventIndex int
	direction  scenario.Direction
	inSide     []bool // by site ID
}

// NewNetwork returns topology's network with no fault and with empty queues.
func NewNetwork(topology *scenario.Topology) *Network {
	uplinkNumberCount := len(topology.Sites) * mesh.MaxUplinks
	n := &Network{
		topology:        topology,
		firstUplinkLink: LinkID(2 * len(topology.Trunks)),
		firstCoreLink:   LinkID(2 * (len(topology.Trunks) + uplinkNumberCount)),
		uplinkTrunks:    make([]int32, uplinkNumberCount),
		faults:          map[LinkID][]scenario.Event{},
	}
	n.firstPeeringLink = n.getCoreLink(len(topology.Networks), 0, 0)
	for _, site := range topology.Sites {
		for index, uplink := range site.Uplinks {
			number := getUplinkNumber(scenario.UplinkID{Site: site.ID, Index: mesh.UplinkIndex(index)})
			n.uplinkTrunks[number] = int32(topology.TrunkIndex(site.Region, uplink.Carrier))
		}
	}
	for fromIndex, from := range topology.Trunks {
		network := topology.Carriers[from.Carrier].Network
		for toIndex, to := range topology.Trunks {
			n.coreCrossings = append(n.coreCrossings, coreCrossing{
				link:      n.getCoreLink(network, from.Region, to.Region),
				peering:   n.findPeeringLink(from.Carrier, to.Carrier),
				connected: network == topology.Carriers[to.Carrier].Network,
				delay:     topology.CoreDelay(fromIndex, toIndex),
			})
		}
	}
	n.links = make([]link, int(n.firstPeeringLink)+2*len(topology.Peerings))
	for id := range n.links {
		n.links[id] = n.getHealthyLink(LinkID(id))
	}
	return n
}

// Topology returns the topology that n was built from.
func (n *Network) Topology() *scenario.Topology { return n.topology }

// Capacity returns a link's true capacity with the active faults and before its variation, or 0 if it is unlimited.
func (n *Network) Capacity(id LinkID) units.Rate { return n.links[id].capacity }

// ForeignLoad returns the rate that traffic from outside the mesh offers to a link, with the active faults.
func (n *Network) ForeignLoad(id LinkID) units.Rate { return n.links[id].foreignLoad }

// Queue returns the description of a link's queue, which the caller must not modify.
func (n *Network) Queue(id LinkID) *scenario.Queue { return n.links[id].queue }

// SetLinkState applies a state that Dynamics.Step returned.
func (n *Network) SetLinkState(state LinkState) {
	link := &n.links[state.Link]
	link.queueDelay, link.overflowLoss, link.outage = state.QueueDelay, state.OverflowLoss, state.Outage
	link.elasticBackoff = state.ElasticBackoff
	link.expeditedDelay, link.expeditedLoss = n.GetExpeditedEffect(&state)
}

// GetElasticShare returns the fraction of their demand that elastic flows send from source on path.
func (n *Network) GetElasticShare(source mesh.SiteID, path mesh.Path) float64 {
	var buffer [2 * maxTunnelLinks]LinkID
	share := 1.0
	for _, id := range n.AppendPathLinks(buffer[:0], source, path) {
		share = min(share, 1-n.links[id].elasticBackoff)
	}
	return share
}

// SetFault activates or deactivates a fail, degrade or partition event, which
// event.Index identifies. The caller expands flaps and ramps into repeated calls.
// Overlapping degradations add up, and the lowest of their capacities applies.
func (n *Network) SetFault(event scenario.Event, active bool) {
	n.faultVersion++
	if event.Action == scenario.ActionPartition {
		n.setPartition(event, active)
		return
	}
	for _, id := range n.ListFaultLinks(event) {
		faults := slices.DeleteFunc(n.faults[id], func(fault scenario.Event) bool { return fault.Index == event.Index })
		if active {
			faults = append(faults, event)
		}
		n.faults[id] = faults
		n.rebuildLink(id)
	}
}

// ListFaultLinks returns the links that a fail or degrade event affects.
// A partition affects pairs of sites and no link.
func (n *Network) ListFaultLinks(event scenario.Event) []LinkID {
	var links []LinkID
	addLinks := func(out, in LinkID) {
		if event.Direction != scenario.DirectionIn {
			links = append(links, out)
		}
		if event.Direction != scenario.DirectionOut {
			links = append(links, in)
		}
	}
	for _, uplink := range event.Uplinks {
		addLinks(n.UplinkLinks(uplink))
	}
	if trunk := event.Trunk; trunk != nil {
		addLinks(n.TrunkLinks(n.topology.TrunkIndex(trunk.Region, trunk.Carrier)))
	}
	if peering := event.Peering; peering != nil {
		first, second := peering.Carriers[0], peering.Carriers[1]
		addLinks(n.findPeeringLink(first, second), n.findPeeringLink(second, first))
	}
	if core := event.Core; core != nil {
		for network := range n.topology.Networks {
			if core.Network == scenario.AllNetworks || core.Network == network {
				addLinks(n.getCoreLink(network, core.Regions[0], core.Regions[1]), n.getCoreLink(network, core.Regions[1], core.Regions[0]))
			}
		}
	}
	return links
}

// rebuildLink recomputes a link from its active faults and keeps its LinkState.
func (n *Network) rebuildLink(id LinkID) {
	previous, next := n.links[id], n.getHealthyLink(id)
	healthyCapacity := next.capacity
	for _, fault := range n.faults[id] {
		if fault.Action == scenario.ActionFail {
			next.loss = 1
			continue
		}
		if site, _ := n.findUplink(id); site != nil && !site.Named {
			fault.Degradation.Capacity = fault.Degradation.BranchCapacity
		}
		next.addDegradation(fault.Degradation)
		next.foreignLoad += units.Rate(fault.Degradation.ForeignLoad * float64(healthyCapacity))
	}
	next.queueDelay, next.overflowLoss, next.elasticBackoff = previous.queueDelay, previous.overflowLoss, previous.elasticBackoff
	next.expeditedDelay, next.expeditedLoss = previous.expeditedDelay, previous.expeditedLoss
	next.outage = previous.outage && next.hasLossBursts()
	n.links[id] = next
}

func (l *link) addDegradation(degradation scenario.Degradation) {
	if l.impairments == nil {
		l.impairments = &impairments{}
	}
	added := l.impairments
	l.delay += degradation.Delay
	l.jitter += degradation.Jitter
	if degradation.LossBurst == 0 {
		l.loss = min(1, l.loss+degradation.Loss)
	} else {
		added.burstLoss = min(1, added.burstLoss+degradation.Loss)
		added.burstLength = max(added.burstLength, degradation.LossBurst)
	}
	if degradation.Capacity != 0 && (!added.capacityReplaced || degradation.Capacity < l.capacity) {
		l.capacity, added.capacityReplaced = degradation.Capacity, true
	}
	added.duplicate = min(1, added.duplicate+degradation.Duplicate)
	added.reorder = min(1, added.reorder+degradation.Reorder)
	added.reorderDelay = max(added.reorderDelay, degradation.ReorderDelay)
}

func (l *link) hasLossBursts() bool { return l.impairments != nil && l.impairments.burstLoss > 0 }

// defaultQueue is the queue of the core, which matters once a fault limits its capacity.
var defaultQueue = scenario.Queue{Buffer: scenario.DefaultBuffer}

func newLink(capacity units.Rate, queue *scenario.Queue) link {
	return link{capacity: capacity, foreignLoad: units.Rate(queue.ForeignLoad * float64(capacity)), queue: queue}
}

func (n *Network) getHealthyLink(id LinkID) link {
	if id < n.firstUplinkLink {
		trunk := &n.topology.Trunks[id/2]
		return newLink(trunk.Capacity, &trunk.Queue)
	}
	if id >= n.firstPeeringLink {
		peering := &n.topology.Peerings[(id-n.firstPeeringLink)/2]
		result := newLink(peering.Capacity, &peering.Queue)
		result.delay = peering.Delay
		return result
	}
	site, index := n.findUplink(id)
	if site == nil || index >= len(site.Uplinks) {
		return newLink(0, &defaultQueue)
	}
	uplink := &site.Uplinks[index]
	capacities := [2]units.Rate{uplink.OutCapacity, uplink.InCapacity}
	result := newLink(capacities[id%2], &uplink.Queue)
	result.delay, result.jitter, result.jitterTail, result.loss = uplink.Delay, uplink.Jitter, uplink.JitterTail, uplink.Loss
	return result
}

// findUplink returns the site and uplink index of a link. The site is nil for other links.
func (n *Network) findUplink(id LinkID) (*scenario.Site, int) {
	if id < n.firstUplinkLink || id >= n.firstCoreLink {
		return nil, 0
	}
	number := int(id-n.firstUplinkLink) / 2
	return &n.topology.Sites[number/mesh.MaxUplinks], number % mesh.MaxUplinks
}

func (n *Network) setPartition(event scenario.Event, active bool) {
	n.partitions = slices.DeleteFunc(n.partitions, func(p partition) bool { return p.eventIndex == event.Index })
	if !active {
		return
	}
	inSide := make([]bool, len(n.topology.Sites)+1)
	for _, site := range event.Sites {
		inSide[site] = true
	}
	n.partitions = append(n.partitions, partition{eventIndex: event.Index, direction: event.Direction, inSide: inSide})
}

func (n *Network) isPartitioned(tunnel Tunnel) bool {
	for index := range n.partitions {
		partition := &n.partitions[index]
		fromSide, toSide := partition.inSide[tunnel.From.Site], partition.inSide[tunnel.To.Site]
		if fromSide && !toSide && partition.direction != scenario.DirectionIn ||
			toSide && !fromSide && partition.direction != scenario.DirectionOut {
			return true
		}
	}
	return false
}
