package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// checkDirectionChange opens a flow on a line that fails inbound, then both ways for overlap, and then outbound.
// The target holds the echo of a probe from before the outbound fault, and delivers it after the inbound one.
func checkDirectionChange(t *testing.T, overlap time.Duration) error {
	t.Helper()
	for offset := time.Duration(0); offset < time.Second; offset += 130 * time.Millisecond {
		f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "private", Transports: []policy.Transport{policy.TransportPrivate}})
		f.source.Impairments[mpls] = addDelay(100 * time.Millisecond)
		f.openSettledFlow(toTarget, "default")
		dropsInbound, dropsOutbound := true, false
		f.source.Impairments[mpls] = func(isOutbound bool) (time.Duration, bool) {
			return 100 * time.Millisecond, isOutbound && dropsOutbound || !isOutbound && dropsInbound
		}
		f.RunFor(4*time.Second + offset)
		info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("private")})
		if err != nil {
			t.Fatal(err)
		}
		f.RunFor(time.Second)
		dropsOutbound = true
		f.RunFor(overlap)
		dropsInbound = false
		f.RunFor(4 * time.Second)
		if decision := f.decisions[info.ID]; decision.Reason != mesh.ReasonUnreachable {
			return fmt.Errorf("offset %v: decision %+v, expected unreachable", offset, decision)
		}
	}
	return nil
}

func TestNoFlowStartsOnALineWhoseFailureChangesDirection(t *testing.T) {
	t.Parallel()
	for _, overlap := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		if err := checkDirectionChange(t, overlap); err != nil {
			t.Errorf("overlap %v: %v", overlap, err)
		}
	}
}

func TestWaitingFlowStartsSoonAfterAnInboundFailureEnds(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < time.Second; offset += 250 * time.Millisecond {
		f := newFixture(t)
		f.openSettledFlow(toTarget, "default")
		for _, uplink := range []mesh.UplinkIndex{mpls, isp, lte} {
			f.source.Impairments[uplink] = func(isOutbound bool) (time.Duration, bool) { return 0, !isOutbound }
		}
		f.RunFor(4*time.Second + offset)
		id := f.requestFlow(toTarget, 0)
		f.RunFor(time.Second)
		f.source.Impairments[mpls] = nil
		f.waitUntil(time.Second, "a path", func() bool { return f.decisions[id].Path.Site != 0 })
	}
}
