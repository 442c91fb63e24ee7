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

// wireGuardNetwork is the sites that run wireguard-go beside the forwarder, on the uplink "mpls".
type wireGuardNetwork []*testSite

// figures holds the results of one measurement by unit.
type figures map[string]float64

// startWireGuard connects hub to each of branches. Traffic takes those tunnels only during compareTunnels.
func (m *testMesh) startWireGuard(hub *testSite, branches []*testSite) wireGuardNetwork {
	m.startWireGuardDevice(hub, branches...)
	for _, branch := range branches {
		m.startWireGuardDevice(branch, hub)
	}
	return append(wireGuardNetwork{hub}, branches...)
}

// startWireGuardDevice runs the wireguard-go version of go.mod, with its default MTU.
func (m *testMesh) startWireGuardDevice(site *testSite, peers ...*testSite) {
	program := buildProgram(m.tb, "golang.zx2c4.com/wireguard", "-ldflags=-X golang.zx2c4.com/wireguard/ipc.socketDirectory="+buildDirectory)
	site.wireGuard = site.gateway.startScript("exec %s %q --foreground wg%d", site.commandPrefix, program, site.id)
	address := &net.UnixAddr{Name: filepath.Join(buildDirectory, fmt.Sprintf("wg%d.sock", site.id))}
	var connection *net.UnixConn
	waitUntil(m.tb, "wireguard-go", func() bool {
		connection, _ = net.DialUnix("unix", nil, address)
		return connection != nil
	})
	defer connection.Close()
	fmt.Fprintf(connection, "set=1\nprivate_key=%x\nlisten_port=51820\n", configtest.SiteKey(site.id).ExchangeKey())
	for _, peer := range peers {
		fmt.Fprintf(connection, "public_key=%x\nendpoint=198.18.%[2]d.2:51820\nallowed_ip=10.%[3]d.%[2]d.0/24\n",
			configtest.SiteKey(peer.id).Public().Exchange, peer.id, wireGuardSubnet)
	}
	fmt.Fprintln(connection)
	_ = connection.CloseWrite()
	if reply, err := io.ReadAll(connection); !strings.HasPrefix(string(reply), "errno=0") {
		m.tb.Fatalf("configure wireguard-go: reply %q, error %v", reply, err)
	}
	site.gateway.runScript("ip link set dev wg%[2]d up; ip route add 10.%[1]d.0.0/16 dev wg%[2]d; ip address add 10.%[1]d.%[2]d.1/24 dev lan",
		wireGuardSubnet, site.id)
	site.host.runScript("ip address add 10.%[1]d.%[2]d.2/24 dev lan; ip route add 10.%[1]d.0.0/16 via 10.%[1]d.%[2]d.1 congctl cubic",
		wireGuardSubnet, site.id)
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
