// Package underlay is the lab's model of the wide-area network. The simulator,
// the emulator and the checker all use it, so they agree on the ground truth.
//
// A [Network] is the state of every link at one instant. Only SetFault and
// SetLinkState change it, so replaying those calls reproduces a run's ground
// truth exactly. [Dynamics] turns offered load and the passage of time into link
// states. A [Transmitter] draws the delay or loss of single packets, and an
// [Interface] holds one uplink's NAT mappings and byte counters.
package underlay

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
	"pathmesh.example/pathmesh/internal/units"
)

// LinkID identifies one direction of a trunk, of an uplink, of the core
// between two regions or of a peering. IDs are dense, from 0 to Network.LinkCount()-1:
//
//	2*trunkIndex + d                              trunks
//	2*trunkCount + 2*(4*(site-1)+uplinkIndex) + d uplinks
//	next, by (network, from region, to region)    the core
//	last, 2*peeringIndex + d                      peerings
//
// d is 0 for the direction out of the region, site or first carrier, and 1 for the direction into it.
type LinkID int32

const noLink LinkID = -1

// LinkState is the part of a link's behavior that depends on load and time.
type LinkState struct {
	Link         LinkID        `json:"link"`
	Load         units.Rate    `json:"load"`                     // offered, control packets and foreign load included
	QueueDelay   time.Duration `json:"queue_delay_ns,omitempty"` // the backlog and the delay variation included
	OverflowLoss float64       `json:"overflow_loss,omitempty"`  // the fraction that a full queue drops
	Overloaded   bool          `json:"overloaded,omitempty"`     // Load exceeds the capacity
	Outage       bool          `json:"outage,omitempty"`         // a loss burst is in progress
	// ElasticBackoff is the fraction of their demand that elastic flows withhold because this link is their bottleneck.
	ElasticBackoff float64 `json:"elastic_backoff,omitempty"`
	// On a link with a priority queue, these replace QueueDelay and OverflowLoss for expedited packets.
	ExpeditedDelay time.Duration `json:"expedited_delay_ns,omitempty"`
	ExpeditedLoss  float64       `json:"expedited_loss,omitempty"`
}

// link is one direction of a link, with its active faults applied.
// The fields that every packet reads come first, to share cache lines.
type link struct {
	delay          time.Duration
	queueDelay     time.Duration
	jitter         time.Duration
	jitterTail     float64
	loss           float64 // independent per packet; 1 on a failed link
	overflowLoss   float64
	impairments    *impairments
	changeTime     time.Duration // of the last RecordLinkState
	outage         bool
	previous       *link      // before changeTime, or nil
	elasticBackoff float64    // see LinkState
	capacity       units.Rate // 0 means unlimited
	foreignLoad    units.Rate
	queue          *scenario.Queue
	expeditedDelay time.Duration
	expeditedLoss  float64
}

// impairments are the effects that only a degraded link has.
type impairments struct {
	burstLoss    float64       // the fraction of time spent in outages
	burstLength  time.Duration // the mean length of an outage
	duplicate    float64
	reorder      float64
	reorderDelay time.Duration
	// capacityReplaced means that link.capacity comes from a fault and not from the topology.
	capacityReplaced bool
}

// maxTunnelLinks is the number of links in the longest tunnel: uplink, trunk, core, peering, trunk, uplink.
const maxTunnelLinks = 6

// route is one direction of a tunnel.
type route struct {
	links     [maxTunnelLinks]LinkID
	linkCount int
	coreDelay time.Duration
	connected bool // false if the uplinks are on different networks; links then holds only the sender's uplink
}

// LinkCount returns the number of link IDs.
func (n *Network) LinkCount() int { return len(n.links) }

// TrunkLinks returns the two directions of the trunk with the given index in Topology.Trunks.
func (n *Network) TrunkLinks(trunkIndex int) (out, in LinkID) {
	return LinkID(2 * trunkIndex), LinkID(2*trunkIndex + 1)
}

