package e2e

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	bulkPort = 5201
	// maxRoundTrip leaves room for a busy machine. The faults that it detects cause delays of seconds.
	maxRoundTrip = 200 * time.Millisecond
)

// shapeUplink gives a gateway's interface a slow queue of packetCount packets.
func (s *testSite) shapeUplink(uplink string, packetCount int) {
	s.gateway.runScript(`tc qdisc add dev %[1]s root handle 1: htb default 1
		tc class add dev %[1]s parent 1: classid 1:1 htb rate 20mbit quantum 1500
		tc qdisc add dev %[1]s parent 1:1 pfifo limit %[2]d`, uplink, packetCount)
}

// sendDatagrams sends count UDP datagrams of size to bulkPort at address, ratePerSecond a second, or at once if that is 0.
func (n *namespace) sendDatagrams(address string, size, count, ratePerSecond int) (waitForEnd func()) {
	socket, payload, done := n.listenUDP(0), make([]byte, size), make(chan struct{})
	target := netip.AddrPortFrom(netip.MustParseAddr(address), bulkPort)
	go func() {
		defer close(done)
		paceCalls(count, ratePerSecond, func(int) bool {
			_, err := socket.WriteToUDPAddrPort(payload, target)
			return !isClosedError(err)
		})
	}()
	return func() { <-done }
}

// paceCalls calls send count times, or until it returns false. A ratePerSecond of 0 is no limit.
func paceCalls(count, ratePerSecond int, send func(index int) bool) {
	startTime := time.Now()
	for index := 0; index < count && send(index); index++ {
		if ratePerSecond != 0 {
			time.Sleep(time.Duration(index)*time.Second/time.Duration(ratePerSecond) - time.Since(startTime))
		}
	}
}

func newDirectBulkPolicy() policy.Spec {
	bulk := newPortPolicy("bulk", 7, bulkPort)
	bulk.Transports, bulk.AllowRelay = []policy.Transport{policy.TransportBroadband}, new(false)
	return bulk
}

func TestFullUplinkDelaysNoOtherTraffic(t *testing.T) {
	t.Parallel()
	// Sites 4 and 5 have only "isp" and only "mpls", so the flood needs an "isp" uplink and voice to site 5 an "mpls" uplink.
	for name, testCase := range map[string]struct {
		policies                []policy.Spec
		source                  int
		shapedSites, voiceSites []int
	}{
		"sender": {[]policy.Spec{newDirectBulkPolicy()}, clientSite, []int{clientSite}, []int{privateOnlySite, internetOnlySite}},
		"relay":  {nil, privateOnlySite, []int{1, 2}, []int{1, 2, internetOnlySite}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{policies: testCase.policies})
			for _, site := range testCase.shapedSites {
				m.sites[site].shapeUplink("isp", 20_000)
			}
			m.startDaemons()
			source, target := m.sites[testCase.source], m.sites[internetOnlySite]
			target.host.listenUDP(bulkPort)
			for _, site := range testCase.voiceSites {
				m.sites[site].host.serveEcho(voicePort)
				m.waitForPing(source.host, m.sites[site].getHostAddress())
			}
			const floodRate, floodSeconds = 8000, 5 // four times the shaped rate
			waitForFlood := source.host.sendDatagrams(target.getHostAddress(), 1200, floodSeconds*floodRate, floodRate)
			time.Sleep(2 * time.Second)
			streams := make(map[int]*echoStream)
			for _, site := range testCase.voiceSites {
				streams[site] = source.host.startStream(newVoiceOptions(m.sites[site].getHostAddress()))
			}
			waitForFlood()
			for site, stream := range streams {
				result := stream.finishStream()
				t.Logf("voice to site %d: %v", site, result)
				if result.LostCount > result.SentCount/20 || result.MedianRoundTrip > maxRoundTrip {
					t.Errorf("voice to site %d: expected at most 5%% loss and %v", site, maxRoundTrip)
				}
			}
		})
	}
}

// The kernel charges the datagrams that wait for address resolution to the socket, as it does those in the interface's queue.
func TestUnresolvedNextHopDoesNotFillTheUplink(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{policies: []policy.Spec{newDirectBulkPolicy()}})
	m.startDaemons()
	target := m.sites[internetOnlySite]
	target.host.serveEcho(voicePort)
	m.waitForPing(m.client.host, target.getHostAddress())
	m.server.host.listenUDP(bulkPort)
	m.client.host.sendDatagrams(serverIPv4, 1200, 1000, 100)
	time.Sleep(time.Second)
	m.client.gateway.runScript("ip route add 198.19.%d.2 via 198.19.%d.99", serverSite, clientSite)
	options := newVoiceOptions(target.getHostAddress())
	options.size = 1000
	if result := m.client.host.measureStream(options, 4*time.Second); result.LostCount != 0 {
		t.Errorf("stream to another site: %v, expected no loss", result)
	}
}

func TestEveryDroppedPacketIsCounted(t *testing.T) {
	t.Parallel()
	const packetCount = 30_000
	// Each fault lasts while the packets are sent.
	for name, injectFault := range map[string]func(m *testMesh) (endFault func()){
		"slow sender":           func(m *testMesh) func() { return m.client.pauseDaemon() },
		"slow uplink":           func(m *testMesh) func() { m.client.shapeUplink("isp", 20_000); return func() {} },
		"short interface queue": func(m *testMesh) func() { m.client.shapeUplink("isp", 10); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{policies: []policy.Spec{newDirectBulkPolicy()}})
			m.startDaemons()
			m.server.host.listenUDP(bulkPort)
			countAccounted := func() (receivedCount, dropCount int) {
				dropCount = m.client.sumMetrics("forwarder_drops_total") + m.server.sumMetrics("forwarder_drops_total")
				// A dropped packet that repair restores is also received.
				for _, outcome := range []string{"parity", "retransmission"} {
					dropCount -= m.server.sumMetrics(`repair_missing_packets_total{outcome="` + outcome + `"}`)
				}
				return m.server.sumMetrics(`forwarder_packets_total{direction="received"}`), dropCount
			}
			initialReceivedCount, initialDropCount := countAccounted()
			endFault := injectFault(m)
			m.client.host.sendDatagrams(serverIPv4, 1000, packetCount, packetCount)()
			endFault()
			time.Sleep(time.Second)
			receivedCount, dropCount := countAccounted()
			receivedCount, dropCount = receivedCount-initialReceivedCount, dropCount-initialDropCount
			// The LAN may drop a few before the gateway, and the gateways drop the hosts' multicast packets.
			if missingCount := packetCount - receivedCount - dropCount; dropCount == 0 || max(missingCount, -missingCount) > packetCount/100 {
				t.Errorf("%d packets received and %d counted as dropped, expected %d in all", receivedCount, dropCount, packetCount)
			}
			if name == "short interface queue" && m.client.sumMetrics(`uplink_queue_drops_total{uplink="isp"}`) == 0 {
				t.Error("the interface's queue counted no drop")
			}
		})
	}
}

// pauseDaemon stops the gateway's process until resume is called.
func (s *testSite) pauseDaemon() (resume func()) {
	s.gateway.runScript("kill -STOP %d", s.daemon.command.Process.Pid)
	return func() { s.gateway.runScript("kill -CONT %d", s.daemon.command.Process.Pid) }
}
