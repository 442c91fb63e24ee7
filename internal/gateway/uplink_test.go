package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The peers beyond the partition are overdue before the one within it can answer.
func TestPartitionLeavesUplinkUpThatReachesANearPeer(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
		f := newFixture(t)
		f.target.Impairments[mpls], f.target.Impairments[isp] = addDelay(60*time.Millisecond), addDelay(60*time.Millisecond)
		partitioned := f.Nodes[:3]
		for _, node := range partitioned {
			f.openFlow(mesh.Destination{Site: node.Site.ID}, "voice")
		}
		f.openSettledFlow(toTarget, "wired")
		f.RunFor(offset)
		for _, node := range partitioned {
			failUplinks(node, mpls, isp, lte)
		}
		f.RunFor(2 * time.Second)
		if wasUplinkMarkedDown(f.source, mpls) {
			t.Errorf("offset %v: the mpls uplink was declared down, although a peer answers on it", offset)
		}
	}
}

// With several peers dead, few packets are left to contradict a short spike.
func TestSpikeMarksNoUplinkDownWhilePeersAreDead(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
		f := newFixture(t)
		for _, node := range f.Nodes[:5] {
			f.openFlow(mesh.Destination{Site: node.Site.ID}, "wired")
		}
		f.openSettledFlow(toTarget, "voice")
		for _, node := range f.Nodes[1:3] {
			failUplinks(node, mpls, isp, lte)
		}
		f.RunFor(mesh.MaxMeasurementAge + offset)
		failUplinks(f.target, mpls)
		f.source.Impairments[mpls] = addDelay(80 * time.Millisecond)
		f.RunFor(time.Second)
		if wasUplinkMarkedDown(f.source, mpls) {
			t.Errorf("offset %v: the mpls uplink was declared down, although it only became slower", offset)
		}
	}
}

// A gateway that returns gets a report which its own round trip is about to refute.
func TestUplinkReportFromBeforeContactMovesNoFlow(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
		f := newFixture(t)
		f.openFlow(toTarget, "wired")
		f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{mpls: addDelay(15 * time.Millisecond)}
		f.RunFor(mesh.MinDwellTime)
		f.source.IsPaused = true
		failUplinks(f.source, mpls, isp, lte)
		failUplinks(f.target, mpls)
		f.waitUntil(5*time.Second, "the uplink to be down", func() bool { return wasUplinkMarkedDown(f.target, mpls) })
		for _, node := range f.Nodes[:5] {
			failUplinks(node, mpls) // Only source can refute the report.
		}
		failUplinks(f.target)
		f.RunFor(3*time.Second + offset)
		f.source.IsPaused = false
		failUplinks(f.source)
		f.RunFor(3 * time.Second)
		f.expectMoveCount(0)
	}
}

func TestPartitionLeavesUplinkUpThatReachesADistantPeer(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) { expectUplinkUpWithDistantPeer(t, delay) })
	}
}

func expectUplinkUpWithDistantPeer(t *testing.T, delay time.Duration) {
	for offset := time.Duration(0); offset < time.Second; offset += 350 * time.Millisecond {
		m := gatewaytest.NewMesh(t, configtest.New(t, 20))
		source, distant := m.Nodes[19], m.Nodes[18]
		distant.Impairments[mpls] = addDelay(delay)
		for _, node := range m.Nodes[:19] {
			request := flow.Request{Destination: mesh.Destination{Site: node.Site.ID}, Policy: source.Config().Policies.Default()}
			if _, err := source.Flows().Open(m.Now, request); err != nil {
				t.Fatal(err)
			}
		}
		m.RunFor(mesh.MaxMeasurementAge + offset)
		for _, node := range m.Nodes[:18] {
			failUplinks(node, mpls, isp, lte)
		}
		m.RunFor(3 * time.Second)
		if wasUplinkMarkedDown(source, mpls) {
			t.Errorf("offset %v: the mpls uplink was declared down, although a peer answers on it", offset)
		}
	}
}