// UplinkLinks returns the two directions of an uplink.
func (n *Network) UplinkLinks(uplink scenario.UplinkID) (out, in LinkID) {
	out = n.firstUplinkLink + LinkID(2*getUplinkNumber(uplink))
	return out, out + 1
}

// PrefetchUplink prefetches the state of both directions of an uplink.
func (n *Network) PrefetchUplink(site mesh.SiteID, index mesh.UplinkIndex) {
	out, in := n.UplinkLinks(scenario.UplinkID{Site: site, Index: index})
	prefetch.Slice(n.links[out : in+1])
}

// AppendPathLinks appends the links that a packet from source crosses on path.
func (n *Network) AppendPathLinks(links []LinkID, source mesh.SiteID, path mesh.Path) []LinkID {
	tunnels, tunnelCount := SplitPath(source, path)
	for _, tunnel := range tunnels[:tunnelCount] {
		route := n.findRoute(tunnel)
		links = append(links, route.links[:route.linkCount]...)
	}
	return links
}

// Tunnel is one direction of a tunnel.
type Tunnel struct {
	From, To scenario.UplinkID
}

// SplitPath returns the one or two tunnels that a packet from source crosses on path.
func SplitPath(source mesh.SiteID, path mesh.Path) (tunnels [2]Tunnel, tunnelCount int) {
	first := scenario.UplinkID{Site: source, Index: path.Local}
	last := scenario.UplinkID{Site: path.Site, Index: path.Remote}
	if !path.IsRelayed() {
		return [2]Tunnel{{From: first, To: last}}, 1
	}
	return [2]Tunnel{
		{From: first, To: scenario.UplinkID{Site: path.Relay, Index: path.RelayIn}},
		{From: scenario.UplinkID{Site: path.Relay, Index: path.RelayOut}, To: last},
	}, 2
}

func (n *Network) findRoute(tunnel Tunnel) route {
	first, _ := n.UplinkLinks(tunnel.From)
	_, last := n.UplinkLinks(tunnel.To)
	fromTrunk, toTrunk := int(n.uplinkTrunks[getUplinkNumber(tunnel.From)]), int(n.uplinkTrunks[getUplinkNumber(tunnel.To)])
	if fromTrunk == toTrunk {
		return route{links: [maxTunnelLinks]LinkID{first, last}, linkCount: 2, connected: true}
	}
	crossing := n.coreCrossings[fromTrunk*len(n.topology.Trunks)+toTrunk]
	if !crossing.connected {
		return route{links: [maxTunnelLinks]LinkID{first}, linkCount: 1}
	}
	trunkOut, _ := n.TrunkLinks(fromTrunk)
	_, trunkIn := n.TrunkLinks(toTrunk)
	result := route{coreDelay: crossing.delay, connected: true}
	if crossing.peering == noLink {
		result.links, result.linkCount = [maxTunnelLinks]LinkID{first, trunkOut, crossing.link, trunkIn, last}, maxTunnelLinks-1
	} else {
		result.links, result.linkCount = [maxTunnelLinks]LinkID{first, trunkOut, crossing.link, crossing.peering, trunkIn, last}, maxTunnelLinks
	}
	return result
}

// findPeeringLink returns the direction of a peering from one carrier to another, or noLink if they have no peering.
func (n *Network) findPeeringLink(fromCarrier, toCarrier int) LinkID {
	index := n.topology.FindPeering(fromCarrier, toCarrier)
	if index < 0 {
		return noLink
	}
	out := n.firstPeeringLink + LinkID(2*index)
	if n.topology.Peerings[index].Carriers[0] == fromCarrier {
		return out
	}
	return out + 1
}

func (n *Network) getCoreLink(network, fromRegion, toRegion int) LinkID {
	regionCount := len(n.topology.Regions)
	return n.firstCoreLink + LinkID((network*regionCount+fromRegion)*regionCount+toRegion)
}

// getUplinkNumber numbers uplinks from 0, reserving mesh.MaxUplinks numbers for each site.
func getUplinkNumber(uplink scenario.UplinkID) int {
	return int(uplink.Site-1)*mesh.MaxUplinks + int(uplink.Index)
}
