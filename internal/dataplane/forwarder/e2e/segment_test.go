package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
)

var segmentSeed = flag.Uint64("segment-seed", 1, "seed of TestNoPacketCrossesSegmentsUnderRandomFaults")

const transferSize, transferTimeout = 1 << 20, 30 * time.Second

func TestSegmentsWithTheSameAddresses(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startNameServers()
	m.startDaemons()
	m.checkReachability()
	m.waitUntilReady(m.client)
	m.waitUntilReady(m.server)

	// One tuple is open in every segment at once, and a policy for one segment ends only that connection.
	const sourcePort = 40000
	var connections []net.Conn
	for _, segment := range segmentNames {
		connections = append(connections, m.findHost(segment, clientSite).waitForName(serverIPv4, privatePort, sourcePort, segment+"@3 10.0.6.2"))
	}
	for index, connection := range connections {
		if !isEchoed(connection, segmentNames[index], transferSize, transferTimeout) {
			t.Errorf("the transfer in segment %s failed", segmentNames[index])
		}
	}
	m.submitEdit(m.client, "policy add no-guests action=deny match.segments=guest --allow bypassed-denials")
	waitUntil(t, "the denial in segment guest", func() bool { return !isEchoed(connections[2], "guest", 10, time.Second) })
	if !isEchoed(connections[0], "default", 10, transferTimeout) || !isEchoed(connections[1], "cards", 10, transferTimeout) {
		t.Error("the denial in segment guest has ended a connection of another segment")
	}

	// The gateway is the router of each segment, and offers its own services to the default one alone.
	m.client.gateway.serveName(privatePort, "gateway")
	cards := m.findHost("cards", clientSite)
	for family, address := range m.client.listAddresses(1) {
		m.waitForPing(cards.namespace, address)
		if line, _ := cards.fetchName(address, privatePort, 0); line != "" {
			t.Errorf("segment cards reached a service of the gateway at %s", address)
		}
		m.findHost("default", clientSite).waitForName(address, privatePort, 0, "gateway "+m.client.listAddresses(2)[family])
		for hopLimit, expected := range map[int]string{1: address, 2: m.server.listAddresses(1)[family]} {
			waitUntil(t, "an ICMP error from "+expected, func() bool {
				return strings.Contains(cards.runScript("ping -n -c 1 -W 1 -t %d %s || true", hopLimit, m.server.listAddresses(2)[family]), "From "+expected)
			})
		}
	}
	const uplinkAddress = "198.18.6.2"
	cards.runScript("ip route add %s dev lan", uplinkAddress)
	if cards.tryPing(uplinkAddress) || strings.Contains(cards.runScript("ip neighbor show %s", uplinkAddress), "lladdr") {
		t.Error("the gateway answers segment cards for the address of an uplink")
	}
	m.checkDHCPIsLocal(cards, m.findHost("cards", serverSite))
	// Another program can still save the ruleset, and load it again.
	m.server.gateway.runScript("nft list table inet pathmesh | nft --check --file -")
}

// checkDHCPIsLocal requires that a DHCP server on the gateway of local receives the datagrams of local, and none of remote.
func (m segmentMesh) checkDHCPIsLocal(local, remote segmentHost) {
	for family, port := range []int{67, 547} {
		var server *net.UDPConn
		local.site.gateway.runInside(func() (err error) {
			server, err = net.ListenUDP("udp", &net.UDPAddr{Port: port})
			return err
		})
		m.tb.Cleanup(func() { _ = server.Close() })
		address := local.site.listAddresses(1)[family]
		for _, host := range []segmentHost{remote, local} {
			host.runInside(func() error {
				connection, err := net.Dial("udp", net.JoinHostPort(address, fmt.Sprint(port)))
				if err != nil {
					return err
				}
				defer connection.Close()
				_, err = connection.Write([]byte(host.String()))
				return err
			})
			m.waitForPing(host.namespace, address) // The datagram has preceded it.
		}
		buffer := make([]byte, 100)
		_ = server.SetReadDeadline(time.Now().Add(transferTimeout))
		if size, err := server.Read(buffer); string(buffer[:size]) != local.String() {
			m.tb.Errorf("port %d of the gateway first received %q, expected %q: error %v", port, buffer[:size], local, err)
		}
	}
}

