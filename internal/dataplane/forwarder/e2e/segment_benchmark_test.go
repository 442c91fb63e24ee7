package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathmesh.example/pathmesh/internal/config"
)

// startManySegments gives the client and the server config.MaxSegmentCount segments, each with an interface and the addresses
// of the default LAN. Only the last has hosts, which the result holds: the kernel tries its rules last.
func startManySegments(tb testing.TB) (m *testMesh, client, server segmentHost) {
	var names []string
	for index := range config.MaxSegmentCount {
		names = append(names, fmt.Sprintf("s%03d", index+1))
	}
	m = newMesh(tb, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		setCapacities(ampleCapacity)(inventory)
		inventory.Segments = names
		for _, site := range []*config.SiteSpec{&inventory.Sites[clientSite-1], &inventory.Sites[serverSite-1]} {
			site.Segments = map[string]config.SiteSegmentSpec{}
			for _, name := range names {
				site.Segments[name] = config.SiteSegmentSpec{Prefixes: site.Prefixes}
			}
		}
	}})
	lastName := names[len(names)-1]
	for _, site := range []*testSite{m.client, m.server} {
		commands, lans := "link add name trunk up type veth peer name unused\nlink set dev unused up\n", "{interface: lan}"
		for _, name := range names {
			if lans += fmt.Sprintf(", {interface: %[1]s, segment: %[1]s}", name); name != lastName {
				commands += fmt.Sprintf("link add link trunk name %[1]s up type macvlan\naddress add 10.0.%[2]d.1/24 dev %[1]s\n", name, site.id)
			}
		}
		site.gateway.runScript("echo '%s' | ip -batch -", commands)
		site.settings["lan"] = "[" + lans + "]"
	}
	client, server = m.client.addSegmentHost(lastName), m.server.addSegmentHost(lastName)
	m.startDaemons()
	m.waitForPing(client.namespace, serverIPv4)
	return m, client, server
}

// readProcessStatus returns the CPU time and the resident memory of the site's gateway.
func (s *testSite) readProcessStatus() (cpuSeconds, megabytes float64) {
	process, err := procfs.NewProc(s.daemon.command.Process.Pid)
	if err != nil {
		s.gateway.tb.Fatal(err)
	}
	status, err := process.Stat()
	if err != nil {
		s.gateway.tb.Fatal(err)
	}
	return status.CPUTime(), float64(status.ResidentMemory()) / 1e6
}

// BenchmarkSegments alternates between a mesh without segments and one with the most, in its default and its last segment.
func BenchmarkSegments(b *testing.B) {
	plain := newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity)})
	plain.startDaemons()
	segmented, client, server := startManySegments(b)
	samples := map[string][]float64{}
	for b.Loop() {
		for _, variant := range []struct {
			name           string
			mesh           *testMesh
			client, server *namespace
		}{
			{"none", plain, plain.client.host, plain.server.host},
			{"default", segmented, segmented.client.host, segmented.server.host},
			{"last", segmented, client.namespace, server.namespace},
		} {
			m := variant.mesh
			runTransfer := func(flags string) (result transferResult, cpuSeconds float64) {
				clientStart, _ := m.client.readProcessStatus()
				serverStart, _ := m.server.readProcessStatus()
				variant.server.startServer("listening on", "exec iperf3 --server --one-off --forceflush")
				result = m.finishTransfer(variant.client.startScript("exec iperf3 --client %s --json --time 2 %s", serverIPv4, flags))
				clientEnd, _ := m.client.readProcessStatus()
				serverEnd, _ := m.server.readProcessStatus()
				return result, clientEnd - clientStart + serverEnd - serverStart
			}
			addSample := func(unit string, value float64) {
				samples[variant.name+"-"+unit] = append(samples[variant.name+"-"+unit], value)
			}
			stream, cpuSeconds := runTransfer("")
			addSample("Gbit/s", stream.BitRate/1e9)
			addSample("cpu-s/GB", cpuSeconds/float64(stream.ByteCount)*1e9)
			const datagramSize = 64
			datagrams, cpuSeconds := runTransfer(fmt.Sprint("--udp --bitrate 0 --length ", datagramSize))
			addSample("kpps", datagrams.BitRate/8/datagramSize/1e3)
			addSample("cpu-µs/packet", cpuSeconds/float64(datagrams.ByteCount/datagramSize)*1e6)
		}
	}
	for name, m := range map[string]*testMesh{"none": plain, "last": segmented} {
		_, megabytes := m.client.readProcessStatus()
		samples[name+"-MB"] = []float64{megabytes}
	}
	startTime := time.Now()
	segmented.submitEdit(segmented.client, "site set site-6 segments.s001.prefixes=10.0.6.0/24,fd00:6::/64,10.9.0.0/24")
	waitUntil(b, "the edit", func() bool {
		return strings.Contains(segmented.runCommand(segmented.client, "site get site-6"), "10.9.0.0/24")
	})
	samples["edit-s"] = []float64{time.Since(startTime).Seconds()}
	startTime = time.Now()
	segmented.restartSite(segmented.client, os.Kill)
	waitUntil(b, "every segment's device", func() bool {
		return strings.Count(segmented.client.gateway.runScript("ip route show table all"), "default dev pmseg") == 2*config.MaxSegmentCount
	})
	segmented.waitForPing(client.namespace, serverIPv4)
	samples["restart-s"] = []float64{time.Since(startTime).Seconds()}
	for unit, values := range samples {
		reportMedian(b, values, unit)
	}
}
