package packets

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// defaultSiteCount sites have hubs, relays and shared trunks, and leave each gateway about half a core of a large machine.
	defaultSiteCount = 50
	// MaxPacketRatePerCore is the rate of the flows' packets, per second and core, that keeps a machine about a third busy.
	MaxPacketRatePerCore = 4000
	// rateScaleStep is the ratio between two rate scales that SelectRateScale tries.
	rateScaleStep = 0.8
)

// SelectScale returns the scale at which s, which was expanded at scale 1, has about defaultSiteCount sites, or 1 if it has fewer.
func SelectScale(s *scenario.Scenario) float64 {
	sites := s.Topology.Sites
	namedCount := slices.IndexFunc(sites, func(site scenario.Site) bool { return !site.Named })
	if len(sites) <= defaultSiteCount || namedCount < 0 {
		return 1
	}
	return roundFactor(float64(max(defaultSiteCount-namedCount, 1)) / float64(len(sites)-namedCount))
}

// SelectRateScale returns the factor for all of the scenario's rates, at most 1, with which
// the busiest second of its flows has at most maxPacketRate packets. It also returns that second's packets.
func SelectRateScale(s *scenario.Scenario, maxPacketRate float64) (rateScale, packetRate float64, err error) {
	if err := checkLimits(s); err != nil {
		return 0, 0, err
	}
	flows := make([][]traffic.Flow, len(s.Topology.Sites))
	for index := range flows {
		flows[index] = listFlows(s, &s.Topology.Sites[index])
	}
	for rateScale = 1; ; rateScale = roundFactor(rateScale * rateScaleStep) {
		packetRates := make([]float64, s.EndTime()/time.Second+2)
		for index := range flows {
			addPacketRates(packetRates, &s.Topology.Sites[index], flows[index], rateScale)
		}
		packetRate = slices.Max(packetRates)
		if packetRate <= maxPacketRate {
			return rateScale, packetRate, nil
		}
	}
}

// addPacketRates adds the packets of one site's flows to packetRates, by second. However
// high the rates of elastic flows are, together they send no more than the site's uplinks carry.
func addPacketRates(packetRates []float64, site *scenario.Site, flows []traffic.Flow, rateScale float64) {
	scaleRate := func(rate units.Rate) units.Rate { return units.Rate(float64(rate) * rateScale) }
	udpChanges, tcpChanges := make([]float64, len(packetRates)), make([]float64, len(packetRates))
	for _, flow := range flows {
		first, end := flow.Start.Round(time.Second)/time.Second, min(int(flow.End.Round(time.Second)/time.Second), len(packetRates)-1)
		rate := traffic.GetPacketRate(scaleRate(flow.Rate), flow.Elastic)
		changes := udpChanges
		if flow.Elastic {
			changes = tcpChanges
		}
		changes[first] += rate
		changes[end] -= rate
	}
	var udpRate, tcpRate, maxTCPRate float64
	for _, uplink := range site.Uplinks {
		maxTCPRate += traffic.GetPacketRate(scaleRate(uplink.Capacity), true)
	}
	for second := range packetRates {
		udpRate, tcpRate = udpRate+udpChanges[second], tcpRate+tcpChanges[second]
		// There are two directions, and an acknowledgement for each TCP segment.
		packetRates[second] += 2 * (udpRate + 2*min(tcpRate, maxTCPRate))
	}
}

// listFlows returns the flows that site opens during the run, but no more than one over the limit.
func listFlows(s *scenario.Scenario, site *scenario.Site) []traffic.Flow {
	var flows []traffic.Flow
	for generator := traffic.NewGenerator(s, site.ID); generator.NextStart() < s.EndTime() && len(flows) <= maxFlowCount; {
		flows = append(flows, generator.NextFlow())
	}
	return flows
}

// checkLimits refuses a scenario that the address plan cannot hold.
func checkLimits(s *scenario.Scenario) error {
	if siteCount := len(s.Topology.Sites); siteCount > maxSiteCount {
		return fmt.Errorf("at scale %v the scenario has %d sites, and --data-plane packets runs at most %d; lower or omit --scale",
			s.Scale, siteCount, maxSiteCount)
	}
	for index := range s.Topology.Sites {
		if site := &s.Topology.Sites[index]; len(listFlows(s, site)) > maxFlowCount {
			return fmt.Errorf("site %s opens more than the %d flows that --data-plane packets allows; lower duration or flows_per_second",
				site.Name, maxFlowCount)
		}
	}
	return nil
}

// roundFactor rounds to two significant digits, so that a user can type the factor.
func roundFactor(factor float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(factor, 'g', 2, 64), 64) // FormatFloat's result is valid
	return rounded
}
