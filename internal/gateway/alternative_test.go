package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

func (f *fixture) expectFlowSite(id flow.ID, expected mesh.SiteID) {
	f.tb.Helper()
	if decision := f.decisions[id]; decision.Path.Site != expected {
		f.tb.Fatalf("decision %+v, expected site %d", decision, expected)
	}
}

func TestWithdrawalCountsAtABranchOnCellular(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Nodes[3].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{isp: addDelay(30 * time.Millisecond), lte: addDelay(30 * time.Millisecond)}
	f.applyEdit("update service service-1 sites=[site-3,site-4]") // Unlike the relays, they get no keepalives.
	failUplinks(f.source, mpls, isp)
	f.RunFor(15 * time.Second)
	established := f.openFlow(toService, "default")
	f.RunFor(15 * time.Second)
	f.expectFlowSite(established, 3)

	f.Nodes[2].SetServiceState(f.Now, toService.Service, mesh.ServiceDraining)
	for _, interval := range []time.Duration{2 * time.Second, 5 * time.Second, 15 * time.Second} {
		f.RunFor(interval)
		id := f.openFlow(toService, "default")
		f.expectFlowSite(id, 4)
		if err := f.source.Flows().Close(f.Now, id); err != nil {
			t.Fatal(err)
		}
	}
	f.RunFor(30 * time.Second)
	f.expectFlowSite(established, 3)
	f.Nodes[2].SetServiceState(f.Now, toService.Service, mesh.ServiceUnhealthy)
	f.RunFor(3 * time.Second)
	f.expectFlowSite(established, 4)
}

func TestFirstFlowWaitsForTheSiteThatIsNotDrained(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Nodes[3].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(60 * time.Millisecond), addDelay(60 * time.Millisecond)}
	f.applyEdit("update service service-1 sites=[site-3,site-4]")
	f.Nodes[2].SetServiceState(f.Now, toService.Service, mesh.ServiceDraining)
	f.expectFlowSite(f.openFlow(toService, "voice"), 4)
}

func TestOnlyTheFirstFlowsWaitForADeadSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Nodes[0].SetServiceState(f.Now, toService.Service, mesh.ServiceDraining)
	failUplinks(f.Nodes[1], mpls, isp, lte)
	f.RunFor(15 * time.Second)
	f.expectFlowSite(f.openFlow(toService, "voice"), 1)
	for range 5 {
		f.RunFor(5 * time.Second)
		requestTime := f.Now
		if f.expectFlowSite(f.openFlow(toService, "voice"), 1); f.Now != requestTime {
			t.Fatalf("the open took %v, expected 0", f.Now.Sub(requestTime))
		}
	}
}

func TestSitesThatRecoverTogetherKeepTheirFlows(t *testing.T) {
	t.Parallel()
	f, established := newServiceFixture(t)
	for _, lag := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		f.Nodes[1].SetServiceState(f.Now, toService.Service, mesh.ServiceUnroutable)
		f.RunFor(2 * time.Second)
		f.Nodes[0].SetServiceState(f.Now, toService.Service, mesh.ServiceUnroutable)
		f.RunFor(2 * time.Second)
		f.Nodes[1].SetServiceState(f.Now, toService.Service, mesh.ServiceAvailable)
		f.RunFor(lag)
		f.Nodes[0].SetServiceState(f.Now, toService.Service, mesh.ServiceAvailable)
		f.RunFor(3 * time.Second)
		f.expectFlowSite(established, 1)
	}
}

