package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const dnsPort = 53

// buildAnswer gives each name an alias in a content delivery network, with the address of the queried type among addresses.
func buildAnswer(query []byte, addresses []string) []byte {
	var message dnsmessage.Message
	if message.Unpack(query) != nil || len(message.Questions) != 1 {
		return nil
	}
	question, alias := message.Questions[0], dnsmessage.MustNewName("edge.cdn.example.")
	var address dnsmessage.ResourceBody = &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(addresses[1]).As16()}
	if question.Type == dnsmessage.TypeA {
		address = &dnsmessage.AResource{A: netip.MustParseAddr(addresses[0]).As4()}
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	message.Answers = []dnsmessage.Resource{
		{Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: 60}, Body: &dnsmessage.CNAMEResource{CNAME: alias}},
		{Header: dnsmessage.ResourceHeader{Name: alias, Class: question.Class, TTL: 60}, Body: address},
	}
	answer, _ := message.Pack()
	return answer
}

// serveDNS answers every query to address, over UDP and TCP, with addresses.
func (n *namespace) serveDNS(address string, addresses []string) {
	socket := n.listenUDPAt(&net.UDPAddr{IP: net.ParseIP(address), Port: dnsPort})
	go func() {
		for buffer := make([]byte, 1500); ; {
			size, client, err := socket.ReadFromUDP(buffer)
			if err != nil {
				return
			}
			_, _ = socket.WriteToUDP(buildAnswer(buffer[:size], addresses), client)
		}
	}()
	var listener net.Listener
	n.runInside(func() (err error) {
		listener, err = net.Listen("tcp", net.JoinHostPort(address, fmt.Sprint(dnsPort)))
		return err
	})
	n.tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			buffer := make([]byte, 1500)
			size, _ := io.ReadAtLeast(connection, buffer, 3)
			answer := buildAnswer(buffer[2:max(size, 2)], addresses)
			_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
			_ = connection.Close()
		}
	}()
}

// resolveName asks only resolver, with Go's own client, which sends the queries for both IP versions at once.
func (n *namespace) resolveName(network, resolver, name string) {
	n.tb.Helper()
	client := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (connection net.Conn, err error) {
		n.runInside(func() error {
			connection, err = net.DialTimeout(network, net.JoinHostPort(resolver, fmt.Sprint(dnsPort)), time.Second)
			return nil
		})
		return connection, err
	}}
	waitUntil(n.tb, fmt.Sprintf("the addresses of %s from %s", name, resolver), func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		addresses, _ := client.LookupHost(ctx, name+".")
		return len(addresses) == 2
	})
}

// expectFirstConnection allows no second attempt, and no retransmission of the first packet. expected is "" for no answer.
func (h segmentHost) expectFirstConnection(addresses []string, expected ...string) {
	h.tb.Helper()
	for family, address := range addresses {
		if line, _ := h.fetchName(address, privatePort, 0); line != expected[min(family, len(expected)-1)] {
			h.tb.Errorf("%v reached %q at %s, expected %q", h, line, address, expected)
		}
	}
}

func TestPolicyByDomainBreaksOutTheFirstPacket(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	for _, address := range internetAddresses {
		m.underlay.serveDNS(address, internetAddresses)
	}
	m.submitEdit(m.client, "application add shop 'domains=*.Bücher.Example.' resolvers="+strings.Join(internetAddresses, ","))
	m.submitEdit(m.client, "policy add dns action=breakout match.dst_ports=53 breakout_targets="+strings.Join(internetAddresses, ","))
	m.addBreakoutPolicy("match.applications=shop")
	m.waitForBreakout()
	cards, guest := m.findHost("cards", clientSite), m.findHost("guest", clientSite)
	sources := m.client.listUplinkAddresses("isp")
	brokenOut := []string{"internet " + sources[0], "internet " + sources[1]}

	cards.resolveName("udp", internetIPv4, "www.other.example")
	cards.expectFirstConnection(internetAddresses, "")
	cards.resolveName("udp", internetIPv4, "WWW.xn--bcher-kva.example")
	cards.expectFirstConnection(internetAddresses, brokenOut...)
	guest.expectFirstConnection(internetAddresses, "") // Another segment has not asked.
	guest.resolveName("tcp", internetIPv6, "a.b.xn--bcher-kva.example")
	guest.expectFirstConnection(internetAddresses, brokenOut...)

	// The clients have cached the answers, so a crash must not lose them.
	waitUntil(t, "the file of the names", func() bool {
		content, _ := os.ReadFile(m.client.directory + "/run/learned-names.json")
		return strings.Count(string(content), "Address") == 4
	})
	m.restartSite(m.client, os.Kill)
	m.waitForPing(m.client.host, serverIPv4)
	guest.waitForSource(1, sources[1])

	// The policy precedes the denial, and still does not lift it.
	m.submitEdit(m.client, "policy add no-guests action=deny match.segments=guest match.dst_ports="+fmt.Sprint(privatePort))
	guest.expectFirstConnection(internetAddresses, "")
	cards.waitForSource(0, sources[0])
}

func TestPolicyByDomainSelectsAMeshPathForTheFirstPacket(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startNameServers()
	m.startDaemons()
	servers := m.server.listAddresses(2)
	m.server.host.serveDNS(sharedIPv4, servers)
	m.server.host.serveDNS(serverIPv4, servers)
	m.submitEdit(m.client, "policy set shared match.dst_ports=53")
	m.submitEdit(m.client, "application add crm domains=edge.cdn.example resolvers="+sharedIPv4) // the alias
	m.submitEdit(m.client, "policy set default transports=broadband --allow all")
	m.submitEdit(m.client, "policy add crm priority=2 transports=private match.applications=crm --allow all")
	cards, office := m.findHost("cards", clientSite), m.findHost("default", clientSite)
	cards.resolveName("udp", sharedIPv4, "crm.example")
	office.resolveName("udp", serverIPv4, "crm.example") // No application trusts that resolver.
	for family, address := range servers {
		for client, pattern := range map[segmentHost]string{cards: "crm +mpls >", office: "default +isp >"} {
			var connection net.Conn
			waitUntil(t, "a connection", func() bool {
				_, connection = client.fetchName(address, privatePort, 0)
				return connection != nil
			})
			port := connection.LocalAddr().(*net.TCPAddr).Port
			source := net.JoinHostPort(m.client.listAddresses(2)[family], fmt.Sprint(port))
			m.waitForOutput("flows --segment "+client.segment, pattern+".*"+regexp.QuoteMeta(source))
		}
	}
	// No connection has had another policy, and the far end has learned no name, but follows.
	if flows := m.runCommand(m.client, "flows --segment cards --policy default"); strings.Contains(flows, fmt.Sprint(":", privatePort)) {
		t.Errorf("a connection has the default policy:\n%s", flows)
	}
	if flows := m.runCommand(m.server, "flows --segment cards --policy crm"); strings.Count(flows, "mpls >") < len(servers) {
		t.Errorf("the server's gateway does not follow the policy:\n%s", flows)
	}
	m.waitForOutput("explain --segment cards --protocol udp --source 10.0.6.2:1 --destination 10.0.3.2:2", "Policy: +crm")
}
