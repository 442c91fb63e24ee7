package scenario

import (
	"math"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func checkNear(t *testing.T, name string, value, expected, tolerance float64) {
	t.Helper()
	if math.Abs(value-expected) > tolerance {
		t.Errorf("%s is %v, expected %v ± %v", name, value, expected, tolerance)
	}
}

func getSiteByName(t *testing.T, s *Scenario, name string) *Site {
	t.Helper()
	id, err := s.findSite("", name)
	if err != nil {
		t.Fatal(err)
	}
	return s.Topology.Site(id)
}

func TestVeltoraExpandsToItsStatedSize(t *testing.T) {
	s := mustParseVeltora(t, "", 1)
	if len(s.Topology.Sites) != 3000 || len(s.Policies) != 200 {
		t.Fatalf("%d sites and %d policies, expected 3000 and 200", len(s.Topology.Sites), len(s.Policies))
	}
	var peerCount, sameRegionCount, maxPeerCount, warehouseCount int
	for _, site := range s.Topology.Sites {
		warehouseCount += countTrue(site.Profile == "warehouse")
		peerCount, maxPeerCount = peerCount+len(site.Peers), max(maxPeerCount, len(site.Peers))
		for _, id := range site.Peers {
			peer := s.Topology.Site(id)
			sameRegionCount += countTrue(peer.Region == site.Region)
			if id == site.ID || !slices.Contains(peer.Peers, site.ID) {
				t.Fatalf("peer %d of site %d is the site itself or does not list it", id, site.ID)
			}
		}
	}
	checkNear(t, "mean peer count", float64(peerCount)/3000, 40, 0)
	checkNear(t, "share of peers in the same region", float64(sameRegionCount)/float64(peerCount), 0.7, 0.02)
	checkNear(t, "share of warehouses", float64(warehouseCount)/2990, 0.45, 0.03)
	if maxPeerCount < 200 {
		t.Errorf("the most popular site has %d peers, expected at least 200 under Zipf popularity", maxPeerCount)
	}
}

func TestScaleAppliesToBranchCountsTrunksAndNamedSites(t *testing.T) {
	s := mustParseVeltora(t, "events: [{action: degrade, uplinks: {}, capacity: 100Mbit}]", 0.1)
	topology := s.Topology
	office := topology.Sites[slices.IndexFunc(topology.Sites, func(site Site) bool { return site.Profile == "office" })]
	for name, capacities := range map[string][2]units.Rate{
		"trunk":                  {topology.Trunks[topology.TrunkIndex(0, 0)].Capacity, 300 * units.Mbit},
		"overridden trunk":       {topology.Trunks[topology.TrunkIndex(2, 1)].Capacity, 150 * units.Mbit},
		"named site's uplink":    {topology.Sites[0].Uplinks[0].Capacity, units.Gbit},
		"branch's uplink":        {office.Uplinks[0].Capacity, 50 * units.Mbit},
		"degraded link":          {s.Events[0].Degradation.Capacity, 10 * units.Mbit},
		"degraded branch uplink": {s.Events[0].Degradation.BranchCapacity, 100 * units.Mbit},
	} {
		if capacities[0] != capacities[1] {
			t.Errorf("%s: capacity %v, expected %v", name, capacities[0], capacities[1])
		}
	}
	if len(topology.Sites) != 310 {
		t.Errorf("%d sites, expected 310", len(topology.Sites))
	}
}

func TestSmallScaleKeepsReferencedBranchesAndCapsCounts(t *testing.T) {
	const text = "events: [{action: kill, sites: {name: south-300}}, {action: pause, sites: {region: south, count: 50}}]"
	s := mustParseVeltora(t, text, 0.001)
	if site := s.Topology.Site(s.Events[0].Sites[0]); site.Name != "south-300" || len(site.Peers) != 19 {
		t.Errorf("site %s with %d peers, expected south-300 with all 19 other sites", site.Name, len(site.Peers))
	}
	if len(s.Events[1].Sites) != 2 {
		t.Errorf("paused sites %v, expected the region's 2 sites", s.Events[1].Sites)
	}
}

func TestCoreDelayUsesDistanceAndMeanStretch(t *testing.T) {
	topology := mustParseVeltora(t, "", 0.01).Topology
	// northeast is 8 from midwest; isp-a and isp-b have stretches of 1.1 and 1.4.
	if delay := topology.CoreDelay(topology.TrunkIndex(0, 1), topology.TrunkIndex(2, 2)); delay != 10*time.Millisecond {
		t.Errorf("core delay %v, expected 10ms", delay)
	}
}

func TestFillerPoliciesStayWithinTheirRanges(t *testing.T) {
	s := mustParseVeltora(t, "", 0.01)
	fillerNames := s.Traffic[7].Policies
	if len(fillerNames) != 195 {
		t.Fatalf("filler-* matches %d policies, expected 195", len(fillerNames))
	}
	for _, name := range fillerNames {
		filler := s.PolicySet.ByName(name)
		checkNear(t, name+" priority", float64(filler.Priority), 4.5, 2.5)
		checkNear(t, name+" latency limit in ms", float64(filler.SLA.Latency.Milliseconds()), 275, 125)
		checkNear(t, name+" loss limit in percent", filler.SLA.LossPercent, 3, 2)
	}
}

func TestTrafficSourcesKeepTheMeanRateAndExcludeServingSites(t *testing.T) {
	s := mustParseVeltora(t, "", 0.1)
	payment := s.Traffic[0]
	var totalRate, maxRate float64
	for _, source := range payment.Sources {
		totalRate, maxRate = totalRate+source.FlowsPerSecond, max(maxRate, source.FlowsPerSecond)
		if slices.Contains(s.Topology.Services[0].Sites, source.Site) {
			t.Errorf("site %d opens flows to a service that it serves", source.Site)
		}
	}
	checkNear(t, "mean flows per second", totalRate/float64(len(payment.Sources)), 0.5, 1e-9)
	checkNear(t, "highest flows per second", maxRate, 4.55, 0.05)
}

func TestEventsResolveTimesAndTargets(t *testing.T) {
	s := mustParseVeltora(t, "", 0.1)
	dataCenter := getSiteByName(t, s, "dc-south").ID
	const start = 25 * time.Second
	for text, expected := range map[string]Event{
		"for: 2s, action: fail, trunk: {region: midwest, carrier: isp-a}, direction: in, flap: {down: 1s, up: 3s}": {
			Action: ActionFail, End: 27 * time.Second, Trunk: &TrunkTarget{Region: 2, Carrier: 1},
			Direction: DirectionIn, Flap: Flap{Down: time.Second, Up: 3 * time.Second},
		},
		"action: degrade, core: {between: [south, midwest], network: internet}, loss: 5%, loss_burst: 200ms, delay: 1ms": {
			Action: ActionDegrade, End: Forever, Core: &CoreTarget{Regions: [2]int{5, 2}, Network: 1}, Direction: DirectionBoth,
			Degradation: Degradation{Loss: 0.05, LossBurst: 200 * time.Millisecond, Delay: time.Millisecond},
		},
		"action: fail, uplinks: {region: south, role: relay, transport: broadband}": {
			Action: ActionFail, End: Forever, Uplinks: []UplinkID{{dataCenter, 1}, {dataCenter, 2}}, Direction: DirectionBoth,
		},
		"action: kill, sites: {names: [dc-south, south-1, dc-europe], regions: [south], profile: datacenter}, disk: old": {
			Action: ActionKill, End: Forever, Sites: []mesh.SiteID{dataCenter}, Disk: DiskOld, Reboot: true,
		},
		"action: pause, sites: {role: leader, count: 1}": {Action: ActionPause, End: Forever, Sites: s.Topology.Replicas, TargetsLeader: true},
		"action: rebind, uplinks: {role: relay}":         {Action: ActionRebind, End: start},
	} {
		expected.Index, expected.Start = 3, start
		event, err := s.ParseEvent("event", []byte("{at: 5s, "+text+"}"), expected.Index)
		if err != nil || !reflect.DeepEqual(event, expected) {
			t.Errorf("%s: error %v\nevent    %+v\nexpected %+v", text, err, event, expected)
		}
	}
}

func TestSelectorDrawsDependOnTheSeed(t *testing.T) {
	const events = "events: [{action: pause, sites: {region: south, fraction: 50%}}, {action: rebind, uplinks: {carrier: isp-a, count: 10}}]\n"
	first, second := mustParseVeltora(t, events, 0.1), mustParseVeltora(t, events+"seed: 2", 0.1)
	if sites := first.Events[0].Sites; len(sites) != 23 || slices.Equal(sites, second.Events[0].Sites) {
		t.Errorf("sites %v and %v, expected different sets of 23 of the region's 46", sites, second.Events[0].Sites)
	}
	uplinks := first.Events[1].Uplinks
	if len(uplinks) != 10 || slices.ContainsFunc(uplinks, func(id UplinkID) bool { return !first.Topology.Uplink(id).NAT }) {
		t.Errorf("rebound uplinks %v, expected 10 behind NAT", uplinks)
	}
}

func TestGenesisUsesTheTopologyIDs(t *testing.T) {
	s := mustParseVeltora(t, "", 0.01)
	genesis, err := s.BuildGenesis(func(id UplinkID) netip.AddrPort {
		if s.Topology.Uplink(id).NAT {
			return netip.AddrPort{}
		}
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(id.Site), byte(id.Index)}), 4500)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range s.Topology.Sites {
		entry := genesis.Site(site.ID)
		if entry.Name != site.Name || len(entry.Uplinks) != len(site.Uplinks) || entry.PublicKey != s.SiteKey(site.ID).Public() {
			t.Errorf("inventory entry %+v does not match site %+v", entry, site)
		}
	}
	for _, service := range s.Topology.Services {
		if name := genesis.Service(service.ID).Name; name != service.Name {
			t.Errorf("service %d is %q, expected %q", service.ID, name, service.Name)
		}
	}
}

func TestGlobSelectsTheDefaultPolicyByItsCanonicalName(t *testing.T) {
	s := mustParseVeltora(t, "policies: [{name: Default}]\n"+
		"traffic: [{policy: 'def*', to: {any: true}, flows_per_second: 1, flow_duration: 1s, flow_rate: 1kbit}]", 0.01)
	if names, expected := s.Traffic[0].Policies, []string{"default"}; !slices.Equal(names, expected) {
		t.Errorf("policies %q, expected %q", names, expected)
	}
}
