package family

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// controlAllowance is what a planner reserves for one site's control traffic in each direction.
const controlAllowance = 100 * units.Kbit

// demand is the mean rate in each direction, in bit/s, of the flows that end in a region.
type demand struct {
	branches, hub float64
}

func (d demand) getTotal() units.Rate { return units.Rate(d.branches + d.hub) }

type trunk struct {
	region, carrier string
	available       units.Rate // what the foreign load leaves
	foreignLoad     units.Percent
	buffer          time.Duration
}

func (t *trunk) getCapacity() units.Rate {
	return scaleRate(t.available, 1/(1-t.foreignLoad.Fraction()))
}

func (g *generator) findTrunk(region, carrier string) *trunk {
	return &g.trunks[slices.IndexFunc(g.trunks, func(t trunk) bool { return t.region == region && t.carrier == carrier })]
}

// dimensionBackbone gives every trunk, peering and hub uplink room for all the demand that could use it.
func (g *generator) dimensionBackbone(draft *scenario.Scenario) {
	var totalDemand units.Rate
	for index, rate := range estimateSiteDemands(draft) {
		site := &draft.Topology.Sites[index]
		if site.Named {
			g.regions[site.Region].demand.hub += rate
		} else {
			g.regions[site.Region].demand.branches += rate
			totalDemand += units.Rate(rate)
		}
	}
	g.hubCapacity = scaleRate(totalDemand, g.drawUniform(2, 5))
	for _, r := range g.regions {
		for _, c := range g.carriers {
			// A small region's demand fluctuates most, and no carrier sells it a smaller trunk.
			const minDemand = 30 * units.Mbit
			g.trunks = append(g.trunks, trunk{
				region: r.name, carrier: c.name, available: scaleRate(max(r.demand.getTotal(), minDemand), g.drawLogUniform(2, 8)),
				foreignLoad: units.Percent(g.drawInteger(0, 60)), buffer: g.drawBackboneBuffer(),
			})
		}
	}
	g.peerings.addEntry("between: [%s, %s], capacity: %v, delay: %v, buffer: %v",
		g.wired[1], g.wired[2], scaleRate(totalDemand, g.drawLogUniform(1.5, 5)), g.drawMilliseconds(0.5, 5), g.drawBackboneBuffer())
}

func (g *generator) drawBackboneBuffer() time.Duration {
	if g.drawBool(0.2) {
		return 0
	}
	return g.drawMilliseconds(10, 250)
}

// estimateSiteDemands returns each site's mean rate in each direction, in bit/s, by site index.
// It assumes that a site receives as many flows from its peers as it opens to them.
func estimateSiteDemands(s *scenario.Scenario) []float64 {
	topology := s.Topology
	demands := slices.Repeat([]float64{float64(controlAllowance)}, len(topology.Sites))
	for _, class := range s.Traffic {
		for _, source := range class.Sources {
			rate := source.FlowsPerSecond * class.FlowDuration.Seconds() * float64(class.FlowRate)
			destination := cmp.Or(class.Target.Destination.Site, source.Site)
			if service := class.Target.Destination.Service; service != 0 {
				destination = findNearestSite(topology, source.Site, topology.Service(service).Sites)
			}
			demands[source.Site-1] += rate
			demands[destination-1] += rate
		}
	}
	return demands
}

func findNearestSite(topology *scenario.Topology, source mesh.SiteID, candidates []mesh.SiteID) mesh.SiteID {
	getDelay := func(site mesh.SiteID) time.Duration {
		return topology.CoreDelay(topology.TrunkIndex(topology.Site(source).Region, 0), topology.TrunkIndex(topology.Site(site).Region, 0))
	}
	return slices.MinFunc(candidates, func(a, b mesh.SiteID) int { return cmp.Compare(getDelay(a), getDelay(b)) })
}
