package e2e

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

const (
	serverPrefixes = "10.0.3.0/24,fd00:3::/64"
	cutOffPort     = 31000
)

// startMixedMesh runs the previous release everywhere but at the sites that selectUpgraded returns.
func startMixedMesh(t *testing.T, previous string, selectUpgraded func(m *testMesh) []*testSite) *testMesh {
	m := newMesh(t, meshOptions{featureLevel: config.PreviousFeatureLevel})
	for _, site := range m.sites[1:] {
		site.program = previous
	}
	for _, site := range selectUpgraded(m) {
		site.program = ""
	}
	m.startDaemons()
	return m
}

// startThisRelease takes a site whose gateway has stopped.
func (m *testMesh) startThisRelease(site *testSite, isReboot bool) {
	if site.program = ""; isReboot {
		site.gateway.runScript("rm -r %q/run", site.directory)
	}
	m.startDaemon(site)
}

// deniedTraffic is what the two hosts do under a denial of the flows that the server opens.
type deniedTraffic struct {
	*testMesh
	t                      *testing.T
	feeds                  []*feed
	idleClient, idleServer net.Conn
	udpClient, udpServer   net.Conn
	lastPort               int
}

// startDeniedTraffic opens flows in both directions, and then denies those of the server. The client goes on sending on them.
func (m *testMesh) startDeniedTraffic(t *testing.T) *deniedTraffic {
	d := &deniedTraffic{testMesh: m, t: t, lastPort: lowClientPort + 1}
	opener, responder := m.server.host.dialUDP(m.client.getHostAddress(), cutOffPort), m.client.host.dialUDP(serverIPv4, cutOffPort)
	waitUntil(t, "the server's datagram", func() bool { return transferByte(opener, responder, time.Second) == nil })
	go paceCalls(1<<30, 200, func(int) bool {
		_, err := responder.Write([]byte{0})
		return !isClosedError(err)
	})
	d.feeds = startFeeds(m.client.host, m.server.host, serverIPv4)
	d.idleClient, d.idleServer = m.connectFromLowPort(serverIPv6, d.lastPort)
	d.udpClient, d.udpServer = m.client.host.dialUDP(serverIPv4, feedPort), m.server.host.dialUDP(m.client.getHostAddress(), feedPort)
	waitUntil(t, "the client's datagram", func() bool { return transferByte(d.udpClient, d.udpServer, time.Second) == nil })
	m.denySource(serverPrefixes, m.client, m.server)
	waitUntil(t, "the end of the denied flow", func() bool { return m.server.host.countPackets(fmt.Sprint("udp dport ", cutOffPort)) == 0 })
	m.server.host.runScript(`nft 'add table inet upgrade; add chain inet upgrade input { type filter hook input priority 0; }
		add rule inet upgrade input udp dport %d counter'`, cutOffPort)
	return d
}

// checkFlows lets the server send first on each flow, which only a gateway that knows the initiator permits.
func (d *deniedTraffic) checkFlows(situation string, hasIdleConnection bool) {
	d.t.Helper()
	d.t.Log(situation)
	expectProgress(d.t, d.feeds)
	if hasIdleConnection {
		if err := transferByte(d.idleServer, d.idleClient, 30*time.Second); err != nil {
			d.t.Fatalf("%s, the idle connection: %v", situation, err)
		}
	}
	waitUntil(d.t, situation+", a UDP reply", func() bool { return transferByte(d.udpServer, d.udpClient, time.Second) == nil })
	d.lastPort++
	client, server := d.connectFromLowPort(serverIPv4, d.lastPort)
	if err := transferByte(server, client, 30*time.Second); err != nil {
		d.t.Fatalf("%s, a new connection: %v", situation, err)
	}
	if d.server.host.tryPing(d.client.getHostAddress()) {
		d.t.Errorf("%s, the server opened a flow", situation)
	}
	if !d.server.host.tryScript("nft list table inet upgrade | grep -q 'packets 0 '") {
		d.t.Fatalf("%s, packets of the denied flow have arrived", situation)
	}
}

func TestUpgradeUnderTrafficResetsNoConnectionAndLiftsNoDenial(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	for name, steps := range map[string][][]int{
		"hub first": {{serverSite}, {clientSite}}, "hub last": {{clientSite}, {serverSite}},
		"both at once": {{serverSite, clientSite}}, // Only the files tell who opened a flow.
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMixedMesh(t, previous, func(*testMesh) []*testSite { return nil })
			traffic := m.startDeniedTraffic(t)
			for index, ids := range steps {
				for _, id := range ids {
					_ = m.sites[id].daemon.stopWithSignal(syscall.SIGTERM)
				}
				connectionsFile := m.sites[ids[0]].directory + "/data/connections.bin"
				if _, err := os.Stat(connectionsFile); err != nil {
					t.Fatal("the previous release left no file of connections:", err)
				}
				for _, id := range ids { // The second site also reboots, which loses the runtime copy of its files.
					m.startThisRelease(m.sites[id], index == 1)
				}
				traffic.checkFlows(fmt.Sprint("after the upgrade of the sites ", ids), true)
				if _, err := os.Stat(connectionsFile); err == nil {
					t.Error("the file of connections remains, expected it to be imported once")
				}
			}
		})
	}
}

func TestMixedPairKeepsItsFlowsThroughFaults(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	for name, ids := range map[string][2]int{"old client": {serverSite, clientSite}, "old server": {clientSite, serverSite}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMixedMesh(t, previous, func(m *testMesh) []*testSite { return []*testSite{m.sites[ids[0]]} })
			upgraded, old := m.sites[ids[0]], m.sites[ids[1]]
			traffic := m.startDeniedTraffic(t)
			traffic.checkFlows("at first", true)
			m.restartDaemon(upgraded)
			traffic.checkFlows("after a crash of this release", true)
			m.restartDaemon(old)
			traffic.checkFlows("after a crash of the previous release", true)
			_ = upgraded.daemon.stopWithSignal(os.Kill)
			m.startThisRelease(upgraded, true)
			traffic.checkFlows("after a reboot of this release", true)

			// The client's host only receives, so the server's gateway learns of the move from the binding alone.
			download := m.client.host.dialUDP(serverIPv4, feedPort+1)
			source := m.server.host.dialUDP(m.client.getHostAddress(), feedPort+1)
			waitUntil(t, "the request", func() bool { return transferByte(download, source, time.Second) == nil })
			for _, uplink := range []string{"mpls", "isp"} {
				m.underlay.runScript("nft flush chain inet faults transit")
				m.failUplink(clientSite, uplink, "")
				waitUntil(t, "the download without "+uplink, func() bool { return transferByte(source, download, 100*time.Millisecond) == nil })
				traffic.checkFlows("without "+uplink, false)
			}
		})
	}
}

// Release 0.3 has a file for that connection. This release has only the cookie in its binding.
func TestIdleConnectionToPreviousReleaseSurvivesAReboot(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	m := startMixedMesh(t, releasetest.BuildPrevious(t), func(m *testMesh) []*testSite { return []*testSite{m.client} })
	m.denySource(serverPrefixes, m.client, m.server)
	client, server := m.connectFromLowPort(serverIPv4, lowClientPort)
	time.Sleep(65 * time.Second) // An idle binding and its group end after a minute.
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.startThisRelease(m.client, true)
	if err := transferByte(server, client, 30*time.Second); err != nil {
		t.Error(err)
	}
}
