package forwarder

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	testMaxFlows = 16
	paymentPort  = 8583
	// restorationTime exceeds the time for which a flow table that has just started waits for its peers to return flows.
	restorationTime = 2 * time.Minute
)

// memoryDevice is a Device whose packets pass through channels.
type memoryDevice struct {
	batches chan [][]byte
	unread  [][]byte
	written chan []byte
	isDown  atomic.Bool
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

func (d *memoryDevice) Queues() []DeviceQueue { return []DeviceQueue{d} }

func (d *memoryDevice) Close() error {
	close(d.batches)
	return nil
}

// testMesh is three Forwarders with real flow tables and loopback sockets. The test's goroutine is the core of all of them.
type testMesh struct {
	t      *testing.T
	now    mesh.Time
	config *config.Config
	// hub is site 1, a relay that serves 172.16.0.0/24. client is site 3 and server is site 4.
	hub, client, server *testSite
	sites               map[mesh.SiteID]*testSite
	bindings            []func() // in flight
	areBindingsDelayed  bool
	isOld               bool   // so that a site without an InitiatorFile has lost it
	copyDirectory       string // of the sites' InitiatorCopyFile, or empty
	directory           string // of the sites' InitiatorFile, or empty
}

type testSite struct {
	*Forwarder
	mesh      *testMesh
	device    *memoryDevice
	table     *flow.Table
	endpoints []netip.AddrPort
	decision  mesh.Decision  // for every new flow
	version   *config.Config // nil for that of the mesh

	decisionBySite map[mesh.SiteID]mesh.Decision // replaces decision for the flows to a site
	isCatchingUp   bool
}

func newTestMesh(t *testing.T) *testMesh {
	m := startTestMesh(t, "", "")
	m.advanceTime(restorationTime)
	return m
}

func startTestMesh(t *testing.T, directory, copyDirectory string) *testMesh {
	return (&testMesh{t: t, directory: directory, copyDirectory: copyDirectory}).startSites()
}

func (m *testMesh) startSites() *testMesh {
	t := m.t
	m.now, m.sites = mesh.Time(time.Hour), map[mesh.SiteID]*testSite{}
	m.config = configtest.Apply(t, configtest.New(t, 5),
		configtest.NewOperation(t, config.ActionCreate, config.KindPolicy, "payment", "priority=0", "match.dst_ports=[8583]"))
	m.hub, m.client, m.server = m.addSite(1), m.addSite(3), m.addSite(4)
	m.client.decision = mesh.Decision{Path: mesh.Path{Site: 4}, Reason: mesh.ReasonWithinSLA}
	m.server.decision = mesh.Decision{Path: mesh.Path{Site: 3}, Reason: mesh.ReasonWithinSLA}
	return m
}

func (m *testMesh) addSite(id mesh.SiteID) *testSite {
	s := &testSite{mesh: m, device: &memoryDevice{batches: make(chan [][]byte), written: make(chan []byte, 1024)}}
	s.table = flow.NewTable(m.now, flow.Options{
		Site: id, Config: rib.NewStaticTable(m.config), Random: rand.NewPCG(uint64(id), 0), Selector: s, Sender: s, Router: s,
		OnEvent: func(event flow.Event) { s.HandleFlowEvent(event) },
	})
	s.Forwarder = Start(Options{
		Site: id, Config: m.config, Codec: datapath.NewCodec(id), Device: s.device, MTU: DefaultMTU, MaxFlows: testMaxFlows, Wake: func() {},
		InitiatorFile: m.getInitiatorPath(id), InitiatorCopyFile: m.getCopyPath(id), IsNewMesh: !m.isOld,
	})
	m.t.Cleanup(func() { _ = s.Close() })
	for uplink := range mesh.UplinkIndex(2) {
		options := udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferSize: 1 << 20, Coalesce: true}
		sockets, err := udp.ListenGroup(options, []udp.Queue{{Blocking: true, ProbesMTU: true}}, nil)
		if err != nil {
			m.t.Fatal(err)
		}
		m.t.Cleanup(func() { _ = sockets[0].Close() })
		s.SetUplinkSockets(uplink, sockets)
		s.endpoints = append(s.endpoints, sockets[0].LocalAddr())
	}
	for otherID, other := range m.sites {
		local, remote := datapathtest.NewSession(0)
		s.options.Codec.SetPeerState(otherID, datapathtest.NewPeerState(other.endpoints, local))
		other.options.Codec.SetPeerState(id, datapathtest.NewPeerState(s.endpoints, remote))
	}
	m.sites[id] = s
	return s
}

func (m *testMesh) advanceCores() {
	for ; len(m.bindings) > 0 && !m.areBindingsDelayed; m.bindings = m.bindings[1:] {
		m.bindings[0]()
	}
	for _, s := range m.sites {
		s.table.RetryPending(m.now)
		s.table.Advance(m.now)
		s.Advance(m.now, s.table, rib.NewStaticTable(cmp.Or(s.version, m.config)), s.isCatchingUp)
	}
}

func (m *testMesh) advanceTime(duration time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		m.now = m.now.Add(step)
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
}

func (s *testSite) expectCounters(path mesh.Path, expected mesh.DataCounters) {
	s.mesh.t.Helper()
	s.mesh.waitUntil(fmt.Sprintf("the counters %+v on %+v", expected, path), func() bool { return s.ReadCounters(path) == expected })
}

func (s *testSite) expectDrops(cause DropCause, count uint64) {
	s.mesh.t.Helper()
	s.mesh.waitUntil("drops with cause "+cause.String(), func() bool { return s.ReadStatistics().Drops[cause] == count })
}

func (s *testSite) PlaceFlow(_ mesh.Time, destination mesh.Destination, _ *policy.Policy, _ mesh.Time) mesh.Decision {
	if decision, exists := s.decisionBySite[destination.Site]; exists {
		return decision
	}
	return s.decision
}

func (*testSite) AddSecondPath(_ mesh.Time, decision mesh.Decision, _ *policy.Policy) mesh.Decision {
	return decision
}

func (*testSite) GetEvidence(now mesh.Time, _ mesh.Path) flow.Evidence {
	return flow.Evidence{RoundTripTime: now, IsMissing: true, HasFailed: true}
}

func (*testSite) GetWireVersion(mesh.SiteID) uint8      { return wire.MaxVersion }
func (*testSite) RequestRoundTrip(mesh.Time, mesh.Path) {}
func (*testSite) AddGroup(mesh.Time, *flow.Group)       {}
func (s *testSite) RemoveGroup(mesh.Time, *flow.Group)  {}

func (s *testSite) SelectControlPath(_ mesh.Time, site mesh.SiteID, _ int) (mesh.Path, time.Duration, bool) {
	return mesh.Path{Site: site}, time.Millisecond, true
}

func (s *testSite) Send(_ mesh.Time, path mesh.Path, _ mesh.Urgency, message []byte) bool {
	m, message := s.mesh, bytes.Clone(message)
	m.bindings = append(m.bindings, func() { m.sites[path.Site].table.HandleMessage(m.now, path.Reverse(s.options.Site), message) })
	return true
}

func (*testSite) ServesFlows(mesh.Path) bool { return false }

func (*testSite) IsDown(mesh.Path) bool { return false }
