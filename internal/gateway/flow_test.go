package gateway_test

import (
	"fmt"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func openFlowTo(tb testing.TB, now mesh.Time, owner, remote *gatewaytest.Node, policyName string, tuple policy.FiveTuple) {
	request := flow.Request{
		Destination: mesh.Destination{Site: remote.Site.ID}, Policy: owner.Config().Policies.ByName(policyName), Tuple: tuple,
	}
	if _, err := owner.Flows().Open(now, request); err != nil {
		tb.Fatalf("open a flow from %s to %s: %v", owner.Site.Name, remote.Site.Name, err)
	}
}

func TestBothDirectionsShareOnePathUnderVersionSkew(t *testing.T) {
	const privateUplink, broadbandUplink = 0, 1
	genesis := configtest.New(t, 7, policy.Spec{Name: "voice", Transports: []policy.Transport{policy.TransportPrivate}})
	network := gatewaytest.NewMesh(t, genesis)
	oldNode, newNode := network.Nodes[5], network.Nodes[6]
	network.RunFor(10 * time.Second)
	oldNode.IsDiskStalled = true // A version applies only once it is on disk.
	edit := configtest.SignEdit(t, genesis, "skew",
		configtest.NewOperation(t, config.ActionUpdate, config.KindPolicy, "voice", "transports=[broadband]"))
	newNode.ConfigPlane().SubmitEdit(network.Now, edit, func(mesh.Time, replication.EditResult) {})
	network.RunFor(mesh.MinDwellTime)
	if oldVersion, newVersion := oldNode.Config().Version, newNode.Config().Version; oldVersion != 1 || newVersion != 2 {
		t.Fatalf("the gateways run versions %d and %d, expected 1 and 2", oldVersion, newVersion)
	}

	for port, testCase := range []struct {
		name            string
		first, second   *gatewaytest.Node
		replyDelay      time.Duration
		expectedVersion uint64
		expectedUplink  mesh.UplinkIndex
	}{
		{"old version opens", oldNode, newNode, time.Second, 1, privateUplink},
		{"new version opens", newNode, oldNode, time.Second, 2, broadbandUplink},
		{"both open at once", newNode, oldNode, 0, 1, privateUplink},
	} {
		first, second := testCase.first, testCase.second
		tuple := policy.FiveTuple{
			Source:      netip.AddrPortFrom(first.Site.Prefixes[0].Addr(), uint16(port)),
			Destination: netip.AddrPortFrom(second.Site.Prefixes[0].Addr(), uint16(port)),
		}
		openFlowTo(t, network.Now, first, second, "voice", tuple)
		network.RunFor(testCase.replyDelay)
		openFlowTo(t, network.Now, second, first, "voice", tuple.Reverse())
		network.RunFor(time.Second)

		forward, reverse := first.Flows().FindByTuple(tuple).Info().Decision, second.Flows().FindByTuple(tuple.Reverse()).Info().Decision
		if reverse.Path != forward.Path.Reverse(first.Site.ID) || reverse.Version != forward.Version {
			t.Errorf("%s: the directions follow %+v and %+v, expected one decision", testCase.name, forward, reverse)
		}
		if forward.Version != testCase.expectedVersion || forward.Path.Local != testCase.expectedUplink {
			t.Errorf("%s: decision %+v, expected version %d and uplink %d",
				testCase.name, forward, testCase.expectedVersion, testCase.expectedUplink)
		}
	}
}

func TestOwnerThatRestartsWhileUnreachableRecoversItsFlow(t *testing.T) {
	genesis := configtest.New(t, 7)
	network := gatewaytest.NewMesh(t, genesis)
	owner := network.Nodes[5]
	network.RunFor(10 * time.Second)
	openFlowTo(t, network.Now, owner, network.Nodes[6], policy.DefaultName, policy.FiveTuple{})
	network.RunFor(3 * time.Second)
	owner.IsUplinkFailed = [mesh.MaxUplinks]bool{true, true, true}
	owner.Restart(t)
	network.RunFor(time.Minute)
	owner.IsUplinkFailed = [mesh.MaxUplinks]bool{}
	network.RunFor(10 * time.Second)
	if count := owner.Flows().OwnedCount(); count != 1 {
		t.Errorf("the owner has %d flows, expected 1", count)
	}
}

// BenchmarkHubLosesUplink fails the uplink that carries the flows of a hub with 3,000 peers, a quarter of them critical. It reports the
// hub's processing time from the first move to the last: of a group, which is all that the forwarder needs, and of the Flow API's events.
func BenchmarkHubLosesUplink(b *testing.B) {
	for _, flowCount := range []int{12_000, 1_000_000} {
		b.Run(fmt.Sprint(flowCount, " flows"), func(b *testing.B) { benchmarkUplinkFailure(b, flowCount) })
	}
}

func benchmarkUplinkFailure(b *testing.B, flowCount int) {
	const peerCount = 3000
	for b.Loop() {
		network := gatewaytest.NewMesh(b, configtest.New(b, 1+peerCount, policy.Spec{Name: "voice", Priority: new(1)}))
		hub := network.Nodes[0]
		hub.SetUplinkDrained(network.Now, 1, true)
		network.RunFor(5 * time.Second)
		for index := range flowCount {
			policyName := [...]string{"voice", "default", "default", "default"}[(index+index/peerCount)%4]
			openFlowTo(b, network.Now, hub, network.Nodes[1+index%peerCount], policyName, policy.FiveTuple{})
			if index == peerCount {
				network.RunFor(5 * time.Second)
			}
		}
		network.RunFor(3 * time.Second)
		hub.SetUplinkDrained(network.Now, 1, false)
		if count := hub.Flows().UplinkFlowCount(0); count < flowCount*99/100 {
			b.Fatalf("uplink 0 carries %d flows, expected at least 99%% of %d", count, flowCount)
		}
		measureUplinkFailure(b, network, hub)
	}
}

func measureUplinkFailure(b *testing.B, network *gatewaytest.Mesh, hub *gatewaytest.Node) {
	var elapsedTime, groupTime, criticalTime, totalTime, longestWakeup time.Duration
	var hasMoved, hasMovedCritical bool
	hub.OnFlowEvent = func(event flow.Event) {
		hasMoved, hasMovedCritical = true, hasMovedCritical || event.Policy != policy.DefaultID
	}
	hub.OnWakeup = func(wakeupTime time.Duration) {
		if hasMoved || elapsedTime > 0 {
			elapsedTime += wakeupTime
		}
		if hasMoved {
			totalTime = elapsedTime
		}
		if groupTime == 0 && hub.Flows().UplinkFlowCount(0) == 0 {
			groupTime = elapsedTime
		}
		if hasMovedCritical {
			criticalTime = elapsedTime
		}
		longestWakeup, hasMoved, hasMovedCritical = max(longestWakeup, wakeupTime), false, false
	}
	runtime.GC()
	hub.IsUplinkFailed[0] = true
	network.RunFor(3 * time.Second)
	for _, node := range network.Nodes {
		if count := node.Flows().UplinkFlowCount(0); count > 0 {
			b.Fatalf("%s has %d flows on the failed uplink, expected 0", node.Site.Name, count)
		}
	}
	b.ReportMetric(groupTime.Seconds()*1000, "groups-ms")
	b.ReportMetric(criticalTime.Seconds()*1000, "critical-ms")
	b.ReportMetric(totalTime.Seconds()*1000, "all-ms")
	b.ReportMetric(longestWakeup.Seconds()*1000, "max-wakeup-ms")
}
