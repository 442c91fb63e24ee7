package e2e

import (
	"fmt"
	"io"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
)

// wireGuardSubnet is the second byte of the addresses that are routed through wireguard-go.
// The guard permits no other route for those of the mesh.
const wireGuardSubnet = 128

const firstWireGuardPort = 51820

// wireGuardNetwork is the sites that run wireguard-go beside the forwarder, on the uplink "mpls".
type wireGuardNetwork []*testSite

// startWireGuard connects hub to each of branches. Traffic takes those tunnels only during compareTunnels.
func (m *testMesh) startWireGuard(hub *testSite, branches []*testSite) wireGuardNetwork {
	m.routeThroughWireGuard(hub, branches...)
	for _, branch := range branches {
		m.routeThroughWireGuard(branch, hub)
	}
	return append(wireGuardNetwork{hub}, branches...)
}

// routeThroughWireGuard gives site and its host addresses in wireGuardSubnet, and routes those of peers through a new device.
func (m *testMesh) routeThroughWireGuard(site *testSite, peers ...*testSite) {
	var peerSettings string
	for _, peer := range peers {
		peerSettings += formatWireGuardPeer(peer, 0, fmt.Sprintf("10.%d.%d.0/24", wireGuardSubnet, peer.id))
	}
	device := m.startWireGuardDevice(site, 0, peerSettings)
	site.gateway.runScript("ip route add 10.%[1]d.0.0/16 dev %[3]s; ip address add 10.%[1]d.%[2]d.1/24 dev lan", wireGuardSubnet, site.id, device)
	site.host.runScript("ip address add 10.%[1]d.%[2]d.2/24 dev lan; ip route add 10.%[1]d.0.0/16 via 10.%[1]d.%[2]d.1 congctl cubic",
		wireGuardSubnet, site.id)
}

// formatWireGuardPeer returns the settings for the device of peer on the uplink with uplinkIndex.
func formatWireGuardPeer(peer *testSite, uplinkIndex int, allowedPrefix string) string {
	return fmt.Sprintf("public_key=%x\nendpoint=198.%d.%d.2:%d\nallowed_ip=%s\n",
		configtest.SiteKey(peer.id).Public().Exchange, 18+uplinkIndex, peer.id, firstWireGuardPort+uplinkIndex, allowedPrefix)
}

// startWireGuardDevice runs the wireguard-go version of go.mod with its default MTU, and returns the device's name.
func (m *testMesh) startWireGuardDevice(site *testSite, uplinkIndex int, peerSettings string) (device string) {
	program := buildProgram(m.tb, "golang.zx2c4.com/wireguard", "-ldflags=-X golang.zx2c4.com/wireguard/ipc.socketDirectory="+buildDirectory)
	device = fmt.Sprintf("wg%d-%d", site.id, uplinkIndex)
	site.wireGuard = site.gateway.startScript("exec %s %q --foreground %s", site.commandPrefix, program, device)
	address := &net.UnixAddr{Name: filepath.Join(buildDirectory, device+".sock")}
	var connection *net.UnixConn
	waitUntil(m.tb, "wireguard-go", func() bool {
		connection, _ = net.DialUnix("unix", nil, address)
		return connection != nil
	})
	defer connection.Close()
	fmt.Fprintf(connection, "set=1\nprivate_key=%x\nlisten_port=%d\n%s\n",
		configtest.SiteKey(site.id).ExchangeKey(), firstWireGuardPort+uplinkIndex, peerSettings)
	_ = connection.CloseWrite()
	if reply, err := io.ReadAll(connection); !strings.HasPrefix(string(reply), "errno=0") {
		m.tb.Fatalf("configure wireguard-go: reply %q, error %v", reply, err)
	}
	site.gateway.runScript("ip link set dev %s up", device)
	return device
}

// compareTunnels calls measure alternately through the forwarder and through wireguard-go, and reports the medians.
func (n wireGuardNetwork) compareTunnels(b *testing.B, measure func() figures) {
	samples := make(map[string][]float64)
	recordFigures := func(tunnel string) {
		for unit, value := range measure() {
			samples[tunnel+"-"+unit] = append(samples[tunnel+"-"+unit], value)
		}
	}
	for b.Loop() {
		recordFigures("pathmesh")
		n.selectSubnet(wireGuardSubnet)
		recordFigures("wireguard")
		n.selectSubnet(0)
	}
	for _, unit := range slices.Sorted(maps.Keys(samples)) {
		reportMedian(b, samples[unit], unit)
	}
}

func (n wireGuardNetwork) selectSubnet(subnet byte) {
	for _, site := range n {
		site.subnet = subnet
	}
}
