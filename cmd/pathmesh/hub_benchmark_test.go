package main

import (
	"cmp"
	"crypto/rand"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	hubSite      = 1
	hubPort      = 27470
	hubPeerCount = 3000
	shardCount   = 16
	// startInterval separates the starts of the peers, whose handshakes would otherwise overload the shards.
	startInterval = 2 * time.Millisecond
)

// BenchmarkHub measures one gateway process with 3,000 peers, each of which has a critical flow to it.
// The peers are routing cores in the benchmark's process. One iteration is one second.
func BenchmarkHub(b *testing.B) {
	directory := b.TempDir()
	requireNoError(b, cmp.Or(
		config.WriteGenesisFile(filepath.Join(directory, "genesis.bin"), startBranches(b)),
		config.WriteKeyFile(filepath.Join(directory, "site.key"), configtest.SiteKey(hubSite)),
		os.WriteFile(filepath.Join(directory, "gateway.yaml"), []byte("{data_directory: data, runtime_directory: run, http_listen: off}"), 0o600),
	))
	hubClient := client.New(filepath.Join(directory, "run", "api.sock"))
	readTotals := func() (reachablePeerCount uint32, packetCount uint64) {
		status, _ := hubClient.Status.GetStatus(b.Context(), &pathmeshv1.GetStatusRequest{}) // nil while the hub starts
		for _, uplink := range status.GetUplinks() {
			packetCount += uplink.Sent.Packets + uplink.Received.Packets
		}
		return status.GetReachablePeerCount(), packetCount
	}
	startHub := func() *exec.Cmd {
		hub := exec.CommandContext(b.Context(), "/proc/self/exe", "run", "--config", filepath.Join(directory, "gateway.yaml"))
		hub.Args[0] = "pathmesh"
		requireNoError(b, hub.Start())
		b.Cleanup(func() { _ = hub.Wait() })
		daemontest.WaitUntil(b, "the hub reaches every peer", func() bool {
			reachablePeerCount, _ := readTotals()
			return reachablePeerCount == hubPeerCount
		})
		return hub
	}

	hub := startHub()
	time.Sleep(mesh.MaxMeasurementAge) // fills the measurement windows
	process, err := procfs.NewProc(hub.Process.Pid)
	requireNoError(b, err)
	_, initialPacketCount := readTotals()
	initialUsage, initialErr := process.Stat()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	usage, usageErr := process.Stat()
	_, packetCount := readTotals()
	memory, memoryErr := process.ProcSMapsRollup()
	requireNoError(b, cmp.Or(initialErr, usageErr, memoryErr, hub.Process.Kill()))
	b.ReportMetric(100*(usage.CPUTime()-initialUsage.CPUTime())/b.Elapsed().Seconds(), "cpu-%")
	b.ReportMetric(float64(packetCount-initialPacketCount)/b.Elapsed().Seconds(), "packets/s")
	b.ReportMetric(float64(memory.Pss)/1e6, "PSS-MB")
	b.ReportMetric(float64(usage.NumThreads), "threads")

	_ = hub.Wait()
	restartTime := time.Now()
	startHub()
	b.ReportMetric(time.Since(restartTime).Seconds(), "restart-s")
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// startBranches runs every site but the hub until the benchmark ends. Uplink U of site S has the address 127.(64+U).(S/256).(S%256).
func startBranches(b *testing.B) *config.Config {
	var shards [shardCount]branchShard
	for index := range shards {
		options := udp.Options{Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Interface: "lo", BufferSize: 32 << 20, Timestamps: true}
		sockets, err := udp.ListenGroup(options, []udp.Queue{{Blocking: true}}, nil)
		requireNoError(b, err)
		socket := sockets[0]
		b.Cleanup(func() { _ = socket.Close() })
		shards[index] = branchShard{port: socket.LocalAddr().Port(), reader: socket.NewReader(256,
			wire.MaxPacketSize), writer: socket.NewWriter(1), branches: map[mesh.SiteID]*branch{}}
	}
	inventory := configtest.NewInventory(hubPeerCount + 1)
	inventory.Services, inventory.Sites[1].Relay = nil, false
	for index, site := range inventory.Sites {
		id := index + 1
		port := shards[id%shardCount].port
		if id == hubSite {
			port = hubPort
		}
		for uplink := range site.Uplinks {
			site.Uplinks[uplink].Endpoint = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(64 + uplink), byte(id >> 8), byte(id)}), port)
		}
	}
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{Name: policy.DefaultName, Priority: new(0)}})
	requireNoError(b, err)
	for site := range genesis.Sites() {
		if site.ID == hubSite {
			continue
		}
		shard := &shards[site.ID%shardCount]
		peer := &branch{site: site, writer: shard.writer}
		options := gateway.Options{
			Site: site.ID, Key: configtest.SiteKey(site.ID), Genesis: genesis, Storage: store.NewMemory(), Executor: peer, Sender: peer,
		}
		rand.Read(options.Seed[:])
		peer.core, err = gateway.New(clock.Read(), options)
		requireNoError(b, err)
		shard.branches[site.ID] = peer
	}
	var running sync.WaitGroup
	for index := range shards {
		for site, peer := range shards[index].branches {
			peer.deadline = clock.Read().Add(time.Duration(site) * startInterval)
		}
		running.Go(func() {
			for b.Context().Err() == nil {
				shards[index].runBranches()
				time.Sleep(time.Millisecond)
			}
		})
	}
	b.Cleanup(running.Wait)
	return genesis
}

