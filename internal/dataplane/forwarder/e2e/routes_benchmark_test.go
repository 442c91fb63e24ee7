package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathmesh.example/pathmesh/internal/config"
)

// BenchmarkLearnedRoutes has two data centers that each announce 50,000 routes. Run it with -benchtime 1x.
func BenchmarkLearnedRoutes(b *testing.B) {
	const routeCount = 50_000
	m := newRouteMesh(b, func(site *config.SiteSpec) { site.PermittedPrefixes = parsePrefixList("10.64.0.0/10") })
	for _, site := range m.sites[1:3] {
		site.settings["routes"] = "{import_table: 100}"
	}
	m.startDaemons()
	m.waitForSite(movedIPv4, "site-1")
	initialSize, startTime := readResidentSize(b, m.client), time.Now()
	for _, site := range m.sites[1:3] {
		var commands strings.Builder
		for index := int(site.id) - 1; index < 2*routeCount; index += 2 {
			fmt.Fprintf(&commands, "route add 10.%d.%d.%d/28 via 10.0.%d.2 table 100\n", 65+index/2048, index/8%256, index%8*32, site.id)
		}
		path := filepath.Join(site.directory, "routes.txt")
		if err := os.WriteFile(path, []byte(commands.String()), 0o600); err != nil {
			b.Fatal(err)
		}
		site.gateway.runScript("ip -batch %q", path)
	}
	waitUntil(b, "all routes", func() bool { return m.client.sumMetrics("learned_routes") == 2*routeCount+4 })
	b.ReportMetric(time.Since(startTime).Seconds(), "load-s")
	time.Sleep(5 * time.Second)
	b.ReportMetric(float64(readResidentSize(b, m.client)-initialSize)/1e6, "branch-MB")
	for name, arguments := range map[string]string{"address": "routes " + movedIPv4, "default-list": "routes", "full-list": "routes --limit 100000"} {
		startTime = time.Now()
		m.runCommand(m.client, arguments)
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), name+"-ms")
	}
	b.ReportMetric(float64(m.measureWithdrawal(movedPrefix, movedIPv4).Milliseconds()), "withdrawal-ms")

	// Site 1 withdraws about 100 other routes a second, so it signs in batches.
	m.sites[1].gateway.startScript(`while read -r _ _ prefix _; do ip route delete $prefix table 100; sleep 0.007; done < %q`,
		filepath.Join(m.sites[1].directory, "routes.txt"))
	var delays []time.Duration
	for index := range 10 {
		prefix, address := fmt.Sprintf("10.64.%d.0/24", 10+index), fmt.Sprintf("10.64.%d.2", 10+index)
		for _, site := range m.sites[1:3] {
			site.host.runScript("ip address add %s dev lo", address)
			site.gateway.runScript("for table in main 100; do ip route add %s via 10.0.%d.2 table $table; done", prefix, site.id)
		}
		m.waitForSite(address, "site-1")
		delays = append(delays, m.measureWithdrawal(prefix, address))
	}
	b.ReportMetric(float64(slices.Max(delays).Milliseconds()), "busy-withdrawal-max-ms")
}

func readResidentSize(tb testing.TB, site *testSite) int {
	process, err := procfs.NewProc(site.daemon.command.Process.Pid)
	if err != nil {
		tb.Fatal(err)
	}
	status, err := process.Stat()
	if err != nil {
		tb.Fatal(err)
	}
	return status.ResidentMemory()
}

// measureWithdrawal returns the time from site 1's withdrawal of prefix until an established UDP flow to address reaches site 2.
func (m routeMesh) measureWithdrawal(prefix, address string) time.Duration {
	var receiver, sender net.Conn
	m.sites[2].host.runInside(func() (err error) {
		receiver, err = net.ListenUDP("udp", &net.UDPAddr{Port: markedPort})
		return err
	})
	defer receiver.Close()
	m.client.host.runInside(func() (err error) {
		sender, err = net.Dial("udp", net.JoinHostPort(address, fmt.Sprint(markedPort)))
		return err
	})
	defer sender.Close()
	var isDone atomic.Bool
	defer isDone.Store(true)
	go func() {
		for ; !isDone.Load(); time.Sleep(2 * time.Millisecond) {
			_, _ = sender.Write([]byte{0}) // Site 1 answers that the port is closed.
		}
	}()
	time.Sleep(2 * time.Second)
	m.sites[1].gateway.runScript("ip route delete %s table 100", prefix)
	startTime := time.Now()
	_ = receiver.SetReadDeadline(startTime.Add(time.Minute))
	if _, err := receiver.Read(make([]byte, 1)); err != nil {
		m.tb.Fatal(err)
	}
	return time.Since(startTime)
}
