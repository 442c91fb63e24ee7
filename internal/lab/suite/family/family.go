// Package family generates scenario files from seeds. A family is one kind of fault; a seed
// draws the network on which it happens, the traffic, the policies and the fault's parameters.
//
// The ranges describe real networks and owe nothing to how gateways behave. Saved suite
// results are comparable only while the generated files stay the same; see docs/lab/suite.md.
package family

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// The range of gateway counts. The minimum leaves a branch for every region beside the hubs.
const (
	MinGatewayCount = 30
	MaxGatewayCount = 10_000
)

const (
	// warmup fills the 10 s measurement window after the last peer has become active.
	warmup = 15 * time.Second
	// duration leaves the 30 s dwell time and some seconds more after the first fault.
	duration = 45 * time.Second
)

// Family is a generator of scenarios with one kind of fault.
type Family struct {
	Name        string
	Description string

	requirements requirements
	// addTraffic, if not nil, adds load for which the network is then dimensioned.
	addTraffic func(*generator)
	addFaults  func(*generator)
}

// requirements are the properties that a network needs for a family's fault to occur in it.
type requirements struct {
	cellularEverywhere bool // every branch has a cellular uplink
	radioPrimaries     bool // some branches have satellite or cellular as their first uplink
	deepBuffers        bool // every wired access line has a buffer of 200 ms or more
	trafficClasses     bool // critical flows are marked as expedited, and every trunk has a priority queue
}

var families = []Family{
	{Name: "hard-failure", Description: "access lines, then a backbone link, stop delivering", addFaults: addHardFailures},
	{Name: "one-way-failure", Description: "the same in one direction", addFaults: addOneWayFailures},
	{Name: "second-fault", Description: "the backup line fails or degrades within 30 s of the first", addFaults: addSecondFault},
	{Name: "light-line-loss", Description: "0.7% to 3% loss on single lines", addFaults: addLineLoss(drawLightLoss)},
	{Name: "heavy-line-loss", Description: "5% to 35% loss on single lines", addFaults: addLineLoss(drawHeavyLoss)},
	{Name: "bursty-line-loss", Description: "outages of 30 to 600 ms on single lines", addFaults: addLineLoss(drawBurstyLoss)},
	{Name: "light-trunk-loss", Description: "0.7% to 3% loss on a backbone link", addFaults: addBackboneLoss(drawLightLoss)},
	{Name: "heavy-trunk-loss", Description: "5% to 35% loss on a backbone link", addFaults: addBackboneLoss(drawHeavyLoss)},
	{Name: "bursty-trunk-loss", Description: "outages of 30 to 600 ms on a backbone link", addFaults: addBackboneLoss(drawBurstyLoss)},
	{Name: "flapping", Description: "lines and a backbone link fail and return repeatedly", addFaults: addFlapping},
	{Name: "slow-drift", Description: "delay, jitter, loss or foreign load grows over 15 to 35 s", addFaults: addDrift},
	{
		Name: "handovers", Description: "satellite and cellular uplinks change their station periodically",
		requirements: requirements{radioPrimaries: true}, addFaults: addHandovers,
	},
	{
		Name: "bufferbloat", Description: "TCP transfers fill access lines with buffers of 0.2 to 1.5 s",
		requirements: requirements{deepBuffers: true}, addTraffic: addGreedyTransfers, addFaults: func(*generator) {},
	},
	{Name: "herd", Description: "a data center's load must split over two trunks, of which neither suffices", addFaults: addHerd},
	{Name: "excess-demand", Description: "all trunks of a region together carry less than is offered", addFaults: addExcessDemand},
	{
		Name: "cellular-failover", Description: "a region loses its wired lines and shares one cellular trunk",
		requirements: requirements{cellularEverywhere: true}, addFaults: addCellularFailover,
	},
	{Name: "dark-datacenter", Description: "a data center crashes, hangs or loses its lines", addFaults: addDarkDatacenter},
	{Name: "noisy-day", Description: "no outage: brief delay spikes, slight loss, reordering, NAT rebinds, edits", addFaults: addNoise},
	{Name: "triple-failure", Description: "three trunks of a data center fail within seconds, and the first returns", addFaults: addTripleFailure},
	{
		Name: "starved-class", Description: "a carrier's trunk starves its default class, and serves the expedited one",
		requirements: requirements{trafficClasses: true}, addFaults: addStarvedClass,
	},
	{Name: "hidden-policer", Description: "a trunk drops what exceeds a rate, and looks clean once flows have left", addFaults: addHiddenPolicer},
	{Name: "futile-degradation", Description: "every line of a data center and of a region degrades alike", addFaults: addFutileDegradation},
	{
		Name: "short-flows", Description: "hard failures under 5 to 15 short flows a second and site",
		addTraffic: addShortFlows, addFaults: addHardFailures,
	},
}

// List returns all families.
func List() []Family { return slices.Clone(families) }

// ListNames returns the names of all families.
func ListNames() []string {
	names := make([]string, len(families))
	for index, family := range families {
		names[index] = family.Name
	}
	return names
}

// Find returns the family with the given name, ignoring letter case.
func Find(name string) (Family, error) {
	index := slices.Index(ListNames(), strings.ToLower(name))
	if index < 0 {
		return Family{}, fmt.Errorf("unknown family %q, expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	return families[index], nil
}

// CheckGatewayCount returns an error unless the families can be generated with gatewayCount gateways.
func CheckGatewayCount(gatewayCount int) error {
	if gatewayCount < MinGatewayCount || gatewayCount > MaxGatewayCount {
		return fmt.Errorf("gateway count %d is out of range, expected %d to %d", gatewayCount, MinGatewayCount, MaxGatewayCount)
	}
	return nil
}

// Generate returns the family's scenario for seed, with exactly gatewayCount gateways.
// Another gatewayCount gives the same kind of network and fault at another size.
func (f Family) Generate(seed uint64, gatewayCount int) (*scenario.Scenario, error) {
	if err := CheckGatewayCount(gatewayCount); err != nil {
		return nil, err
	}
	g := &generator{
		sampler: sampler{(&scenario.Scenario{Seed: seed}).NewRandom("family "+f.Name, 0)},
		name:    f.Name, seed: seed, gatewayCount: gatewayCount, requirements: f.requirements,
	}
	g.drawGeography()
	g.drawCarriers()
	g.drawHubs()
	g.drawProfiles()
	g.drawPolicies()
	g.drawTraffic()
	if f.addTraffic != nil {
		f.addTraffic(g)
	}
	// The backbone is dimensioned for the demand, which only the expanded sites and traffic classes give.
	draft, err := g.expandFile()
	if err != nil {
		return nil, err
	}
	g.dimensionBackbone(draft)
	f.addFaults(g)
	return g.expandFile()
}
