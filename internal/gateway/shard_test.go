package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// In these tests the source, the target and each of the two relays belong to different shards of each other.

func TestShardsRelayForEachOther(t *testing.T) {
	f := newFixture(t, gatewaytest.WithShardThreads)
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, isp, lte)
	failUplinks(f.target, mpls, isp) // The remaining uplink is behind a NAT.
	f.waitUntil(3*time.Second, "a move to a relay", func() bool { return f.decisions[id].Path.IsRelayed() })
}

func TestShardsAnswerWithoutTheCoreUntilItHangs(t *testing.T) {
	f := newFixture(t, gatewaytest.WithShardThreads)
	f.openSettledFlow(toTarget, "voice")
	isReachable := func() bool { return f.source.Prober().FindPeer(toTarget.Site).IsReachable() }
	f.target.IsCoreHung, f.source.Events = true, nil
	f.RunFor(800 * time.Millisecond)
	if len(f.source.Events) > 0 {
		t.Errorf("events %+v while the target's core was busy, expected none", f.source.Events)
	}
	f.waitUntil(5*time.Second, "the target to be unreachable", func() bool { return !isReachable() })
	f.target.IsCoreHung = false
	f.waitUntil(2*time.Second, "the target to be reachable", isReachable)
}

func TestShardedOwnerRestoresBindingsOfRestartedPeer(t *testing.T) {
	f := newFixture(t, gatewaytest.WithShardThreads)
	f.openSettledFlow(toTarget, "voice")
	isBound := false
	f.target.OnFlowEvent = func(event flow.Event) { isBound = isBound || event.Kind == flow.EventBound }
	f.target.Restart(t)
	f.waitUntil(time.Second, "the binding", func() bool { return isBound })
}
