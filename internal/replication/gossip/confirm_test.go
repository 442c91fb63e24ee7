package gossip

import (
	"math/rand/v2"
	"testing"
	"time"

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

func TestRandomQueriesBackOffOnceProvisional(t *testing.T) {
	const startTime mesh.Time = 1
	g := &Gossip{options: Options{Random: rand.New(rand.NewPCG(1, 1))}}
	g.initConfirmation(startTime, false)
	now := startTime
	for _, phase := range []struct {
		state              State
		duration           time.Duration
		minCount, maxCount int
	}{
		{StateCatchingUp, randomQueryDelay, 0, 0},
		{StateCatchingUp, provisionalTimeout - randomQueryDelay, 4, 4},
		{StateProvisional, time.Minute, 3, 4},
		{StateProvisional, 10 * time.Minute, 6, 20},
	} {
		g.confirmation.state = phase.state
		queryCount := 0
		for endTime := now.Add(phase.duration); now < endTime; now = now.Add(queryInterval) {
			if g.tryRandomQuery(now) {
				queryCount++
			}
		}
		if queryCount < phase.minCount || queryCount > phase.maxCount {
			t.Errorf("%d queries in %v while %v, expected %d to %d", queryCount, phase.duration, phase.state, phase.minCount, phase.maxCount)
		}
	}
}
