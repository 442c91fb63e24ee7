package e2e

import (
	"crypto/rand"
	"fmt"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
)

// The largest UDP payloads that fit the forwarder's default MTU.
const (
	fullIPv4PayloadSize = forwarder.DefaultMTU - 28
	fullIPv6PayloadSize = forwarder.DefaultMTU - 48
	echoPort            = 7000
)

// disableSegmentationOffload makes the underlay's filters see each datagram singly, as they would on a wire.
func (m *testMesh) disableSegmentationOffload() {
	for _, site := range m.sites[1:] {
		site.gateway.runScript("for uplink in mpls isp lte; do ! ip link show $uplink || ethtool -K $uplink tx-udp-segmentation off; done")
	}
}

// dropFragments makes the underlay drop IP fragments, as many NATs and firewalls do.
func (m *testMesh) dropFragments() {
	m.underlay.runScript(`nft 'add rule inet faults transit ip frag-off & 0x3fff != 0 drop
		add rule inet faults transit exthdr frag exists drop'`)
}

// waitForMTU returns when "pathmesh paths" shows mtu on a live path whose name matches pathPattern.
func (m *testMesh) waitForMTU(site *testSite, pathPattern string, mtu int) {
	m.tb.Helper()
	isShown := regexp.MustCompile(fmt.Sprintf(`(?m)^%s +alive .* %d$`, pathPattern, mtu)).MatchString
	waitUntil(m.tb, fmt.Sprintf("MTU %d on %s", mtu, pathPattern), func() bool { return isShown(m.runCommand(site, "paths")) })
}

func TestTrafficCrossesPathsOfTheMinimumMTU(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]meshOptions{"IPv4 underlay": {}, "IPv6 underlay": {hasIPv6Underlay: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, options)
			m.disableSegmentationOffload()
			m.dropFragments()
			m.underlay.runScript(`nft 'add counter inet faults large_control
				add rule inet faults transit meta length > 1280 @th,64,8 & 0x40 == 0 counter name large_control
				add rule inet faults transit meta length > 1280 drop'`)
			m.startDaemons()
			source := m.sites[privateOnlySite]
			for _, target := range []*testSite{m.server, m.sites[internetOnlySite]} { // direct and relayed
				expectLargeTraffic(t, m, source, target)
				m.waitForMTU(source, fmt.Sprintf(`.*site-%d:\w+`, target.id), 1280)
			}

			// This edit takes several full control packets.
			var prefixes []string
			for index := range 60 {
				prefixes = append(prefixes, fmt.Sprintf("fd00:1111:2222:3333:4444:5555:%x::/112", 0x1000+index))
			}
			m.submitEdit(source, fmt.Sprintf("policy add large priority=5 'match.dst_prefixes=[%s]'", strings.Join(prefixes, ",")))
			if counter := m.underlay.runScript("nft list counter inet faults large_control"); !strings.Contains(counter, "packets 0 ") {
				t.Errorf("control packets exceeded 1,280 bytes:\n%s", counter)
			}
		})
	}
}

func expectLargeTraffic(t *testing.T, m *testMesh, source, target *testSite) {
	text := strings.Repeat(rand.Text(), 80_000)
	serveText(target.host, text)
	target.host.serveEcho(echoPort)
	for address, fullSize := range map[string]int{
		target.getHostAddress(): fullIPv4PayloadSize, fmt.Sprintf("fd00:%d::2", target.id): fullIPv6PayloadSize,
	} {
		m.waitForPing(source.host, address)
		url := "http://" + net.JoinHostPort(address, "80")
		if source.host.runScript("curl --silent --show-error --noproxy '*' --max-time 15 '%s'", url) != text {
			t.Errorf("%s returned another text than the %d bytes sent", url, len(text))
		}
		// Both hosts learn the MTU of their gateway's device from its ICMP error.
		waitUntil(t, "a fragmented echo reply", func() bool { return source.host.tryScript("ping -n -c 1 -W 1 -s 5000 %s", address) })
		for _, options := range []streamOptions{{size: fullSize}, {size: 5000, allowFragmentation: true}} {
			options.address, options.port, options.interval = address, echoPort, 10*time.Millisecond
			if result := source.host.measureStream(options, 300*time.Millisecond); result.LostCount != 0 {
				t.Errorf("stream %+v: %v, expected no loss", options, result)
			}
		}
	}
}

func TestOnlyPathKeepsCarryingTrafficWhenItsMTUChanges(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.disableSegmentationOffload()
	m.startDaemons()
	const path, interval = `mpls > site-3:mpls`, 10 * time.Millisecond
	source := m.sites[privateOnlySite]
	m.server.host.serveEcho(echoPort)
	m.waitForPing(source.host, serverIPv4)
	stream := source.host.startStream(streamOptions{address: serverIPv4, port: echoPort, size: fullIPv4PayloadSize, interval: interval})
	time.Sleep(time.Second)
	m.dropFragments()
	m.failUplink(privateOnlySite, "mpls", "meta length > 1400")
	time.Sleep(4 * time.Second)
	// Each direction finds the black hole by itself, one after the other.
	if result := stream.finishStream(); time.Duration(result.LostCount)*interval > 2*time.Second {
		t.Fatalf("%v, expected to lose at most 2 s", result)
	}
	m.waitForMTU(source, path, 1400)
	m.underlay.runScript("nft flush chain inet faults transit")
	m.waitForMTU(source, path, 1500)
	if failureCount := source.sumMetrics("path_failures_total"); failureCount != 0 {
		t.Errorf("%d path failures, expected none", failureCount)
	}
}

func TestTransferSurvivesAMoveToASmallerPath(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.disableSegmentationOffload()
	m.dropFragments()
	m.disableRedundancy()
	m.startDaemons()
	const byteCount = 10 << 20
	transfer := m.startTransfer("--bytes 10M --bitrate 20M --length 8K --window 128K")
	firstUplink := m.captureTransferUplink()
	m.failUplink(clientSite, map[string]string{"mpls": "isp", "isp": "mpls"}[firstUplink], "meta length > 1280")
	m.failUplink(clientSite, firstUplink, "")
	if result := m.finishTransfer(transfer); result.ByteCount < byteCount*9/10 {
		t.Errorf("server received %d bytes, expected about %d", result.ByteCount, byteCount)
	}
}