// branchShard is a set of branches that share one goroutine and one wildcard socket.
type branchShard struct {
	port     uint16
	reader   *udp.Reader
	writer   *udp.Writer
	branches map[mesh.SiteID]*branch
}

func (s *branchShard) runBranches() {
	for isDrained := false; !isDrained; isDrained = s.reader.IsDrained() {
		messages, _ := s.reader.ReadQueued()
		for _, message := range messages {
			address, now := message.Local.As4(), clock.Read()
			arrivalTime := now.Add(-time.Since(time.Unix(0, message.Timestamp)))
			peer := s.branches[mesh.SiteID(address[2])<<8|mesh.SiteID(address[3])]
			peer.core.Receive(now, mesh.Datagram{
				Uplink: mesh.UplinkIndex(address[1] - 64), Remote: message.Remote, Payload: message.Payload, ArrivalTime: arrivalTime,
			})
			peer.deadline = 0
		}
	}
	now := clock.Read()
	for _, peer := range s.branches {
		if peer.deadline <= now {
			peer.advanceCore(clock.Read())
		}
	}
}

// branch is the driver, the executor and the datagram sender of one routing core.
type branch struct {
	site     *config.Site
	core     *gateway.Gateway
	writer   *udp.Writer
	jobs     []func(now mesh.Time)
	deadline mesh.Time
}

func (p *branch) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	p.jobs = append(p.jobs, func(now mesh.Time) { onDone(now, job()) })
}

func (p *branch) SendDatagram(datagram mesh.Datagram) {
	p.writer.Write(udp.Message{Payload: datagram.Payload, Remote: datagram.Remote, Local: p.site.Uplinks[datagram.Uplink].Endpoint.Addr()})
}

func (p *branch) advanceCore(now mesh.Time) {
	for ; len(p.jobs) > 0; p.jobs = p.jobs[1:] {
		p.jobs[0](now)
	}
	if flows := p.core.Flows(); flows.OwnedCount()+flows.PendingCount() == 0 {
		// A refused flow is opened again at the next call.
		_, _ = flows.Open(now, flow.Request{Destination: mesh.Destination{Site: hubSite}, Policy: p.core.Config().Policies.Default()})
	}
	p.core.Advance(now)
	p.deadline = p.core.NextDeadline()
}
