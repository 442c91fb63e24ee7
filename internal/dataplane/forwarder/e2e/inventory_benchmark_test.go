package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// addAbsentSites extends inventory to totalSiteCount sites, which share prefixCount prefixes of which no two are adjacent.
func addAbsentSites(inventory *config.InventorySpec, totalSiteCount, prefixCount int) {
	firstIndex, template := len(inventory.Sites), inventory.Sites[clientSite-1]
	for id := firstIndex + 1; id <= totalSiteCount; id++ {
		site := config.SiteSpec{
			Name: fmt.Sprint("site-", id), Region: template.Region, PublicKey: configtest.SiteKey(mesh.SiteID(id)).Public(),
			Uplinks: slices.Clone(template.Uplinks),
		}
		for index := range site.Uplinks {
			site.Uplinks[index].Endpoint = netip.AddrPortFrom(netip.AddrFrom4([4]byte{100, byte(64 + index), byte(id >> 8), byte(id)}), 7470)
		}
		inventory.Sites = append(inventory.Sites, site)
	}
	for index := range prefixCount {
		site := &inventory.Sites[firstIndex+index%(totalSiteCount-firstIndex)]
		address := netip.AddrFrom4([4]byte{10, byte(128 + index>>11), byte(index >> 3), byte(index << 5)})
		site.Prefixes = append(site.Prefixes, netip.PrefixFrom(address, 28))
	}
}

// waitUntilIdle returns once the gateway has used less than a fifth of a core for half a second.
func (s *testSite) waitUntilIdle() {
	readTicks := func() int {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.daemon.command.Process.Pid))
		fields := strings.Fields(string(status))
		userTicks, _ := strconv.Atoi(fields[13])
		systemTicks, _ := strconv.Atoi(fields[14])
		return userTicks + systemTicks
	}
	waitUntil(s.gateway.tb, "an idle gateway", func() bool {
		initialTicks := readTicks()
		time.Sleep(500 * time.Millisecond)
		return readTicks()-initialTicks < 10
	})
}

func (s *testSite) readMegabytes(field string) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.daemon.command.Process.Pid))
	kilobytes, _ := strconv.ParseFloat(regexp.MustCompile(field + `:\s*(\d+)`).FindStringSubmatch(string(status))[1], 64)
	return kilobytes / 1024
}

// readApplyTime returns when the gateway logged that it applied version, or the zero value.
func (s *testSite) readApplyTime(version int) (applyTime time.Time) {
	pattern := regexp.MustCompile(fmt.Sprintf(`time=(\S+) .*version_applied version=%d\b`, version))
	if match := pattern.FindStringSubmatch(s.daemon.readOutput()); match != nil {
		applyTime, _ = time.Parse(time.RFC3339, match[1])
	}
	return applyTime
}

// BenchmarkLargeInventory measures a branch with one or two cores in a mesh of 10,000 sites and 100,000 prefixes, of which six sites run.
// Each iteration is one edit of a prefix and one restart. The metrics are the worst values. An edit's time runs from the first
// replica that applied it until the branch has. The other gateways share the cores, so give the benchmark eight.
func BenchmarkLargeInventory(b *testing.B) {
	for _, coreCount := range []int{1, 2} {
		b.Run(fmt.Sprint("cores=", coreCount), func(b *testing.B) { measureLargeInventory(b, coreCount) })
	}
}

func measureLargeInventory(b *testing.B, coreCount int) {
	m := newMesh(b, meshOptions{editInventory: func(inventory *config.InventorySpec) { addAbsentSites(inventory, 10_000, 100_000) }})
	// The branch has the first cores to itself.
	cores := strings.Fields(m.underlay.runScript(`taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read first last; do
		seq $first ${last:-$first}; done`))
	if len(cores) <= coreCount {
		b.Skipf("this benchmark needs more than %d cores", coreCount)
	}
	for _, site := range m.sites[1:] {
		site.commandPrefix = "env -u GOMAXPROCS taskset --cpu-list " + strings.Join(cores[coreCount:], ",")
	}
	m.client.commandPrefix = "env -u GOMAXPROCS taskset --cpu-list " + strings.Join(cores[:coreCount], ",")
	m.startDaemons()
	m.server.host.serveEcho(voicePort)
	worstValues := make(map[string]float64)
	record := func(unit string, value float64) {
		b.Logf("%s: %.1f", unit, value)
		worstValues[unit] = max(worstValues[unit], value)
	}
	measureCall := func(unit string, action func()) {
		call := m.client.host.startStream(newVoiceOptions(serverIPv4))
		waitUntil(b, "the call", func() bool { return call.countReplies() > 0 })
		firstIndex := call.countReplies()
		action()
		m.client.waitUntilIdle()
		record(unit+"-lost", float64(call.finishStream().LostCount))
		record(unit+"-ms", slices.Max(call.roundTrips[firstIndex:]).Seconds()*1000)
	}
	for version := 2; b.Loop(); version++ {
		for _, site := range m.sites[1:] {
			site.waitUntilIdle()
		}
		measureCall("idle-call", func() {})
		measureCall("edit-call", func() {
			m.submitEdit(m.sites[1], fmt.Sprintf("site set site-%d prefixes=10.9.%d.0/24 --allow all", 100+version, version))
			var applyTimes []time.Time
			for _, site := range m.sites[1:] {
				waitUntil(b, "the version", func() bool { return !site.readApplyTime(version).IsZero() })
				applyTimes = append(applyTimes, site.readApplyTime(version))
			}
			record("edit-ms", m.client.readApplyTime(version).Sub(slices.MinFunc(applyTimes, time.Time.Compare)).Seconds()*1000)
		})
		record("resident-MB", m.client.readMegabytes("VmRSS"))
		record("peak-MB", m.client.readMegabytes("VmHWM"))
		_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
		startTime := time.Now()
		m.startDaemon(m.client)
		waitUntil(b, "an echo reply", func() bool { return m.client.host.tryScript("ping -n -c 1 -W 0.02 %s", serverIPv4) })
		record("restart-ms", time.Since(startTime).Seconds()*1000)
	}
	for unit, value := range worstValues {
		b.ReportMetric(value, unit)
	}
}
