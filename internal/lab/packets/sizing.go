package packets

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// maxDefaultSiteCount sites have hubs, relays and shared trunks. Probes grow with the peers, so more would leave little for data.
	maxDefaultSiteCount = 50
	// sitesPerCore leaves each gateway the time for its wake-ups, which do not shrink with the flows' rates.
	sitesPerCore = 3
	// MaxPacketRatePerCore is the rate of all packets, per second and core, that keeps a machine under half busy.
	MaxPacketRatePerCore = 4000
	// controlPacketRate is the probes and other control packets that a gateway sends each second while it is in doubt about its paths.
	controlPacketRate = 400
	// minRateScale leaves a 50 Mbit/s uplink the capacity for its probes.
	minRateScale = 0.02
	// rateScaleStep is the ratio between two rate scales that SelectRateScale tries.
	rateScaleStep = 0.8
)

// SelectScale returns the scale at which s, which was expanded at scale 1, has as many sites as coreCount cores carry, or 1 if it has fewer.
func SelectScale(s *scenario.Scenario, coreCount int) float64 {
	sites, siteCount := s.Topology.Sites, min(sitesPerCore*coreCount, maxDefaultSiteCount)
	namedCount := slices.IndexFunc(sites, func(site scenario.Site) bool { return !site.Named })
	if len(sites) <= siteCount || namedCount < 0 {
		return 1
	}
	return roundFactor(float64(max(siteCount-namedCount, 1)) / float64(len(sites)-namedCount))
}

// SelectRateScale returns the factor for all of the scenario's rates, at most 1, with which its busiest second
// has at most maxPacketRate packets, copies and control packets included. It also returns that second's packets.
func SelectRateScale(s *scenario.Scenario, maxPacketRate float64) (rateScale, packetRate float64, err error) {
	if err := checkLimits(s); err != nil {
		return 0, 0, err
	}
	flows := make([][]traffic.Flow, len(s.Topology.Sites))
	for index := range flows {
		flows[index] = listFlows(s, &s.Topology.Sites[index])
	}
	for rateScale = 1; rateScale >= minRateScale; rateScale = roundFactor(rateScale * rateScaleStep) {
		packetRates := make([]float64, s.EndTime()/time.Second+2)
		for index := range flows {
			addPacketRates(packetRates, s, &s.Topology.Sites[index], flows[index], rateScale)
		}
		packetRate = slices.Max(packetRates) + controlPacketRate*float64(len(flows))
		if packetRate <= maxPacketRate {
			return rateScale, packetRate, nil
		}
	}
	return 0, 0, fmt.Errorf("%d sites send %.0f packets/s even at the lowest rate scale, and this machine carries %.0f; "+
		"use more cores or fewer sites, or set --rate-scale to run anyway", len(flows), packetRate, maxPacketRate)
}

// addPacketRates adds the packets of one site's flows to packetRates, by second. However
// high the rates of elastic flows are, together they send no more than the site's uplinks carry.
func addPacketRates(packetRates []float64, s *scenario.Scenario, site *scenario.Site, flows []traffic.Flow, rateScale float64) {
	scaleRate := func(rate units.Rate) units.Rate { return units.Rate(float64(rate) * rateScale) }
	udpChanges, tcpChanges := make([]float64, len(packetRates)), make([]float64, len(packetRates))
	for _, flow := range flows {
		first, end := flow.Start.Round(time.Second)/time.Second, min(int(flow.End.Round(time.Second)/time.Second), len(packetRates)-1)
		rate := traffic.GetPacketRate(scaleRate(flow.Rate), flow.Elastic)
		if s.GetPattern(flow.Pattern).IsTransaction {
			rate, end = scenario.TransactionPacketCount, min(int(first)+1, len(packetRates)-1)
		}
		if s.PolicySet.ByName(flow.Policy).Redundancy != policy.RedundancyNone {
			rate *= 2
		}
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