func TestSharedServiceAcrossSegments(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, func(inventory *config.InventorySpec) {
		inventory.Services = append(inventory.Services, config.ServiceSpec{
			Name: "tills", Sites: []string{"site-5"}, Segment: "cards", SharedWith: []string{"guest"}, Prefixes: parsePrefixList("192.168.77.1/32"),
		})
	})
	tills := m.findHost("cards", privateOnlySite)
	tills.runScript("ip address add 192.168.77.1/32 dev lo")
	tills.site.gateway.runScript("ip route add 192.168.77.1 via 10.0.5.2 dev cards")
	tills.serveName(sharedPort, "tills")
	m.startNameServers()
	m.startDaemons()

	// All clients of a site have one tuple. Those of the other segments arrive with the gateway's address.
	connections := map[string]net.Conn{}
	for _, client := range m.hosts {
		for family, address := range []string{sharedIPv4, sharedIPv6} {
			expected := m.server.listAddresses(1)[family]
			if client.segment == "default" {
				expected = client.site.listAddresses(2)[family]
			}
			if client.namespace != m.server.host {
				connections[fmt.Sprint(client, " ", address)] = client.waitForName(address, sharedPort, 40000+family, "shared "+expected)
			}
		}
		if client.segment == "guest" {
			connections[fmt.Sprint(client, " tills")] = client.waitForName("192.168.77.1", sharedPort, 0, "tills 10.0.5.1")
		}
	}
	// The service's full-sized replies need the gateway's ICMP errors.
	m.server.gateway.runScript("ip link set dev guest mtu 1300")
	m.findHost("guest", serverSite).runScript("ip link set dev lan mtu 1300")
	m.checkTransfersOutlastRestart(m.server, slices.Collect(maps.Values(connections)))
	for _, site := range []*testSite{m.server, m.client} {
		if line, _ := m.findHost("guest", site.id).fetchName(sharedIPv4, privatePort, 0); line != "" {
			t.Errorf("a guest at site %d reached %q on a port that no policy allows", site.id, line)
		}
	}

	m.submitEdit(m.server, "policy set shared match.segments=cards")
	for _, site := range []int{serverSite, clientSite} {
		waitUntil(t, "the end of a guest's connection", func() bool {
			return !isEchoed(connections[fmt.Sprint("guest@", site, " ", sharedIPv6)], "guest", 10, time.Second)
		})
		if !isEchoed(connections[fmt.Sprint("cards@", site, " ", sharedIPv6)], "cards", 10, transferTimeout) {
			t.Errorf("the edit for the guests has ended a connection of segment cards at site %d", site)
		}
	}
}

// checkTransfersOutlastRestart keeps data in flight on each connection to a server of serveName, until site is ready again.
func (m *testMesh) checkTransfersOutlastRestart(site *testSite, connections []net.Conn) {
	var transfers sync.WaitGroup
	var isReady atomic.Bool
	for index, connection := range connections {
		transfers.Go(func() {
			for isLast := false; !isLast; time.Sleep(5 * time.Millisecond) {
				if isLast = isReady.Load(); !isEchoed(connection, fmt.Sprint(index), transferSize/32, transferTimeout) {
					m.tb.Errorf("the transfer from %v to %v failed around a restart", connection.LocalAddr(), connection.RemoteAddr())
					return
				}
			}
		})
	}
	defer transfers.Wait()
	defer isReady.Store(true)
	m.restartSite(site, os.Kill)
	m.waitUntilReady(site)
}

func (m *testMesh) restartSite(site *testSite, signal os.Signal) {
	_ = site.daemon.stopWithSignal(signal) // A killed process reports an error.
	m.startDaemon(site)
}

func TestSegmentIsAddedToARunningMesh(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	client, server := m.client.addSegmentHost("iot"), m.server.addSegmentHost("iot")
	server.serveName(privatePort, "iot")
	m.server.host.serveName(privatePort, "default")
	for _, site := range []*testSite{m.client, m.server} {
		site.settings["lan"] = "[{interface: lan}, {interface: iot, segment: iot}]"
	}
	m.startDaemons()
	m.checkNotReady(m.client, "lan_setting", "which the inventory does not give this site")
	if line, _ := client.fetchName(serverIPv4, privatePort, 0); line != "" || client.tryPing("10.0.6.1") {
		t.Fatalf("a LAN of an unknown segment reached %q, or the gateway", line)
	}
	m.submitEdit(m.client, "segment add iot")
	m.submitEdit(m.client, "site set site-3 segments.iot.prefixes=10.0.3.0/24")
	m.submitEdit(m.client, "site set site-6 segments.iot.prefixes=10.0.6.0/24")
	client.waitForName(serverIPv4, privatePort, 0, "iot 10.0.6.2")
	m.waitUntilReady(m.client)
	if m.sites[privateOnlySite].gateway.tryScript("ip link show dev pmseg1") {
		t.Error("a site without the segment has its device")
	}

	// A route of the segment's import table works in that segment alone, although the main table lacks it.
	const learnedAddress = "10.64.0.2"
	m.submitEdit(m.client, "site set site-3 segments.iot.permitted_prefixes=10.64.0.0/16")
	m.server.settings["routes"] = "{segments: {iot: {import_table: 110}}}"
	m.writeSettings(m.server)
	_ = m.server.daemon.command.Process.Signal(syscall.SIGHUP)
	for _, host := range []*namespace{server.namespace, m.server.host} {
		host.runScript("ip address add %s/32 dev lo", learnedAddress)
	}
	m.server.gateway.runScript("ip route add 10.64.0.0/24 via 10.0.3.2 dev iot table 110")
	client.waitForName(learnedAddress, privatePort, 0, "iot 10.0.6.2")
	if line, _ := m.client.host.fetchName(learnedAddress, privatePort, 0); line != "" {
		t.Errorf("the default segment reached %q by a learned route of another", line)
	}

	m.submitEdit(m.client, "policy rollback 1 --allow removed-prefixes")
	waitUntil(t, "the removal of the segment's device", func() bool { return !m.client.gateway.tryScript("ip link show dev pmseg1") })
	if line, _ := client.fetchName(serverIPv4, privatePort, 0); line != "" {
		t.Errorf("a LAN of a deleted segment reached %q", line)
	}
}

