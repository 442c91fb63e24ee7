package family

import (
	"fmt"
	"strings"
	"time"
)

const failEffect = "action: fail"

func addHardFailures(g *generator) { g.addFailures(func(*generator) string { return failEffect }) }

func addOneWayFailures(g *generator) {
	g.addFailures(func(g *generator) string { return failEffect + ", direction: " + drawElement(g, "in", "out") })
}

func (g *generator) addFailures(drawEffect func(*generator) string) {
	g.addLineEvents(g.drawSeconds(8, 35), drawEffect)
	g.addSharedEvent(g.drawSeconds(12, 25), g.drawSeconds(8, 30), g.drawBackboneTargets(), drawEffect(g))
}

// drawBrownout returns an effect that breaks a critical SLA and is no failure.
func drawBrownout(g *generator) string {
	if g.drawBool(0.3) {
		return fmt.Sprintf("action: degrade, delay: %v, jitter: %v", g.drawMilliseconds(80, 300), g.drawMilliseconds(2, 30))
	}
	return fmt.Sprintf("action: degrade, loss: %v, %s", g.drawPercent(3, 15), g.drawDirection())
}

func drawFailureOrBrownout(g *generator) string {
	if g.drawBool(0.5) {
		return failEffect
	}
	return drawBrownout(g)
}

// addSecondFault affects the first and then the second uplink of the branches in two regions.
// Where they have no third uplink, the first one is repaired before the second fault.
func addSecondFault(g *generator) {
	regions := formatList([]string{g.drawRegion().name, g.drawRegion().name})
	for _, p := range g.profiles {
		formatTarget := func(index int) string {
			return fmt.Sprintf("uplinks: {regions: %s, profile: %s, carrier: %s}", regions, p.name, p.carriers[index])
		}
		onset, gap := g.drawOnset(), g.drawSeconds(4, 25)
		var firstLength time.Duration
		if len(p.carriers) == 2 || g.drawBool(0.3) {
			firstLength = gap - g.drawSeconds(0.5, 2)
		}
		g.addEvent(onset, firstLength, formatTarget(0), drawFailureOrBrownout(g))
		g.addEvent(onset+gap, 0, formatTarget(1), drawFailureOrBrownout(g))
	}
}

// addTripleFailure fails the three trunks of a data center's region one after another, so each may fail just after flows
// have moved to it. The first has returned before the third fails, so one always works.
func addTripleFailure(g *generator) {
	region := g.regions[g.hubs[g.random.IntN(g.datacenterCount)].region].name
	onset, firstGap, secondGap := g.drawOnset(), g.drawMilliseconds(300, 4000), g.drawMilliseconds(600, 4000)
	length := g.drawSeconds(10, 25)
	g.addEvent(onset, firstGap+secondGap/2, formatTrunkTarget(region, g.wired[0]), failEffect)
	g.addEvent(onset+firstGap, length, formatTrunkTarget(region, g.wired[1]), failEffect)
	g.addEvent(onset+firstGap+secondGap, length, formatTrunkTarget(region, g.wired[2]), failEffect)
}

// addFutileDegradation leaves no better path to a data center or to a region. A search can only cost, and only repair can help.
func addFutileDegradation(g *generator) {
	for _, sites := range []string{"name: " + g.hubs[0].name, "region: " + g.drawRegion().name} {
		g.addEvent(g.drawOnset(), 0, "uplinks: {"+sites+"}", fmt.Sprintf("action: degrade, delay: %v, jitter: %v, loss: %v",
			g.drawMilliseconds(5, 150), g.drawMilliseconds(1, 30), g.drawPercent(1.5, 6)))
	}
}

func drawLightLoss(g *generator) string {
	return fmt.Sprintf("action: degrade, loss: %v, %s", g.drawPercent(0.7, 3), g.drawDirection())
}

func drawHeavyLoss(g *generator) string {
	return fmt.Sprintf("action: degrade, loss: %v, %s", g.drawPercent(5, 35), g.drawDirection())
}

func drawBurstyLoss(g *generator) string {
	return fmt.Sprintf("action: degrade, loss: %v, loss_burst: %v, %s", g.drawPercent(1.5, 10), g.drawMilliseconds(30, 600), g.drawDirection())
}

func addLineLoss(drawEffect func(*generator) string) func(*generator) {
	return func(g *generator) { g.addLineEvents(0, drawEffect) }
}

func addBackboneLoss(drawEffect func(*generator) string) func(*generator) {
	return func(g *generator) { g.addSharedEvent(g.drawOnset(), 0, g.drawBackboneTargets(), drawEffect(g)) }
}

