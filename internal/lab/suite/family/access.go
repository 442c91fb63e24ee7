package family

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	privateCarrier   = "mpls"
	cellularCarrier  = "lte"
	satelliteCarrier = "satellite"
	// conduitName is the duct through which both wired lines of some profiles enter the building.
	conduitName = "street"
)

type carrier struct {
	name, network string
	transport     policy.Transport
	stretch       float64
}

// profile is a kind of branch.
type profile struct {
	name       string
	weight     float64
	carriers   []string // in the order in which an operator would prefer them
	uplinks    entryList
	hasConduit bool
}

// drawCarriers adds three wired carriers, of which one may be private, and the radio carriers.
func (g *generator) drawCarriers() {
	addInternetCarrier := func(name string, transport policy.Transport, minStretch, maxStretch float64) {
		g.carriers = append(g.carriers, carrier{name, "internet", transport, g.drawUniform(minStretch, maxStretch)})
	}
	g.wired = [3]string{"isp-a", "isp-b", "isp-c"}
	if g.drawBool(0.65) {
		g.wired[0] = privateCarrier
		g.carriers = append(g.carriers, carrier{privateCarrier, "private", policy.TransportPrivate, g.drawUniform(1, 1.3)})
	} else {
		addInternetCarrier(g.wired[0], policy.TransportBroadband, 1.05, 1.4)
	}
	addInternetCarrier(g.wired[1], policy.TransportBroadband, 1.1, 1.6)
	addInternetCarrier(g.wired[2], policy.TransportBroadband, 1.1, 1.6)
	addInternetCarrier(cellularCarrier, policy.TransportCellular, 1.2, 1.7)
	addInternetCarrier(satelliteCarrier, policy.TransportBroadband, 1.2, 1.6)
}

// drawProfiles draws a mix of kinds of branches. The first is the most common, and has the main carrier and a second wired line.
func (g *generator) drawProfiles() {
	main, second, third := g.wired[0], g.wired[1], g.wired[2]
	mixes := [][]string{
		{main, second, third, cellularCarrier},
		{main, third, cellularCarrier},
		{main, third},
		{main, cellularCarrier},
		{second, third},
		{second, cellularCarrier},
		{third, cellularCarrier},
		{third, satelliteCarrier},
		{satelliteCarrier, cellularCarrier},
	}
	g.addProfile(g.drawUniform(3, 8), drawElement(g, []string{main, second}, []string{main, second, cellularCarrier}))
	for _, index := range g.random.Perm(len(mixes))[:g.drawInteger(2, 4)] {
		g.addProfile(g.drawUniform(0.5, 3), mixes[index])
	}
	if g.requirements.radioPrimaries {
		g.addProfile(g.drawUniform(1, 4), []string{satelliteCarrier, cellularCarrier})
		g.addProfile(g.drawUniform(1, 4), []string{cellularCarrier, satelliteCarrier})
	}
}

func isWired(carrier string) bool { return carrier != cellularCarrier && carrier != satelliteCarrier }

func (g *generator) addProfile(weight float64, carriers []string) {
	if g.requirements.cellularEverywhere && !slices.Contains(carriers, cellularCarrier) {
		carriers = append(slices.Clone(carriers), cellularCarrier)
	}
	next := profile{name: fmt.Sprintf("branch%d", len(g.profiles)+1), weight: weight, carriers: carriers}
	next.hasConduit = g.drawBool(0.4) && len(carriers) > 2 && isWired(carriers[1])
	for index, name := range carriers {
		fields := g.drawUplink(name, index == 0)
		if next.hasConduit && index < 2 {
			fields += ", conduit: " + conduitName
		}
		next.uplinks.addEntry("carrier: %s, %s", name, fields)
	}
	g.profiles = append(g.profiles, next)
}

// drawUplink returns the fields of an uplink of carrier. A first uplink on the Internet is never DSL.
func (g *generator) drawUplink(carrier string, isFirst bool) string {
	var technology accessTechnology
	switch {
	case carrier == privateCarrier:
		technology = leasedLine
	case carrier == cellularCarrier:
		technology = cellular
	case carrier == satelliteCarrier && isFirst:
		technology = lowOrbitSatellite
	case carrier == satelliteCarrier:
		technology = drawElement(g, lowOrbitSatellite, lowOrbitSatellite, geostationarySatellite)
	case isFirst:
		technology = drawElement(g, fiber, fiber, cable)
	default:
		technology = drawElement(g, fiber, cable, dsl)
	}
	if g.requirements.deepBuffers && isWired(carrier) {
		technology.bufferMs, technology.policerShare = valueRange{200, 1500}, 0
	}
	return g.drawAccessFields(technology)
}

// valueRange is the range of a log-uniform draw.
type valueRange struct{ low, high float64 }

// accessTechnology holds the ranges of one kind of access line.
type accessTechnology struct {
	uploadMbit    valueRange // as the contract and the inventory state it
	downloadRatio valueRange
	trueShare     valueRange // of the contract's rates
	delayMs       valueRange
	jitterMs      valueRange
	jitterTail    float64
	lossPercent   valueRange
	bufferMs      valueRange
	policerShare  float64 // the probability of a policer in place of the buffer
	natShare      float64
	isMetered     bool

	// A shared medium's capacity and delay vary with the other users' load. The ranges are zero otherwise.
	variationDepthPercent valueRange
	variationDelayMs      valueRange
}

