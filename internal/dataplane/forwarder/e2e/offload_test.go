package e2e

import (
	"encoding/binary"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// delayReceives makes GRO hold an uplink's packets for up to delay, as a NIC's interrupt moderation does. A missing uplink is skipped.
func (s *testSite) delayReceives(uplink string, delay time.Duration) {
	s.gateway.runScript(`unshare --mount sh -ec 'mount -t sysfs sysfs /sys
		[ ! -e /sys/class/net/%[1]s ] || echo %[2]d > /sys/class/net/%[1]s/gro_flush_timeout'`, uplink, delay.Nanoseconds())
}

func TestGROMergesNoControlPacketIntoData(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{"hop limits kept": "counter", "hop limits rewritten": "ip6 hoplimit set 30"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bulk := newPortPolicy("bulk", 0, bulkPort) // Critical flows are probed most often.
			m := newMesh(t, meshOptions{hasIPv6Underlay: true, policies: []policy.Spec{bulk}})
			m.disableSegmentationOffload()
			m.underlay.runScript("nft 'add rule inet faults transit %s'", rule)
			// Whether the kernel coalesces can depend on a hash of the endpoints, so the test uses many tunnels.
			pairs := [][2]int{{1, 2}, {1, 3}, {2, 6}, {3, 6}, {5, 1}, {5, 3}}
			for _, site := range m.sites[1:] {
				site.delayReceives("mpls", 2*time.Millisecond)
				site.delayReceives("isp", 2*time.Millisecond)
			}
			m.startDaemons()
			for _, site := range m.sites[1:] {
				site.host.serveEcho(bulkPort)
			}
			var streams []*echoStream
			for _, pair := range pairs {
				source, address := m.sites[pair[0]].host, m.sites[pair[1]].getHostAddress()
				m.waitForPing(source, address)
				options := streamOptions{address: address, port: bulkPort, size: 1000, interval: 2 * time.Millisecond}
				streams = append(streams, source.startStream(options))
			}
			time.Sleep(3 * time.Second)
			for index, stream := range streams {
				if result := stream.finishStream(); result.LostCount != 0 {
					t.Errorf("stream between sites %v: %v, expected no loss", pairs[index], result)
				}
			}
			for _, site := range m.sites[1:] {
				controlCount := site.sumMetrics(`forwarder_drops_total{cause="unauthenticated"}`)
				if dataCount := site.sumMetrics(`transport_rejected_packets_total{cause="malformed"}`); controlCount+dataCount != 0 {
					t.Errorf("site %d rejected %d packets as data and %d as control packets, expected none", site.id, controlCount, dataCount)
				}
			}
		})
	}
}

func TestSmallTCPSegmentsAreNotDropped(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.finishTransfer(m.startTransfer("--bytes 20M --window 512K --set-mss 256"))
	if dropCount := m.client.sumMetrics(`forwarder_drops_total{cause="malformed"}`); dropCount != 0 {
		t.Errorf("%d packets were dropped as malformed, expected none", dropCount)
	}
}

func TestIPv6DatagramWhoseChecksumComputesToZeroIsDelivered(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.waitForPing(m.client.host, serverIPv6)
	const sourcePort, udpProtocol, datagramSize = 7001, 17, 10
	source, target := netip.MustParseAddr("fd00:6::2"), netip.MustParseAddr(serverIPv6)
	sum := sumWords(append(source.AsSlice(), target.AsSlice()...), sourcePort+echoPort+udpProtocol+2*datagramSize)
	payload := binary.BigEndian.AppendUint16(nil, ^sum)
	receiver := m.server.host.listenUDP(echoPort)
	if _, err := m.client.host.listenUDP(sourcePort).WriteToUDPAddrPort(payload, netip.AddrPortFrom(target, echoPort)); err != nil {
		t.Fatal(err)
	}
	_ = receiver.SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := receiver.Read(make([]byte, len(payload))); err != nil {
		t.Errorf("receive the payload %x: %v", payload, err)
	}
}

func TestUnreachableErrorsAreRateLimited(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	_ = m.server.daemon.stopWithSignal(os.Kill)
	socket, startTime := m.client.host.listenUDP(0), time.Now()
	const flowCount, maxErrorsPerSecond = 6000, 100
	paceCalls(flowCount, 1000, func(index int) bool {
		_, _ = socket.WriteToUDPAddrPort(nil, netip.AddrPortFrom(netip.MustParseAddr(serverIPv6), uint16(10000+index)))
		return true
	})
	var errorCount int
	waitUntil(t, "an ICMP error", func() bool {
		errorCount, _ = strconv.Atoi(strings.Fields(m.client.host.runScript("grep Icmp6InDestUnreachs /proc/net/snmp6"))[1])
		return errorCount > 0
	})
	if duration := time.Since(startTime); float64(errorCount) > maxErrorsPerSecond*duration.Seconds() {
		t.Errorf("%d ICMP errors in %v, expected at most %d a second", errorCount, duration, maxErrorsPerSecond)
	}
}
