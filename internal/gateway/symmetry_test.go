package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var restartSeedCount = flag.Uint64("restart-seeds", 30,
	"number of random restarts per path kind in TestRestartedPeerIsBoundWithinSecondAndRoundTrip")

// pathKind is how the only uplinks of source and target reach each other.
type pathKind string

const (
	pathPublic  pathKind = "public"
	pathNAT     pathKind = "NAT"
	pathRelayed pathKind = "relayed"
)

// With one uplink and no critical flow, the owner sends one packet a second, so it is the last to notice a short restart (P6).
func TestRestartedPeerIsBoundWithinSecondAndRoundTrip(t *testing.T) {
	for _, kind := range []pathKind{pathPublic, pathNAT, pathRelayed} {
		for seed := range *restartSeedCount {
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 0))
				drawDuration := func(lowest, highest time.Duration) time.Duration {
					return (lowest + time.Duration(random.Int64N(int64(highest-lowest)))).Round(gatewaytest.StepDuration)
				}
				f := newSingleUplinkFixture(t, kind)
				roundTrip := 2 * gatewaytest.StepDuration
				if kind == pathRelayed {
					roundTrip *= 2
				}
				for _, node := range []*gatewaytest.Node{f.source, f.target} {
					delay := drawDuration(gatewaytest.StepDuration, 200*time.Millisecond)
					// The jitter reorders packets that are sent together.
					node.Impairments[0] = func(bool) (time.Duration, bool) { return drawDuration(delay*9/10, delay*11/10), false }
					roundTrip += 2 * delay
				}
				f.RunFor(mesh.MaxMeasurementAge)
				f.openSettledFlow(toTarget, "default") // The search for a slow relayed path can outlast this flow's wait.
				id := f.openSettledFlow(toTarget, "default")
				f.RunFor(drawDuration(mesh.MaxMeasurementAge, 2*mesh.MaxMeasurementAge))

				downtime, isBound := drawDuration(50*time.Millisecond, 2*time.Second), false
				t.Logf("round trip %v, downtime %v", roundTrip, downtime)
				f.target.OnFlowEvent = func(event flow.Event) { isBound = isBound || event.Kind == flow.EventBound && event.ID == id }
				f.target.IsPaused = true
				f.RunFor(downtime)
				f.target.IsPaused = false
				f.target.Restart(t)
				f.waitUntil(time.Second+roundTrip, "the binding", func() bool { return isBound })
			})
		}
	}
}

// newSingleUplinkFixture has five relays and no service, so a starting gateway contacts only two of them.
func newSingleUplinkFixture(t *testing.T, kind pathKind) *fixture {
	inventory := configtest.NewInventory(7)
	inventory.Services = nil
	for index := range inventory.Sites {
		site := &inventory.Sites[index]
		site.Relay, site.Uplinks = index < 5, site.Uplinks[isp:lte]
		if !site.Relay && kind == pathNAT {
			site.Uplinks[0].NAT, site.Uplinks[0].Endpoint = true, netip.AddrPort{}
		}
	}
	f := newFixtureWithInventory(t, inventory)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: kind == pathRelayed}
	return f
}
