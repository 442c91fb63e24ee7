package forwarder

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// testSegmentSize is that of a packet above the MTU, which a memoryDevice passes as offloaded TCP.
	testSegmentSize = 1000
	paymentPort     = 8583
	queryTimeout    = 3 * time.Second
	// idleTimeout is that of conntrack, for most flows.
	idleTimeout = time.Minute
	// testCapacity is small, so that a test can fill the connection table.
	testCapacity = 4096
)

// memoryDevice is a Device whose packets pass through channels.
type memoryDevice struct {
	batches    chan [][]byte
	unread     [][]byte
	written    chan []byte
	isDown     atomic.Bool
	frameCount atomic.Int32 // of WriteFrame
}

func (d *memoryDevice) ReadFrame(buffer []byte, mayBlock bool) (int, error) {
	for len(d.unread) == 0 {
		if !mayBlock {
			return 0, nil
		}
		var isOpen bool
		if d.unread, isOpen = <-d.batches; !isOpen {
			return 0, os.ErrClosed
		}
	}
	frame := append(make([]byte, ippacket.OffloadHeaderSize), d.unread[0]...)
	if len(d.unread[0]) > DefaultMTU {
		frame[1] = unix.VIRTIO_NET_HDR_GSO_TCPV4
		binary.NativeEndian.PutUint16(frame[4:], testSegmentSize)
	}
	d.unread = d.unread[1:]
	return copy(buffer, frame), nil
}

func (d *memoryDevice) Write(buffers [][]byte, offset int) (int, error) {
	if d.isDown.Load() {
		return 0, syscall.EIO
	}
	for _, buffer := range buffers {
		d.written <- bytes.Clone(buffer[offset:])
	}
	return len(buffers), nil
}

// WriteFrame splits frame as the kernel would.
func (d *memoryDevice) WriteFrame(frame []byte) error {
	offload, ok := new(ippacket.Header).ParseFrame(frame)
	if !ok {
		return syscall.EINVAL
	}
	d.frameCount.Add(1)
	packets := new(ippacket.Segmenter).CompletePacket(frame[ippacket.OffloadHeaderSize:], offload)
	for _, packet := range packets {
		ippacket.CompleteOmittedChecksum(packet)
	}
	_, err := d.Write(packets, 0)
	return err
}

func (d *memoryDevice) Queues() []tundevice.Queue { return []tundevice.Queue{d} }

func (d *memoryDevice) Close() error {
	close(d.batches)
	return nil
}

// testMesh is three Forwarders with real group tables and loopback sockets. The test's goroutine is the core of all of them.
// Packets take real time, and the tables' messages and timers virtual time.
type testMesh struct {
	*pathgrouptest.Network
	t     *testing.T
	clock atomic.Int64 // Network.Now, for the data plane
	// hub is site 1, a relay that serves 172.16.0.0/24. client is site 3 and server is site 4.
	hub, client, server *testSite
	sites               map[mesh.SiteID]*testSite
	areRecordsLost      bool
}

type testSite struct {
	*Forwarder
	node         *pathgrouptest.Node
	mesh         *testMesh
	device       *memoryDevice
	memory       *mesh.HeapMemory
	hasLostState bool
	sockets      []*udp.Socket
	endpoints    []netip.AddrPort
	expiryTime   mesh.Time

	decision       mesh.Decision                 // for every new group
	decisionBySite map[mesh.SiteID]mesh.Decision // replaces decision for the flows to a site, or formerly at it
	pendingClasses map[pathgroup.Class]bool
	placementCount int
	routes         *rib.Table
	isCatchingUp   bool

	departedSite mesh.SiteID // of any service
}

func newTestMesh(t *testing.T) *testMesh {
	m := &testMesh{Network: pathgrouptest.NewNetwork(t, 1), t: t, sites: map[mesh.SiteID]*testSite{}}
	m.Delay = 0
	m.IsDropped = func(mesh.SiteID, wire.GroupMessage, []wire.GroupRecord) bool { return m.areRecordsLost }
	m.Config = configtest.ApplyText(t, m.Config, "create policy payment priority=0 match.dst_ports=[8583]")
	m.hub, m.client, m.server = m.addSite(1), m.addSite(3), m.addSite(4)
	return m
}

