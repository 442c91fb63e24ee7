package gossip

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestOnlyReplicaReportWithCurrentNonceIsQuorumRead(t *testing.T) {
	genesis := configtest.New(t, 7)
	for name, testCase := range map[string]struct {
		site            mesh.SiteID
		nonceOffset     uint64
		expectedVersion uint64
	}{
		"replica":                     {site: 1, expectedVersion: 1},
		"branch":                      {site: 7},
		"nonce of an earlier process": {site: 1, nonceOffset: 2},
	} {
		options := Options{Site: 6, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler)}
		g := &Gossip{options: options, current: &certifiedVersion{config: genesis}}
		g.initConfirmation(1, "empty", false)
		g.HandleMessage(1, testCase.site, &wire.VersionReport{Version: 1, Nonce: g.confirmation.nonce + testCase.nonceOffset})
		if g.confirmation.quorumVersion != testCase.expectedVersion {
			t.Errorf("%s: quorum version %d, expected %d", name, g.confirmation.quorumVersion, testCase.expectedVersion)
		}
	}
}