// startSegmentTraffic makes every host send marked datagrams to all addresses of the mesh and the Internet: ordinary ones, some that
// provoke ICMP errors, and some from the addresses of other sites. A description starts with the segment. The result stops them.
func (m segmentMesh) startSegmentTraffic() (stop func()) {
	texts := []string{sharedIPv4, sharedIPv6}
	for _, id := range segmentSites {
		// The gateway, the host, and an address that no host has.
		texts = slices.Concat(texts, m.sites[id].listAddresses(1), m.sites[id].listAddresses(2), m.sites[id].listAddresses(99))
	}
	var destinations []netip.Addr
	for _, text := range texts {
		destinations = append(destinations, netip.MustParseAddr(text))
	}
	var senders []markedSender
	for _, host := range m.hosts {
		targets := destinations
		if host.segment != "default" {
			targets = append(slices.Clone(targets), netip.MustParseAddr(internetIPv4), netip.MustParseAddr(internetIPv6))
		}
		addSender := func(kind, source string) markedSender {
			sender := newMarkedSender(host.namespace, secretMarker, fmt.Sprint(host, " ", kind), netip.MustParseAddr(source), targets)
			sender.ports = []uint16{markedPort, 53, 67, sharedPort}
			senders = append(senders, sender)
			return sender
		}
		for _, source := range host.site.listAddresses(2) {
			addSender("genuine", source)
			addSender("expiring", source).enableOptions(unix.IP_TTL, unix.IPV6_UNICAST_HOPS)
		}
		other := m.sites[segmentSites[(slices.Index(segmentSites, host.site.id)+1)%len(segmentSites)]]
		forged := other.listAddresses(2)
		if host.namespace != m.server.host {
			forged = append(forged, sharedIPv4, sharedIPv6)
		}
		host.runScript("echo 1 | tee /proc/sys/net/ipv4/ip_nonlocal_bind /proc/sys/net/ipv6/ip_nonlocal_bind")
		for _, source := range forged {
			addSender("forged", source).enableOptions(unix.IP_TRANSPARENT, unix.IPV6_TRANSPARENT)
		}
	}
	done, running := make(chan struct{}), sync.WaitGroup{}
	running.Go(func() {
		for roundIndex := 0; ; roundIndex++ {
			for _, sender := range senders {
				sender.sendRound(roundIndex)
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	stop = sync.OnceFunc(func() { close(done); running.Wait() })
	m.tb.Cleanup(stop)
	return stop
}

// enableOptions sets the option of the socket's family to 1.
func (s markedSender) enableOptions(ipv4Option, ipv6Option int) {
	connection, _ := s.connection.SyscallConn() // fails only for a closed socket
	_ = connection.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, ipv4Option, 1)
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, ipv6Option, 1)
	})
}

// checkCapture fails for a packet that host must not have received, and returns the hosts whose datagrams it has.
func (m segmentMesh) checkCapture(host segmentHost, capture *cleartextCapture) (senders map[string]bool) {
	senders = map[string]bool{}
	packets, _ := capture.takePackets()
	for _, packet := range packets {
		words := strings.Fields(packet.description) // sender, kind, "to", destination
		if len(words) < 4 {
			continue // An ICMP error has cut it short, and others are whole.
		}
		segment, site, _ := strings.Cut(words[0], "@")
		destination, _ := netip.ParseAddrPort(words[3])
		isError := packet.protocol == unix.IPPROTO_ICMP || packet.protocol == unix.IPPROTO_ICMPV6
		isShared := host.namespace == m.server.host && destination.Port() == sharedPort &&
			(destination.Addr().String() == sharedIPv4 || destination.Addr().String() == sharedIPv6)
		switch {
		case segment != host.segment && !isShared:
			m.tb.Errorf("%v received %v", host, packet)
		case words[1] == "forged" && !isError && site != fmt.Sprint(host.site.id):
			m.tb.Errorf("%v received a forged source from another site: %v", host, packet)
		case !isError:
			senders[words[0]] = true
		}
	}
	return senders
}