// addSite starts a site whose flows lead to the client, and the client's to the server.
func (m *testMesh) addSite(id mesh.SiteID) *testSite {
	s := &testSite{node: m.AddNode(id), mesh: m, memory: new(mesh.HeapMemory), routes: rib.NewStaticTable(m.Config)}
	if s.decision = newDecision(mesh.Path{Site: 3}); id == 3 {
		s.decision.Path = directPath
	}
	s.node.Configure = func(options *pathgroup.Options) {
		options.Config, options.Prober = s.routes.Config, liveProber{s.node}
		options.FindConnection = func(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
			return s.AnswerQuery(now, site, key)
		}
	}
	s.node.OnStart, s.node.OnEvent = s.startForwarder, func(event pathgroup.Event) { s.HandleGroupEvent(&event) }
	m.sites[id] = s
	s.node.Start()
	m.t.Cleanup(s.stopForwarder)
	m.advanceTime(time.Second)
	return s
}

func newDecision(path mesh.Path) mesh.Decision {
	return mesh.Decision{Path: path, Reason: mesh.ReasonWithinSLA}
}

// liveProber permits every move: each path has just answered, and has also failed.
type liveProber struct{ *pathgrouptest.Node }

func (liveProber) GetEvidence(now mesh.Time, _ mesh.Path) pathgroup.Evidence {
	return pathgroup.Evidence{RoundTripTime: now, AnswerTime: now, IsMissing: true, HasFailed: true}
}

func (s *testSite) startForwarder() {
	m, id := s.mesh, s.node.Site
	s.device, s.pendingClasses = &memoryDevice{batches: make(chan [][]byte), written: make(chan []byte, 2*testCapacity)}, map[pathgroup.Class]bool{}
	s.Forwarder, _ = startWorkers(Options{Site: id, Config: m.Config, Codec: datapath.NewCodec(id), Device: s.device, MTU: DefaultMTU, Wake: func() {}},
		func() mesh.Time { return mesh.Time(m.clock.Load()) })
	s.Attach(m.Now, s, s, conntrack.Options{Memory: s.memory, Capacity: testCapacity, CookieKey: []byte{byte(id)}, HasLostState: s.hasLostState})
	s.sockets, s.endpoints = nil, nil
	for uplink := range mesh.UplinkIndex(2) {
		options := udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferSize: 4 << 20, Coalesce: true}
		sockets, err := udp.ListenGroup(options, []udp.Queue{{Blocking: true, ProbesMTU: true}}, nil)
		if err != nil {
			m.t.Fatal(err)
		}
		s.SetUplinkSockets(uplink, sockets)
		s.sockets, s.endpoints = append(s.sockets, sockets[0]), append(s.endpoints, sockets[0].LocalAddr())
	}
	for otherID, other := range m.sites {
		if other != s {
			local, remote := datapathtest.NewSession(0)
			local.PeerBootNonce, remote.PeerBootNonce = other.getBootNonce(), s.getBootNonce()
			s.options.Codec.SetPeerState(otherID, datapathtest.NewPeerState(other.endpoints, local))
			other.options.Codec.SetPeerState(id, datapathtest.NewPeerState(s.endpoints, remote))
		}
	}
}

func (s *testSite) getBootNonce() uint64 {
	return uint64(s.endpoints[0].Port())<<16 | uint64(s.endpoints[1].Port())
}

func (s *testSite) stopForwarder() {
	if s.node.Table != nil {
		for _, socket := range s.sockets {
			_ = socket.Close()
		}
		_ = s.Close()
		s.node.Stop(false)
	}
}

// restartSites replaces the processes of sites at once. They keep their runtime memory.
func (m *testMesh) restartSites(sites ...*testSite) {
	for _, s := range sites {
		s.stopForwarder()
	}
	for _, s := range sites {
		s.node.Start()
		s.hasLostState = false
	}
	m.advanceTime(time.Second)
}

