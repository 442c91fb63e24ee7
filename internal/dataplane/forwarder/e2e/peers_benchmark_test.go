package e2e

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	peerCount, firstPeer = 3000, 10
	peerFlowCount        = 2_000_000
	groupsPerPeer        = 30
	// maxUnansweredCount keeps the load just at what the hub can forward.
	maxUnansweredCount = 4096
)

// mirrorTable is the forwarder.FlowTable of a hub whose branches own all groups.
type mirrorTable struct {
	forwarder.FlowTable // nil, because no connection needs a placement or a query
	groups              *pathgroup.Table
}

func (t mirrorTable) PathGroups() *pathgroup.Table { return t.groups }

// peerHub is a forwarder without a routing core, with a TUN device behind which the kernel answers pings, and a session for each peer.
type peerHub struct {
	*forwarder.Forwarder
	endpoint   netip.AddrPort
	peerSocket *udp.Socket // of all peers
	sealers    []*datapath.Sealer
}

func startPeerHub(b *testing.B) *peerHub {
	inventory := configtest.NewInventory(firstPeer + peerCount)
	setCapacities(ampleCapacity)(&inventory)
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		b.Fatal(err)
	}
	h, n, codec := new(peerHub), newNamespace(b), datapath.NewCodec(hubSite)
	var device *tundevice.Device
	var sockets, peerSockets []*udp.Socket
	n.runInside(func() (err error) {
		device, err = tundevice.Open("pathmesh0", forwarder.DefaultMTU, nil)
		return err
	})
	options := udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferSize: 16 << 20}
	queues := make([]udp.Queue, len(device.Queues()))
	for index := range queues {
		queues[index].Blocking = true
	}
	queues[0].Sharding = mesh.Sharding{Count: len(queues)}
	n.runInside(func() (err error) {
		sockets, err = udp.ListenGroup(options, queues, func(byte) int { return 0 })
		return err
	})
	n.runInside(func() (err error) {
		peerSockets, err = udp.ListenGroup(options, []udp.Queue{{Blocking: true}}, nil)
		return err
	})
	n.runScript("ip address add 10.0.%d.2/32 dev lo; ip route add 10.0.0.0/8 dev pathmesh0", hubSite)
	h.endpoint, h.peerSocket = sockets[0].LocalAddr(), peerSockets[0]

	h.Forwarder = forwarder.Start(forwarder.Options{
		Site: hubSite, Config: genesis, Codec: codec, Device: device, MTU: forwarder.DefaultMTU, Wake: func() {},
	})
	b.Cleanup(func() {
		for _, socket := range append(sockets, h.peerSocket) {
			_ = socket.Close()
		}
		_ = h.Close()
	})
	groups := pathgroup.NewTable(clock.Read(),
		pathgroup.Options{Site: hubSite, Config: genesis, Random: rand.NewPCG(1, 1), Memory: new(mesh.HeapMemory)})
	h.Attach(clock.Read(), mirrorTable{groups: groups}, nil, conntrack.Options{Memory: new(mesh.HeapMemory), Capacity: 2 * peerFlowCount})
	h.Advance(clock.Read(), rib.NewStaticTable(genesis), false)
	h.SetUplinkSockets(0, sockets)
	for site := mesh.SiteID(firstPeer); site < firstPeer+peerCount; site++ {
		atHub, atPeer := datapathtest.NewSession(0)
		peerCodec := datapath.NewCodec(site)
		codec.SetPeerState(site, datapathtest.NewPeerState([]netip.AddrPort{h.peerSocket.LocalAddr()}, atHub))
		peerCodec.SetPeerState(hubSite, datapathtest.NewPeerState([]netip.AddrPort{h.endpoint}, atPeer))
		h.sealers = append(h.sealers, peerCodec.NewSealer())
		h.sealers[len(h.sealers)-1].SetRoute(clock.Read(), datapath.Route{Path: mesh.Path{Site: hubSite}, Priority: policy.DefaultPriority})
	}
	return h
}

// sealRequests returns an echo request of each flow. Consecutive ones come from different peers.
func (h *peerHub) sealRequests() (datagrams [][]byte) {
	const echoRequest, ipv4HeaderSize, ipv4ChecksumOffset = 8, 20, 10
	for number := range peerFlowCount {
		site, identifier := firstPeer+number%peerCount, uint16(number/peerCount)
		message := binary.BigEndian.AppendUint16([]byte{echoRequest, 0, 0, 0}, identifier)
		message = append(message, make([]byte, 38)...)
		binary.BigEndian.PutUint16(message[2:], ^sumWords(message, 0))
		packet := ippackettest.NewPacket(policy.FiveTuple{
			Protocol: policy.ProtocolICMP, Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(site >> 8), byte(site), byte(2 + identifier%50)}), 0),
			Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, hubSite, 2}), 0),
		}, 0, message)
		binary.BigEndian.PutUint16(packet[ipv4ChecksumOffset:], ^sumWords(packet[:ipv4HeaderSize], 0))
		header := wire.FlowHeader{Label: mesh.GroupLabel(1 + identifier%groupsPerPeer), IsOwned: true, Initiator: mesh.InitiatorLocal, Cookie: 1}
		datagrams = append(datagrams, h.sealers[site-firstPeer].Seal(nil, append(wire.AppendFlowHeader(nil, &header), packet...)))
	}
	return datagrams
}

// BenchmarkHubWithManyPeers opens 2 million flows of 3,000 peers in 90,000 groups, each with a request and its reply. It includes
// the sockets, the ciphers and the device, but no probes. The peers and the hub's host use the same cores. Use -benchtime 1x.
func BenchmarkHubWithManyPeers(b *testing.B) {
	for b.Loop() {
		h := startPeerHub(b)
		datagrams, writer := h.sealRequests(), h.peerSocket.NewWriter(loadBatchSize)
		var replyCount atomic.Int64
		go func() {
			for reader := h.peerSocket.NewReader(loadBatchSize, 256); ; {
				messages, err := reader.Read()
				if err != nil {
					return
				}
				replyCount.Add(int64(len(messages)))
			}
		}()
		initialSize, startTime := readHeapSize(), time.Now()
		waitForReplies := func(count int) {
			for deadline := time.Now().Add(loadTimeout); int(replyCount.Load()) < count; time.Sleep(time.Millisecond) {
				if _ = writer.Flush(); time.Now().After(deadline) {
					b.Fatalf("%d replies, expected %d; the drops are %v", replyCount.Load(), count, h.ReadStatistics().Drops)
				}
			}
		}
		for index, datagram := range datagrams {
			if writer.Write(udp.Message{Payload: datagram, Remote: h.endpoint}); index%loadBatchSize == 0 {
				waitForReplies(index - maxUnansweredCount)
			}
		}
		waitForReplies(len(datagrams))
		b.ReportMetric(peerFlowCount/time.Since(startTime).Seconds(), "flows/s")
		b.ReportMetric(float64(h.ReadStatistics().FlowCount), "flows")
		b.ReportMetric((readHeapSize()-initialSize)/peerFlowCount, "B/flow")
		runtime.KeepAlive(datagrams)
	}
}

func readHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
