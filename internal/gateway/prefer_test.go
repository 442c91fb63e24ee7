package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestFlowTakesPreferredTransportAndStillFailsOver(t *testing.T) {
	for uplink, transport := range map[mesh.UplinkIndex]policy.Transport{isp: policy.TransportBroadband, lte: policy.TransportCellular} {
		f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "backup", Prefer: []policy.Transport{transport}})
		f.source.Impairments[uplink] = addDelay(20 * time.Millisecond)
		id := f.openSettledFlow(toTarget, "backup")
		f.expectDecision(id, uplink, mesh.ReasonDefaultPath)
		f.expectDecision(f.openFlow(toTarget, "backup"), uplink, mesh.ReasonWithinSLA)
		failUplinks(f.source, uplink)
		f.expectFailover(id)
		f.RunFor(15 * time.Second)
		failUplinks(f.source)
		f.waitUntil(time.Minute, "the return", func() bool { return f.decisions[id].Path.Local == uplink })
	}
}

func TestPreferredTransportAtOneEndJustifiesNoOtherMeteredUplink(t *testing.T) {
	for transport, expected := range map[policy.Transport]mesh.UplinkIndex{policy.TransportBroadband: mpls, policy.TransportCellular: lte} {
		f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "backup", Prefer: []policy.Transport{transport}})
		failUplinks(f.source, isp)
		failUplinks(f.target, lte)
		f.RunFor(5 * time.Second)
		id := f.openFlow(toTarget, "backup")
		f.RunFor(time.Minute)
		for _, id := range []flow.ID{id, f.openFlow(toTarget, "backup")} {
			if path := f.decisions[id].Path; path.Local != expected || path.IsRelayed() {
				t.Errorf("prefer=%v: path %+v, expected a tunnel from uplink %d", transport, path, expected)
			}
		}
	}
}

func TestPreferredTransportOnOneLegJustifiesNoRelay(t *testing.T) {
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "backup", Prefer: []policy.Transport{policy.TransportPrivate}})
	failUplinks(f.source, mpls)
	f.RunFor(5 * time.Second)
	id := f.openFlow(toTarget, "backup")
	f.RunFor(time.Minute)
	if path := f.decisions[id].Path; path.Local != isp || path.IsRelayed() {
		t.Errorf("path %+v, expected a tunnel from isp", path)
	}
}
