package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestUnmeasuredDestinationTakesFirstLiveDefaultPath(t *testing.T) {
	t.Run("default is alive", func(t *testing.T) {
		f := newFixture(t)
		f.expectDecision(f.openSettledFlow(toTarget, "broadband-first"), isp, mesh.ReasonDefaultPath)
		f.expectDecision(f.openFlow(toTarget, "broadband-first"), mpls, mesh.ReasonWithinSLA)
	})
	t.Run("default has failed", func(t *testing.T) {
		f := newFixture(t)
		failUplinks(f.target, isp)
		f.expectDecision(f.openFlow(toTarget, "broadband-first"), mpls, mesh.ReasonDefaultPath)
	})
}

func TestFluctuationWeightDecidesBetweenErraticAndSteadyPath(t *testing.T) {
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 1))
	f.source.Impairments[mpls] = func(bool) (time.Duration, bool) { return time.Duration(random.IntN(30)) * time.Millisecond, false }
	f.source.Impairments[isp] = addDelay(30 * time.Millisecond)
	f.openSettledFlow(toTarget, "default")
	f.expectDecision(f.openFlow(toTarget, "fastest"), mpls, mesh.ReasonWithinSLA)
	f.expectDecision(f.openFlow(toTarget, "steadiest"), isp, mesh.ReasonWithinSLA)
}

func TestSlowLinkIsNotDead(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, mpls, lte)
	f.source.Impairments[isp] = addDelay(440 * time.Millisecond)
	f.RunFor(mesh.MaxMeasurementAge)
	if decision := f.decisions[f.openSettledFlow(toTarget, "voice")]; decision.Path != (mesh.Path{Site: 7, Local: isp, Remote: isp}) {
		t.Fatalf("decision %+v, expected the direct path with a round-trip time of 900 ms", decision)
	}
	f.source.Events = nil
	f.RunFor(time.Minute)
	f.expectDecision(f.openFlow(toTarget, "voice"), isp, mesh.ReasonBestEffort)
	f.expectMoveCount(0)
	for _, event := range f.source.Events {
		if event.Uplink == isp && event.Kind != gateway.EventPathRecovered {
			t.Errorf("unexpected change of state %+v", event)
		}
	}
}

func TestPolicyRestrictsEveryLeg(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, isp, lte)
	failUplinks(f.target, mpls, isp)
	f.RunFor(3 * time.Second)
	if path := f.decisions[f.openFlow(toTarget, "default")].Path; !path.IsRelayed() || path.Remote != lte {
		t.Errorf("path %+v, expected a relay to the cellular uplink", path)
	}
	for _, policyName := range []string{"wired", "direct"} {
		if decision := f.decisions[f.openFlow(toTarget, policyName)]; decision.Reason != mesh.ReasonUnreachable {
			t.Errorf("policy %s: decision %+v, expected unreachable", policyName, decision)
		}
	}
}

func TestCleanSlowRelayBeatsFastLossyOne(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, isp, lte)
	failUplinks(f.target, mpls, lte)
	f.Nodes[0].Impairments[isp] = addLoss(0.7)
	f.Nodes[1].Impairments[isp] = addDelay(25 * time.Millisecond)
	for range 200 {
		id := f.openFlow(toTarget, "voice")
		if path := f.decisions[id].Path; path.Relay != 2 {
			t.Fatalf("path %+v, expected the clean relay 2", path)
		}
		if err := f.source.Flows().Close(f.Now, id); err != nil {
			t.Fatal(err)
		}
		// Long idle times let the round trips expire, so that the relays compete anew.
		f.RunFor(time.Duration(id%8) * 700 * time.Millisecond)
	}
}

// newDecisionFunction returns a function that classifies a tuple among 200 policies and places its flow.
func newDecisionFunction(tb testing.TB, destination mesh.Destination) func() {
	tb.Helper()
	specs := make([]policy.Spec, 200)
	for index := range specs {
		port := uint16(1000 + index)
		specs[index] = policy.Spec{
			Name: fmt.Sprintf("policy-%d", index),
			Match: &policy.MatchSpec{
				Protocols: []policy.Protocol{policy.ProtocolTCP}, DestinationPorts: []policy.PortRange{{First: port, Last: port}},
			},
			Cost: fmt.Sprintf("latency_ms + %d * latency_stddev_ms + 3 * jitter_ms + 50 * loss_percent", index),
		}
	}
	m := gatewaytest.NewMesh(tb, configtest.New(tb, 7, specs...))
	node, callCount := m.Nodes[5], 0
	decide := func() mesh.Reason {
		callCount++
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 7, 1}), uint16(1000+callCount*7%len(specs)))
		flowPolicy := node.Config().Policies.Classify(policy.Origin{}, policy.FiveTuple{
			Source: address, Destination: address, Protocol: policy.ProtocolTCP,
		}, 0)
		return node.Steering().PlaceFlow(m.Now, destination, flowPolicy, m.Now).Reason
	}
	decide()
	m.RunFor(mesh.MaxMeasurementAge)
	return func() {
		if reason := decide(); reason != mesh.ReasonWithinSLA {
			tb.Fatalf("reason %v, expected %v", reason, mesh.ReasonWithinSLA)
		}
	}
}

func TestPathDecisionDoesNotAllocate(t *testing.T) {
	if allocationCount := testing.AllocsPerRun(1000, newDecisionFunction(t, toService)); allocationCount != 0 {
		t.Errorf("%v allocations per decision, expected 0", allocationCount)
	}
}

func BenchmarkPathDecision(b *testing.B) {
	for name, destination := range map[string]mesh.Destination{"site": toTarget, "service": toService} {
		b.Run(name, func(b *testing.B) {
			decide := newDecisionFunction(b, destination)
			b.ReportAllocs()
			for b.Loop() {
				decide()
			}
		})
	}
}

func TestUnreachableSiteIsRefusedWithinTimeout(t *testing.T) {
	f := newFixture(t, func(options *gateway.Options) { options.TickInterval = 200 * time.Millisecond })
	failUplinks(f.target, mpls, isp, lte)
	f.RunFor(50 * time.Millisecond)
	requestTime := f.Now
	if reason := f.decisions[f.openFlow(toTarget, "voice")].Reason; reason != mesh.ReasonUnreachable ||
		f.Now.Sub(requestTime) > 4*time.Second {
		t.Errorf("reason %v after %v, expected %v within 4s", reason, f.Now.Sub(requestTime), mesh.ReasonUnreachable)
	}
}

func TestFlowIsNotRefusedWhileItWaitsForPreferredPath(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, mpls, isp, lte)
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("direct")})
	if err != nil {
		t.Fatal(err)
	}
	f.RunFor(1500 * time.Millisecond)
	failUplinks(f.target, mpls, lte)
	f.target.Impairments[isp] = addDelay(250 * time.Millisecond)
	f.RunFor(6 * time.Second)
	f.expectDecision(info.ID, isp, mesh.ReasonDefaultPath)
}

func TestFirstFlowIsPlacedOnSlowPath(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1150 * time.Millisecond} {
		f := newFixture(t)
		failUplinks(f.target, isp, lte)
		f.target.Impairments[mpls] = addDelay(delay)
		info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("direct")})
		if err != nil {
			t.Fatal(err)
		}
		f.RunFor(6 * time.Second)
		f.expectDecision(info.ID, mpls, mesh.ReasonDefaultPath)
	}
}
