package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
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

// The handshake's response is followed by only a limited number of bindings.
func TestRestartedPeerGetsManyBindingsWithinSecondAndRoundTrip(t *testing.T) {
	for _, flowCount := range []int{3_000, 30_000} {
		for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(flowCount, "/", delay), func(t *testing.T) {
				f := newSingleUplinkFixture(t, pathPublic)
				f.source.Impairments[0] = func(bool) (time.Duration, bool) { return delay, false }
				f.openSettledFlow(toTarget, "default")
				for index := range flowCount - 1 {
					source := netip.AddrFrom4([4]byte{10, 0, byte(f.source.Site.ID), byte(index >> 15)})
					tuple := policy.FiveTuple{
						Protocol: policy.ProtocolTCP, Source: netip.AddrPortFrom(source, uint16(index)),
						Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(toTarget.Site), 2}), 443),
					}
					request := flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.Default(), Tuple: tuple}
					if _, err := f.source.Flows().Open(f.Now, request); err != nil {
						t.Fatal(err)
					}
				}
				f.RunFor(mesh.MaxMeasurementAge)
				f.target.Restart(t)
				roundTrip := 2 * (delay + gatewaytest.StepDuration)
				f.waitUntil(time.Second+roundTrip, "every binding", func() bool { return f.target.Flows().InboundCount() == flowCount })
			})
		}
	}
}
