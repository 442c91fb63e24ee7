package conntrack

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/mappedfile"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	hubFlowCount, hubCapacity = 2_000_000, 4_000_000
	branchCount, policyCount  = 3000, 200
	groupsPerBranch           = 30
	firstBranch               = 10
)

// benchmarkHub is site 1 with mapped files on a tmpfs, 3,000 branches, and 200 policies of which one denies.
type benchmarkHub struct {
	b           *testing.B
	directory   string
	network     *pathgrouptest.Network
	routes      *rib.Table
	files       []*mappedfile.File
	connections *Table
}

func newBenchmarkHub(b *testing.B) *benchmarkHub {
	h := &benchmarkHub{b: b, network: pathgrouptest.NewNetwork(b, 1)}
	var policies []policy.Spec
	for port := range uint16(policyCount - 1) {
		policies = append(policies, policy.Spec{Name: fmt.Sprint("port-", port), Match: &policy.MatchSpec{
			DestinationPorts: []policy.PortRange{{First: 1000 + port, Last: 1000 + port}},
		}})
	}
	h.network.Config = configtest.ApplyText(b, configtest.New(b, firstBranch+branchCount, policies...), denyClient)
	h.routes = rib.NewStaticTable(h.network.Config)
	var err error
	if h.directory, err = os.MkdirTemp("/dev/shm", "conntrack-"); err != nil {
		b.Skip(err)
	}
	b.Cleanup(func() { h.stop(true) })
	return h
}

// start runs a new process on the existing files.
func (h *benchmarkHub) start() {
	for _, name := range []string{"groups", "connections"} {
		file, err := mappedfile.Open(filepath.Join(h.directory, name), MemoryFormat, ComputeMaxBlockCount(hubCapacity))
		if err != nil {
			h.b.Fatal(err)
		}
		h.files = append(h.files, file)
	}
	groups := pathgroup.NewTable(h.network.Now, pathgroup.Options{Site: 1, Config: h.network.Config, Random: rand.NewPCG(1, 1), Memory: h.files[0]})
	h.connections = NewTable(h.network.Now, Options{Site: 1, Groups: groups.Directory(), Memory: h.files[1], Capacity: hubCapacity})
}

func (h *benchmarkHub) stop(removesFiles bool) {
	for _, file := range h.files {
		_ = file.Close()
	}
	if h.files, h.connections = nil, nil; removesFiles {
		_ = os.RemoveAll(h.directory)
	}
}

// trackPackets passes one packet of each flow to the table, from all cores. flags selects a request or a reply.
func (h *benchmarkHub) trackPackets(flags ippacket.TCPFlags, isReply bool) {
	var workers sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := worker; index < hubFlowCount; index += runtime.GOMAXPROCS(0) {
				const stride = 1_000_003 // coprime to hubFlowCount, so each pass has its own order and misses the cache
				number := index
				if flags != ippacket.FlagSYN {
					number = index * stride % hubFlowCount
				}
				if result := h.trackPacket(number, flags, isReply); result.Verdict != VerdictForward || result.Route == nil {
					h.b.Errorf("flow %d has the result %+v, expected a route", number, result)
					return
				}
			}
		})
	}
	workers.Wait()
}

func (h *benchmarkHub) trackPacket(number int, flags ippacket.TCPFlags, isReply bool) Result {
	site, port := mesh.SiteID(firstBranch+number%branchCount), uint16(number/branchCount)
	header := ippacket.Header{TCPFlags: flags, IsOpening: flags == ippacket.FlagSYN, Tuple: policy.FiveTuple{
		Protocol: policy.ProtocolTCP, Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(site >> 8), byte(site), byte(port % 50)}), port),
		Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, 2}), 1000+port%policyCount),
	}}
	packet := Packet{Time: h.network.Now, Routes: h.routes, Header: &header, Size: 100}
	flowHeader := wire.FlowHeader{Label: mesh.GroupLabel(1 + port%groupsPerBranch), Initiator: mesh.InitiatorRemote, Cookie: 1}
	if isReply {
		header.Tuple = header.Tuple.Reverse()
		return h.connections.TrackOutbound(&packet, &flowHeader)
	}
	return h.connections.TrackInbound(&packet, mesh.Path{Site: site}, &flowHeader)
}

func readHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// BenchmarkHub takes 2 million connections in 90,000 groups through their life. Use -cpu to set the number of cores.
// It times the tables alone, without decryption and system calls.
func BenchmarkHub(b *testing.B) {
	totals := make(map[string]float64)
	for b.Loop() {
		h := newBenchmarkHub(b)
		measureSeconds := func(run func()) float64 {
			startTime := time.Now()
			run()
			return time.Since(startTime).Seconds()
		}
		heapSize := readHeapSize()
		h.start()
		totals["new-flows/s"] += hubFlowCount / measureSeconds(func() { h.trackPackets(ippacket.FlagSYN, false) })
		totals["replies/s"] += hubFlowCount / measureSeconds(func() { h.trackPackets(flagACK, true) })
		mappedSize := (len(h.files[0].ListBlocks()) + len(h.files[1].ListBlocks())) * mesh.RuntimeBlockSize
		totals["B/flow"] += float64(readHeapSize()-heapSize+mappedSize) / hubFlowCount
		totals["collection-ms"] += 1000 * measureSeconds(runtime.GC)
		h.stop(false)
		totals["restart-ms"] += 1000 * measureSeconds(h.start)
		h.trackPackets(flagACK, true)
		totals["expired/s"] += hubFlowCount / measureSeconds(func() {
			for range handshakeTimeout + 1 {
				h.network.Now = h.network.Now.Add(time.Second)
				h.connections.Expire(h.network.Now)
			}
		})
		if count := h.connections.CountConnections(); count != 0 {
			b.Errorf("%d connections remain, expected none", count)
		}
		h.stop(true)
	}
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N), unit)
	}
}