func TestNewFlowsTakeCellularInsteadOfADrainedUplink(t *testing.T) {
	t.Parallel()
	for nodeIndex := 5; nodeIndex <= 6; nodeIndex++ {
		f := newFixture(t)
		f.Nodes[nodeIndex].SetUplinkDrained(f.Now, mpls, true)
		f.Nodes[nodeIndex].SetUplinkDrained(f.Now, isp, true)
		for _, interval := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
			f.RunFor(interval)
			id := f.openFlow(toTarget, "default")
			if path := f.decisions[id].Path; [...]mesh.UplinkIndex{path.Local, path.Remote}[nodeIndex-5] != lte {
				t.Fatalf("path %+v after %v, expected the cellular uplink of site %d", path, interval, nodeIndex+1)
			}
			if err := f.source.Flows().Close(f.Now, id); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestFlowLeavesADrainedUplinkForLossyCellular(t *testing.T) {
	t.Parallel()
	for _, lineLoss := range []float64{0, 0.05} {
		f := newFixture(t)
		failUplinks(f.source, isp)
		id := f.openSettledFlow(toTarget, "voice")
		f.source.Impairments[lte] = addLoss(0.15)
		for path := range f.source.Prober().Tunnels(f.target.Site) {
			if path.Local == lte { // Other flows on cellular would measure it.
				f.source.Prober().SetBaseRate(f.source.Prober().MonitorPath(path), probe.RateIntense)
			}
		}
		f.RunFor(mesh.MaxMeasurementAge)
		f.source.Impairments[mpls] = addLoss(lineLoss)
		f.RunFor(mesh.MaxMeasurementAge)
		f.expectMoveCount(0)
		f.source.SetUplinkDrained(f.Now, mpls, true)
		f.waitUntil(6*time.Second, "the end of the drain", func() bool { return len(f.moves) > 0 })
		f.expectDecision(id, lte, mesh.ReasonDrain)
	}
}

func TestDrainOutlastsTheRestartOfItsSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.target.SetUplinkDrained(f.Now, mpls, true)
	f.openSettledFlow(toTarget, "voice")
	f.target.Restart(t)
	f.target.SetUplinkDrained(f.Now, mpls, true)
	for range 100 {
		f.RunFor(gatewaytest.StepDuration)
		if path := f.decisions[f.openFlow(toTarget, "voice")].Path; path.Remote == mpls {
			t.Fatalf("path %+v, expected an undrained uplink", path)
		}
	}
}

func TestRelayedFlowsLeaveADrainedUplink(t *testing.T) {
	t.Parallel()
	for name, getUplinks := range map[string]func(mesh.Path) (mesh.SiteID, mesh.UplinkIndex){
		"owner":       func(path mesh.Path) (mesh.SiteID, mesh.UplinkIndex) { return 6, path.Local },
		"destination": func(path mesh.Path) (mesh.SiteID, mesh.UplinkIndex) { return path.Site, path.Remote },
		"relay":       func(path mesh.Path) (mesh.SiteID, mesh.UplinkIndex) { return path.Relay, path.RelayOut },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = site.Name <= "site-5" }))
			f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
			for _, relay := range f.source.Config().HomeRelays(6) { // The source probes those anyway.
				f.source.IsCutOffFrom[f.Nodes[relay-1]] = true
			}
			f.source.Impairments[isp], f.target.Impairments[isp] = addDelay(20*time.Millisecond), addDelay(20*time.Millisecond)
			id := f.openFlow(toTarget, "voice")
			f.RunFor(35 * time.Second)
			drainedSite, drainedUplink := getUplinks(f.decisions[id].Path)
			isRelaying := func() bool { return f.Nodes[drainedSite-1].GetStatus(f.Now).Uplinks[drainedUplink].IsRelaying }
			if isRelaying() != (name == "relay") {
				t.Errorf("IsRelaying is %t at the %s", isRelaying(), name)
			}
			f.Nodes[drainedSite-1].SetUplinkDrained(f.Now, drainedUplink, true)
			f.RunFor(10 * time.Second)
			f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true} // The messages to its home relays were relayed too.
			f.waitUntil(15*time.Second, "the end of relaying", func() bool { return !isRelaying() })
			for _, id := range []flow.ID{id, f.openFlow(toTarget, "voice")} {
				if site, uplink := getUplinks(f.decisions[id].Path); site == drainedSite && uplink == drainedUplink || !f.decisions[id].Path.IsRelayed() {
					t.Errorf("decision %+v, expected a relayed path without uplink %d of site %d", f.decisions[id], drainedUplink, drainedSite)
				}
			}
		})
	}
}

func TestFlowTakesCellularBeyondItsSLA(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(f *fixture){
		"drained line": func(f *fixture) { f.source.SetUplinkDrained(f.Now, mpls, true) },
		"slow line": func(f *fixture) {
			for step := range time.Duration(20) { // One step would look like an outage.
				f.source.Impairments[mpls] = addDelay(step * 20 * time.Millisecond)
				f.RunFor(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			failUplinks(f.source, isp)
			f.source.Impairments[lte] = addDelay(80 * time.Millisecond)
			id := f.openSettledFlow(toTarget, "voice")
			impair(f)
			f.waitUntil(15*time.Second, "a move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
		})
	}
}

func TestFlowDoesNotReturnToALossyLineThroughARelay(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		firstShare, laterShare float64
		timeout                time.Duration
	}{"15%": {0.15, 0.15, 20 * time.Second}, "15%, then 10%": {0.15, 0.1, 20 * time.Second}, "10%": {0.1, 0.1, 30 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Relay = site.Name <= "site-5" }),
				policy.Spec{Name: "payment", Priority: new(0), SLA: &policy.SLASpec{
					Latency: new(units.Duration(80 * time.Millisecond)), Loss: new(units.Percent(0.5)),
				}})
			failUplinks(f.source, isp)
			f.source.Impairments[lte] = addDelay(45 * time.Millisecond)
			id := f.openSettledFlow(toTarget, "payment")
			f.source.Impairments[mpls] = addLoss(testCase.firstShare)
			f.waitUntil(testCase.timeout, "a move to cellular", func() bool { return f.decisions[id].Path.Local == lte })
			if testCase.laterShare != testCase.firstShare {
				f.source.Impairments[mpls] = addLoss(testCase.laterShare)
			}
			f.RunFor(5 * time.Minute)
			f.expectMoveCount(1)
		})
	}
}
