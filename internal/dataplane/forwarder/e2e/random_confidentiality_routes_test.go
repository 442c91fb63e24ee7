package e2e

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
)

// learnedID takes the place of a site's ID in the addresses of the routes that the server announces.
const learnedID = 64

// TestNoCleartextOfTCPOrRoutesUnderRandomFaults adds TCP, learned routes and a cleartext route to the faults of TestNoCleartextUnderRandomFaults.
func TestNoCleartextOfTCPOrRoutesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const cleartextPrefix, cleartextHost = "10.9.0.0/24", "10.9.0.2"
	m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		inventory.Sites[serverSite-1].PermittedPrefixes = parsePrefixList("10.0.64.0/20 fd00:64::/32")
		inventory.Services = append(inventory.Services,
			config.ServiceSpec{Name: "migrating", Sites: []string{"site-3"}, Prefixes: parsePrefixList(cleartextPrefix)})
	}})
	m.server.settings["routes"] = "{import_table: 254}"
	m.server.settings["forwarder"] = "{enabled: true, cleartext_routes: [{prefix: " + cleartextPrefix + ", interface: mpls}]}"
	m.server.host.runScript("ip address add 10.0.64.2/32 dev lo; ip address add fd00:64::2/128 dev lo")
	m.underlay.runScript(`nft 'add table ip routes; add counter ip routes permitted; add counter ip routes forbidden
		add chain ip routes arrivals { type filter hook prerouting priority 0; }
		add rule ip routes arrivals ip daddr %[1]s iifname mpls3 counter name permitted drop
		add rule ip routes arrivals ip daddr %[1]s counter name forbidden drop'`, cleartextPrefix)
	hasPackets := func(counter string) bool {
		return !strings.Contains(m.underlay.runScript("nft list counter ip routes %s", counter), "packets 0 ")
	}
	const announce = "ip route replace 10.0.64.0/24 via 10.0.3.2; ip route replace fd00:64::/64 via fd00:3::2"
	m.server.gateway.runScript("%s; ip route add %s via 198.18.3.1", announce, cleartextPrefix)
	m.startDaemons()

	r := newFaultRun(m)
	learned := listHostAddresses(learnedID, 2)
	r.destinations, r.cleartextPrefix = append(slices.Clone(learned), netip.MustParseAddr(cleartextHost)), netip.MustParsePrefix(cleartextPrefix)
	r.startTCPSenders(append(listHostAddresses(serverSite, 2), learned...))
	waitUntil(t, "packets on the cleartext route", func() bool { return !m.client.host.tryPing(cleartextHost) && hasPackets("permitted") })
	faults := append(r.listFaults(),
		func(*testSite) {
			r.changeHost(m.server, "ip route delete 10.0.64.0/24; ip route delete fd00:64::/64", announce)
		},
		func(*testSite) {
			r.changeHost(m.server, "ip route replace 10.0.64.0/24 via 198.18.3.1; ip route replace fd00:64::/64 via 2001:db8:18:3::1", announce)
		},
		func(*testSite) { r.startEdit("site set site-3 --unset permitted_prefixes") },
		func(*testSite) { r.startEdit("site set site-3 permitted_prefixes=10.0.64.0/20,fd00:64::/32") },
		func(*testSite) {
			r.changeHost(m.server, "ip route replace "+cleartextPrefix+" via 198.19.3.1", "ip route replace "+cleartextPrefix+" via 198.18.3.1")
		})
	r.runFaults(faults, len(faults))
	if hasPackets("forbidden") {
		t.Error("packets for the cleartext route left by another interface")
	}
}

// startTCPSenders sends markers from the client's host and gateway to servers: in established connections, which
// retransmit, and in single segments with each of the flags that the guard tells apart.
func (r *faultRun) startTCPSenders(servers []netip.Addr) {
	r.server.host.serveName(markedPort, "server")
	var rounds []func()
	for number, source := range map[int]*namespace{1: r.client.gateway, 2: r.client.host} {
		for _, server := range servers {
			marker := fmt.Append(nil, secretMarker, "TCP from address ", number, " to ", server, markerEnd)
			var connection net.Conn
			waitUntil(r.tb, fmt.Sprint("a connection to ", server), func() bool {
				_, connection = source.fetchName(server.String(), markedPort, 0)
				return connection != nil
			})
			sourceAddress, network := listHostAddresses(clientSite, number)[0], "ip4:tcp"
			if server.Is6() {
				sourceAddress, network = listHostAddresses(clientSite, number)[1], "ip6:tcp"
			}
			var raw *net.IPConn
			source.runInside(func() (err error) {
				raw, err = net.ListenIP(network, &net.IPAddr{IP: sourceAddress.AsSlice()})
				return err
			})
			r.tb.Cleanup(func() { _ = raw.Close() })
			rounds = append(rounds, func() { // An error is the expected result for a packet that the guard discards.
				deadline := time.Now().Add(10 * time.Millisecond)
				_, _ = connection.SetWriteDeadline(deadline), raw.SetWriteDeadline(deadline)
				_, _ = connection.Write(marker)
				for _, flags := range []byte{byte(ippacket.FlagSYN), byte(ippacket.FlagACK)} {
					_, _ = raw.WriteToIP(append(newTCPHeader(flags), marker...), &net.IPAddr{IP: server.AsSlice()})
				}
			})
		}
	}
	var workers sync.WaitGroup
	workers.Go(func() {
		for r.tb.Context().Err() == nil {
			time.Sleep(*cleartextInterval)
			r.sendMutex.Lock()
			for _, sendRound := range rounds {
				sendRound()
			}
			r.sendMutex.Unlock()
		}
	})
	r.tb.Cleanup(workers.Wait)
}

// newTCPHeader returns a header from and to the port of BGP, for which the guard has an exemption. No router checks its checksum.
func newTCPHeader(flags byte) []byte {
	const bgpPort, headerSize = 179, 20
	header := make([]byte, headerSize)
	binary.BigEndian.PutUint32(header, bgpPort<<16|bgpPort)
	header[12], header[13] = headerSize/4<<4, flags
	return header
}
