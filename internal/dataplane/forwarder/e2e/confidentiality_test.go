package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// laterIPv4 and laterIPv6 are in prefixes that addLaterPrefixes gives the server's site, and that the genesis file lacks.
const (
	laterIPv4 = "10.9.0.2"
	laterIPv6 = "fd09::2"
)

// countCleartext makes the underlay count the packets that it receives for the mesh's prefixes.
func (m *testMesh) countCleartext() {
	m.underlay.runScript(`nft 'add counter inet faults cleartext
		add chain inet faults arrival { type filter hook prerouting priority 0; }
		add rule inet faults arrival ip daddr { 10.0.0.0/8, 172.16.0.0/24 } counter name cleartext
		add rule inet faults arrival ip6 daddr fd00::/8 counter name cleartext'`)
}

func (m *testMesh) readCleartextCount() int {
	m.tb.Helper()
	match := regexp.MustCompile(`packets (\d+)`).FindStringSubmatch(m.underlay.runScript("nft list counter inet faults cleartext"))
	count, _ := strconv.Atoi(match[1])
	return count
}

// checkNoCleartext lets the running streams send for a moment, and fails if the underlay has received any of their packets.
func (m *testMesh) checkNoCleartext(situation string) {
	m.tb.Helper()
	time.Sleep(300 * time.Millisecond)
	if count := m.readCleartextCount(); count != 0 {
		m.tb.Fatalf("%s: the underlay received %d cleartext packets, expected 0", situation, count)
	}
}

// startStreams sends a UDP datagram to each address every 5 ms until stop is called or the test ends. Errors do not stop it.
func (n *namespace) startStreams(addresses ...string) (stop func()) {
	var socket net.PacketConn
	n.runInside(func() (err error) { socket, err = net.ListenPacket("udp", ":0"); return err })
	stop = func() { _ = socket.Close() }
	n.tb.Cleanup(stop)
	go func() {
		for ; ; time.Sleep(5 * time.Millisecond) {
			for _, address := range addresses {
				if _, err := socket.WriteTo([]byte("secret"), &net.UDPAddr{IP: net.ParseIP(address), Port: 9}); errors.Is(err, net.ErrClosed) {
					return
				}
			}
		}
	}()
	return stop
}

func (m *testMesh) addLaterPrefixes() {
	m.server.host.runScript("ip address add %s/32 dev lo; ip address add %s/128 dev lo", laterIPv4, laterIPv6)
	m.server.gateway.runScript("ip route add 10.9.0.0/24 via %s; ip route add fd09::/64 via %s", serverIPv4, serverIPv6)
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24,fd09::/64")
	m.waitForPing(m.client.host, laterIPv4)
	m.waitForPing(m.client.host, laterIPv6)
}

// resetRouting gives a gateway whose process has ended the rules and tables of a kernel that has just booted.
func (s *testSite) resetRouting() {
	s.gateway.runScript(`for family in -4 -6; do
			ip $family rule flush; ip $family rule add priority 32766 lookup main
			ip $family route flush table all proto 74
		done; nft flush ruleset`)
}

func TestNoCleartextWhileTheGatewayIsDown(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.countCleartext()
	for _, source := range []*namespace{m.client.host, m.client.gateway} {
		source.startStreams(serverIPv4, serverIPv6, laterIPv4, laterIPv6, "172.16.0.2")
	}
	for _, signal := range []os.Signal{syscall.SIGTERM, os.Kill} {
		_ = m.client.daemon.stopWithSignal(signal)
		m.client.gateway.tryScript("ping -n -c 1 -W 0.1 -I isp %s || ping -n -c 1 -W 0.1 -I isp %s", serverIPv4, serverIPv6)
		m.checkNoCleartext(fmt.Sprint("after signal ", signal))
		m.startDaemon(m.client)
		m.waitForPing(m.client.host, serverIPv4)
		m.checkNoCleartext("after a restart")
	}
	// A carrier can install such routes with BGP, DHCP or a router advertisement.
	m.client.gateway.runScript("ip route add 10.0.3.0/25 via 198.19.6.1; ip route add fd00:3::/65 via 2001:db8:19:6::1")
	m.checkNoCleartext("with longer routes through an uplink")
	m.waitForPing(m.client.host, serverIPv6)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.gateway.runScript("nft delete table inet pathmesh")
	m.checkNoCleartext("with the rules alone")
}

