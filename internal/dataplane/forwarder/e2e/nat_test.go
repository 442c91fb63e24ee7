package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"testing"
	"time"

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

func TestUplinkBehindNATLeavesABlockedSourcePort(t *testing.T) {
	t.Parallel()
	const maxOutage = 30 * time.Second
	for name, isMetered := range map[string]bool{"broadband": false, "metered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
				inventory.Sites[internetOnlySite-1].Uplinks[0].Metered = isMetered
				// The guard must exempt the tunnels from this prefix on any port.
				inventory.Sites[0].Prefixes = append(inventory.Sites[0].Prefixes, netip.MustParsePrefix("198.18.0.0/15"))
				inventory.AddressSpace = append(inventory.AddressSpace, netip.MustParsePrefix("198.18.0.0/15"))
			}})
			m.startDaemons()
			site := m.sites[internetOnlySite]
			m.waitForPing(site.host, serverIPv4)
			checkOutage := func(situation string) {
				startTime := time.Now()
				m.waitForPing(site.host, serverIPv4)
				m.waitForPing(m.client.host, site.getHostAddress())
				t.Logf("%s: outage %v", situation, time.Since(startTime).Round(time.Second))
				if time.Since(startTime) > maxOutage {
					t.Errorf("%s: expected an outage of at most %v", situation, maxOutage)
				}
			}
			m.underlay.runScript("nft 'add rule inet faults transit iifname isp%d udp sport 7470 drop'", internetOnlySite)
			checkOutage("while running")
			_ = site.daemon.stopWithSignal(os.Kill)
			m.startDaemon(site)
			checkOutage("after a restart")
		})
	}
}
