package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	hubSite         = 1
	hubBranchCount  = 16
	loadDuration    = 3 * time.Second
	firstIperfPort  = 5200
	firstFloodPort  = 20000
	flowsPerBranch  = 64
	floodBatchSize  = 16
	floodPacketSize = 64 // with the IPv4 and UDP headers
	// coresPerFloodSender leaves half of the cores to the gateways.
	coresPerFloodSender = 2
)

var hubCores = flag.String("hub-cores", "", "CPU `list` for the hub's gateway in benchmarks, as for taskset; default: those of the test")

// direction is that of a load, as the hub sees it.
type direction string

const (
	directionSend    direction = "send"
	directionReceive direction = "receive"
)

// hubMesh is a mesh in which one site exchanges traffic with several others.
type hubMesh struct {
	*testMesh
	hub         *testSite
	branches    []*testSite
	wireGuard   wireGuardNetwork
	serverCount int // of iperf3. Each has its own port, because it can outlast its client.
}

func startHubMesh(b *testing.B, branchCount int, capacity units.Rate) *hubMesh {
	// The branches have only the uplink that wireguard-go uses.
	editInventory := func(inventory *config.InventorySpec) {
		setCapacities(capacity)(inventory)
		inventory.AddressSpace[0] = netip.MustParsePrefix("10.0.0.0/9") // The guard would drop the packets of wireGuardSubnet.
		for index := clientSite - 1; index < len(inventory.Sites); index++ {
			inventory.Sites[index].Uplinks = inventory.Sites[index].Uplinks[:1]
		}
	}
	m := &hubMesh{testMesh: newMesh(b, meshOptions{editInventory: editInventory, extraSiteCount: branchCount - 1})}
	m.hub, m.branches = m.sites[hubSite], m.sites[clientSite:]
	// Like a server's NIC, the hub's uplink has several receive queues. One would limit it to what one core receives.
	m.hub.gateway.runScript("ethtool --set-channels mpls rx %d", runtime.NumCPU())
	m.underlay.runScript("ethtool --set-channels mpls%d tx %d", hubSite, runtime.NumCPU())
	m.hub.setCores(*hubCores)
	m.startDaemons()
	for _, branch := range m.branches {
		m.waitForPing(branch.host, m.hub.getHostAddress())
	}
	m.wireGuard = m.startWireGuard(m.hub, m.branches)
	return m
}

func (m *hubMesh) compareDirections(b *testing.B, measure func(direction) figures) {
	for _, load := range []direction{directionSend, directionReceive} {
		b.Run(string(load), func(b *testing.B) {
			m.wireGuard.compareTunnels(b, func() figures {
				startTime, initialCPUTime := time.Now(), m.readHubCPUTime()
				result := measure(load)
				result["cores"] = (m.readHubCPUTime() - initialCPUTime) / time.Since(startTime).Seconds()
				return result
			})
		})
		m.logDrops()
	}
}

// readHubCPUTime returns the seconds that the hub's gateway and its wireguard-go have used.
func (m *hubMesh) readHubCPUTime() (seconds float64) {
	for _, tunnel := range []*process{m.hub.daemon, m.hub.wireGuard} {
		directory, err := procfs.NewProc(tunnel.command.Process.Pid)
		if err != nil {
			m.tb.Fatal(err)
		}
		status, err := directory.Stat()
		if err != nil {
			m.tb.Fatal(err)
		}
		seconds += status.CPUTime()
	}
	return seconds
}

func (m *hubMesh) selectEnds(load direction, branch *testSite) (sender, receiver *testSite) {
	if load == directionSend {
		return m.hub, branch
	}
	return branch, m.hub
}

// BenchmarkHubTransfers measures the sum of one TCP stream between a hub and each of its branches.
func BenchmarkHubTransfers(b *testing.B) {
	m := startHubMesh(b, hubBranchCount, ampleCapacity)
	m.compareDirections(b, func(load direction) figures { return figures{"Gbit/s": m.measureTransfers(load, 1) / 1e9} })
}

// BenchmarkHubFullUplink is BenchmarkHubTransfers on an uplink of 10 Gbit/s, for which the packets wait in the hub's scheduler.
func BenchmarkHubFullUplink(b *testing.B) {
	m := startHubMesh(b, hubBranchCount, 10_000*units.Mbit)
	var rates []float64
	for b.Loop() {
		rates = append(rates, m.measureTransfers(directionSend, 1)/1e9)
	}
	reportMedian(b, rates, "Gbit/s")
	m.logDrops()
}

// measureTransfers returns the bits per second that streamCount TCP streams for each branch deliver together.
func (m *hubMesh) measureTransfers(load direction, streamCount int) (bitRate float64) {
	firstPort := firstIperfPort + m.serverCount
	m.serverCount += len(m.branches)
	for index, branch := range m.branches {
		_, receiver := m.selectEnds(load, branch)
		receiver.host.startServer("Server listening", "exec iperf3 --server --one-off --forceflush --port %d", firstPort+index)
	}
	var transfers []*process
	for index, branch := range m.branches {
		sender, receiver := m.selectEnds(load, branch)
		transfers = append(transfers, sender.host.startScript("exec timeout 60 iperf3 --json --client %s --port %d --time %.0f --parallel %d",
			receiver.getHostAddress(), firstPort+index, loadDuration.Seconds(), streamCount))
	}
	for _, transfer := range transfers {
		bitRate += m.finishTransfer(transfer).BitRate
	}
	return bitRate
}

