package e2e

import (
	"fmt"
	"net/netip"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// Without an input filter, conntrack records a packet that arrives before the NAT's own mapping, and masquerade then changes the port.
func TestHolePunchingPassesTwoKernelNATsWithoutInputFilter(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		client := &inventory.Sites[clientSite-1]
		client.Uplinks = client.Uplinks[1:]
		client.Uplinks[0].NAT, client.Uplinks[0].Endpoint = true, netip.AddrPort{}
	}})
	for _, site := range []*testSite{m.client, m.sites[internetOnlySite]} {
		site.natRouters["isp"].runScript("nft flush chain ip router input")
	}
	m.startDaemons()
	m.waitForPing(m.client.host, fmt.Sprintf("10.0.%d.2", internetOnlySite))
	isDirectPathAlive := regexp.MustCompile(`(?m)^\S*isp *> *site-4:isp +alive`).MatchString
	waitUntil(t, "a live direct path between the two NATs", func() bool { return isDirectPathAlive(m.runCommand(m.client, "paths site-4")) })
}