var (
	leasedLine = accessTechnology{
		uploadMbit: valueRange{20, 100}, downloadRatio: valueRange{1, 1}, trueShare: valueRange{0.95, 1},
		delayMs: valueRange{0.5, 3}, jitterMs: valueRange{0.05, 0.4}, lossPercent: valueRange{0.001, 0.01},
		bufferMs: valueRange{10, 100}, policerShare: 0.5,
	}
	fiber = accessTechnology{
		uploadMbit: valueRange{50, 500}, downloadRatio: valueRange{1, 3}, trueShare: valueRange{0.9, 1.1},
		delayMs: valueRange{1, 4}, jitterMs: valueRange{0.1, 1}, jitterTail: 0.3, lossPercent: valueRange{0.002, 0.05},
		bufferMs: valueRange{10, 150}, policerShare: 0.25, natShare: 0.25,
	}
	cable = accessTechnology{
		uploadMbit: valueRange{15, 50}, downloadRatio: valueRange{5, 20}, trueShare: valueRange{0.8, 1.15},
		delayMs: valueRange{4, 9}, jitterMs: valueRange{1, 3}, jitterTail: 0.7, lossPercent: valueRange{0.01, 0.1},
		bufferMs: valueRange{50, 1000}, natShare: 0.4,
		variationDepthPercent: valueRange{10, 35}, variationDelayMs: valueRange{0.3, 1.5},
	}
	dsl = accessTechnology{
		uploadMbit: valueRange{8, 30}, downloadRatio: valueRange{2.5, 6}, trueShare: valueRange{0.6, 0.95},
		delayMs: valueRange{5, 14}, jitterMs: valueRange{0.3, 2}, jitterTail: 0.5, lossPercent: valueRange{0.01, 0.15},
		bufferMs: valueRange{100, 1500}, natShare: 0.5,
	}
	cellular = accessTechnology{
		uploadMbit: valueRange{15, 50}, downloadRatio: valueRange{2, 5}, trueShare: valueRange{0.5, 1},
		delayMs: valueRange{10, 28}, jitterMs: valueRange{3, 9}, jitterTail: 1, lossPercent: valueRange{0.03, 0.3},
		bufferMs: valueRange{200, 1500}, natShare: 1, isMetered: true,
		variationDepthPercent: valueRange{30, 70}, variationDelayMs: valueRange{1, 4},
	}
	lowOrbitSatellite = accessTechnology{
		uploadMbit: valueRange{15, 30}, downloadRatio: valueRange{5, 12}, trueShare: valueRange{0.7, 1},
		delayMs: valueRange{12, 22}, jitterMs: valueRange{2, 6}, jitterTail: 0.8, lossPercent: valueRange{0.1, 0.4},
		bufferMs: valueRange{50, 300}, natShare: 1,
		variationDepthPercent: valueRange{30, 60}, variationDelayMs: valueRange{1, 4},
	}
	geostationarySatellite = accessTechnology{
		uploadMbit: valueRange{3, 8}, downloadRatio: valueRange{5, 10}, trueShare: valueRange{0.7, 1},
		delayMs: valueRange{280, 320}, jitterMs: valueRange{5, 15}, jitterTail: 0.5, lossPercent: valueRange{0.05, 0.4},
		bufferMs: valueRange{500, 1500}, natShare: 1, isMetered: true,
		variationDepthPercent: valueRange{20, 50}, variationDelayMs: valueRange{3, 10},
	}
)

func (g *generator) drawAccessFields(technology accessTechnology) string {
	drawValue := func(r valueRange) float64 { return g.drawLogUniform(r.low, r.high) }
	capacity := scaleRate(units.Mbit, drawValue(technology.uploadMbit))
	upload := scaleRate(capacity, drawValue(technology.trueShare))
	var buffer time.Duration
	if !g.drawBool(technology.policerShare) {
		buffer = toDuration(drawValue(technology.bufferMs))
	}
	fields := fmt.Sprintf("capacity: %v, true_capacity: {out: %v, in: %v}, buffer: %v, delay: %v, jitter: %v, jitter_tail: %v, ",
		capacity, upload, scaleRate(upload, drawValue(technology.downloadRatio)), buffer,
		toDuration(drawValue(technology.delayMs)), toDuration(drawValue(technology.jitterMs)), technology.jitterTail)
	fields += fmt.Sprintf("loss: %v, nat: %t, metered: %t",
		units.Percent(drawValue(technology.lossPercent)), g.drawBool(technology.natShare), technology.isMetered)
	if technology.variationDepthPercent == (valueRange{}) {
		return fields
	}
	return fields + fmt.Sprintf(", capacity_variation: {depth: %v, period: %v}, delay_variation: {mean: %v, period: %v}",
		units.Percent(drawValue(technology.variationDepthPercent)), g.drawMilliseconds(1000, 10_000),
		toDuration(drawValue(technology.variationDelayMs)), g.drawMilliseconds(300, 3000))
}