func TestNoCleartextAtBootWithAnEmptyDataDirectory(t *testing.T) {
	t.Parallel()
	m := startMeshWithoutAddressSpace(t)
	m.addLaterPrefixes()
	m.countCleartext()
	m.rebootWithoutData(m.client)
	m.client.host.startStreams(serverIPv4, serverIPv6, laterIPv4, laterIPv6)
	m.checkNoCleartext("before the gateway starts")

	// Cut off from its peers, the gateway has only the genesis file's prefixes.
	m.underlay.runScript(`nft 'add rule inet faults transit oifname { mpls6, isp6 } drop'`)
	m.startDaemon(m.client)
	m.waitForStatus(m.client, "not ready")
	m.checkNoCleartext("while the gateway catches up")
	m.underlay.runScript("nft flush chain inet faults transit")
	m.waitForPing(m.client.host, laterIPv6)
	m.checkNoCleartext("after catching up")

	// This also shows that the counter sees cleartext.
	_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
	m.client.gateway.runScript("%q guard remove", m.program)
	waitUntil(t, "packets on the default route", func() bool { return m.readCleartextCount() > 0 })
	m.client.checkGuardIsRemoved()
}

func (s *testSite) checkGuardIsRemoved() {
	s.gateway.tb.Helper()
	output := s.gateway.runScript("for family in -4 -6; do ip $family rule; ip $family route show table all; done; nft list tables")
	if strings.Contains(output, "proto 74") || strings.Contains(output, "inet pathmesh") {
		s.gateway.tb.Errorf("rules or routes remain:\n%s", output)
	}
}

func TestDisablingTheForwarderRemovesTheGuard(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.settings["forwarder"] = "{enabled: false}"
	m.startDaemon(m.client)
	m.waitForStatus(m.client, "State:")
	m.client.checkGuardIsRemoved()
}

func TestDecryptedPacketsNeverLeaveByAnUplink(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.countCleartext()
	gateway := m.server.gateway
	// The later prefixes are behind a router on the LAN, which only shorter routes lead to.
	gateway.runScript(`ip route add 10.8.0.0/15 via %s; ip route add default via %s metric 10; ip route add 10.0.0.0/8 via 198.18.3.1
		ip route delete 10.9.0.0/24; ip route delete fd09::/64`, serverIPv4, serverIPv6)
	m.waitForPing(m.client.host, laterIPv4)
	m.waitForPing(m.client.host, laterIPv6)
	m.client.host.startStreams(serverIPv4, serverIPv6, laterIPv4, laterIPv6)
	m.checkNoCleartext("with the LAN up")
	gateway.runScript("ip link set dev lan down")
	m.checkNoCleartext("with the LAN down")
	m.waitForStatus(m.server, "not ready: no working route to the site's prefix 10.0.3.0/24")
	gateway.runScript("ip link set dev lan up")
	m.waitForPing(m.client.host, serverIPv4)
	gateway.runScript("ip link delete dev lan")
	m.checkNoCleartext("without the LAN's interface")
}

func TestCrashAfterAnEditLeavesItsPrefixesGuarded(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skipf("delaying a system call requires strace: %v", err)
	}
	m := newMesh(t, meshOptions{lacksAddressSpace: true})
	// Each write of the guard file takes 2 s, as on a busy disk.
	m.client.commandPrefix = fmt.Sprintf("strace -D -f --seccomp-bpf -o /dev/null -P %q -e trace=/^rename -e inject=/^rename:delay_enter=2s",
		filepath.Join(m.client.directory, "data-guard", "guard.json"))
	m.startDaemons()
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24,fd09::/64")
	m.waitForStatus(m.client, "version 2")
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.countCleartext()
	stopStreams := m.client.host.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("after the crash")
	stopStreams()
	m.rebootWithoutData(m.client)
	m.client.host.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("after the next boot")
}
