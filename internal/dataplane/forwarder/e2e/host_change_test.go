package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"
)

// recoveryTimeout is the promised time from a change of the host until its traffic flows again.
const recoveryTimeout = 10 * time.Second

// checkRecovery runs script on the gateway of site, and requires new flows in both families within recoveryTimeout.
func (m *testMesh) checkRecovery(site *testSite, script string) {
	m.tb.Helper()
	site.gateway.runScript("%s", script)
	startTime := time.Now()
	for !site.host.tryPing(serverIPv4) || !site.host.tryPing(serverIPv6) {
		if time.Since(startTime) > recoveryTimeout {
			m.tb.Fatalf("no echo reply %v after %q", recoveryTimeout, script)
		}
		time.Sleep(50 * time.Millisecond)
	}
	m.tb.Logf("recovered %v after %q", time.Since(startTime).Round(10*time.Millisecond), script)
}

func TestRecoveryFromChangedDevicesAndRoutes(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	for _, script := range []string{
		"ip link set dev pathmesh0 down",
		"ip link set dev pathmesh0 down; ip link set dev pathmesh0 up",
		"ip link set dev pathmesh0 mtu 600",
		"ip link delete dev pathmesh0",
		"ip link set dev pathmesh0 down; ip link set dev pathmesh0 name renamed0",
		"ip -4 route flush table all proto 74; ip -6 route flush table all proto 74",
		"for family in -4 -6; do ip $family rule flush; ip $family rule add priority 32766 lookup main; done",
		"ip route replace 10.0.3.0/24 via 198.19.6.1 metric 50",
		"ip address flush dev lan; ip address add 10.0.6.1/24 dev lan; ip address add fd00:6::1/64 dev lan; ip address add fe80::1/64 dev lan",
		`for uplink in mpls isp; do ip link set dev $uplink down; ip link set dev $uplink up; done; sleep 1
			ip route add default via 198.18.6.1 metric 101; ip route add default via 198.19.6.1 metric 102`,
	} {
		m.checkRecovery(m.client, script)
	}
	m.waitForPing(m.client.gateway, serverIPv4)
	m.waitForStatus(m.client, "  ready\n")
}

func TestRecoveryFromAReplacedUplinkAddress(t *testing.T) {
	t.Parallel()
	const dropOldAddress = `nft 'add rule inet faults transit ip saddr 198.18.5.2 drop; add rule inet faults transit ip daddr 198.18.5.2 drop'`
	for name, testCase := range map[string]struct {
		underlayScript, gatewayScript string
		isIPv6                        bool
	}{
		"removed": {"true", "ip address flush dev mpls; ip address add 198.18.5.9/24 dev mpls; ip route add default via 198.18.5.1", false},
		"lingers in another subnet": {
			"ip address flush dev mpls5; ip address add 198.18.55.1/24 dev mpls5",
			"ip address add 198.18.55.2/24 dev mpls; ip route replace default via 198.18.55.1 metric 101", false,
		},
		"lingers as the primary address": {dropOldAddress, "ip address add 198.18.5.9/24 dev mpls", false},
		"lingers and still receives": {
			"nft 'add rule inet faults transit ip saddr 198.18.5.2 drop'", "ip address add 198.18.5.9/24 dev mpls", false,
		},
		"lingers in IPv6": {
			"nft 'add rule inet faults transit ip6 saddr 2001:db8:18:5::2 drop'", "ip address add 2001:db8:18:5::9/64 dev mpls", true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{hasIPv6Underlay: testCase.isIPv6})
			m.startDaemons()
			site := m.sites[privateOnlySite] // has no other uplink
			m.waitForPing(site.host, serverIPv4)
			m.waitForStatus(site, "  ready\n")
			time.Sleep(3 * time.Second) // The gateway samples which addresses are present while the uplink works.
			m.underlay.runScript("%s", testCase.underlayScript)
			m.checkRecovery(site, testCase.gatewayScript)
		})
	}
}

func TestRoutesOfOtherTablesAreNotRead(t *testing.T) {
	t.Parallel()
	const routeCount, minBytesPerRoute = 60_000, 50 // A route's netlink message is longer.
	m := startMesh(t)
	var batch []byte
	for index := range routeCount {
		batch = fmt.Appendf(batch, "route add 100.%d.%d.%d via 198.19.6.1 table 100\n", 64+index>>16, index>>8&255, index&255)
	}
	batchPath := filepath.Join(t.TempDir(), "routes")
	if err := os.WriteFile(batchPath, batch, 0o600); err != nil {
		t.Fatal(err)
	}
	m.client.gateway.runScript("ip -batch %q", batchPath)
	readAllocatedBytes := func() float64 {
		match := regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.*)$`).FindStringSubmatch(m.client.fetchMetrics())
		byteCount, _ := strconv.ParseFloat(match[1], 64)
		return byteCount
	}
	initialBytes := readAllocatedBytes()
	m.client.gateway.runScript("ip route delete 10.0.3.0/24")
	waitUntil(t, "the repair of a route", func() bool { return m.client.gateway.runScript("ip route show 10.0.3.0/24") != "" })
	byteCount := readAllocatedBytes() - initialBytes
	t.Logf("the repair allocated %.0f bytes", byteCount)
	if byteCount > routeCount*minBytesPerRoute {
		t.Errorf("expected less than the size of %d routes", routeCount)
	}
}
