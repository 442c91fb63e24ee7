package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
)

// The source has only its metered uplink, on which nothing but the search tests the tunnel to a relay that is no home relay.
func TestLongSearchKeepsAskingARelayBehindAMeteredTunnel(t *testing.T) {
	inventory := configtest.NewInventory(12)
	for index := range inventory.Sites {
		inventory.Sites[index].Relay = index < 2 || index > 6
	}
	for outageDuration := 6 * time.Second; outageDuration < 13*time.Second; outageDuration += 2 * time.Second {
		f := newFixtureWithInventory(t, inventory)
		failUplinks(f.source, mpls, isp)
		id := f.openFlow(toTarget, "default")
		f.target.IsCutOffFrom = map[*gatewaytest.Node]bool{}
		var lastRelay *gatewaytest.Node
		for _, node := range f.Nodes {
			f.target.IsCutOffFrom[node] = true
			if node.Site.Relay && !f.isHomeRelay(node.Site) {
				lastRelay = node
			}
		}
		f.RunFor(outageDuration)
		delete(f.target.IsCutOffFrom, lastRelay)
		f.expectFailover(id)
	}
}
