package gateway_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Audit seed 4: three peers beyond a partition were overdue before the fourth could answer.
func TestPartitionGivesNoVerdictOnUplinkThatReachesANearPeer(t *testing.T) {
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
		if hasUplinkVerdict(f.source, mpls) {
			t.Errorf("offset %v: the mpls uplink was declared down, although a peer answers on it", offset)
		}
	}
}

// Audit seeds 17, 18 and 20: with several peers dead, few packets were left to contradict a short spike.
func TestSpikeGivesNoUplinkVerdictWhilePeersAreDead(t *testing.T) {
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
		if hasUplinkVerdict(f.source, mpls) {
			t.Errorf("offset %v: the mpls uplink was declared down, although it only became slower", offset)
		}
	}
}

func hasUplinkVerdict(node *gatewaytest.Node, uplink mesh.UplinkIndex) bool {
	return slices.ContainsFunc(node.Events, func(event gateway.Event) bool { return event.Kind == gateway.EventUplinkDown && event.Uplink == uplink })
}