// BenchmarkHubSmallPackets measures how many small UDP packets of an unpaced flood reach the hosts.
// Each packet belongs to a random flow, so that no offload can merge those of one flow.
func BenchmarkHubSmallPackets(b *testing.B) {
	m := startHubMesh(b, hubBranchCount, ampleCapacity)
	for _, site := range m.wireGuard {
		site.host.runScript(`nft 'add table ip host; add chain ip host sink { type filter hook prerouting priority 0; }
			add rule ip host sink udp dport >= %d drop'`, firstFloodPort)
	}
	senders := make([]floodSender, max(1, runtime.GOMAXPROCS(0)/coresPerFloodSender))
	for index := range senders {
		senders[index] = make(floodSender)
		for _, site := range m.wireGuard {
			senders[index][site] = site.host.openBatchSocket().NewWriter(floodBatchSize)
		}
	}
	m.compareDirections(b, func(load direction) figures {
		m.sendFlood(senders, load, loadDuration/8) // opens the flows
		initialSent, initialReceived := m.countHostPackets()
		m.sendFlood(senders, load, loadDuration)
		sentCount, receivedCount := m.countHostPackets()
		return figures{
			"offered-kpps": (sentCount - initialSent) / loadDuration.Seconds() / 1e3,
			"kpps":         (receivedCount - initialReceived) / loadDuration.Seconds() / 1e3,
		}
	})
}

// countHostPackets returns the totals of the hosts of the hub and the branches.
func (m *hubMesh) countHostPackets() (sentCount, receivedCount float64) {
	const receivedColumn, sentColumn = 2, 10
	for _, site := range m.wireGuard {
		fields := strings.Fields(site.host.runScript("grep lan: /proc/net/dev"))
		for column, total := range map[int]*float64{receivedColumn: &receivedCount, sentColumn: &sentCount} {
			count, err := strconv.ParseFloat(fields[column], 64)
			if err != nil {
				m.tb.Fatal(err)
			}
			*total += count
		}
	}
	return sentCount, receivedCount
}

// floodSender holds one goroutine's socket on each site's host.
type floodSender map[*testSite]*udp.Writer

func (m *hubMesh) sendFlood(senders []floodSender, load direction, duration time.Duration) {
	const headersSize = 28
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var group sync.WaitGroup
	for _, writers := range senders {
		group.Go(func() {
			for payload := make([]byte, floodPacketSize-headersSize); ctx.Err() == nil; {
				sender, receiver := m.selectEnds(load, m.branches[rand.N(len(m.branches))])
				address, port := netip.AddrFrom4([4]byte{10, receiver.subnet, byte(receiver.id), 2}), firstFloodPort+rand.N[uint16](flowsPerBranch)
				writers[sender].Write(udp.Message{Payload: payload, Remote: netip.AddrPortFrom(address, port)})
			}
		})
	}
	group.Wait()
}

func (n *namespace) openBatchSocket() *udp.Socket {
	var sockets []*udp.Socket
	n.runInside(func() (err error) {
		sockets, err = udp.ListenGroup(udp.Options{Address: netip.MustParseAddrPort("0.0.0.0:0")}, []udp.Queue{{}}, nil)
		return err
	})
	n.tb.Cleanup(func() { _ = sockets[0].Close() })
	return sockets[0]
}

// BenchmarkSaturatedVoice measures the round trip of a call through a hub whose CPU four TCP streams
// saturate, and which shares it with busy loops. Give -hub-cores one core that the test itself does not use.
func BenchmarkSaturatedVoice(b *testing.B) {
	if *hubCores == "" {
		b.Skip("this benchmark requires -hub-cores")
	}
	// serviceNiceness is the advantage that packaging/pathmesh.service gives the daemon over other programs.
	const serviceNiceness = 15
	for _, loops := range []struct{ count, niceness int }{{0, 0}, {4, 0}, {4, serviceNiceness}} {
		b.Run(fmt.Sprintf("loops=%d,nice=%d", loops.count, loops.niceness), func(b *testing.B) {
			m := startHubMesh(b, 1, ampleCapacity)
			m.hub.host.serveEcho(voicePort)
			for range loops.count {
				m.hub.host.startScript("exec taskset --cpu-list %q nice -n %d sha256sum /dev/zero", *hubCores, loops.niceness)
			}
			m.compareDirections(b, func(load direction) figures {
				call := m.client.host.startStream(newVoiceOptions(m.hub.getHostAddress()))
				bitRate := m.measureTransfers(load, 4)
				result := call.finishStream()
				return figures{
					"Gbit/s": bitRate / 1e9, "lost": float64(result.LostCount),
					"p50-ms": 1e3 * result.MedianRoundTrip.Seconds(), "p99-ms": 1e3 * result.P99RoundTrip.Seconds(),
				}
			})
		})
	}
}
