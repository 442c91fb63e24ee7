package e2e

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
)

// The other member does not run. TestPromisesUnderCombinedFaults shows that peers follow the state.
func TestMemberThatLosesTheLANOfASegmentYieldsToTheOthers(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, func(inventory *config.InventorySpec) {
		uplink := inventory.Sites[clientSite-1].Uplinks[0]
		uplink.Endpoint = netip.MustParseAddrPort("198.18.7.2:7470")
		inventory.Sites = append(inventory.Sites,
			config.SiteSpec{Name: "site-7", GatewayOf: "site-6", PublicKey: configtest.SiteKey(7).Public(), Uplinks: []config.UplinkSpec{uplink}})
	})
	m.startDaemons()
	for _, step := range [][2]string{{"down", "unhealthy"}, {"up", "available"}} {
		logSize := len(m.client.daemon.readOutput())
		m.findHost("cards", clientSite).runScript("ip link set dev lan %s", step[0])
		waitUntil(t, "the state "+step[1], func() bool {
			return strings.Contains(m.client.daemon.readOutput()[logSize:], fmt.Sprintf(`service="" state=%s`, step[1]))
		})
	}
}
