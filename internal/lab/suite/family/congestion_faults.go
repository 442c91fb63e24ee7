package family

import (
	"fmt"
	"slices"
)

// addHerd affects the main trunk of the busiest data center. Its other two trunks carry the region's demand only together.
func addHerd(g *generator) {
	r := g.regions[g.hubs[0].region]
	total, share := g.drawUniform(1.2, 1.6), g.drawUniform(0.4, 0.6)
	g.findTrunk(r.name, g.wired[1]).available = scaleRate(r.demand.getTotal(), total*share)
	g.findTrunk(r.name, g.wired[2]).available = scaleRate(r.demand.getTotal(), total*(1-share))
	g.addEvent(g.drawOnset(), 0, formatTrunkTarget(r.name, g.wired[0]), drawFailureOrBrownout(g))
}

// addExcessDemand leaves the wired trunks of a region 50% to 90% of its demand in all, which is more than its critical
// flows need. The cause is a cut that removes capacity, or a surge of foreign traffic.
func addExcessDemand(g *generator) {
	r := drawElement(g, &g.regions[g.hubs[0].region], g.drawRegion())
	onset, length, total, isSurge := g.drawOnset(), g.drawSeconds(20, 40), g.drawUniform(0.5, 0.9), g.drawBool(0.5)
	weights := []float64{g.drawUniform(1, 3), g.drawUniform(1, 3), g.drawUniform(1, 3)}
	for index, carrier := range g.wired {
		t := g.findTrunk(r.name, carrier)
		remainder := scaleRate(r.demand.getTotal(), total*weights[index]/sumValues(weights))
		effect := fmt.Sprintf("foreign_load: %.4g%%", 100*float64(t.available-remainder)/float64(t.getCapacity()))
		if !isSurge {
			t.foreignLoad, effect = 0, fmt.Sprint("capacity: ", remainder)
		}
		g.addEvent(onset, length, formatTrunkTarget(r.name, carrier), "action: degrade, "+effect)
	}
}

// addCellularFailover cuts the wired lines of a region's branches within seconds, as a storm or a power failure does.
// The cellular trunk has room for half to one and a half times their demand.
func addCellularFailover(g *generator) {
	r := g.drawRegion()
	t := g.findTrunk(r.name, cellularCarrier)
	t.available, t.buffer = scaleRate(1, r.demand.branches*g.drawLogUniform(0.5, 1.5)), g.drawMilliseconds(50, 800)
	onset, length := g.drawOnset(), g.drawSeconds(25, 40)
	for _, carrier := range g.wired {
		start := onset + g.drawSeconds(0, 3)
		for _, p := range g.profiles {
			if slices.Contains(p.carriers, carrier) {
				g.addEvent(start, length, fmt.Sprintf("uplinks: {region: %s, profile: %s, carrier: %s}", r.name, p.name, carrier), failEffect)
			}
		}
	}
}

// addStarvedClass fills the main trunk of the busiest data center with foreign traffic of the default class. Marked packets,
// and the probes that travel beside them, still pass at once.
func addStarvedClass(g *generator) {
	t := g.findTrunk(g.regions[g.hubs[0].region].name, g.wired[0])
	g.addEvent(g.drawOnset(), 0, formatTrunkTarget(t.region, t.carrier), "action: degrade, foreign_load: 100%")
}

// addHiddenPolicer limits the main trunk of the busiest data center to a part of its region's demand, and gives it no buffer.
// So nothing is delayed, and nothing is lost below that rate.
func addHiddenPolicer(g *generator) {
	r := g.regions[g.hubs[0].region]
	t := g.findTrunk(r.name, g.wired[0])
	t.foreignLoad, t.buffer = 0, 0
	g.addEvent(g.drawOnset(), 0, formatTrunkTarget(t.region, t.carrier),
		fmt.Sprint("action: degrade, capacity: ", scaleRate(r.demand.getTotal(), g.drawUniform(0.1, 0.35))))
}