// addFlapping spans a loose connector, with outages of a fraction of a second, to a line that retrains or a route that is withdrawn.
func addFlapping(g *generator) {
	drawEffect := func(g *generator) string {
		return fmt.Sprintf("%s, flap: {down: %v, up: %v}", failEffect, g.drawMilliseconds(200, 5000), g.drawMilliseconds(1500, 18_000))
	}
	g.addLineEvents(0, drawEffect)
	g.addSharedEvent(g.drawOnset(), 0, g.drawBackboneTargets(), drawEffect(g))
}

// addDrift adds degradations with no moment of failure: rain fade, corrosion, or the evening's load.
func addDrift(g *generator) {
	drawEffect := func(g *generator) string {
		effect := drawElement(g,
			fmt.Sprint("loss: ", g.drawPercent(1.5, 8)),
			fmt.Sprint("delay: ", g.drawMilliseconds(80, 300)),
			fmt.Sprintf("delay: %v, jitter: %v", g.drawMilliseconds(20, 80), g.drawMilliseconds(15, 50)),
			"foreign_load: 100%")
		return fmt.Sprintf("action: degrade, ramp: %v, %s, %s", g.drawSeconds(15, 35), effect, g.drawDirection())
	}
	g.addLineEvents(0, drawEffect)
	onset, targets, effect := g.drawOnset(), g.drawBackboneTargets(), drawEffect(g)
	// The core has no capacity for foreign load to fill.
	for strings.HasPrefix(targets[0], "core:") && strings.Contains(effect, "foreign_load") {
		effect = drawEffect(g)
	}
	g.addSharedEvent(onset, 0, targets, effect)
}

// addHandovers lets a low-orbit constellation reassign all terminals every 15 s, which some notice
// as loss and others as delay. Groups of cellular uplinks change their cell at their own periods.
func addHandovers(g *generator) {
	const satellitePeriod = 15 * time.Second
	addGroup := func(carrier string, onset, period, length time.Duration) {
		effect := drawElement(g, failEffect,
			fmt.Sprintf("action: degrade, delay: %v, loss: %v", g.drawMilliseconds(30, 150), g.drawPercent(2, 30)))
		g.addEvent(onset, 0, fmt.Sprintf("uplinks: {carrier: %s, fraction: 30%%}", carrier),
			fmt.Sprintf("%s, flap: {down: %v, up: %v}", effect, length, period-length))
	}
	satelliteOnset := g.drawOnset()
	for range 3 {
		addGroup(satelliteCarrier, satelliteOnset, satellitePeriod, g.drawMilliseconds(100, 1200))
		addGroup(cellularCarrier, g.drawSeconds(1, 10), g.drawSeconds(6, 25), g.drawMilliseconds(40, 400))
	}
}

// addDarkDatacenter removes a data center without notice. Its services have at least one other site.
func addDarkDatacenter(g *generator) {
	name := g.hubs[g.random.IntN(2)].name
	sites, uplinks := "sites: {name: "+name+"}", "uplinks: {name: "+name+"}"
	fault := drawElement(g,
		[2]string{sites, "action: kill, reboot: true"},
		[2]string{sites, "action: pause"},
		[2]string{uplinks, failEffect},
		[2]string{uplinks, failEffect + ", direction: " + drawElement(g, "in", "out")})
	g.addEvent(g.drawOnset(), g.drawSeconds(10, 30), fault[0], fault[1])
}

// addNoise adds what happens on any day. Most of it is within every SLA, so a reaction can only do harm.
func addNoise(g *generator) {
	g.addLineEvents(0, func(g *generator) string {
		return fmt.Sprintf("action: degrade, delay: %v, %s, flap: {down: %v, up: %v}",
			g.drawMilliseconds(30, 250), g.drawDirection(), g.drawMilliseconds(30, 250), g.drawSeconds(6, 25))
	})
	g.addLineEvents(0, func(g *generator) string {
		return fmt.Sprintf("action: degrade, loss: %v, loss_burst: %v", g.drawPercent(0.05, 0.25), g.drawMilliseconds(10, 60))
	})
	g.addSharedEvent(g.drawOnset(), 0, g.drawBackboneTargets(), fmt.Sprintf(
		"action: degrade, delay: %v, duplicate: %v, reorder: %v, reorder_delay: %v",
		g.drawMilliseconds(1, 8), g.drawPercent(0.01, 0.5), g.drawPercent(0.1, 2), g.drawMilliseconds(2, 20)))
	g.addEvent(g.drawSeconds(5, 35), 0, fmt.Sprintf("uplinks: {fraction: %v}", g.drawPercent(2, 10)), "action: rebind")
	g.addEvent(g.drawSeconds(5, 30), 0, "via: "+g.drawRegion().name+"-1", "action: edit, policy: {name: business, sla: {loss: 2.5%}}")
}
