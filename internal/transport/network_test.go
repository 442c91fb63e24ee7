package transport

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The sites of the test mesh. Uplinks are listed in index order.
const (
	relayA      mesh.SiteID = 1 + iota // mpls, isp, lte; all public and unmetered
	relayB                             // as relayA
	branchA                            // mpls, isp, and lte (metered, NAT)
	branchB                            // as branchA
	privateOnly                        // mpls
	officeA                            // isp (NAT), lte (metered, NAT)
	officeB                            // as officeA, like every further site
)

const (
	tickInterval = 50 * time.Millisecond
	uplinkDelay  = 20 * time.Millisecond
	roundTrip    = 4 * uplinkDelay // of a tunnel
	natTimeout   = 30 * time.Second

	// A node answers a message of type echoRequest with an echoReply on the same path.
	echoRequest = byte(wire.ProtocolProbe)
	echoReply   = echoRequest + 1
	oneWay      = byte(wire.ProtocolGossip)
)

// testNetwork runs Transports in virtual time on an in-memory network with NATs.
type testNetwork struct {
	tb       testing.TB
	now      mesh.Time
	config   *config.Config
	random   *rand.Rand
	nodes    []*testNode // by site ID - 1
	uplinks  map[netip.AddrPort]*testUplink
	inFlight []*testPacket // in order of arrival
	// filter, if not nil, sees every packet that is sent. It may change the arrival time, and returns false to drop the packet.
	filter func(packet *testPacket) bool
}

type testPacket struct {
	sender              *testUplink
	source, destination netip.AddrPort
	payload             []byte
	arrivalTime         mesh.Time
}

type testUplink struct {
	node            *testNode
	index           mesh.UplinkIndex
	endpoint        netip.AddrPort
	delay           time.Duration
	isDown          bool
	natMappings     map[netip.AddrPort]mesh.Time // nil without a NAT
	formerEndpoints []netip.AddrPort
	// punchHopLimit does not pass a NAT that is distant. A NAT that tracks inbound packets blocks their source for natTimeout.
	isNATDistant, tracksInbound bool
	conflicts                   map[netip.AddrPort]mesh.Time
	packetCount                 int // sent and received
	transferPacketCount         int // sent with a TransferTunnel
}

type receivedMessage struct {
	path    mesh.Path
	message []byte
	time    mesh.Time
}

type testNode struct {
	*Transport    // nil while the node is stopped
	network       *testNetwork
	site          mesh.SiteID
	key           config.PrivateKey
	links         []*testUplink
	routes        map[mesh.SiteID][]mesh.Path // the Router's paths
	downPath      mesh.Path
	hasFlows      bool              // on every path
	received      []receivedMessage // without echo requests
	restarts      []mesh.SiteID
	earlyMessages [][]byte
	unanswered    []mesh.Path // echo requests to repeat in HandlePeerReady
}

func newTestConfig(tb testing.TB, siteCount int) *config.Config {
	tb.Helper()
	inventory := configtest.NewInventory(siteCount)
	for index := range inventory.Sites {
		site := &inventory.Sites[index]
		natUplinks := site.Uplinks[2:]
		switch id := mesh.SiteID(index + 1); {
		case site.Relay:
			site.Uplinks[2].Metered, natUplinks = false, nil
		case id == privateOnly:
			site.Uplinks = site.Uplinks[:1]
		case id >= officeA:
			site.Uplinks = site.Uplinks[1:]
			natUplinks = site.Uplinks
		}
		for index := range natUplinks {
			natUplinks[index].NAT, natUplinks[index].Endpoint = true, netip.AddrPort{}
		}
	}
	genesis, err := config.NewGenesis(inventory, nil)
	if err != nil {
		tb.Fatal(err)
	}
	return genesis
}

func newTestNetwork(tb testing.TB) *testNetwork { return newSizedTestNetwork(tb, int(officeB), 1) }

// newConnectedTestNetwork returns an idle network in which source has used path.
func newConnectedTestNetwork(tb testing.TB, source mesh.SiteID, path mesh.Path) *testNetwork {
	tb.Helper()
	n := newTestNetwork(tb)
	n.connectHomeRelays()
	n.measureEcho(source, path)
	n.runFor(time.Second)
	return n
}

