package e2e

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Values of the traffic class byte.
const (
	classAF21 = 18 << 2
	classEF   = 46 << 2
	classECT0 = 2
)

// countPackets returns how many packets that match an nftables expression enter the namespace within a second.
func (n *namespace) countPackets(expression string) int {
	n.tb.Helper()
	rules := n.runScript(`nft 'add table ip sample; add chain ip sample arrivals { type filter hook prerouting priority 0; }
		add rule ip sample arrivals %s counter'
		sleep 1; nft list table ip sample; nft delete table ip sample`, expression)
	count, err := strconv.Atoi(regexp.MustCompile(`counter packets (\d+)`).FindStringSubmatch(rules)[1])
	if err != nil {
		n.tb.Fatal(err)
	}
	return count
}

func TestCallIsEvaluatedByItsOwnClass(t *testing.T) {
	t.Parallel()
	for name, impairDefaultClass := range map[string]func(m *testMesh, branch *testSite){
		// Another customer's transfer keeps about 100 ms in the queue, and its window lets no packet overflow.
		"queue": func(m *testMesh, branch *testSite) {
			m.underlay.runScript(`port=mpls%d; tc qdisc add dev $port root handle 1: htb default 2
				for class in 1 2; do
					tc class add dev $port parent 1: classid 1:$class htb rate 10mbit; tc qdisc add dev $port parent 1:$class pfifo limit 10000
				done
				tc filter add dev $port parent 1: protocol ip u32 match ip tos %#x 0xfc flowid 1:1`, branch.id, classEF)
			branch.gateway.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
			m.underlay.startScript("exec iperf3 --client 198.18.%d.2 --time 120 --window 64K --congestion reno", branch.id)
		},
		"loss": func(m *testMesh, branch *testSite) {
			m.failUplink(branch.id, "mpls", "ip dscp != ef numgen random mod 10 == 0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{})
			m.disableSegmentationOffload()
			m.startDaemons()
			branch := m.sites[privateOnlySite]
			m.server.host.serveEcho(voicePort)
			m.server.host.serveEcho(echoPort)
			m.server.host.runScript(`nft 'add table ip marks; add chain ip marks replies { type filter hook output priority 0; }
				add rule ip marks replies udp sport %d ip dscp set ef'`, voicePort)
			m.waitForPing(branch.host, serverIPv4)
			options := newVoiceOptions(serverIPv4)
			options.trafficClass = classEF
			voice := branch.host.startStream(options)
			other := branch.host.startStream(streamOptions{address: serverIPv4, port: echoPort, size: 160, interval: 2 * time.Millisecond})
			waitUntil(t, "replies", func() bool { return voice.countReplies() > 0 && other.countReplies() > 0 })
			impairDefaultClass(m, branch)
			time.Sleep(mesh.MaxMeasurementAge + 3*time.Second)

			measurements := branch.readMeasurements(m.server.getName(), func(path *pathmeshv1.Path) bool { return path.Relay == "" })[0]
			voiceResult, otherResult := voice.finishStream(), other.finishStream()
			t.Logf("voice: %v; other: %v; the path reads {%v}", voiceResult, otherResult, measurements)
			if otherResult.LostCount == 0 && otherResult.MedianRoundTrip < 40*time.Millisecond {
				t.Fatal("the default class was not impaired")
			}
			if voiceResult.LostCount != 0 || measurements.LossPercent >= 0.5 || measurements.LatencyMs >= 15 {
				t.Error("expected no voice loss, and readings below 0.5% and 15 ms")
			}
		})
	}
}

func TestDroppedDSCPIsSentUnmarkedUntilItPasses(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string][2]int{"direct": {internetOnlySite, serverSite}, "relayed": {internetOnlySite, privateOnlySite}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t)
			source, target := m.sites[sites[0]], m.sites[sites[1]]
			target.host.serveEcho(echoPort)
			m.waitForPing(source.host, target.getHostAddress())
			options := streamOptions{address: target.getHostAddress(), port: echoPort, size: 160, interval: 100 * time.Millisecond}
			unmarked := source.host.startStream(options)
			options.trafficClass = classAF21
			marked := source.host.startStream(options)
			time.Sleep(2 * time.Second)
			m.failUplink(source.id, "isp", "ip dscp af21")
			time.Sleep(8 * time.Second)
			m.underlay.runScript("nft flush chain inet faults transit")
			waitUntil(t, "marked data packets", func() bool { return m.underlay.countPackets("ip dscp af21 ip length > 200") >= 5 })
			result, unmarkedResult := marked.finishStream(), unmarked.finishStream()
			t.Logf("marked: %v; unmarked: %v", result, unmarkedResult)
			if outage := time.Duration(result.LostCount) * options.interval; outage == 0 || outage > 3*time.Second || unmarkedResult.LostCount != 0 {
				t.Error("expected an outage of up to 3 s, of the marked stream alone")
			}
		})
	}
}

func TestCarrierThatSetsCECostsNoPacket(t *testing.T) {
	t.Parallel()
	for name, match := range map[string]string{"on all packets": "", "on ECN-capable packets": "ip ecn != not-ect"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t)
			source := m.sites[internetOnlySite]
			m.server.host.serveEcho(voicePort)
			m.waitForPing(source.host, serverIPv4)
			m.underlay.runScript("nft 'add rule inet faults transit iifname isp%d %s ip ecn set ce'", source.id, match)
			options := newVoiceOptions(serverIPv4)
			incapable := source.host.startStream(options)
			options.trafficClass = classECT0
			capable := source.host.startStream(options)
			time.Sleep(3 * time.Second)
			if count := m.server.host.countPackets("ip ecn ce"); count != 0 {
				t.Errorf("%d packets reached the host with CE, expected none", count)
			}
			if count := m.underlay.countPackets("ip ecn != not-ect"); count != 0 {
				t.Errorf("%d outer headers are ECN-capable, expected none", count)
			}
			for _, stream := range []*echoStream{incapable, capable} {
				if result := stream.finishStream(); result.LostCount != 0 {
					t.Errorf("%v, expected no loss", result)
				}
			}
		})
	}
}

func TestMetricsOfTheForwarderFollowTheConventions(t *testing.T) {
	t.Parallel()
	if problems, err := promlint.New(strings.NewReader(startMesh(t).client.fetchMetrics())).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("problems %v, error %v", problems, err)
	}
}

func TestRelayStopsSettingADSCPThatIsDropped(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	source, target := m.sites[internetOnlySite], m.sites[privateOnlySite]
	for _, relay := range m.sites[1:3] {
		relay.settings["forwarder"] = "{enabled: true, device: pathmesh0, dscp: [{carrier: mpls, priorities: [0, 1, 2], value: ef}]}"
	}
	m.startDaemons()
	target.host.serveEcho(voicePort)
	source.host.startStream(newVoiceOptions(target.getHostAddress()))
	hasMarkedData := func() bool { return m.underlay.countPackets("ip dscp ef ip length > 250") >= 20 }
	waitUntil(t, "marked data packets", hasMarkedData)
	m.failUplink(target.id, "mpls", "ip dscp ef")
	waitUntil(t, "the call", func() bool { return target.host.countPackets("udp dport "+strconv.Itoa(voicePort)) >= 50 })
	m.underlay.runScript("nft flush chain inet faults transit")
	waitUntil(t, "marked data packets after the repair", hasMarkedData)
}
