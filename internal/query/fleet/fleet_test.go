package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const isp mesh.UplinkIndex = 1

// impairFunc may change a healthy tunnel between two sites.
type impairFunc func(local, remote *config.Site, tunnel *Tunnel)

// buildReport returns the report of a site with tunnels on two carriers to each of the first peerCount sites.
func buildReport(active *config.Config, site *config.Site, peerCount mesh.SiteID, impair impairFunc) *Report {
	observer, report := NewObserver(site, active.Policies), &Report{}
	for id := range peerCount {
		var tunnels []Tunnel
		for uplink := range isp + 1 {
			tunnel := Tunnel{Local: uplink, Remote: uplink, LatencyMs: 40, PacketCount: 50}
			impair(site, active.Site(id+1), &tunnel)
			if !tunnel.IsDown && tunnel.RoundTripTime == 0 {
				tunnel.RoundTripTime = mesh.Time(time.Hour)
			}
			tunnels = append(tunnels, tunnel)
		}
		observer.AddPeer(active.Site(id+1), tunnels)
	}
	for uplink := range isp + 1 {
		observations, symptom := observer.Observe(uplink)
		report.Uplinks = append(report.Uplinks, UplinkReport{Index: uplink, Symptom: symptom, Observations: observations})
	}
	return report
}

// impairTrunk applies change to the tunnels of carrier isp that enter or leave region 2.
func impairTrunk(change func(tunnel *Tunnel)) impairFunc {
	return func(local, remote *config.Site, tunnel *Tunnel) {
		if tunnel.Local == isp && (local.RegionID == 2) != (remote.RegionID == 2) {
			change(tunnel)
		}
	}
}

func TestFindFaults(t *testing.T) {
	active := configtest.ApplyText(t, configtest.New(t, 50), "create policy payment sla.latency=80ms")
	addLoss := func(tunnel *Tunnel) { tunnel.LostCount = 2 }
	for name, testCase := range map[string]struct {
		impair                 impairFunc
		peerCount              mesh.SiteID
		expectedFaults         []string
		expectedUnhealthyCount int
	}{
		"healthy":        {func(*config.Site, *config.Site, *Tunnel) {}, 5, nil, 0},
		"lossy trunk":    {impairTrunk(addLoss), 5, []string{"0 2/2 loss 4 10/10"}, 10},
		"failed trunk":   {impairTrunk(func(tunnel *Tunnel) { tunnel.IsDown = true }), 5, []string{"0 2/2 down 0 10/10"}, 10},
		"slow trunk":     {impairTrunk(func(tunnel *Tunnel) { tunnel.LatencyMs = 91 }), 5, []string{"0 2/2 delay 51 10/10"}, 10},
		"longer route":   {impairTrunk(func(tunnel *Tunnel) { tunnel.LatencyMs = 90 }), 5, nil, 0},
		"within the SLA": {func(_, _ *config.Site, tunnel *Tunnel) { tunnel.LatencyMs = 5 + 75*float64(tunnel.Local) }, 5, nil, 0},
		"jittery trunk":  {impairTrunk(func(tunnel *Tunnel) { tunnel.JitterMs = 20 }), 5, []string{"0 2/2 jitter 20 10/10"}, 10},
		"only two hubs":  {impairTrunk(addLoss), 2, []string{"0 2/2 loss 4 10/10"}, 0},
		"dead hubs":      {func(_, remote *config.Site, tunnel *Tunnel) { tunnel.IsDown = remote.ID <= 4 }, 5, nil, 0},
		"hubs that have just died": {func(_, _ *config.Site, tunnel *Tunnel) {
			tunnel.IsDown, tunnel.RoundTripTime = tunnel.Local == isp, mesh.Time(time.Hour)
		}, 5, nil, 0},
		"uplink of a hub": {func(local, remote *config.Site, tunnel *Tunnel) {
			tunnel.IsDown = tunnel.Local == isp && (local.ID == 2 || remote.ID == 2)
		}, 5, nil, 1},
		"between two regions": {func(local, remote *config.Site, tunnel *Tunnel) {
			tunnel.IsDown = tunnel.Local == isp && local.RegionID*remote.RegionID == 2*3
		}, 5, []string{"1 2/2 down 0 20/20"}, 0},
	} {
		var summary Summary
		for site := range active.Sites() {
			var single Summary
			var assigned mesh.SiteSet
			assigned.Add(site.ID)
			single.AddReport(site, buildReport(active, site, testCase.peerCount, testCase.impair))
			summary.Merge(&single, assigned)
		}
		var faults []string
		for _, fault := range summary.FindFaults(active, nil) {
			faults = append(faults, fmt.Sprintf("%d %d/%d %v %.0f %d/%d",
				fault.Scope, fault.Group.Region, fault.Group.Carrier, fault.Symptom, fault.Magnitude, fault.AffectedCount, fault.TotalCount))
		}
		if !slices.Equal(faults, testCase.expectedFaults) || len(summary.UnhealthySites) != testCase.expectedUnhealthyCount {
			t.Errorf("%s: faults %q and %d unhealthy sites, expected %q and %d",
				name, faults, len(summary.UnhealthySites), testCase.expectedFaults, testCase.expectedUnhealthyCount)
		}
	}
}