func newSizedTestNetwork(tb testing.TB, siteCount int, seed uint64) *testNetwork {
	tb.Helper()
	n := &testNetwork{
		tb: tb, now: mesh.Time(time.Hour), config: newTestConfig(tb, siteCount),
		random: rand.New(rand.NewPCG(seed, 0)), uplinks: map[netip.AddrPort]*testUplink{},
	}
	for site := range n.config.Sites() {
		node := &testNode{network: n, site: site.ID, key: configtest.SiteKey(site.ID), routes: map[mesh.SiteID][]mesh.Path{}}
		for index, uplink := range site.Uplinks {
			link := &testUplink{node: node, index: mesh.UplinkIndex(index), endpoint: uplink.Endpoint, delay: uplinkDelay}
			node.links, n.uplinks[link.endpoint] = append(node.links, link), link
			if uplink.NAT {
				link.rebindNAT()
			}
		}
		node.startProcess()
		n.nodes = append(n.nodes, node)
	}
	return n
}

func (n *testNetwork) getNode(site mesh.SiteID) *testNode { return n.nodes[site-1] }

// runFor wakes each node on every tick, at its deadline and for every packet.
func (n *testNetwork) runFor(duration time.Duration) {
	for endTime := n.now.Add(duration); ; {
		nextTick := (n.now/mesh.Time(tickInterval) + 1) * mesh.Time(tickInterval)
		next := nextTick
		if len(n.inFlight) > 0 {
			next = min(next, n.inFlight[0].arrivalTime)
		}
		for _, node := range n.nodes {
			if node.Transport != nil {
				next = min(next, max(node.NextDeadline(), n.now+1))
			}
		}
		n.now = min(next, endTime)
		if next > endTime {
			return
		}
		for len(n.inFlight) > 0 && n.inFlight[0].arrivalTime <= n.now {
			packet := n.inFlight[0]
			n.inFlight = n.inFlight[1:]
			n.deliverPacket(packet)
		}
		for _, node := range n.nodes {
			if node.Transport != nil && (n.now == nextTick || node.NextDeadline() <= n.now) {
				node.Advance(n.now)
			}
		}
	}
}

// runPeriodically calls action at the start of every interval within duration.
func (n *testNetwork) runPeriodically(duration, interval time.Duration, action func()) {
	for range duration / interval {
		action()
		n.runFor(interval)
	}
}

func (n *testNetwork) enqueuePacket(packet *testPacket) {
	index, _ := slices.BinarySearchFunc(n.inFlight, packet.arrivalTime+1, func(other *testPacket, time mesh.Time) int {
		return cmp.Compare(other.arrivalTime, time)
	})
	n.inFlight = slices.Insert(n.inFlight, index, packet)
}

func (n *testNetwork) deliverPacket(packet *testPacket) {
	link := n.uplinks[packet.destination]
	if link == nil || link.isDown || link.node.Transport == nil {
		return
	}
	if link.natMappings != nil && !isRecent(n.now, link.natMappings[packet.source], natTimeout) {
		if link.tracksInbound {
			link.conflicts[packet.source] = n.now
		}
		return
	}
	link.packetCount++
	link.node.Receive(n.now, mesh.Datagram{
		Uplink: link.index, Remote: packet.source, Payload: bytes.Clone(packet.payload), ArrivalTime: n.now,
	})
}

// recordPackets appends every packet that is sent from now on to the result.
func (n *testNetwork) recordPackets() *[]*testPacket {
	var packets []*testPacket
	n.filter = func(packet *testPacket) bool {
		packets = append(packets, packet)
		return true
	}
	return &packets
}

// dropPacket drops the packet with index among those that are sent from now on.
func (n *testNetwork) dropPacket(index int) {
	n.filter = func(*testPacket) bool {
		index--
		return index != -1
	}
}

// probeHomeRelays sends on all tunnels from every site to its home relays, as a gateway's probes do.
func (n *testNetwork) probeHomeRelays() {
	for _, node := range n.nodes {
		for _, relay := range n.config.HomeRelays(node.site) {
			for path := range allTunnelsBetween(n.config.Site(node.site), n.config.Site(relay)) {
				if node.Transport != nil {
					node.requestEcho(path)
				}
			}
		}
	}
}

func (n *testNetwork) connectHomeRelays() {
	n.runPeriodically(time.Second, time.Second, n.probeHomeRelays)
}

// measureEcho returns the time from one echo request of site on path until its reply.
func (n *testNetwork) measureEcho(site mesh.SiteID, path mesh.Path) time.Duration {
	n.tb.Helper()
	node, startTime := n.getNode(site), n.now
	node.requestEcho(path)
	for slices.Contains(node.unanswered, path) {
		n.runFor(time.Millisecond)
		if n.now.Sub(startTime) > 5*time.Second {
			n.tb.Fatalf("site %d has no echo reply on %+v after 5 s; counters %+v", site, path, node.Counters())
		}
	}
	return n.now.Sub(startTime)
}

