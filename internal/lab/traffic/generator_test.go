package traffic

import (
	"math"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// generateFlows returns the flows of every site of veltora at scale 0.02, with one traffic class.
func generateFlows(t *testing.T, classFields string) (*scenario.Scenario, map[mesh.SiteID][]Flow) {
	t.Helper()
	text := "extends: veltora.yaml\ntraffic: [{flows_per_second: 2, flow_duration: 30s, flow_rate: 1kbit, " + classFields + "}]"
	s, err := scenario.Parse("test.yaml", []byte(text), scenario.Options{Scale: 0.02})
	if err != nil {
		t.Fatal(err)
	}
	flows := map[mesh.SiteID][]Flow{}
	for _, site := range s.Topology.Sites {
		var previousStart time.Duration
		for generator := NewGenerator(s, site.ID); generator.NextStart() < s.EndTime(); {
			start, flow := generator.NextStart(), generator.NextFlow()
			if flow.Start != start || start < previousStart || flow.Destination.Site == site.ID {
				t.Fatalf("site %d: flow %+v, expected a start of %v, not before %v, and another site", site.ID, flow, start, previousStart)
			}
			previousStart = start
			flows[site.ID] = append(flows[site.ID], flow)
		}
	}
	return s, flows
}

func TestLiveFlowCountIsSteadyFromTheStart(t *testing.T) {
	s, flowsBySite := generateFlows(t, "policy: filler-*, to: {any: true}")
	expectedCount := 2 * 30 * float64(len(s.Topology.Sites))
	for _, now := range []time.Duration{time.Second, 30 * time.Second, 130 * time.Second} {
		liveCount := 0.0
		for _, flows := range flowsBySite {
			for _, flow := range flows {
				if flow.Policy != policy.DefaultName && flow.Start <= now && now < flow.End {
					liveCount++
				}
			}
		}
		if math.Abs(liveCount/expectedCount-1) > 0.06 {
			t.Errorf("%v live flows at %v, expected %v within 6%%", liveCount, now, expectedCount)
		}
	}
}

func TestEveryPeerIsActivatedEarlyInWarmup(t *testing.T) {
	s, flowsBySite := generateFlows(t, "policy: voice, to: {peers: true}")
	for site, flows := range flowsBySite {
		peers := s.Topology.Site(site).Peers
		var activatedPeers []mesh.SiteID
		for _, flow := range flows {
			if !slices.Contains(peers, flow.Destination.Site) {
				t.Fatalf("site %d: destination %d is not a peer", site, flow.Destination.Site)
			}
			if flow.Policy == policy.DefaultName && flow.End < s.Warmup/2 {
				activatedPeers = append(activatedPeers, flow.Destination.Site)
			}
		}
		slices.Sort(activatedPeers)
		if !slices.Equal(activatedPeers, peers) {
			t.Errorf("site %d activates %v, expected %v", site, activatedPeers, peers)
		}
	}
}

func TestRampSpreadsTheSitesFirstFlows(t *testing.T) {
	s, err := scenario.Load("veltora", scenario.Options{Scale: 0.3, Warmup: new(units.Duration(time.Minute))})
	if err != nil {
		t.Fatal(err)
	}
	s.RampPeriod = s.Warmup / 2
	var siteCounts [3]float64 // by third of the ramp
	for _, site := range s.Topology.Sites {
		siteCounts[min(NewGenerator(s, site.ID).NextStart()/(10*time.Second), 2)]++
	}
	if expected := float64(len(s.Topology.Sites)) / 3; slices.Max(siteCounts[:]) > 1.2*expected {
		t.Errorf("%v sites start in each 10 s, expected about %.0f", siteCounts, expected)
	}
}

func TestRegionTargetUsesFourFixedSitesBetweenStartAndStop(t *testing.T) {
	s, flowsBySite := generateFlows(t, "policy: voice, to: {region: northeast}, start: 10s, stop: 70s")
	for site, flows := range flowsBySite {
		destinations := map[mesh.SiteID]bool{}
		for _, flow := range flows {
			if flow.Policy != "voice" {
				continue
			}
			destinations[flow.Destination.Site] = true
			if eventTime := flow.Start - s.Warmup; eventTime < 10*time.Second || eventTime >= 70*time.Second ||
				s.Topology.Site(flow.Destination.Site).Region != 0 {
				t.Fatalf("site %d: flow %+v is outside the period or the region", site, flow)
			}
		}
		if len(destinations) != regionTargetCount {
			t.Errorf("site %d: destinations %v, expected %d", site, destinations, regionTargetCount)
		}
	}
}
