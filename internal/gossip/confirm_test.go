package gossip

import (
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestOnlyReplicaConfirmsVersionAlone(t *testing.T) {
	const startTime mesh.Time = 1
	genesis := configtest.New(t, 7)
	for _, level := range []wire.Assurance{wire.AssuranceProvenReplica, wire.AssuranceQuorum} {
		for _, site := range []mesh.SiteID{1, 7} {
			g := &Gossip{options: Options{Site: 6, Random: rand.New(rand.NewPCG(1, 1))}, current: &certifiedVersion{config: genesis}}
			g.initConfirmation(startTime, false)
			g.HandleMessage(startTime, site, &wire.VersionReport{Version: 1, Nonce: g.confirmation.nonce, Assurance: level})
			if _, hasSource := g.getRequiredVersion(startTime.Add(quorumAnswerTimeout)); hasSource != genesis.IsReplica(site) {
				t.Errorf("assurance %d from site %d: confirmed is %t, expected %t", level, site, hasSource, !hasSource)
			}
		}
	}
}
