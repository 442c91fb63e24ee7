package e2e

import (
	"net"
	"os"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// sendQueries sends one datagram to the DNS port of each address.
func (n *namespace) sendQueries(addresses ...string) {
	n.runInside(func() error {
		socket, err := net.ListenUDP("udp", nil)
		if err != nil {
			return err
		}
		for _, address := range addresses {
			_, _ = socket.WriteToUDP([]byte("query"), &net.UDPAddr{IP: net.ParseIP(address), Port: 53}) // fails if the guard drops it
		}
		return socket.Close()
	})
}

func TestForeignRuleLeaksNoHostPacketToASharedPrefix(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// The hub's summaries cover these addresses of a carrier.
	m.underlay.runScript(`ip address add 10.222.0.1/30 dev isp6; ip address add fd00:222::1/64 dev isp6
		ip address add 10.223.0.1/32 dev lo; ip address add fd00:223::1/128 dev lo`)
	// The host routes lead to the carrier's resolvers, as those of a DHCP client do.
	m.client.gateway.runScript(`ip address add 10.222.0.2/30 dev isp; ip address add fd00:222::2/64 dev isp
		ip route add 10.223.0.1 via 10.222.0.1 proto dhcp; ip route add fd00:223::1 via fd00:222::1`)
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.0.0/8,fd00::/16 --allow all")
	m.waitForStatus(m.client, "version 2")
	// The pass for an edit does not read the host, so it can precede the pass for the new routes.
	m.waitUntilGuardHas(m.client, "10.223.0.1")
	m.waitUntilGuardHas(m.client, "fd00:223::1")
	_ = m.client.daemon.stopWithSignal(os.Kill)
	// The rules must mean the same after an administrator has saved and loaded them.
	m.client.gateway.runScript(`saved=$(nft list ruleset); printf 'flush ruleset\n%%s\n' "$saved" | nft --file -`)
	var violation error
	m.client.gateway.runInside(func() error {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.ParseIP("10.222.0.2")})
		if err != nil {
			return err
		}
		_, violation = socket.WriteToUDP([]byte("query"), &net.UDPAddr{IP: net.ParseIP("10.223.0.2"), Port: 53})
		return socket.Close()
	})
	knownbug.ExpectFailure(t, 216, violation) // A carrier's resolver without a host route should get the query of a bound socket.
	m.countCleartext()
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	stopStreams := m.client.gateway.startStreams("10.0.1.2", "fd00:1::2")
	m.client.gateway.sendQueries("10.0.1.2", "fd00:1::2")
	m.client.gateway.tryScript(`for host in 10.0.1.2:53 10.0.1.2:80 '[fd00:1::2]:53' '[fd00:1::2]:80'; do
			curl --noproxy '*' --max-time 0.1 "http://$host/" || true; done
		ping -n -c 1 -W 0.1 10.0.1.2 || ping -n -c 1 -W 0.1 fd00:1::2`)
	m.checkNoCleartext("with the rules")
	stopStreams()

	m.underlay.runScript(`ping -n -c 1 -W 30 -I 10.223.0.1 10.222.0.2; ping -n -c 1 -W 30 -I fd00:223::1 fd00:222::2
		nft 'add chain inet faults dns { type filter hook input priority 0; }
			add rule inet faults dns ip daddr 10.223.0.1 udp dport 53 counter; add rule inet faults dns ip6 daddr fd00:223::1 udp dport 53 counter'`)
	m.client.gateway.sendQueries("10.223.0.1", "fd00:223::1")
	waitUntil(t, "DNS queries at the carrier", func() bool {
		return !strings.Contains(m.underlay.runScript("nft list chain inet faults dns"), "packets 0")
	})
	var listener net.Listener
	m.client.gateway.runInside(func() (err error) { listener, err = net.Listen("tcp4", ":22"); return err })
	defer listener.Close()
	m.underlay.runInside(func() error {
		connection, err := net.DialTCP("tcp4", &net.TCPAddr{IP: net.ParseIP("10.223.0.1")}, &net.TCPAddr{IP: net.ParseIP("10.222.0.2"), Port: 22})
		if err == nil {
			connection.Close()
		}
		return err
	})
}
