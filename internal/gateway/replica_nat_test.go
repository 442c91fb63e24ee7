package gateway_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/replication"
)

func TestReplicasBehindNATWithWorkingEndpointsCanBeEdited(t *testing.T) {
	behindNAT, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) {
		site.Uplinks = site.Uplinks[:isp]
		site.Uplinks[mpls].NAT = site.Name <= "site-5"
	}), nil)
	if err != nil {
		t.Fatal(err)
	}
	// The network is that of an inventory without NAT, so it forwards every endpoint.
	f := newReplicaFixture(t, func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] },
		func(options *gateway.Options) { options.Genesis = behindNAT })
	for _, operations := range []string{"update site site-7 relay=true", "update site site-1 uplinks.mpls.nat=false"} {
		f.expectEdit(operations, replication.OutcomeAcknowledged, "")
	}
	f.expectQuorumAfterRestart()
}
