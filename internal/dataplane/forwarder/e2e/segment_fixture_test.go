package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Three sites have the segments "cards" and "guest" on interfaces of those names, with exactly the addresses of their default LAN.
// The server's default host also has the service "shared", which is shared with both segments.
const (
	sharedIPv4, sharedIPv6 = "172.20.0.53", "fd00:53::53"
	// The policy "shared" allows sharedPort from both segments.
	sharedPort, privatePort = 8053, 8054
)

var (
	segmentNames = []string{"default", "cards", "guest"}
	segmentSites = []mesh.SiteID{serverSite, privateOnlySite, clientSite}
)

// segmentHost is the host of one segment at one site.
type segmentHost struct {
	*namespace
	site    *testSite
	segment string
}

func (h segmentHost) String() string { return fmt.Sprintf("%s@%d", h.segment, h.site.id) }

// listAddresses returns the IPv4 and the IPv6 address on the site's LANs that end in number.
func (s *testSite) listAddresses(number int) []string {
	return []string{fmt.Sprintf("10.0.%d.%d", s.id, number), fmt.Sprintf("fd00:%d::%d", s.id, number)}
}

type segmentMesh struct {
	*testMesh
	hosts []segmentHost
}

// newSegmentMesh starts no gateway. editInventory may be nil.
func newSegmentMesh(tb testing.TB, editInventory func(*config.InventorySpec)) segmentMesh {
	tb.Helper()
	sharedMatch := &policy.MatchSpec{Segments: segmentNames[1:], DestinationPorts: []policy.PortRange{{First: sharedPort, Last: sharedPort}}}
	m := segmentMesh{testMesh: newMesh(tb, meshOptions{
		policies: []policy.Spec{{Name: "shared", Match: sharedMatch, AllowSharedServices: true}},
		editInventory: func(inventory *config.InventorySpec) {
			inventory.Segments = segmentNames[1:]
			for _, id := range segmentSites {
				site := &inventory.Sites[id-1]
				site.Segments = map[string]config.SiteSegmentSpec{"cards": {Prefixes: site.Prefixes}, "guest": {Prefixes: site.Prefixes}}
			}
			inventory.Services = append(inventory.Services, config.ServiceSpec{
				Name: "shared", Sites: []string{"site-3"}, SharedWith: segmentNames[1:], Prefixes: parsePrefixList(sharedIPv4 + "/32 " + sharedIPv6 + "/128"),
			})
			if editInventory != nil {
				editInventory(inventory)
			}
		},
	})}
	for _, id := range segmentSites {
		site := m.sites[id]
		m.hosts = append(m.hosts, segmentHost{site.host, site, "default"}, site.addSegmentHost("cards"), site.addSegmentHost("guest"))
		// The kernel prefers the earliest of equal routes, which must not be the default segment's for the tests to show anything.
		site.gateway.runScript(`ip address flush dev lan scope global
			ip address add 10.0.%[1]d.1/24 dev lan; ip address add fd00:%[1]d::1/64 dev lan`, id)
		site.settings["lan"] = "[{interface: lan}, {interface: cards, segment: Cards}, {interface: guest, segment: guest}]"
	}
	m.server.host.runScript("ip address add %s/32 dev lo; ip address add %s/128 dev lo", sharedIPv4, sharedIPv6)
	m.server.gateway.runScript("ip route add %s via %s dev lan; ip route add %s via %s dev lan", sharedIPv4, serverIPv4, sharedIPv6, serverIPv6)
	return m
}

// addSegmentHost connects a host to a new interface of the gateway, with the name segment and the addresses of the default LAN.
func (s *testSite) addSegmentHost(segment string) segmentHost {
	host := newNamespace(s.host.tb)
	s.gateway.runScript(`ip link add name %[2]s up type veth peer name lan netns %[3]d
		ip address add 10.0.%[1]d.1/24 dev %[2]s; ip address add fd00:%[1]d::1/64 dev %[2]s`, s.id, segment, host.threadID)
	s.configureHost(host, 2)
	return segmentHost{host, s, segment}
}

func (m segmentMesh) findHost(segment string, site mesh.SiteID) segmentHost {
	for _, host := range m.hosts {
		if host.segment == segment && host.site.id == site {
			return host
		}
	}
	panic(fmt.Sprintf("site %d has no host in segment %s", site, segment))
}

// serveName answers each TCP connection to port with name and the client's address, and then returns what it receives.
func (n *namespace) serveName(port int, name string) {
	var listener net.Listener
	n.runInside(func() (err error) { listener, err = net.Listen("tcp", fmt.Sprint(":", port)); return err })
	n.tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = fmt.Fprintln(connection, name, netip.MustParseAddrPort(connection.RemoteAddr().String()).Addr())
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
}

// fetchName returns the first line from a server of serveName, or "" and no connection after a timeout. sourcePort may be 0.
func (n *namespace) fetchName(address string, port, sourcePort int) (line string, connection net.Conn) {
	const timeout = 700 * time.Millisecond
	dialer := net.Dialer{Timeout: timeout, LocalAddr: &net.TCPAddr{Port: sourcePort}}
	n.runInside(func() error {
		connection, _ = dialer.Dial("tcp", net.JoinHostPort(address, fmt.Sprint(port)))
		return nil
	})
	if connection == nil {
		return "", nil
	}
	n.tb.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(10 * timeout))
	buffer := make([]byte, 100)
	size, _ := connection.Read(buffer)
	return strings.TrimSpace(string(buffer[:size])), connection
}

// waitForName is fetchName until a server answers. It fails if that is not the expected one.
func (h segmentHost) waitForName(address string, port, sourcePort int, expected string) (connection net.Conn) {
	h.tb.Helper()
	var line string
	waitUntil(h.tb, fmt.Sprintf("a connection from %v to %s", h, address), func() bool {
		line, connection = h.fetchName(address, port, sourcePort)
		return line != ""
	})
	if line != expected {
		h.tb.Fatalf("%v reached %q at %s, expected %q", h, line, address, expected)
	}
	return connection
}

// isEchoed reports whether connection returns size bytes that start with text within timeout.
func isEchoed(connection net.Conn, text string, size int, timeout time.Duration) bool {
	sent, received := fmt.Appendf(nil, "%s%s", text, make([]byte, size-len(text))), make([]byte, size)
	_ = connection.SetDeadline(time.Now().Add(timeout))
	go func() { _, _ = connection.Write(sent) }() // An error ends the read too.
	_, err := io.ReadFull(connection, received)
	return err == nil && string(received) == string(sent)
}

// checkReachability connects each host to every other of its segment.
func (m segmentMesh) checkReachability() {
	m.tb.Helper()
	for _, client := range m.hosts {
		for _, server := range m.hosts {
			if server.segment != client.segment || server.site == client.site {
				continue
			}
			for family, address := range server.site.listAddresses(2) {
				client.waitForName(address, privatePort, 0, fmt.Sprint(server, " ", client.site.listAddresses(2)[family]))
			}
		}
	}
}

func (m segmentMesh) startNameServers() {
	for _, host := range m.hosts {
		host.serveName(privatePort, host.String())
	}
	m.server.host.serveName(sharedPort, "shared")
}
