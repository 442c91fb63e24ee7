package gateway_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// measureDefaultBindingDelay returns the time from the end of the source's isolation until the target, which
// it reaches only through NATs, has the binding of a flow that took the default path unchecked.
func measureDefaultBindingDelay(t *testing.T, failsRelays bool, restartCount int) time.Duration {
	t.Helper()
	inventory := configtest.NewInventory(7)
	inventory.Sites[5].Uplinks[isp].Metered = true // The test of the target's silent uplinks then does not contact the source.
	placeCellularUplinkBehindNAT(&inventory.Sites[6])
	inventory.Sites[6].Uplinks[isp].NAT, inventory.Sites[6].Uplinks[isp].Endpoint = true, netip.AddrPort{}
	f := newFixtureWithInventory(t, inventory, policy.Spec{Name: "broadband-first", DefaultPath: []policy.Transport{policy.TransportBroadband}})
	for range restartCount { // Each start has another seed.
		f.target.Restart(t)
		f.RunFor(5 * time.Second)
	}
	isBound := false
	f.target.OnFlowEvent = func(flow.Event) { isBound = true }
	failUplinks(f.source, mpls, isp, lte)
	f.RunFor(mesh.MaxMeasurementAge + time.Second)
	f.expectDecision(f.openFlow(toTarget, "broadband-first"), isp, mesh.ReasonDefaultPath)
	for _, node := range f.Nodes {
		if failsRelays && node.Site.Relay {
			failUplinks(node, mpls, isp, lte)
		}
	}
	failUplinks(f.source, mpls)
	startTime := f.Now
	f.waitUntil(5*time.Second, "the binding", func() bool { return isBound })
	return f.Now.Sub(startTime)
}

func TestBindingIsExpectedToBeLateIntoANATWhoseRelaysHaveJustFailed(t *testing.T) {
	t.Parallel()
	checkDelay := func(failsRelays bool) error {
		for restartCount := range 8 { // The target tests its uplinks with random sites, among which the source may be.
			if delay := measureDefaultBindingDelay(t, failsRelays, restartCount); delay > 1040*time.Millisecond {
				return fmt.Errorf("the binding took %v, expected 1 s and a round trip at most", delay)
			}
		}
		return nil
	}
	if err := checkDelay(false); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, 562, checkDelay(true))
}
