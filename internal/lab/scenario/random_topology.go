package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// RandomName is the name of the built-in scenario whose topology, traffic and faults are all drawn from the seed.
const RandomName = "random"

const (
	randomWarmup = units.Duration(8 * time.Second)
	// Every fault ends by randomHealTime. P1 then gives the replicas 30 s to accept edits again, and an edit 5 s to apply.
	randomHealTime     = units.Duration(75 * time.Second)
	randomLastEditTime = randomHealTime + units.Duration(31*time.Second)
	randomDuration     = randomLastEditTime + units.Duration(6*time.Second)
)

// fileGenerator draws a small random scenario file.
type fileGenerator struct {
	random    *rand.Rand
	file      fileSpec
	siteNames []string
}

// generateFile returns a scenario of 12 to 47 sites with overlapping faults of every kind.
func generateFile(seed uint64, hasRoutes, hasClusters bool) *fileSpec {
	g := &fileGenerator{
		random: (&Scenario{Seed: seed}).NewRandom("random scenario", 0),
		file:   fileSpec{Name: RandomName, Seed: seed, Warmup: randomWarmup, Duration: randomDuration},
	}
	g.file.QueueDelay = new(g.drawMilliseconds(0, 2))
	g.addRegions()
	g.addCarriers()
	g.addProfiles()
	g.addNamedSites()
	g.addPolicies()
	g.addTraffic()
	g.addEvents()
	g.addHealedPeriod()
	if hasClusters {
		g.file.Name = RandomClustersName
		g.addClusters()
	} else if hasRoutes {
		g.addRouteEvents()
	}
	return &g.file
}

func (g *fileGenerator) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *fileGenerator) drawMilliseconds(low, high int) units.Duration {
	return units.Duration(time.Duration(drawInteger(g.random, low, high)) * time.Millisecond)
}

func drawElement[T any](g *fileGenerator, elements ...T) T {
	return elements[g.random.IntN(len(elements))]
}

func (g *fileGenerator) addRegions() {
	for index := range drawInteger(g.random, replicaCount, 7) {
		region := regionSpec{
			Name:        fmt.Sprintf("r%d", index+1),
			Location:    []float64{float64(g.random.IntN(50)), float64(g.random.IntN(30))},
			BranchCount: drawInteger(g.random, 2, 6),
		}
		g.file.Regions = append(g.file.Regions, region)
		for number := 1; number <= region.BranchCount; number++ {
			g.siteNames = append(g.siteNames, formatBranchName(region.Name, number))
		}
	}
}

// addCarriers adds the wired carriers first and the cellular one last.
func (g *fileGenerator) addCarriers() {
	g.file.Carriers = []carrierSpec{
		{Name: "mpls", Network: "private", Transport: policy.TransportPrivate},
		{Name: "isp-a", Network: "internet", Transport: policy.TransportBroadband},
		{Name: "isp-b", Network: "internet", Transport: policy.TransportBroadband},
		{Name: "lte", Network: "internet", Transport: policy.TransportCellular},
	}
	for index := range g.file.Carriers {
		g.file.Carriers[index].Stretch = new(float64(drawInteger(g.random, 10, 16)) / 10)
		g.file.Carriers[index].TrunkCapacity = drawElement(g, 20*units.Mbit, 100*units.Mbit, units.Gbit)
	}
}

// addProfiles adds the hubs' profile, which has a public address on both networks, and then the branches' profiles.
func (g *fileGenerator) addProfiles() {
	hub := profileSpec{Name: "hub", Weight: new(0.0)}
	for _, carrier := range g.file.Carriers[:drawInteger(g.random, 2, 3)] {
		hub.Uplinks = append(hub.Uplinks, uplinkSpec{Carrier: carrier.Name, Capacity: 200 * units.Mbit, Delay: g.drawMilliseconds(1, 3)})
	}
	g.file.Profiles = []profileSpec{hub}
	for index := range drawInteger(g.random, 2, 4) {
		branch := profileSpec{Name: fmt.Sprintf("branch%d", index+1), Weight: new(float64(drawInteger(g.random, 1, 5)))}
		for _, carrier := range g.random.Perm(len(g.file.Carriers))[:drawElement(g, 1, 2, 2, 3, 3, mesh.MaxUplinks)] {
			branch.Uplinks = append(branch.Uplinks, g.drawBranchUplink(&g.file.Carriers[carrier]))
		}
		g.file.Profiles = append(g.file.Profiles, branch)
	}
}