// The only path that avoids the failed trunk is not the first to its peer.
func TestRemoteFailureLeavesUplinkUpWithOneWorkingTunnel(t *testing.T) {
	// Only the last uplinks of source and target share a carrier and a region.
	inventory := configtest.NewInventory(7)
	inventory.Carriers = append(inventory.Carriers, config.CarrierSpec{
		Name: "isp-b", Network: "internet", Transport: policy.TransportBroadband,
	})
	source, target := &inventory.Sites[5], &inventory.Sites[6]
	source.Region, source.Uplinks = target.Region, source.Uplinks[:lte]
	source.Uplinks[isp].Carrier, target.Uplinks[lte].Carrier, target.Uplinks[lte].Metered = "isp-b", "isp-b", false

	for name, testCase := range map[string]struct {
		failedUplink, workingUplink mesh.UplinkIndex // of target
		otherPeerDelay              time.Duration
	}{
		"trunk, with target nearest":         {isp, lte, 20 * time.Millisecond},
		"trunk, with other peers nearer":     {isp, lte, 0},
		"the fastest tunnel's remote uplink": {lte, isp, 20 * time.Millisecond},
	} {
		for offset := time.Duration(0); offset < time.Second; offset += 200 * time.Millisecond {
			f := newFixtureWithInventory(t, inventory)
			f.target.Impairments[testCase.workingUplink] = addDelay(10 * time.Millisecond)
			for _, node := range f.Nodes[:5] {
				node.Impairments[isp] = addDelay(testCase.otherPeerDelay)
				f.openFlow(mesh.Destination{Site: node.Site.ID}, "default")
			}
			f.openSettledFlow(toTarget, "default")
			f.RunFor(offset)
			for _, node := range f.Nodes[:5] {
				failUplinks(node, isp, lte)
			}
			failUplinks(f.target, testCase.failedUplink)
			f.RunFor(3 * time.Second)
			if wasUplinkMarkedDown(f.source, isp) {
				t.Errorf("%s, offset %v: the isp uplink was declared down, although a peer answers on it", name, offset)
			}
		}
	}
}

func wasUplinkMarkedDown(node *gatewaytest.Node, uplink mesh.UplinkIndex) bool {
	return slices.ContainsFunc(node.Events, func(event gateway.Event) bool {
		return event.Kind == gateway.EventUplinkDown && event.Uplink == uplink
	})
}

// The peer does not know of the flow yet, so the interval between its probes is no silence.
func TestInboundDelayStepAtPeerFailsNoPathOfNewFlow(t *testing.T) {
	broadband := policy.Spec{Name: "broadband", Transports: []policy.Transport{policy.TransportBroadband}}
	voice := policy.Spec{Name: "voice", Priority: new(1), Transports: []policy.Transport{policy.TransportPrivate}}
	genesis := configtest.New(t, 16, broadband, voice)
	for _, step := range []time.Duration{750 * time.Millisecond, 1050 * time.Millisecond} {
		for seed := range byte(8) {
			f := startFixture(t, genesis, func(options *gateway.Options) { options.Seed[1] = seed })
			f.RunFor(5 * time.Second)
			// The uplink check of target tests nearer peers than source.
			f.source.Impairments[mpls] = addDelay(10 * time.Millisecond)
			for _, node := range f.Nodes[7:] {
				request := flow.Request{Destination: mesh.Destination{Site: node.Site.ID}, Policy: genesis.Policies.Default()}
				if _, err := f.target.Flows().Open(f.Now, request); err != nil {
					t.Fatal(err)
				}
			}
			f.openSettledFlow(toTarget, "broadband")
			f.target.Impairments[mpls] = func(isOutbound bool) (time.Duration, bool) {
				if isOutbound {
					return 0, false
				}
				return step, false
			}
			f.expectDecision(f.openFlow(toTarget, "voice"), mpls, mesh.ReasonWithinSLA)
			f.RunFor(3 * time.Second)
			if slices.ContainsFunc(f.source.Events, func(event gateway.Event) bool { return event.Kind == gateway.EventPathFailed }) {
				t.Errorf("seed %d: a path was declared failed after a step of %v in its delay", seed, step)
			}
		}
	}
}
