package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

func newPrivatePolicyFixture(t *testing.T) *fixture {
	t.Helper()
	return newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "private", Transports: []policy.Transport{policy.TransportPrivate}})
}

func TestWithdrawnSiteServesFlowsThatCannotReachAnother(t *testing.T) {
	for _, state := range []mesh.ServiceState{mesh.ServiceStandby, mesh.ServiceDraining, mesh.ServiceUnhealthy} {
		f := newPrivatePolicyFixture(t)
		f.Nodes[1].SetServiceState(f.Now, toService.Service, state)
		f.RunFor(3 * time.Second)
		established := f.openSettledFlow(toService, "private")
		if path := f.decisions[established].Path; path.Site != 1 {
			t.Fatalf("state %v: path %+v before the failure, expected site 1", state, path)
		}
		failUplinks(f.Nodes[0], mpls)
		f.RunFor(6 * time.Second)
		if path := f.decisions[established].Path; path.Site != 2 {
			t.Errorf("state %v: the established flow has path %+v, expected site 2", state, path)
		}
		if decision := f.decisions[f.openFlow(toService, "private")]; decision.Path.Site != 2 {
			t.Errorf("state %v: a new flow has decision %+v, expected site 2", state, decision)
		}
		if decision := f.decisions[f.openFlow(toService, "voice")]; decision.Path.Site != 1 {
			t.Errorf("state %v: a flow that may use any transport has decision %+v, expected site 1", state, decision)
		}
	}
}

func TestDwellingFlowMovesToDefaultPathAfterTenSeconds(t *testing.T) {
	f, id := newDwellingFlowFixture(t, 4)
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge - 100*time.Millisecond)
	f.expectDecision(id, isp, mesh.ReasonPathFailed)
	f.RunFor(2 * time.Second)
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}