func TestDownUplinksWithoutLivePeersBlameNoCarrier(t *testing.T) {
	active := configtest.New(t, 50)
	for expectedCount, silent := range []UplinkReport{{Index: isp, IsUnknown: true}, {Index: isp, IsDown: true}} {
		var summary Summary
		for site := range active.Sites() {
			uplink := UplinkReport{Index: isp}
			if site.RegionID == 2 && site.ID <= 15 {
				uplink = silent
			}
			summary.AddReport(site, &Report{Uplinks: []UplinkReport{uplink}})
		}
		if faults := summary.FindFaults(active, nil); len(faults) != expectedCount {
			t.Errorf("3 of 10 uplinks are %+v: faults %v, expected %d", silent, faults, expectedCount)
		}
	}
}

func TestGatewayThatReachesFewSitesBlamesNoRegion(t *testing.T) {
	active := configtest.New(t, 50)
	for name, testCase := range map[string]struct {
		hasAnswered    func(site *config.Site) bool
		expectedScopes []Scope
	}{
		"alone":              {func(site *config.Site) bool { return site.ID == 50 }, []Scope{ScopeLocal}},
		"with its region":    {func(site *config.Site) bool { return site.RegionID == 2 }, []Scope{ScopeLocal}},
		"one silent region":  {func(site *config.Site) bool { return site.RegionID != 2 }, []Scope{ScopeRegion}},
		"only hubs answered": {func(site *config.Site) bool { return active.IsHub(site.ID) }, slices.Repeat([]Scope{ScopeRegion}, 5)},
	} {
		var summary Summary
		for site := range active.Sites() {
			if testCase.hasAnswered(site) {
				summary.AddReport(site, &Report{})
			}
		}
		var scopes []Scope
		for _, fault := range summary.FindFaults(active, nil) {
			scopes = append(scopes, fault.Scope)
		}
		if !slices.Equal(scopes, testCase.expectedScopes) {
			t.Errorf("%s: faults with the scopes %v, expected %v", name, scopes, testCase.expectedScopes)
		}
	}
}

func TestEvaluateHealth(t *testing.T) {
	site := configtest.New(t, 5).Site(1)
	for name, testCase := range map[string]struct {
		report          Report
		expectedHealthy bool
	}{
		"two dead hubs of a branch": {Report{Peers: PeerCounts{Total: 5, Reachable: 3}}, true},
		"a tenth of a hub's peers":  {Report{Peers: PeerCounts{Total: 3000, Reachable: 2700}}, true},
		"more of a hub's peers":     {Report{Peers: PeerCounts{Total: 3000, Reachable: 2699}}, false},
		"withdrawn service":         {Report{WithdrawnServices: []mesh.ServiceID{1}}, false},
		"drained uplink":            {Report{Uplinks: []UplinkReport{{Index: isp, IsDrained: true}}}, false},
		"dead uplink":               {Report{Uplinks: []UplinkReport{{Index: isp, IsDown: true}}}, false},
		"lossy uplink":              {Report{Uplinks: []UplinkReport{{Index: isp, Symptom: SymptomLoss}}}, false},
		"working uplink":            {Report{Uplinks: []UplinkReport{{Index: isp}}}, true},
		"flow out of SLA":           {Report{Flows: map[policy.ID]FlowCounts{1: {}, 2: {OutOfSLA: 1}}}, false},
		"readiness problem":         {Report{Problems: []string{"disk"}}, false},
		"unknown uplink index":      {Report{Uplinks: []UplinkReport{{Index: 200, IsDown: true}}}, true},
	} {
		if detail := testCase.report.EvaluateHealth(site); detail.IsHealthy() != testCase.expectedHealthy {
			t.Errorf("%s: verdict %+v, expected healthy: %t", name, detail, testCase.expectedHealthy)
		}
	}
}

func TestTunnelBetweenTwoNATsCountsOnlyOnceItHasAnswered(t *testing.T) {
	active := configtest.ApplyText(t, configtest.New(t, 7), "update site site-6 uplinks.lte.nat=true")
	active = configtest.ApplyText(t, active, "update site site-7 uplinks.lte.nat=true")
	const lte = 2
	for roundTripTime, expected := range map[mesh.Time]Symptom{0: SymptomNone, mesh.Time(time.Minute): SymptomDown} {
		observer := NewObserver(active.Site(6), active.Policies)
		observer.AddPeer(active.Site(7), []Tunnel{
			{LatencyMs: 40, RoundTripTime: mesh.Time(time.Hour)}, {Local: lte, Remote: lte, IsDown: true, RoundTripTime: roundTripTime},
		})
		if _, symptom := observer.Observe(lte); symptom != expected {
			t.Errorf("with a last round trip at %v, the symptom is %v, expected %v", roundTripTime, symptom, expected)
		}
	}
}
