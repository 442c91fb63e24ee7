package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var sharedPrefix = netip.MustParsePrefix("10.64.1.0/24")

// newSharedPrefixFixture gives sharedPrefix to sites 3 and 4, which source has never probed. Site 3 is preferred, and 60 ms farther.
// Site 6, the source, is in region-1.
func newSharedPrefixFixture(t *testing.T, byRegion map[string]config.RoutePreference) *fixture {
	inventory := configtest.NewInventory(7)
	for index := 2; index < 4; index++ {
		inventory.Sites[index].Prefixes = append(inventory.Sites[index].Prefixes, sharedPrefix)
	}
	inventory.Sites[2].RoutePreference, inventory.Sites[3].RoutePreference = 200, 100
	inventory.Sites[2].RoutePreferenceByRegion = byRegion
	f := newFixtureWithInventory(t, inventory)
	f.Nodes[2].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(30 * time.Millisecond), addDelay(30 * time.Millisecond)}
	return f
}

// openFlowToAddress opens a flow with a tuple of its own at source, as the forwarder does, and runs the mesh until it is decided.
func (f *fixture) openFlowToAddress(address netip.Addr) flow.ID {
	f.tb.Helper()
	routes := f.source.RouteTable()
	destination, _ := routes.LookupDestination(address)
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: destination, Policy: routes.Policies.Default(), Tuple: policy.FiveTuple{
		Protocol: policy.ProtocolTCP, Destination: netip.AddrPortFrom(address, 443),
		Source: netip.AddrPortFrom(f.source.Site.Prefixes[0].Addr().Next(), uint16(1024+len(f.decisions))),
	}})
	if err != nil {
		f.tb.Fatalf("open a flow to %v: %v", address, err)
	}
	f.waitUntil(5*time.Second, "a decision", func() bool { return f.decisions[info.ID].Reason != mesh.ReasonPending })
	return info.ID
}

func (f *fixture) expectSite(id flow.ID, expected mesh.SiteID, description string) {
	f.tb.Helper()
	if site := f.decisions[id].Path.Site; site != expected {
		f.tb.Errorf("%s is at site %d, expected %d", description, site, expected)
	}
}

func TestRoutePreferencePrecedesPathCost(t *testing.T) {
	for name, testCase := range map[string]struct {
		byRegion     map[string]config.RoutePreference
		expectedSite mesh.SiteID
	}{
		"preference":               {nil, 3},
		"override of other region": {map[string]config.RoutePreference{"region-2": 0}, 3},
		"override of own region":   {map[string]config.RoutePreference{"region-1": 50}, 4},
		"equal preference":         {map[string]config.RoutePreference{"region-1": 100}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSharedPrefixFixture(t, testCase.byRegion)
			f.expectSite(f.openFlowToAddress(sharedPrefix.Addr()), testCase.expectedSite, "the first flow")
			f.RunFor(mesh.MaxMeasurementAge)
			f.expectSite(f.openFlowToAddress(sharedPrefix.Addr()), testCase.expectedSite, "a later flow")
		})
	}
}

func TestSharedPrefixFailsOverAndKeepsSite(t *testing.T) {
	f := newSharedPrefixFixture(t, nil)
	established := f.openFlowToAddress(sharedPrefix.Addr())
	f.RunFor(mesh.MaxMeasurementAge)
	failUplinks(f.Nodes[2], mpls, isp, lte)
	f.RunFor(config.DefaultFailoverDelay - 200*time.Millisecond)
	f.expectSite(established, 3, "an established flow within the failover delay")
	f.expectSite(f.openFlowToAddress(sharedPrefix.Addr()), 4, "a flow that opens during the outage")
	f.RunFor(mesh.MaxFailoverTime)
	f.expectSite(established, 4, "an established flow after the failover delay")
	failUplinks(f.Nodes[2])
	f.RunFor(mesh.MinDwellTime + mesh.MaxMeasurementAge)
	f.expectSite(established, 4, "an established flow after the return")
	f.expectSite(f.openFlowToAddress(sharedPrefix.Addr()), 3, "a flow that opens after the return")
}

func TestRoutePreferenceAppliesToServices(t *testing.T) {
	inventory := configtest.NewInventory(7)
	inventory.Sites[1].RoutePreference = 1
	f := newFixtureWithInventory(t, inventory)
	f.Nodes[1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(20 * time.Millisecond), addDelay(20 * time.Millisecond)}
	f.RunFor(mesh.MaxMeasurementAge)
	f.expectSite(f.openFlow(toService, "voice"), 2, "a flow")
	f.Nodes[1].SetServiceState(f.Now, toService.Service, mesh.ServiceDraining)
	f.RunFor(1500 * time.Millisecond)
	f.expectSite(f.openFlow(toService, "voice"), 1, "a flow after a drain of the preferred site")
}