// rebootSites is restartSites without the runtime memory.
func (m *testMesh) rebootSites(sites ...*testSite) {
	for _, s := range sites {
		s.stopForwarder()
		s.memory, s.node.Memory, s.hasLostState = new(mesh.HeapMemory), new(mesh.HeapMemory), true
	}
	m.restartSites(sites...)
}

// applyEdit activates an operation in the form "action kind name change..." at every site.
func (m *testMesh) applyEdit(operation string) {
	m.Config = configtest.ApplyText(m.t, m.Config, operation)
	m.activateVersion(m.Config, slices.Collect(maps.Values(m.sites))...)
}

func (m *testMesh) activateVersion(version *config.Config, sites ...*testSite) {
	for _, s := range sites {
		if s.routes = rib.NewStaticTable(version); s.node.Table != nil {
			s.node.Table.SetConfig(m.Now, version)
		}
	}
	m.advanceCores()
}

func (m *testMesh) advanceCores() {
	m.clock.Store(int64(m.Now))
	for _, s := range m.sites {
		if s.node.Table == nil {
			continue
		}
		for class := range maps.Clone(s.pendingClasses) {
			s.RequestPlacement(m.Now, class)
		}
		if s.Advance(m.Now, s.routes, s.isCatchingUp); m.Now >= s.expiryTime {
			s.expiryTime = m.Now.Add(time.Second)
			s.expireState(m.Now)
		}
	}
	m.Run(0)
}

func (m *testMesh) advanceTime(duration time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		m.Run(step)
		m.advanceCores()
	}
}

// waitUntil runs the cores, without advancing their time, until the data plane's goroutines have made condition true.
func (m *testMesh) waitUntil(description string, condition func() bool) {
	m.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		m.advanceCores()
		if time.Now().After(deadline) {
			m.t.Fatalf("timeout waiting for %s; client %+v, server %+v", description, m.client.ReadStatistics(), m.server.ReadStatistics())
		}
	}
	m.advanceCores()
}

// injectPackets returns when the Forwarder has processed packets as one batch.
func (s *testSite) injectPackets(packets ...[]byte) {
	s.device.batches <- packets
	s.device.batches <- nil
}

func (s *testSite) expectPackets(packets ...[]byte) {
	s.mesh.t.Helper()
	s.mesh.waitUntil("packets", func() bool { return len(s.device.written) >= len(packets) })
	for index, expected := range packets {
		if packet := <-s.device.written; !bytes.Equal(packet, expected) {
			s.mesh.t.Fatalf("packet %d is %x, expected %x", index, packet, expected)
		}
	}
}

func (s *testSite) transferPackets(receiver *testSite, packets ...[]byte) {
	s.mesh.t.Helper()
	s.injectPackets(packets...)
	receiver.expectPackets(packets...)
	s.waitForRelease()
}

func (s *testSite) expectCounters(path mesh.Path, expected mesh.DataCounters) {
	s.mesh.t.Helper()
	s.mesh.waitUntil(fmt.Sprintf("the counters %+v on %+v", expected, path), func() bool {
		counters := s.ReadCounters(path)
		hasArrivalTime := counters.ArrivalTime != 0
		counters.ArrivalTime = 0
		return counters == expected && hasArrivalTime == (expected.Received > 0)
	})
}

func (s *testSite) expectDrops(cause DropCause, count uint64) {
	s.mesh.t.Helper()
	s.mesh.waitUntil("drops with cause "+cause.String(), func() bool { return s.ReadStatistics().Drops[cause] == count })
}

// waitForRelease returns once no later packet queues behind one that was held.
func (s *testSite) waitForRelease() {
	s.mesh.t.Helper()
	s.mesh.waitUntil("the release of all held packets", func() bool { return s.getHeldSize() == 0 })
}

func (s *testSite) getHeldSize() int {
	s.held.mutex.Lock()
	defer s.held.mutex.Unlock()
	return s.held.size
}

// findRoute returns the route of the connection on which the local host sends tuple, or nil.
func (s *testSite) findRoute(tuple policy.FiveTuple) *pathgroup.Route {
	info, _ := s.Connections().FindConnection(conntrack.NewKey(mesh.DefaultSegment, tuple))
	return info.Route
}

