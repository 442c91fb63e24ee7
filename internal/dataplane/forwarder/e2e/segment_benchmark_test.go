package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// startManySegments gives the client and the server config.MaxSegmentCount segments, each with an interface and the addresses
// of the default LAN. Only the last has hosts, which the result holds: the kernel tries its rules last.
// The mesh also has 10,000 domains in 100 applications, each with a policy.
func startManySegments(tb testing.TB) (m *testMesh, client, server segmentHost) {
	var names []string
	for index := range config.MaxSegmentCount {
		names = append(names, fmt.Sprintf("s%03d", index+1))
	}
	var applications []policy.ApplicationSpec
	var policies []policy.Spec
	for index := range 100 {
		spec := policy.ApplicationSpec{Name: fmt.Sprint("a", index), Resolvers: []policy.Resolver{policy.Resolver(netip.MustParsePrefix("10.0.3.0/24"))}}
		for number := range 100 {
			spec.Domains = append(spec.Domains, policy.Domain(fmt.Sprintf("*.d%d.%s.example", number, spec.Name)))
		}
		applications = append(applications, spec)
		policies = append(policies, policy.Spec{Name: spec.Name, Match: &policy.MatchSpec{Applications: []string{spec.Name}}})
	}
	m = newMesh(tb, meshOptions{policies: policies, editInventory: func(inventory *config.InventorySpec) {
		setCapacities(ampleCapacity)(inventory)
		inventory.Segments, inventory.Applications = names, applications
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
	for _, site := range []*testSite{m.client, m.server} {
		waitUntil(tb, "every segment", site.hasAllSegments)
		m.runCommand(site, "status --wait 30s")
		site.waitUntilIdle()
	}
	return m, client, server
}

// hasAllSegments reports whether each segment of startManySegments has its routes, and a device that the gateway reads.
func (s *testSite) hasAllSegments() bool {
	return strings.Count(s.gateway.runScript("ip route show table all"), "default dev pmseg") == 2*config.MaxSegmentCount &&
		strings.Count(s.gateway.runScript("ip -oneline link | grep pmseg || true"), "LOWER_UP") == config.MaxSegmentCount
}

// readCPUTime returns that of the site's gateway, in the scheduler's resolution.
func (s *testSite) readCPUTime() (total time.Duration) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", s.daemon.command.Process.Pid))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			nanoseconds, _ := strconv.ParseInt(strings.Fields(string(content))[0], 10, 64)
			total += time.Duration(nanoseconds)
		}
	}
	return total
}

// costMeter sends packets from a client's host to a server's.
type costMeter struct {
	mesh     *testMesh
	client   *namespace
	sender   net.Conn
	receiver *net.UDPConn
	stream   net.Conn
}

func newCostMeter(m *testMesh, client, server *namespace, address string, port int) *costMeter {
	meter := &costMeter{mesh: m, client: client, receiver: server.listenUDP(port)}
	m.waitForPing(client, address)
	client.runInside(func() (err error) {
		meter.sender, err = net.Dial("udp", net.JoinHostPort(address, fmt.Sprint(port)))
		return err
	})
	server.serveName(port, "echo")
	waitUntil(m.tb, "a connection", func() bool {
		_, meter.stream = client.fetchName(address, port, 0)
		return meter.stream != nil
	})
	return meter
}

// measureStream returns the CPU time that both gateways' processes take for 4 MB of TCP in each direction.
func (c *costMeter) measureStream() float64 {
	startTime := c.mesh.client.readCPUTime() + c.mesh.server.readCPUTime()
	if !isEchoed(c.stream, "", 4<<20, transferTimeout) {
		c.mesh.tb.Fatal("the transfer failed")
	}
	return float64(c.mesh.client.readCPUTime() + c.mesh.server.readCPUTime() - startTime)
}

