package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The server's port is between those of its clients, so the ports do not tell which end opened a connection.
const lowClientPort, feedPort, highClientPort = 20000, 30000, 40000

// feed is a TCP connection on which both ends write at all times.
type feed struct{ receivedSize atomic.Int64 }

func (f *feed) Write(data []byte) (int, error) {
	f.receivedSize.Add(int64(len(data)))
	return len(data), nil
}

func exchangeBytes(connection net.Conn, output io.Writer) {
	go func() { _, _ = io.Copy(output, connection) }()
	for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = connection.Write([]byte{0})
	}
}

// startFeeds connects client to server, at address, from lowClientPort and highClientPort.
func startFeeds(client, server *namespace, address string) (feeds []*feed) {
	var listener net.Listener
	server.runInside(func() (err error) { listener, err = net.Listen("tcp", fmt.Sprint(":", feedPort)); return err })
	defer listener.Close()
	for _, port := range []int{lowClientPort, highClientPort} {
		var ends [2]net.Conn
		client.runInside(func() (err error) {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Timeout: time.Minute}
			if ends[0], err = dialer.Dial("tcp", fmt.Sprint(address, ":", feedPort)); err == nil {
				ends[1], err = listener.Accept()
			}
			return err
		})
		for _, end := range ends {
			feeds = append(feeds, new(feed))
			client.tb.Cleanup(func() { _ = end.Close() })
			go exchangeBytes(end, feeds[len(feeds)-1])
		}
	}
	return feeds
}

// expectProgress waits until each of feeds has received two seconds' worth of bytes.
func expectProgress(t *testing.T, feeds []*feed) {
	t.Helper()
	for _, f := range feeds {
		f.receivedSize.Store(0)
	}
	for index, f := range feeds {
		waitUntil(t, fmt.Sprint("data on feed ", index), func() bool { return f.receivedSize.Load() >= 200 })
	}
}

// denySource submits a denial of the flows from prefix, and waits until sites have applied it.
func (m *testMesh) denySource(prefix string, sites ...*testSite) {
	m.submitEdit(sites[0], "policy add one-way action=deny --before voice match.src_prefixes="+prefix)
	for _, site := range sites {
		waitUntil(m.tb, "the denial at "+site.getName(), func() bool {
			return strings.Contains(m.runCommand(site, "policy list"), "one-way")
		})
	}
}

// It runs alone for the same reason as TestDataCenterSurvivesLossOfGatewayOrItsPort.
func TestOneWayDenialLetsConnectionsSurviveASwitchover(t *testing.T) {
	for _, fault := range []string{"switchover", "crash"} {
		t.Run(fault, func(t *testing.T) {
			d := startGatewayPair(t, false)
			master, backup := d.sites[1], d.sites[2]
			for _, site := range d.sites[1:3] {
				site.gateway.runScript("ip route add 10.51.0.0/24 via 10.50.0.4")
			}
			d.lanHost.runScript("ip route replace default via 10.50.0.2")
			d.runCommand(backup, "service drain dc")
			d.denySource("10.50.0.0/24", d.client, master, backup)
			d.lanHost.serveEcho(voicePort)
			d.waitForPing(d.client.host, lanHostIPv4)
			time.Sleep(dataCenterSettleTime)
			feeds := startFeeds(d.client.host, d.lanHost, lanHostIPv4)
			stream := d.client.host.startStream(newVoiceOptions(lanHostIPv4))
			expectProgress(t, feeds)
			if site := d.client.listFlows("voice")[0].GetDecision().GetPath().GetSite(); site != master.getName() {
				t.Fatalf("the call is at %s, expected the master", site)
			}

			if fault == "crash" {
				_ = master.daemon.stopWithSignal(os.Kill)
			} else {
				d.runCommand(master, "service drain dc")
			}
			d.lanHost.runScript("ip route replace default via 10.50.0.3")
			d.runCommand(backup, "service undrain dc")
			expectProgress(t, feeds)
			result := stream.finishStream()
			t.Log(result)
			if fault == "switchover" && result.LostCount != 0 || time.Duration(result.LostCount)*10*time.Millisecond >= maxDataCenterOutage {
				t.Errorf("expected no loss in a switchover, and less than %v in a crash", maxDataCenterOutage)
			}

			d.client.host.serveEcho(voicePort)
			d.lanHost.startStream(newVoiceOptions(d.client.getHostAddress()))
			if count := d.client.host.countPackets(fmt.Sprint("udp dport ", voicePort)); count != 0 {
				t.Errorf("%d packets of a denied flow arrived, expected none", count)
			}
		})
	}
}

func (m *testMesh) restartDaemon(site *testSite) {
	_ = site.daemon.stopWithSignal(os.Kill)
	m.startDaemon(site)
}

func TestOneWayDenialLetsConnectionsSurviveRestarts(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.denySource("10.0.3.0/24", m.client, m.server)
	feeds := startFeeds(m.client.host, m.server.host, serverIPv4)
	for index, site := range []*testSite{m.server, m.client, m.server, m.client} {
		expectProgress(t, feeds)
		if _ = site.daemon.stopWithSignal(os.Kill); index >= 2 {
			site.removeRuntimeState()
		}
		m.startDaemon(site)
		m.waitForPing(m.client.host, serverIPv4)
	}
	expectProgress(t, feeds)
}

func TestRestartResumesNoDeniedStream(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{extraSiteCount: 1})
	m.startDaemons()
	lagging, enforcing := m.sites[clientSite+1], m.client
	m.waitForPing(lagging.host, enforcing.getHostAddress())
	sendPeriodically := func(socket *net.UDPConn, target *testSite, ratePerSecond int) {
		address := netip.AddrPortFrom(netip.MustParseAddr(target.getHostAddress()), voicePort)
		go paceCalls(1<<30, ratePerSecond, func(int) bool {
			_, err := socket.WriteToUDPAddrPort([]byte{0}, address)
			return !isClosedError(err)
		})
	}
	match := fmt.Sprint("udp dport ", voicePort)
	clientSocket, serverSocket := lagging.host.listenUDP(voicePort), enforcing.host.listenUDP(voicePort)
	sendPeriodically(clientSocket, enforcing, 2)
	waitUntil(t, "the client's packets", func() bool { return enforcing.host.countPackets(match) > 0 })
	sendPeriodically(serverSocket, lagging, 500) // so that it is first after the restart

	// A gateway that cannot store a version does not apply it.
	lagging.gateway.runScript("prlimit --pid %d --fsize=0", lagging.daemon.command.Process.Pid)
	m.denySource("10.0.7.0/24", enforcing)
	waitUntil(t, "the end of the stream", func() bool { return enforcing.host.countPackets(match) == 0 })
	m.restartDaemon(enforcing)
	m.waitForPing(enforcing.host, lagging.getHostAddress())
	for range 3 {
		if count := enforcing.host.countPackets(match) + lagging.host.countPackets(match); count != 0 {
			t.Fatalf("%d packets of the denied stream arrived, expected none", count)
		}
	}
	if version := lagging.sumMetrics("config_version"); version != 1 {
		t.Errorf("the client's gateway has version %d, expected 1", version)
	}
}