func (n *testNetwork) applyOperation(action config.Action, site mesh.SiteID, changes ...string) {
	n.config = configtest.Apply(n.tb, n.config,
		configtest.NewOperation(n.tb, action, config.KindSite, fmt.Sprintf("site-%d", site), changes...))
	for _, node := range n.nodes {
		node.SetConfig(n.now, n.config)
	}
}

// rebindNAT gives the uplink a new public address and port, with no mappings.
func (u *testUplink) rebindNAT() {
	n := u.node.network
	delete(n.uplinks, u.endpoint)
	value := n.random.Uint64()
	u.endpoint = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 200, byte(value), byte(value >> 8)}), uint16(value>>16)|1)
	u.natMappings, n.uplinks[u.endpoint] = map[netip.AddrPort]mesh.Time{}, u
	u.conflicts = map[netip.AddrPort]mesh.Time{}
}

// startProcess replaces the node's Transport with one that has no state.
func (node *testNode) startProcess() {
	n := node.network
	var seed [32]byte
	copy(seed[:], fmt.Sprint(n.random.Uint64()))
	created, err := New(n.now, Options{
		Site: node.site, Key: node.key, Config: n.config, Random: rand.NewChaCha8(seed), Sender: node, Handler: node, Router: node,
		FormerEndpoints: func(site mesh.SiteID, uplink mesh.UplinkIndex) []netip.AddrPort {
			if link := n.getNode(site).links; int(uplink) < len(link) {
				return link[uplink].formerEndpoints
			}
			return nil
		},
	})
	if err != nil {
		n.tb.Fatal(err)
	}
	node.Transport, node.unanswered = created, nil
}

func (node *testNode) requestEcho(path mesh.Path) {
	if !slices.Contains(node.unanswered, path) {
		node.unanswered = append(node.unanswered, path)
	}
	node.Send(node.network.now, path, mesh.Urgent, []byte{echoRequest})
}

func (node *testNode) SendDatagram(datagram mesh.Datagram) {
	n, link := node.network, node.links[datagram.Uplink]
	if len(datagram.Payload) > wire.MaxPacketSize {
		n.tb.Fatalf("site %d sent %d bytes, expected at most %d", node.site, len(datagram.Payload), wire.MaxPacketSize)
	}
	link.packetCount++
	if datagram.TransferTunnel.Site != 0 {
		link.transferPacketCount++
	}
	isHopLimited := datagram.HopLimit != 0
	if link.isDown || isHopLimited && link.isNATDistant || isRecent(n.now, link.conflicts[datagram.Remote], natTimeout) {
		return
	}
	if link.natMappings != nil {
		link.natMappings[datagram.Remote] = n.now
	}
	if isHopLimited {
		return
	}
	packet := &testPacket{sender: link, source: link.endpoint, destination: datagram.Remote, payload: bytes.Clone(
		datagram.Payload), arrivalTime: n.now.Add(link.delay)}
	if target := n.uplinks[datagram.Remote]; target != nil {
		packet.arrivalTime = packet.arrivalTime.Add(target.delay)
	}
	if n.filter == nil || n.filter(packet) {
		n.enqueuePacket(packet)
	}
}

func (node *testNode) HandleMessage(now, _ mesh.Time, path mesh.Path, message []byte) {
	switch message[0] {
	case echoRequest:
		node.Send(now, path, mesh.Urgent, []byte{echoReply})
		return
	case echoReply:
		node.unanswered = slices.DeleteFunc(node.unanswered, func(other mesh.Path) bool { return other == path })
	}
	node.received = append(node.received, receivedMessage{path: path, message: bytes.Clone(message), time: now})
}

func (node *testNode) HandlePeerReady(_ mesh.Time, site mesh.SiteID) {
	for _, path := range node.unanswered {
		if path.Site == site {
			node.requestEcho(path)
		}
	}
}

func (node *testNode) RequestEarlyMessages(now mesh.Time, path mesh.Path) {
	for _, message := range node.earlyMessages {
		node.SendEarlyMessage(now, path, message)
	}
}

func (node *testNode) HandlePeerRestart(_ mesh.Time, site mesh.SiteID) {
	node.restarts = append(node.restarts, site)
}

func (node *testNode) SelectControlPath(_ mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	if paths := node.routes[site]; len(paths) > 0 {
		return paths[attempt%len(paths)], roundTrip, true
	}
	return mesh.Path{}, 0, false
}

func (node *testNode) ServesFlows(mesh.Path) bool { return node.hasFlows }

func (node *testNode) IsDown(path mesh.Path) bool { return path == node.downPath }

// newMessage returns a random message that is not answered.
func (n *testNetwork) newMessage(size int) []byte {
	message := make([]byte, size)
	for index := range message {
		message[index] = byte(n.random.Uint32())
	}
	message[0] = oneWay
	return message
}