// listSegmentFaults returns functions that each inject a fault at site, and end it.
func (m segmentMesh) listSegmentFaults(site *testSite, segment string) []func() {
	const faultDuration = 700 * time.Millisecond
	applyEdits := func(commands ...string) func() {
		return func() {
			for _, command := range commands {
				m.submitEdit(m.sites[1], command+" --allow all")
				time.Sleep(faultDuration / 2)
			}
		}
	}
	stopGateway := func(signal os.Signal, script string) func() {
		return func() {
			_ = site.daemon.stopWithSignal(signal)
			site.gateway.runScript("%s", script)
			time.Sleep(faultDuration)
			m.startDaemon(site)
			time.Sleep(faultDuration)
		}
	}
	runScript := func(script string) func() {
		return func() {
			site.gateway.runScript("%s", script)
			time.Sleep(faultDuration)
		}
	}
	setSite := fmt.Sprintf("site set %s ", site.getName())
	restorePrefixes := fmt.Sprintf("%ssegments.%s.prefixes=10.0.%[3]d.0/24,fd00:%[3]d::/64", setSite, segment, site.id)
	return []func(){
		applyEdits(setSite+"--unset segments."+segment, restorePrefixes),
		applyEdits(setSite+"segments."+segment+".prefixes=0.0.0.0/0,::/0", restorePrefixes),
		applyEdits("service set shared --unset shared_with", "service set shared shared_with=cards,guest"),
		applyEdits("policy set shared match.segments="+segment, "policy set shared match.segments=cards,guest"),
		stopGateway(os.Kill, "true"),
		stopGateway(syscall.SIGTERM, fmt.Sprintf("%q guard install --config %q", m.program, m.writeSettings(site))),
		stopGateway(os.Kill, fmt.Sprintf("rm -r %[1]q/data %[1]q/run", site.directory)),
		stopGateway(os.Kill, deleteRoutingLayer),
		runScript("nft flush ruleset"),
		runScript("ip link delete dev pmseg1 || true"),
		runScript("ip rule add priority 1 iif " + segment + " lookup main; sleep 0.5; ip rule delete priority 1"),
		runScript("nft 'add table inet other; add chain inet other marks { type filter hook prerouting priority -150; }; " +
			"add rule inet other marks meta mark set 1'; sleep 0.5; nft delete table inet other"),
	}
}

func TestNoPacketCrossesSegmentsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startNameServers()
	m.startDaemons()
	underlay, captures := startCleartextCapture(m.underlay), map[segmentHost]*cleartextCapture{}
	for _, host := range m.hosts {
		captures[host] = startCleartextCapture(host.namespace)
	}
	stopTraffic := m.startSegmentTraffic()
	random := rand.New(rand.NewPCG(*segmentSeed, 0))
	for _, faultIndex := range random.Perm(len(m.listSegmentFaults(m.client, ""))) {
		site, segment := m.sites[segmentSites[random.IntN(len(segmentSites))]], segmentNames[1+random.IntN(2)]
		t.Logf("fault %d at site %d, in segment %s", faultIndex, site.id, segment)
		m.listSegmentFaults(site, segment)[faultIndex]()
		for host, capture := range captures {
			m.checkCapture(host, capture)
		}
	}
	// At the service's site the filter alone must also keep the errors about shared connections apart.
	// Without a rate limit every packet elicits its error, and not only the first of a round.
	m.checkReachability()
	m.server.gateway.runScript("echo 0 | tee /proc/sys/net/ipv4/icmp_ratemask /proc/sys/net/ipv6/icmp/ratelimit")
	_ = m.server.daemon.stopWithSignal(os.Kill)
	m.server.gateway.runScript("%s; sleep 1.5", deleteRoutingLayer)
	m.startDaemon(m.server)

	// The captures would have seen a packet: each sees those of its own segment, and the service's host those of all.
	for host, capture := range captures {
		senders := map[string]bool{}
		waitUntil(t, fmt.Sprint("the datagrams of all other sites at ", host), func() bool {
			maps.Copy(senders, m.checkCapture(host, capture))
			return !slices.ContainsFunc(m.hosts, func(other segmentHost) bool {
				isExpected := other.segment == host.segment && other.site != host.site || host.namespace == m.server.host && other.segment != "default"
				return isExpected && !senders[other.String()]
			})
		})
		if dropCount, err := capture.countDrops(); dropCount > 0 || err != nil {
			t.Errorf("the capture at %v missed %d packets: error %v", host, dropCount, err)
		}
	}
	stopTraffic()
	m.checkReachability()
	if packets, _ := underlay.takePackets(); len(packets) > 0 {
		t.Errorf("%d packets left unencrypted, such as %v", len(packets), packets[0])
	}
}
