package underlay

import (
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// elasticLoss is the loss at which elastic flows hold their bottleneck.
const elasticLoss = 0.01

// elasticPath identifies the elastic flows that share one direction of a path.
type elasticPath struct {
	source mesh.SiteID
	path   mesh.Path
}

// elasticGroup is the elastic flows of one elasticPath during an allocation.
type elasticGroup struct {
	links  []*elasticLink
	demand units.Rate
	share  float64 // the fraction of demand that the most constrained link grants
}

// elasticLink is a link during an allocation.
type elasticLink struct {
	queue         *queue
	limit         units.Rate // the elastic load at which the link loses elasticLoss
	pendingDemand units.Rate // of the groups that have no rate yet
	share         float64    // the fraction of pendingDemand that fits
	isBottleneck  bool       // no other link constrains any of its pending groups more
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
		groups = slices.DeleteFunc(groups, (*elasticGroup).assignRate)
	}
}

func (d *Dynamics) buildElasticGroups() ([]*elasticGroup, map[LinkID]*elasticLink) {
	groups := make([]*elasticGroup, 0, len(d.elasticFlows))
	links := map[LinkID]*elasticLink{}
	var ids []LinkID
	for key, demand := range d.elasticFlows {
		ids = d.network.AppendPathLinks(ids[:0], key.source, key.path)
		group := &elasticGroup{demand: demand, links: make([]*elasticLink, len(ids))}
		for index, id := range ids {
			link := links[id]
			if link == nil {
				link = d.addElasticLink(id)
				links[id] = link
			}
			link.pendingDemand += demand
			link.queue.elasticDemand += demand
			group.links[index] = link
		}
		groups = append(groups, group)
	}
	return groups, links
}

func (d *Dynamics) addElasticLink(id LinkID) *elasticLink {
	d.elasticLinks = append(d.elasticLinks, id)
	d.activateLink(id)
	link := &elasticLink{queue: &d.queues[id], limit: math.MaxInt64}
	if capacity := d.Capacity(id); capacity != 0 {
		link.limit = units.Rate(float64(capacity)/(1-elasticLoss)) - d.getInelasticLoad(id)
	}
	return link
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
func (g *elasticGroup) assignRate() bool {
	if g.share < 1 && !slices.ContainsFunc(g.links, func(link *elasticLink) bool { return link.isBottleneck }) {
		return false
	}
	for _, link := range g.links {
		link.pendingDemand -= g.demand
		link.queue.elasticLoad += units.Rate(g.share * float64(g.demand))
		if link.isBottleneck {
			link.queue.elasticBackoff = 1 - g.share
		}
	}
	return true
}
