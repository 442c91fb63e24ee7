package gateway_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

func TestRestartKeepsFlowOnCleanSlowLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.source.Impairments[mpls] = addDelay(430 * time.Millisecond)
	failUplinks(f.source, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge)
	id := f.openSettledFlow(toTarget, "direct")
	failUplinks(f.source, isp)
	f.source.Restart(t)
	f.RunFor(8 * time.Second)
	if decision := f.decisions[id]; f.source.Flows().Find(id) == nil || decision.Reason == mesh.ReasonPathFailed {
		t.Errorf("decision %+v, expected a restored flow whose path has not failed", decision)
	}
}

func TestDefaultPathDoesNotChangeFailoverDelay(t *testing.T) {
	t.Parallel()
	for _, hasStuckFlow := range []bool{false, true} {
		f := newFixture(t)
		f.applyEdit("update service service-1 failover_delay=20s; create policy private transports=[private] allow_relay=false")
		if hasStuckFlow {
			f.openFlow(mesh.Destination{Site: 1}, "private")
		}
		failUplinks(f.Nodes[0], mpls)
		f.Nodes[1].SetServiceState(f.Now, toService.Service, mesh.ServiceDraining)
		f.RunFor(15 * time.Second)
		id := f.openSettledFlow(toService, "voice")
		f.Nodes[1].SetServiceState(f.Now, toService.Service, mesh.ServiceAvailable)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		f.RunFor(20 * time.Second)
		f.expectFlowSite(id, 1)
		f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
		f.RunFor(2 * time.Second)
		f.expectFlowSite(id, 2)
	}
}

func TestFlowLeavesAnUplinkWhoseIndexIsReused(t *testing.T) {
	t.Parallel()
	inventory := configtest.NewInventory(7)
	inventory.Sites[5].Uplinks = append(inventory.Sites[5].Uplinks,
		config.UplinkSpec{Name: "spare", Carrier: "lte", Capacity: 100 * units.Mbit, Endpoint: netip.MustParseAddrPort("127.4.0.6:7470")})
	f := newFixtureWithInventory(t, inventory,
		policy.Spec{Name: "wired", Transports: []policy.Transport{policy.TransportPrivate, policy.TransportBroadband}})
	id := f.openSettledFlow(toTarget, "wired")
	failUplinks(f.source, mpls)
	f.RunFor(3 * time.Second)
	f.expectDecision(id, isp, mesh.ReasonPathFailed) // That starts its dwell time.
	failUplinks(f.source)
	f.RunFor(3 * time.Second)
	f.applyEdit("update site site-6 !uplinks.isp uplinks.radio.carrier=lte uplinks.radio.capacity=100Mbit uplinks.radio.endpoint=127.2.0.6:7470")
	var violation error
	if f.decisions[id].Path.Local == isp {
		violation = errors.New("the flow is on the cellular uplink until its move commits")
	}
	knownbug.ExpectFailure(t, 75, violation)
	f.RunFor(time.Second)
	f.expectDecision(id, mpls, mesh.ReasonPathFailed)
}

func TestFlowThatIsBeingRestoredFailsOverToAnotherSite(t *testing.T) {
	t.Parallel()
	f, tuple := newFixture(t), newSourceTuple("172.16.0.2:80")
	id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(time.Second)
	f.applyEdit("update service service-1 sites=[site-1,site-2,site-7]")
	site := f.decisions[id].Path.Site
	failUplinks(f.target, mpls, isp, lte)
	f.source.Reboot(t)
	id = f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
	f.RunFor(1500 * time.Millisecond)
	failUplinks(f.Nodes[site-1], mpls, isp, lte)
	f.RunFor(8 * time.Second)
	f.expectFlowSite(id, 3-site)
}
