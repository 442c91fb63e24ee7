package underlay

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The parameters of computeElasticLoss. journal/lab-packets.md compares it with kernel TCP.
const (
	// segmentBits is the size of a full packet.
	segmentBits = 8 * 1500
	// timeoutWindow is the window, in segments, below which a loss causes a timeout and not a fast retransmit.
	timeoutWindow = 3
	// minElasticLoss is what CUBIC's probing costs however large its window is.
	minElasticLoss = 0.003
)

// computeElasticLoss returns the loss that holds TCP at a mean window, in segments. It inverts the
// square-root law, window = sqrt(1.5 / loss), and levels off where timeouts slow the senders instead.
func computeElasticLoss(window float64) float64 {
	return max(1.5/(window*window+timeoutWindow*timeoutWindow), minElasticLoss)
}

// elasticFlows is the flows of one elasticPath.
type elasticFlows struct {
	demand units.Rate
	count  int
}

// elasticPath identifies the elastic flows that share one direction of a path.
type elasticPath struct {
	source mesh.SiteID
	path   mesh.Path
}

// elasticGroup is the elastic flows of one elasticPath during an allocation.
type elasticGroup struct {
	elasticPath
	elasticFlows
	links []*elasticLink
	share float64 // the fraction of demand that the most constrained link grants
}

// elasticLink is a link during an allocation.
type elasticLink struct {
	queue         *queue
	buffer        time.Duration
	limit         units.Rate // the capacity that other traffic leaves
	pendingDemand units.Rate // of the groups that have no rate yet
	share         float64    // the fraction of pendingDemand that fits
	isBottleneck  bool       // no other link constrains any of its pending groups more
	// The totals of the groups that back off at this link.
	withheldLoad units.Rate
	windowBits   int64
	flowCount    int
}

// allocateElasticLoad gives elastic flows their max-min fair rates, weighted by
// demand, so that a flow that backs off at one link offers less to all its links.
// Rates are integers, so the iteration order of maps cannot change the result.
func (d *Dynamics) allocateElasticLoad() {
	for _, id := range d.elasticLinks {
		d.queues[id].elasticDemand, d.queues[id].elasticLoad, d.queues[id].elasticBackoff = 0, 0, 0
		d.activateLink(id)
	}
	d.elasticLinks = d.elasticLinks[:0]
	groups, links := d.buildElasticGroups()
	// Each round assigns a rate to at least the groups of the link with the lowest share.
	for len(groups) > 0 {
		for _, link := range links {
			link.share = min(1, float64(max(link.limit-link.queue.elasticLoad, 0))/float64(max(link.pendingDemand, 1)))
			link.isBottleneck = true
		}
		for _, group := range groups {
			group.updateShare()
		}
		groups = slices.DeleteFunc(groups, d.assignRate)
	}
	// Senders find the capacity only by exceeding it, so a bottleneck is offered what it drops as well.
	for id, link := range links {
		if link.flowCount > 0 {
			loss := computeElasticLoss(float64(link.windowBits) / segmentBits / float64(link.flowCount))
			link.queue.elasticLoad += min(units.Rate(float64(d.Capacity(id))*loss/(1-loss)), link.withheldLoad)
		}
	}
}

func (d *Dynamics) buildElasticGroups() ([]*elasticGroup, map[LinkID]*elasticLink) {
	groups := make([]*elasticGroup, 0, len(d.elasticFlows))
	links := map[LinkID]*elasticLink{}
	var ids []LinkID
	for key, flows := range d.elasticFlows {
		ids = d.network.AppendPathLinks(ids[:0], key.source, key.path)
		group := &elasticGroup{elasticPath: key, elasticFlows: flows, links: make([]*elasticLink, len(ids))}
		for index, id := range ids {
			link := links[id]
			if link == nil {
				link = d.addElasticLink(id)
				links[id] = link
			}
			link.pendingDemand += flows.demand
			link.queue.elasticDemand += flows.demand
			group.links[index] = link
		}
		groups = append(groups, group)
	}
	return groups, links
}

func (d *Dynamics) addElasticLink(id LinkID) *elasticLink {
	d.elasticLinks = append(d.elasticLinks, id)
	d.activateLink(id)
	return &elasticLink{buffer: d.network.Queue(id).Buffer, queue: &d.queues[id], limit: d.GetSpareCapacity(id)}
}

func (g *elasticGroup) updateShare() {
	g.share = 1
	for _, link := range g.links {
		g.share = min(g.share, link.share)
	}
	for _, link := range g.links {
		link.isBottleneck = link.isBottleneck && link.share == g.share
	}
}

// assignRate adds the group's rate to its links if its share is final, and reports whether it was.
func (d *Dynamics) assignRate(g *elasticGroup) bool {
	if g.share < 1 && !slices.ContainsFunc(g.links, func(link *elasticLink) bool { return link.isBottleneck }) {
		return false
	}
	rate := units.Rate(g.share * float64(g.demand))
	for _, link := range g.links {
		link.pendingDemand -= g.demand
		link.queue.elasticLoad += rate
		if link.isBottleneck {
			link.queue.elasticBackoff = 1 - g.share
		}
	}
	if g.share < 1 {
		link := g.links[slices.IndexFunc(g.links, func(link *elasticLink) bool { return link.isBottleneck })]
		// Both directions carry the flows, and each queue is about half full on average.
		roundTripTime := d.network.MeasurePath(g.source, g.path, EmptyQueues).Latency() + link.buffer
		link.windowBits += int64(float64(rate) * roundTripTime.Seconds())
		link.withheldLoad += g.demand - rate
		link.flowCount += g.count
	}
	return true
}