func (s *testSite) getPolicyName(tuple policy.FiveTuple) string {
	info, _ := s.Connections().FindConnection(conntrack.NewKey(mesh.DefaultSegment, tuple))
	return s.routes.Policies.ByID(info.Policy).Name
}

func (s *testSite) countOwnedGroups() (count int) {
	for group := range s.PathGroups().Groups() {
		if group.IsOwned {
			count++
		}
	}
	return count
}

func (s *testSite) moveGroup(tuple policy.FiveTuple, path mesh.Path, second mesh.SecondPath) {
	m := s.mesh
	m.t.Helper()
	decision := m.NewDecision(mesh.ReasonPathFailed, path)
	decision.Second, decision.IsUrgent = second, true
	if err := s.PathGroups().MoveGroup(m.Now, s.PathGroups().FindGroup(m.Now, s.findRoute(tuple).Handle), decision); err != nil {
		m.t.Fatal(err)
	}
}

// PathGroups implements FlowTable.
func (s *testSite) PathGroups() *pathgroup.Table { return s.node.Table }

// RequestPlacement implements FlowTable.
func (s *testSite) RequestPlacement(now mesh.Time, class pathgroup.Class) {
	decision, exists := s.decisionBySite[cmp.Or(class.FormerSite, class.Destination.Site)]
	if !exists {
		decision = s.decision
	}
	if s.pendingClasses[class] = true; decision.Reason == mesh.ReasonPending {
		return
	}
	delete(s.pendingClasses, class)
	var route *pathgroup.Route
	if s.placementCount++; decision.Path.Site != 0 {
		group, err := s.PathGroups().OpenGroup(now, class, pathgroup.Placement{Decision: decision, Urgency: mesh.Urgent})
		if err != nil {
			s.mesh.t.Fatal(err)
		}
		route = group.Route
	}
	s.HandlePlacement(now, class, route, flow.Decision{Decision: decision})
}

// QueryConnection implements FlowTable.
func (s *testSite) QueryConnection(now mesh.Time, key mesh.ConnectionKey, sites []mesh.SiteID, _ *config.Service) {
	s.PathGroups().QueryTuple(now, key, sites, queryTimeout)
}

// HasLeftService implements ServiceHealth.
func (s *testSite) HasLeftService(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool {
	return site == s.departedSite
}

// WatchServiceSite implements ServiceHealth.
func (*testSite) WatchServiceSite(_, _ mesh.Time, _ mesh.SiteID, _ mesh.ServiceID) bool { return true }

func (s *testSite) openConnection(server *testSite, tuple policy.FiveTuple) {
	s.mesh.t.Helper()
	s.transferPackets(server, newPacket(tuple, ippacket.FlagSYN))
	server.transferPackets(s, newPacket(tuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
	s.transferPackets(server, newPacket(tuple, ippacket.FlagACK))
	s.mesh.advanceTime(2 * time.Second)
}

// expectDenial fails unless one of the two sites drops packet as denied.
func (s *testSite) expectDenial(receiver *testSite, packet []byte) {
	s.mesh.t.Helper()
	countDenials := func() uint64 {
		return s.ReadStatistics().Drops[DropDenied] + receiver.ReadStatistics().Drops[DropDenied]
	}
	deniedCount, received := countDenials(), receiver.ReadStatistics().Received
	s.injectPackets(packet)
	s.mesh.waitUntil("a denial", func() bool { return countDenials() > deniedCount || receiver.ReadStatistics().Received != received })
	if countDenials() == deniedCount {
		s.mesh.t.Fatalf("the packet %x was delivered, expected a denial", packet)
	}
}

// sendFromClient bypasses the client's checks, as a gateway would that lags or lies.
func (m *testMesh) sendFromClient(path mesh.Path, payload []byte) {
	output := m.client.newTransmitter(nil)
	output.sendPayload(datapath.Route{Path: path}, 0, payload)
	output.flush()
}

// encodePayload returns packet behind the header of a flow that its sender's host has opened, and that has no group.
func encodePayload(packet []byte) []byte {
	return append(wire.AppendFlowHeader(nil, &wire.FlowHeader{Initiator: mesh.InitiatorLocal, IsOwned: true}), packet...)
}
