package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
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
