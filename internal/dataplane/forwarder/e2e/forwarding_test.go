package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
)

// serveText answers HTTP requests to every address of host with text.
func serveText(host *namespace, text string) {
	serveHTTP(host, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, text) })
}

func serveHTTP(host *namespace, handler http.HandlerFunc) {
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: handler}
	host.tb.Cleanup(func() { _ = server.Close() })
	host.runInside(func() error {
		listener, err := net.Listen("tcp", ":80")
		if err == nil {
			go func() { _ = server.Serve(listener) }()
		}
		return err
	})
}

func fetchText(host *namespace, url string) string {
	host.tb.Helper()
	return host.runScript("curl --silent --show-error --fail --noproxy '*' --max-time 60 '%s'", url)
}

func TestPingAndCurl(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	// Without its route a site starts withdrawn, and a connection to it is reset if the other site's return is heard first.
	for _, id := range []int{1, 2} {
		m.sites[id].gateway.runScript("ip route add 172.16.0.0/24 via 10.0.%d.2", id)
	}
	m.startDaemons()
	text := strings.Repeat(rand.Text(), 100_000)
	for _, site := range m.sites[1:] {
		serveText(site.host, text)
	}
	for id := 1; id <= 2; id++ {
		m.sites[id].host.runScript("ip address add 172.16.0.2/32 dev lo")
	}
	for name, testCase := range map[string]struct {
		source  *namespace
		address string
	}{
		"IPv4":             {m.client.host, serverIPv4},
		"IPv6":             {m.client.host, serverIPv6},
		"from the gateway": {m.client.gateway, serverIPv4},
		"service":          {m.client.host, "172.16.0.2"},
		"unknown endpoint": {m.client.host, "10.0.4.2"},
		"relayed IPv4":     {m.sites[privateOnlySite].host, "10.0.4.2"},
		"relayed IPv6":     {m.sites[internetOnlySite].host, "fd00:5::2"},
	} {
		m.waitForPing(testCase.source, testCase.address)
		if received := fetchText(testCase.source, "http://"+net.JoinHostPort(testCase.address, "80")); received != text {
			t.Errorf("%s: received %d bytes that differ from the %d sent", name, len(received), len(text))
		}
	}
	metrics := m.client.fetchMetrics()
	if !strings.Contains(metrics, `pathmesh_forwarder_drops_total{cause="unauthenticated"} 0`) {
		t.Errorf("metrics lack a zero count of unauthenticated data packets:\n%s", metrics)
	}
}

func TestLargePackets(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	for _, address := range []string{serverIPv4, serverIPv6} {
		output := m.client.host.runScript("! ping -n -c 1 -W 10 -M do -s 1400 %s", address)
		if !strings.Contains(strings.ReplaceAll(output, " ", ""), fmt.Sprint("mtu=", forwarder.DefaultMTU)) {
			t.Errorf("ping of 1,400 bytes did not report the MTU:\n%s", output)
		}
		// The server learns the MTU from its first reply.
		waitUntil(t, "a fragmented echo reply", func() bool { return m.client.host.tryScript("ping -n -c 1 -W 1 -s 20000 %s", address) })
	}
	// The kernel fragments the encapsulated packets if an uplink's MTU is too small for them.
	m.client.gateway.runScript("ip link set dev mpls mtu 1300; ip link set dev isp mtu 1300")
	m.finishTransfer(m.startTransfer("--bytes 20M"))
}

func TestTCPTransferSurvivesUplinkFailure(t *testing.T) {
	t.Parallel()
	for name, injectFault := range uplinkFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{})
			m.disableRedundancy()
			m.startDaemons()
			const byteCount = 10 << 20
			transfer := m.startTransfer("--bytes 10M --bitrate 20M --length 8K --window 128K")
			failedUplink := m.captureTransferUplink()
			injectFault(m, failedUplink)
			if result := m.finishTransfer(transfer); result.ByteCount < byteCount*9/10 {
				t.Errorf("server received %d bytes, expected about %d", result.ByteCount, byteCount)
			}
		})
	}
}

var uplinkFaults = map[string]func(m *testMesh, uplink string){
	"blackhole":      func(m *testMesh, uplink string) { m.failUplink(clientSite, uplink, "") },
	"data blackhole": func(m *testMesh, uplink string) { m.failUplink(clientSite, uplink, "@th,64,8 & 0x40 != 0") },
	"link down": func(m *testMesh, uplink string) {
		m.underlay.runScript("ip link set dev %s%d down", uplink, clientSite)
	},
}

func TestRoutesFollowTheConfigurationAndTheProcess(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	gateway := m.server.gateway
	waitForRoutes := func(expectedCount int) {
		t.Helper()
		waitUntil(t, "routes", func() bool {
			return strings.Count(gateway.runScript("ip -4 route show proto 74; ip -6 route show proto 74"), "\n") == expectedCount
		})
	}
	const initialCount = 2*(siteCount-1) + 1
	waitForRoutes(initialCount)
	m.submitEdit(m.server, "site revoke site-6 --allow removed-prefixes")
	m.waitForStatus(m.server, "version 2")
	waitForRoutes(initialCount - 2)
	if m.client.host.tryPing(serverIPv4) {
		t.Error("a revoked site received an echo reply")
	}
	gateway.runScript("ip route delete 10.0.1.0/24")
	waitForRoutes(initialCount - 2)

	_ = m.server.daemon.stopWithSignal(os.Kill)
	waitForRoutes(0)
	m.startDaemon(m.server)
	m.waitForPing(m.sites[1].host, serverIPv6)
	if err := m.server.daemon.stopWithSignal(syscall.SIGTERM); err != nil {
		t.Errorf("exit after SIGTERM: %v", err)
	}
	waitForRoutes(0)
}
