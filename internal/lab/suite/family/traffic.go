package family

import (
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// fillerPolicyCount brings a scenario to 200 policies.
const fillerPolicyCount = 195

// drawPolicies adds the services and five policies. An operator sets latency limits
// that the healthy network meets, so they follow from its distances and a drawn margin.
func (g *generator) drawPolicies() {
	datacenters := g.hubs[:g.datacenterCount]
	g.services.addEntry("name: transactions, sites: %s", formatList(listHubNames(datacenters)))
	g.services.addEntry("name: desktops, sites: %s", formatList(listHubNames(datacenters[:2])))
	drawLatencyLimit := func(distance, minMarginMs, maxMarginMs float64) time.Duration {
		const roundTripPerDistance = 3 // two directions at a stretch of 1.5
		return toDuration(math.Round(roundTripPerDistance*distance + g.drawLogUniform(minMarginMs, maxMarginMs)))
	}
	g.policies.addEntry("name: transaction, priority: 0, sla: {latency: %v, loss: %s}%s",
		drawLatencyLimit(g.getServiceDistance(datacenters), 50, 150), drawElement(g, "0.5%", "0.5%", "1%"), g.drawCost())
	g.policies.addEntry("name: voice, priority: 1, sla: {latency: %v, loss: 1%%, jitter: %s}%s",
		drawLatencyLimit(g.diameter, 100, 220), drawElement(g, "15ms", "20ms", "30ms"), g.drawCost())
	g.policies.addEntry("name: desktop, priority: 1, sla: {latency: %v, loss: %s}, allow_relay: %t%s",
		drawLatencyLimit(g.getServiceDistance(datacenters[:2]), 70, 180), drawElement(g, "0.5%", "1%", "2%"), g.drawBool(0.8), g.drawCost())
	g.policies.addEntry("name: business, priority: %d, sla: {latency: %v, loss: %s}%s",
		g.drawInteger(2, 4), drawLatencyLimit(g.diameter, 120, 300), drawElement(g, "1%", "2%", "3%"), g.drawCost())
	g.policies.addEntry("name: bulk, priority: %d, sla: {latency: %v, loss: %s}, transports: [%s], default_path: [%s]%s",
		g.drawInteger(5, 7), drawLatencyLimit(g.diameter, 300, 800), drawElement(g, "3%", "5%"),
		drawElement(g, "private, broadband", "private, broadband, cellular"),
		drawElement(g, "broadband, private", "private, broadband"), g.drawCost())
}

// drawCost returns a policy's cost field, or nothing for the default. A cost has no unit, so its scale is arbitrary.
func (g *generator) drawCost() string {
	if g.drawBool(0.3) {
		return ""
	}
	return fmt.Sprintf(", cost: %v * (latency_ms + %v * %s + %v * loss_percent + %v * metered_count + %v * relay_count)",
		drawElement(g, 0.001, 0.1, 1, 1, 10, 1000), g.drawUniform(0, 6), drawElement(g, "jitter_ms", "latency_stddev_ms"),
		g.drawLogUniform(5, 200), g.drawLogUniform(20, 500), drawElement(g, 0, 0, 10))
}

// drawTraffic adds about 1 to 3 Mbit/s for each site, in flows of drawn sizes.
func (g *generator) drawTraffic() {
	g.peers = fmt.Sprintf("count: %d, same_region: %v, zipf: %v",
		min(int(g.drawLogUniform(6, 41)), g.gatewayCount/5), g.drawPercent(40, 90), g.drawZipfExponent(20))
	mainSite := "site: " + g.hubs[0].name
	drawKbit := func(low, high float64) units.Rate { return g.drawMbit(low/1000, high/1000) }
	marking := g.formatClassField("dscp: ef")
	g.addFlows("transaction", "service: transactions", g.drawLogUniform(0.4, 1.5), g.drawSeconds(1.5, 5), drawKbit(16, 128), marking)
	g.addFlows("voice", "peers: true", g.drawLogUniform(0.7, 2.5), g.drawSeconds(60, 180), drawKbit(32, 100), marking)
	g.addFlows("desktop", "service: desktops", g.drawLogUniform(0.7, 2.5), g.drawSeconds(30, 200), drawKbit(32, 250), marking)
	g.addFlows("business", mainSite, g.drawLogUniform(1, 4), g.drawSeconds(10, 60), drawKbit(50, 250), "")
	g.addFlows("business", "any: true", 0.05, 10*time.Second, drawKbit(50, 250), "")
	g.addFlows(`"filler-*"`, "peers: true", g.drawLogUniform(2, 6), g.drawSeconds(10, 30), drawKbit(8, 64), "")
	// The same bulk load may be one large flow or many small ones.
	bulkRate, bulkFlowCount := drawKbit(400, 1500), g.drawLogUniform(0.7, 12)
	g.addFlows("bulk", mainSite, bulkFlowCount, g.drawSeconds(20, 90), scaleRate(bulkRate, 1/bulkFlowCount),
		fmt.Sprintf(", elastic: %t", g.drawBool(0.5)))
}

// drawZipfExponent returns an exponent that gives the first site up to maxRatio times the weight of the last.
// A fixed exponent would make one branch of a large network as busy as a data center.
func (g *generator) drawZipfExponent(maxRatio float64) float64 {
	return roundValue(math.Log(g.drawUniform(1, maxRatio)) / math.Log(float64(g.gatewayCount)))
}

// addFlows adds a traffic class of which each source has flowCount flows open on average.
func (g *generator) addFlows(policy, target string, flowCount float64, flowDuration time.Duration, rate units.Rate, moreFields string) {
	g.traffic.addEntry("policy: %s, to: {%s}, flows_per_second: %v, source_zipf: %v, flow_duration: %v, flow_rate: %v%s",
		policy, target, roundValue(flowCount/flowDuration.Seconds()), g.drawZipfExponent(4), flowDuration, rate, moreFields)
}

// addGreedyTransfers lets some sites run transfers that take whatever their line gives.
func addGreedyTransfers(g *generator) {
	g.addFlows("bulk", "site: "+g.hubs[0].name, g.drawLogUniform(0.7, 3), g.drawSeconds(8, 25), g.drawMbit(100, 300),
		fmt.Sprintf(", elastic: true, start: 0s, from: {fraction: %v}", g.drawPercent(10, 30)))
}

// addShortFlows adds requests to a service and to peers, most of which end before a path could be judged by their packets.
func addShortFlows(g *generator) {
	flowsPerSecond := g.drawLogUniform(5, 15)
	for _, class := range [...]struct{ policy, target string }{{"transaction", "service: transactions"}, {`"filler-*"`, "peers: true"}} {
		duration := g.drawMilliseconds(100, 1000)
		g.addFlows(class.policy, class.target, flowsPerSecond/2*duration.Seconds(), duration, g.drawMbit(0.008, 0.064), "")
	}
}
