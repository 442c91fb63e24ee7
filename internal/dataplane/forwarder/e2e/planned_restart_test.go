package e2e

import (
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// restartInPlace returns once the site's log has one more line with expected.
func (m *testMesh) restartInPlace(site *testSite, expected string) {
	m.tb.Helper()
	count := strings.Count(site.daemon.readOutput(), expected)
	if err := site.daemon.command.Process.Signal(syscall.SIGUSR2); err != nil {
		m.tb.Fatal(err)
	}
	waitUntil(m.tb, "the log line "+expected, func() bool { return strings.Count(site.daemon.readOutput(), expected) > count })
}

// countDescriptors omits eventfds. No program inherits one, and each of the forwarder's goroutines opens its own when it is first busy.
func (s *testSite) countDescriptors() (count int) {
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", s.daemon.command.Process.Pid))
	for _, link := range links {
		if target, _ := os.Readlink(link); target != "anon_inode:[eventfd]" {
			count++
		}
	}
	return count
}

func TestRestartInPlaceKeepsTheDeviceTheGuardAndConnections(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	m := startMesh(t)
	feeds := startFeeds(m.client.host, m.server.host, serverIPv4)
	m.client.gateway.runScript("ip link set pathmesh0 alias original")
	m.countCleartext()
	descriptorCount := m.client.countDescriptors()
	for range 3 {
		expectProgress(t, feeds)
		m.restartInPlace(m.client, "gateway started")
		m.waitUntilReady(m.client)
	}
	expectProgress(t, feeds)
	m.checkNoCleartext("after the restarts")
	if !m.client.gateway.tryScript("ip link show pathmesh0 | grep -q 'alias original'") {
		t.Error("the device was created again, expected the original one")
	}
	// The counts include connections to the API, which come and go. One restart that leaked would add a descriptor for each queue.
	waitUntil(t, "the restarts have left no descriptors", func() bool { return m.client.countDescriptors() <= descriptorCount+2 })

	m.client.gateway.runScript("echo 'tick_interval: 1h' >> %q", m.writeSettings(m.client))
	m.restartInPlace(m.client, "gateway not restarted")
	keyFile := m.client.settings["key_file"]
	m.client.settings["key_file"] = "missing.key"
	m.writeSettings(m.client)
	m.restartInPlace(m.client, "gateway not restarted")
	m.client.settings["key_file"] = keyFile
	expectProgress(t, feeds)

	m.client.settings["forwarder"] = "{enabled: false}"
	m.writeSettings(m.client)
	m.restartInPlace(m.client, "gateway started")
	waitUntil(t, "the unused device is deleted", func() bool { return !m.client.gateway.tryScript("ip link show pathmesh0") })
}

func TestRestartInPlaceKeepsTheDevicesOfSegments(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	m := newSegmentMesh(t, nil)
	m.startNameServers()
	m.startDaemons()
	m.checkReachability()
	const listDevices = "ip -o link show type tun | cut -d: -f1,2"
	m.client.gateway.runScript("%s > %q/devices; test $(wc -l < %[2]q/devices) -gt 1", listDevices, m.client.directory)
	m.restartInPlace(m.client, "gateway started")
	time.Sleep(3 * time.Second) // The gateway then closes what it has not adopted.
	m.checkReachability()
	m.client.gateway.runScript("%s | diff %q/devices -", listDevices, m.client.directory)
}

// measureStalls returns a function that reports the longest time without a read of connection since its last call, including the present one.
func measureStalls(connection net.Conn) (takeLongest func() time.Duration) {
	var mutex sync.Mutex
	readTime, longest := time.Now(), time.Duration(0)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			if _, err := connection.Read(buffer); err != nil {
				return
			}
			mutex.Lock()
			readTime, longest = time.Now(), max(longest, time.Since(readTime))
			mutex.Unlock()
		}
	}()
	return func() (stall time.Duration) {
		mutex.Lock()
		defer mutex.Unlock()
		stall, longest = max(longest, time.Since(readTime)), 0
		return stall
	}
}

func writePeriodically(connection net.Conn, size int, interval time.Duration) {
	for range time.Tick(interval) {
		if _, err := connection.Write(make([]byte, size)); isClosedError(err) {
			return
		}
	}
}

var inventorySiteCount = flag.Int("inventory-sites", siteCount, "number of sites in the inventory of BenchmarkPlannedRestart")

// BenchmarkPlannedRestart measures the longest stall of a call's echo, which has a packet every 2 ms, and of a download of 20 Mbit/s.
func BenchmarkPlannedRestart(b *testing.B) {
	m := newMesh(b, meshOptions{editInventory: func(inventory *config.InventorySpec) { addAbsentSites(inventory, *inventorySiteCount, 1) }})
	m.startDaemons()
	m.submitEdit(m.client, "application add crm domains=crm.example resolvers=10.0.1.53") // This adds a stored version, and a table.
	m.measureRestarts(b, map[string]func(){
		"in-place": func() { m.restartInPlace(m.client, "gateway started") },
		"stop-start": func() {
			_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
			m.startDaemon(m.client)
		},
	})
}

func (m *testMesh) measureRestarts(b *testing.B, restartsByName map[string]func()) {
	const downloadPort = 5300
	var listener net.Listener
	m.server.host.runInside(func() (err error) { listener, err = net.Listen("tcp", fmt.Sprint(":", downloadPort)); return err })
	call, download := m.dialServer("udp", voicePort), m.dialServer("tcp", downloadPort)
	source, err := listener.Accept()
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _, _ = listener.Close(), source.Close() })
	m.server.host.serveEcho(voicePort)
	go writePeriodically(call, 160, 2*time.Millisecond)
	go writePeriodically(source, 5000, 2*time.Millisecond)
	takeCallStall, takeDownloadStall := measureStalls(call), measureStalls(download)
	stallsByUnit := map[string][]float64{}
	for b.Loop() {
		for name, restart := range restartsByName {
			_, _ = takeCallStall(), takeDownloadStall()
			restart()
			time.Sleep(2 * time.Second)
			for unit, stall := range map[string]time.Duration{"-call-ms": takeCallStall(), "-download-ms": takeDownloadStall()} {
				stallsByUnit[name+unit] = append(stallsByUnit[name+unit], float64(stall.Milliseconds()))
			}
		}
	}
	for unit, stalls := range stallsByUnit {
		reportMedian(b, stalls, unit)
	}
}