// measurePacket returns the CPU time in ns that one packet takes in both gateways' processes, and in its sender's system call.
// The kernel of the first gateway forwards it within that call, and the kernel of the second within that gateway's write.
func (c *costMeter) measurePacket() (gatewayTime, senderTime float64) {
	const burstCount, burstSize = 8, 256
	readThreadTime := func() float64 {
		var value unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value)
		return float64(value.Nano())
	}
	startTime, payload := c.mesh.client.readCPUTime()+c.mesh.server.readCPUTime(), make([]byte, 64)
	c.client.runInside(func() error {
		for range burstCount {
			senderTime -= readThreadTime()
			for range burstSize {
				_, _ = c.sender.Write(payload)
			}
			senderTime += readThreadTime()
			time.Sleep(2 * time.Millisecond)
			_ = c.receiver.SetReadDeadline(time.Now().Add(transferTimeout))
			for range burstSize {
				if _, err := c.receiver.Read(payload); err != nil {
					return err
				}
			}
		}
		return nil
	})
	gatewayTime = float64(c.mesh.client.readCPUTime() + c.mesh.server.readCPUTime() - startTime)
	return gatewayTime / burstCount / burstSize, senderTime / burstCount / burstSize
}

// BenchmarkSegments reports what the most segments and 10,000 domains add to the CPU time of a small packet and of a stream,
// in percent of the time without them.
// A shared machine's speed changes by more than that within seconds. So an iteration takes the variants within 0.1 s, and the result is
// the median of the differences. "none" is a second flow without segments, and shows the method's error. Give it 300 iterations.
func BenchmarkSegments(b *testing.B) {
	plain := newMesh(b, meshOptions{editInventory: setCapacities(ampleCapacity)})
	plain.startDaemons()
	segmented, client, server := startManySegments(b)
	for family, address := range segmented.server.listAddresses(2) {
		port := bulkPort + 10*family
		reference := newCostMeter(plain, plain.client.host, plain.server.host, address, port)
		meters := map[string]*costMeter{
			"none":    newCostMeter(plain, plain.client.host, plain.server.host, address, port+1),
			"default": newCostMeter(segmented, segmented.client.host, segmented.server.host, address, port),
			"last":    newCostMeter(segmented, client.namespace, server.namespace, address, port),
		}
		b.Run([]string{"IPv4", "IPv6"}[family], func(b *testing.B) {
			samples := map[string][]float64{}
			for b.Loop() {
				gatewayTime, senderTime := reference.measurePacket()
				samples["gateways-ns"], samples["sender-ns"] = append(samples["gateways-ns"], gatewayTime), append(samples["sender-ns"], senderTime)
				for name, meter := range meters {
					otherGatewayTime, otherSenderTime := meter.measurePacket()
					samples[name+"-%"] = append(samples[name+"-%"], 100*((otherGatewayTime+otherSenderTime)/(gatewayTime+senderTime)-1))
					samples[name+"-sender-ns"] = append(samples[name+"-sender-ns"], otherSenderTime-senderTime)
				}
				streamTime := reference.measureStream()
				for name, meter := range meters {
					samples[name+"-stream-%"] = append(samples[name+"-stream-%"], 100*(meter.measureStream()/streamTime-1))
				}
			}
			for unit, values := range samples {
				b.ReportMetric(slices.Sorted(slices.Values(values))[len(values)/2], unit)
			}
		})
	}
	b.Logf("resident memory: %.0f MB, and %.0f MB with segments", plain.client.readMegabytes("VmRSS"), segmented.client.readMegabytes("VmRSS"))
}

// BenchmarkSegmentCrash measures the time from a kill until the last of the most segments forwards again, and every one has its routes.
func BenchmarkSegmentCrash(b *testing.B) {
	m, client, _ := startManySegments(b)
	samples := map[string][]float64{}
	for b.Loop() {
		m.client.waitUntilIdle()
		startTime := time.Now()
		_ = m.client.daemon.stopWithSignal(os.Kill)
		samples["exit-s"] = append(samples["exit-s"], time.Since(startTime).Seconds())
		m.startDaemon(m.client)
		waitUntil(b, "every segment", func() bool {
			return m.client.hasAllSegments() && client.tryScript("ping -n -c 1 -W 0.05 %s", serverIPv4)
		})
		samples["recovery-s"] = append(samples["recovery-s"], time.Since(startTime).Seconds())
	}
	for unit, values := range samples {
		reportMedian(b, values, unit)
	}
}
