package gateway_test

import (
	"testing"
	"time"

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

func TestOneUplinkOfNeededReplicaChangesWhileItsOtherIsProven(t *testing.T) {
	f := newReplicaFixture(t, func(*config.SiteSpec) {}, func(*gateway.Options) {})
	f.Nodes[3].IsPaused, f.Nodes[4].IsPaused = true, true
	f.RunFor(3 * time.Second)
	f.expectEdit("update site site-3 uplinks.isp.endpoint=127.2.0.3:1", replication.OutcomeAcknowledged, "")
	f.RunFor(3 * time.Second)
	for _, changes := range []string{
		"uplinks.mpls.endpoint=127.1.0.3:1 uplinks.isp.endpoint=127.2.0.3:2",
		"uplinks.isp.endpoint=" + f.Nodes[2].Site.Uplinks[mpls].Endpoint.String(),
		"uplinks.new.carrier=isp uplinks.new.capacity=1Gbit uplinks.new.endpoint=127.9.0.3:1",
	} {
		f.expectEdit("update site site-3 "+changes, replication.OutcomeRefused, "would leave 2")
	}
	f.expectQuorumAfterRestart()
}
