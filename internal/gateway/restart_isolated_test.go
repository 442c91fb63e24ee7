package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestOpenAtARestartedIsolatedOwnerEndsInTime(t *testing.T) {
	for name, restart := range restartByName {
		t.Run(name, func(t *testing.T) { testOpenAtAnIsolatedOwner(t, restart) })
	}
}

func testOpenAtAnIsolatedOwner(t *testing.T, restart func(*gatewaytest.Node, testing.TB)) {
	const maxOpenDuration = 4350 * time.Millisecond
	for address, destination := range map[string]mesh.Destination{"172.16.0.2:80": toService, fmt.Sprintf("10.0.%d.2:80", toTarget.Site): toTarget} {
		// A site that has answered before the isolation has a wait of its own.
		for connectedDuration, isolatedDuration := range map[time.Duration]time.Duration{0: 7 * time.Second, 2 * time.Second: 6300 * time.Millisecond} {
			t.Run(fmt.Sprint(address, "/", connectedDuration), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t)
				tuple := newSourceTuple(address)
				if connectedDuration == 0 {
					f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
					f.RunFor(time.Second)
					failUplinks(f.source, mpls, isp, lte)
				}
				restart(f.source, t)
				f.RunFor(connectedDuration)
				failUplinks(f.source, mpls, isp, lte)
				f.RunFor(isolatedDuration)
				request := flow.Request{Destination: destination, Policy: f.source.Config().Policies.Default(), Tuple: tuple}
				info, err := f.source.Flows().Open(f.Now, request)
				if err != nil {
					t.Fatal(err)
				}
				startTime := f.Now
				f.waitUntil(10*time.Second, "the decision", func() bool { return f.source.Flows().PendingCount() == 0 })
				duration, reason := f.Now.Sub(startTime), f.decisions[info.ID].Reason
				isKept := info.Decision.Path.Site != 0 && connectedDuration == 0 // The flow has outlasted a crash.
				if duration > maxOpenDuration || reason != mesh.ReasonDefaultPath && !isKept {
					t.Errorf("the open ended as %v after %v, expected the default path within %v", reason, duration, maxOpenDuration)
				}
			})
		}
	}
}
