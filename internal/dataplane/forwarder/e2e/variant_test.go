package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
)

var (
	branchCores     = flag.String("branch-cores", "", "CPU `list` for the branch's gateway in benchmarks, like -hub-cores")
	previousProgram = flag.String("previous-gateway", "", "path of the previous release's binary for benchmarks; default: build it from the Git history")
)

// variant is one way to connect the client's site, a branch, to the server's, a hub.
type variant struct {
	name         string
	featureLevel config.FeatureLevel
	start        func(m *testMesh)
}

var (
	currentRelease   = variant{name: "pathmesh", start: (*testMesh).startDaemons}
	previousRelease  = variant{name: "previous", featureLevel: config.PreviousFeatureLevel, start: (*testMesh).startPreviousRelease}
	wireGuardTunnel  = variant{name: "wireguard", start: (*testMesh).startWireGuardTunnel}
	kernelForwarding = variant{name: "kernel", start: (*testMesh).startKernelForwarding}
)

// newBFDVariant returns a tunnel of wireguard-go on each uplink, between which BIRD chooses. Three missed packets end a BFD session.
func newBFDVariant(interval time.Duration) variant {
	return variant{name: fmt.Sprint("bfd-", interval), start: func(m *testMesh) { m.startBFDTunnels(interval) }}
}

// compareVariants calls measure with a new mesh of each variant. prepare, unless it is nil, changes the network before the variant starts.
func compareVariants(b *testing.B, variants []variant, prepare func(m *testMesh), measure func(m *testMesh) figures) {
	for _, v := range variants {
		b.Run(v.name, func(b *testing.B) {
			m := newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity), featureLevel: v.featureLevel})
			m.client.setCores(*branchCores)
			m.server.setCores(*hubCores)
			m.client.moveRuntimeDirectoryToTmpfs()
			m.server.moveRuntimeDirectoryToTmpfs()
			if prepare != nil {
				prepare(m)
			}
			v.start(m)
			m.waitForPing(m.client.host, serverIPv4)
			for b.Loop() {
				for unit, value := range measure(m) {
					b.ReportMetric(value, unit)
				}
			}
			b.ReportMetric(0, "ns/op")
			if m.client.daemon != nil {
				m.logDrops()
			}
		})
	}
}

// setCores restricts the site's daemon and its wireguard-go to a CPU list, unless that is empty.
func (s *testSite) setCores(list string) {
	if list != "" {
		s.commandPrefix = fmt.Sprintf("taskset --cpu-list %q", list)
	}
}

// moveRuntimeDirectoryToTmpfs does what a deployment does.
func (s *testSite) moveRuntimeDirectoryToTmpfs() {
	directory, err := os.MkdirTemp("/dev/shm", "pathmesh-")
	if err != nil {
		s.gateway.tb.Skip(err)
	}
	s.gateway.tb.Cleanup(func() { _ = os.RemoveAll(directory) })
	s.settings["runtime_directory"] = directory
}

// listEnds returns the client's and the server's site, each with the other as its value.
func (m *testMesh) listEnds() map[*testSite]*testSite {
	return map[*testSite]*testSite{m.client: m.server, m.server: m.client}
}

func (m *testMesh) startPreviousRelease() {
	program := *previousProgram
	if program == "" {
		program = releasetest.BuildPrevious(m.tb)
	}
	for _, site := range m.sites[1:] {
		site.program = program
	}
	m.startDaemons()
}

func (m *testMesh) startWireGuardTunnel() {
	for site, peer := range m.listEnds() {
		prefix := fmt.Sprintf("10.0.%d.0/24", peer.id)
		site.gateway.runScript("ip route add %s dev %s", prefix, m.startWireGuardDevice(site, 0, formatWireGuardPeer(peer, 0, prefix)))
	}
}

// startKernelForwarding routes without encryption, and tracks each connection at both gateways. That work runs on the sender's core.
func (m *testMesh) startKernelForwarding() {
	for site := range m.listEnds() {
		m.underlay.runScript("ip route add 10.0.%[1]d.0/24 via 198.18.%[1]d.2", site.id)
		// The short timeout keeps the table below nf_conntrack_max, which belongs to the host.
		site.gateway.runScript(`nft 'table ip track { chain track { type filter hook forward priority 0; ct state new counter; }; }'
			echo 1 > /proc/sys/net/netfilter/nf_conntrack_udp_timeout`)
	}
}

// bfdConfig takes the local site's ID, the peer's ID and the interval in milliseconds. It prefers the first uplink.
const bfdConfig = `router id 10.0.%[1]d.1;
	protocol device {}
	protocol kernel { ipv4 { export all; }; }
	protocol bfd { interface "wg*" { interval %[3]d ms; multiplier 3; }; }
	protocol static { ipv4 { preference 200; }; route 10.0.%[2]d.0/24 via 192.168.0.%[2]d bfd; }
	protocol static { ipv4 { preference 100; }; route 10.0.%[2]d.0/24 via 192.168.1.%[2]d bfd; }`

func (m *testMesh) startBFDTunnels(interval time.Duration) {
	if _, err := exec.LookPath("bird"); err != nil {
		m.tb.Skipf("this variant requires BIRD: %v", err)
	}
	for site, peer := range m.listEnds() {
		for index := range uplinkNames {
			device := m.startWireGuardDevice(site, index, formatWireGuardPeer(peer, index, "0.0.0.0/0"))
			site.gateway.runScript("ip route add 198.%[1]d.0.0/16 via 198.%[1]d.%[2]d.1; ip address add 192.168.%[3]d.%[2]d/24 dev %[4]s",
				18+index, site.id, index, device)
		}
		(&dataCenter{testMesh: m}).startBIRD(site.gateway, site.directory, fmt.Sprintf(bfdConfig, site.id, peer.id, interval.Milliseconds()))
	}
	for site := range m.listEnds() {
		waitUntil(m.tb, "two BFD sessions", func() bool {
			return site.gateway.tryScript("test $(birdc -s %q/bird.sock show bfd sessions | grep -c ' Up ') = 2", site.directory)
		})
	}
}
