package family

import (
	"fmt"
	"math"
	"slices"
)

const replicaCount = 5

type region struct {
	name        string
	location    [2]float64
	weight      float64 // its share of the branches
	branchCount int
	demand      demand
}

type hub struct {
	name    string
	region  int
	isRelay bool
}

// extent is a size of network. Its regions lie around one or several centers.
// Distances are milliseconds in fiber, in which light covers 200 km in one.
type extent struct {
	centers [][2]float64
	radius  float64
}

var extents = []extent{
	{centers: [][2]float64{{0, 0}}, radius: 3},                                // a country
	{centers: [][2]float64{{0, 0}}, radius: 12},                               // a continent
	{centers: [][2]float64{{0, 0}, {38, 5}}, radius: 9},                       // both sides of an ocean
	{centers: [][2]float64{{0, 0}, {38, 5}, {30, 62}, {-15, 65}}, radius: 10}, // the globe
}

func (g *generator) drawGeography() {
	drawn := drawElement(g, extents...)
	for index := range g.drawInteger(replicaCount, 10) {
		center := drawn.centers[index%len(drawn.centers)]
		next := region{name: fmt.Sprintf("r%d", index+1), weight: g.drawLogUniform(1, 6)}
		for axis := range next.location {
			next.location[axis] = roundValue(center[axis] + g.drawUniform(-drawn.radius, drawn.radius))
		}
		g.regions = append(g.regions, next)
		for other := range g.regions {
			g.diameter = max(g.diameter, g.getDistance(index, other))
		}
	}
}

func (g *generator) getDistance(region, otherRegion int) float64 {
	from, to := g.regions[region].location, g.regions[otherRegion].location
	return math.Hypot(from[0]-to[0], from[1]-to[1])
}

// drawHubs places data centers and pure relays in different regions, and divides the other gateways among the regions.
func (g *generator) drawHubs() {
	g.datacenterCount = g.drawInteger(2, replicaCount)
	hubCount := g.drawInteger(g.datacenterCount, len(g.regions))
	for index, region := range g.random.Perm(len(g.regions))[:hubCount] {
		next := hub{name: "relay-" + g.regions[region].name, region: region, isRelay: true}
		if index < g.datacenterCount {
			// The last two hubs always relay, so that a network has two relays or more.
			next.name, next.isRelay = "dc-"+g.regions[region].name, g.drawBool(0.6) || index >= hubCount-2
		}
		g.hubs = append(g.hubs, next)
	}
	for range g.gatewayCount - hubCount {
		// Sainte-Laguë apportionment, after one branch for every region.
		getPriority := func(r region) float64 { return r.weight / max(2*float64(r.branchCount)-1, 1e-9) }
		best := &g.regions[0]
		for index := range g.regions {
			if getPriority(g.regions[index]) > getPriority(*best) {
				best = &g.regions[index]
			}
		}
		best.branchCount++
	}
}

// listReplicas returns the first hubs, and then a branch in each region without a hub.
func (g *generator) listReplicas() []string {
	names := listHubNames(g.hubs)
	for index, r := range g.regions {
		if !slices.ContainsFunc(g.hubs, func(h hub) bool { return h.region == index }) {
			names = append(names, r.name+"-1")
		}
	}
	return names[:replicaCount]
}

func listHubNames(hubs []hub) []string {
	names := make([]string, len(hubs))
	for index, h := range hubs {
		names[index] = h.name
	}
	return names
}

// drawRegion returns a region with a probability proportional to its weight.
func (g *generator) drawRegion() *region {
	weights := make([]float64, len(g.regions))
	for index, r := range g.regions {
		weights[index] = r.weight
	}
	return &g.regions[g.drawWeighted(weights)]
}

// getServiceDistance returns the longest distance from a region to the nearest of servers.
func (g *generator) getServiceDistance(servers []hub) float64 {
	longest := 0.0
	for region := range g.regions {
		nearest := math.Inf(1)
		for _, server := range servers {
			nearest = min(nearest, g.getDistance(region, server.region))
		}
		longest = max(longest, nearest)
	}
	return longest
}
