package family

import (
	"fmt"
	"time"
)

// drawOnset returns the time of a scenario's first fault.
func (g *generator) drawOnset() time.Duration { return g.drawSeconds(2, 6) }

// drawDirection returns the direction field of a degradation. Half of them affect one direction.
func (g *generator) drawDirection() string {
	return "direction: " + drawElement(g, "both", "both", "in", "out")
}

// drawLineTargets returns, for each profile, a target that selects the first uplink at 8% to 30% of its
// sites. Where the first two uplinks share a conduit, the target may be the conduit.
func (g *generator) drawLineTargets() []string {
	fraction := g.drawPercent(8, 30)
	var targets []string
	for _, p := range g.profiles {
		lines := "carrier: " + p.carriers[0]
		if p.hasConduit && g.drawBool(0.5) {
			lines = "conduit: " + conduitName
		}
		targets = append(targets, fmt.Sprintf("uplinks: {profile: %s, %s, fraction: %v}", p.name, lines, fraction))
	}
	return targets
}

func formatTrunkTarget(region, carrier string) string {
	return fmt.Sprintf("trunk: {region: %s, carrier: %s}", region, carrier)
}

// drawBackboneTargets returns the targets of one fault that many sites share. It is always a trunk of the
// main carrier or the core behind it, and may include a risk that the inventory does not show.
func (g *generator) drawBackboneTargets() []string {
	hubRegion := g.regions[g.hubs[g.random.IntN(g.datacenterCount)].region].name
	region := g.drawRegion().name
	mainTrunk := formatTrunkTarget(region, g.wired[0])
	switch g.random.IntN(6) {
	case 0, 1:
		return []string{formatTrunkTarget(hubRegion, g.wired[0])}
	case 2: // two carriers in one long-haul conduit
		return []string{mainTrunk, formatTrunkTarget(region, g.wired[1])}
	case 3: // an exchange that houses the trunk and the other two carriers' peering
		return []string{mainTrunk, fmt.Sprintf("peering: {between: [%s, %s]}", g.wired[1], g.wired[2])}
	case 4:
		if region != hubRegion {
			return []string{fmt.Sprintf("core: {between: [%s, %s], network: %s}", region, hubRegion, g.carriers[0].network)}
		}
	}
	return []string{mainTrunk}
}

// addSharedEvent adds the same event for each of targets.
func (g *generator) addSharedEvent(start, length time.Duration, targets []string, effect string) {
	for _, target := range targets {
		g.addEvent(start, length, target, effect)
	}
}

// addLineEvents adds an event with its own onset and effect for each profile's lines.
func (g *generator) addLineEvents(length time.Duration, drawEffect func(*generator) string) {
	for _, target := range g.drawLineTargets() {
		g.addEvent(g.drawOnset(), length, target, drawEffect(g))
	}
}