func (g *fileGenerator) drawBranchUplink(carrier *carrierSpec) uplinkSpec {
	uplink := uplinkSpec{
		Carrier:  carrier.Name,
		Capacity: drawElement(g, 10*units.Mbit, 50*units.Mbit, 200*units.Mbit),
		Delay:    g.drawMilliseconds(1, 6),
		Jitter:   g.drawMilliseconds(0, 2),
		Loss:     drawElement[units.Percent](g, 0, 0.05, 0.2),
		NAT:      carrier.Transport == policy.TransportBroadband && g.drawBool(0.4),
	}
	if carrier.Transport == policy.TransportCellular {
		uplink.Delay, uplink.Jitter = g.drawMilliseconds(15, 40), g.drawMilliseconds(3, 10)
		uplink.Metered, uplink.NAT = true, true
	}
	return uplink
}

// addNamedSites adds a hub to each of the first regions. A replica is its region's hub, if it has one, or a branch.
func (g *fileGenerator) addNamedSites() {
	var hubNames []string
	for index, region := range g.file.Regions[:drawInteger(g.random, 2, replicaCount)] {
		hub := siteSpec{Name: "hub-" + region.Name, Region: region.Name, Profile: g.file.Profiles[0].Name, Relay: index < 2 || g.drawBool(0.7)}
		g.file.Sites = append(g.file.Sites, hub)
		hubNames = append(hubNames, hub.Name)
	}
	g.siteNames = append(g.siteNames, hubNames...)
	g.file.Replicas = append(g.file.Replicas, hubNames...)
	for _, region := range g.file.Regions[len(hubNames):replicaCount] {
		g.file.Replicas = append(g.file.Replicas, formatBranchName(region.Name, 1))
	}
	g.file.Services = []serviceSpec{{Name: "service", Sites: hubNames[:drawInteger(g.random, 2, len(hubNames))]}}
}

func (g *fileGenerator) addPolicies() {
	for index, priority := range []int{0, 1, 3, 7} {
		spec := policy.Spec{
			Name:       fmt.Sprintf("policy%d", index+1),
			Priority:   &priority,
			SLA:        g.drawSLA(),
			AllowRelay: new(g.drawBool(0.8)),
		}
		if g.drawBool(0.25) {
			spec.Transports = g.drawTransports()
		}
		g.file.Policies = append(g.file.Policies, spec)
	}
	g.file.FillerPolicyCount = drawInteger(g.random, 1, 10)
}

func (g *fileGenerator) drawSLA() *policy.SLASpec {
	sla := &policy.SLASpec{Latency: new(g.drawMilliseconds(60, 300)), Loss: new(drawElement[units.Percent](g, 0.5, 1, 3))}
	if g.drawBool(0.3) {
		sla.Jitter = new(g.drawMilliseconds(5, 30))
	}
	return sla
}

// drawTransports returns all transports but one.
func (g *fileGenerator) drawTransports() []policy.Transport {
	return []policy.Transport{policy.TransportBroadband, drawElement(g, policy.TransportPrivate, policy.TransportCellular)}
}

// addTraffic adds one class for each kind of target.
func (g *fileGenerator) addTraffic() {
	g.file.Peers = peersSpec{Count: drawInteger(g.random, 2, 8), SameRegion: new(units.Percent(50)), Zipf: 0.5}
	for _, target := range []targetSpec{
		{Service: g.file.Services[0].Name},
		{Site: drawElement(g, g.siteNames...)},
		{Region: drawElement(g, g.file.Regions...).Name},
		{Peers: true},
		{Any: true},
	} {
		class := trafficSpec{
			Policy:         drawElement(g, "filler-*", "policy*", drawElement(g, g.file.Policies...).Name, g.file.Policies[0].Name),
			To:             target,
			FlowsPerSecond: new(drawElement(g, 0.05, 0.2, 0.5)),
			SourceZipf:     drawElement(g, 0, 0.5),
			FlowDuration:   units.Duration(drawElement(g, 2*time.Second, 20*time.Second, time.Minute)),
			FlowRate:       new(drawElement(g, 16*units.Kbit, 64*units.Kbit, 200*units.Kbit)),
			Elastic:        g.drawBool(0.15),
		}
		if target.Any {
			class.FlowsPerSecond = new(0.05) // every such flow adds a peer to probe
		}
		g.file.Traffic = append(g.file.Traffic, class)
	}
}
