package conntrack

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	testCapacity = 1 << 12
	queryTimeout = 3 * time.Second
)

// testMesh has a forwarder at each of its sites. client is site 3 and server is site 4.
type testMesh struct {
	*pathgrouptest.Network
	tb             testing.TB
	routes         *rib.Table
	gateways       map[mesh.SiteID]*testGateway
	client, server *testGateway
}

// testGateway joins a Table and a pathgroup.Table as the forwarder does.
type testGateway struct {
	*pathgrouptest.Node
	mesh         *testMesh
	connections  *Table
	memory       *mesh.HeapMemory
	hasLostState bool
	routes       *rib.Table // nil for those of the mesh

	heldPackets    map[mesh.ConnectionKey][]func()
	placementCount int
	delivered      []testPacket
	dropped        []Verdict
	// editHeader is optional, and changes each header that the gateway sends.
	editHeader func(*wire.FlowHeader)
}

type testPacket struct {
	header  ippacket.Header
	data    []byte
	segment mesh.SegmentID
	size    int
}

func newTestMesh(tb testing.TB, seed uint64, otherSites ...mesh.SiteID) *testMesh {
	m := &testMesh{Network: pathgrouptest.NewNetwork(tb, seed), tb: tb, gateways: make(map[mesh.SiteID]*testGateway)}
	m.routes = rib.NewStaticTable(m.Config)
	m.client, m.server = m.addGateway(3), m.addGateway(4)
	for _, site := range otherSites {
		m.addGateway(site)
	}
	m.Run(time.Second)
	return m
}

func (m *testMesh) addGateway(site mesh.SiteID) *testGateway {
	g := &testGateway{Node: m.AddNode(site), mesh: m, memory: new(mesh.HeapMemory)}
	g.Configure = func(options *pathgroup.Options) {
		options.FindConnection = func(now mesh.Time, asker mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
			return g.connections.AnswerQuery(now, g.getRoutes(), asker, key)
		}
	}
	g.OnStart, g.OnEvent = g.startForwarder, g.handleEvent
	g.Start()
	m.gateways[site] = g
	return g
}

func (m *testMesh) applyEdit(operation string) {
	m.SetConfig(configtest.ApplyText(m.tb, m.Config, operation))
	m.routes = rib.NewStaticTable(m.Config)
}

func (g *testGateway) getRoutes() *rib.Table {
	if g.routes != nil {
		return g.routes
	}
	return g.mesh.routes
}

func (g *testGateway) startForwarder() {
	g.connections = NewTable(g.mesh.Now, Options{
		Site: g.Site, Groups: g.Table.Directory(), Memory: g.memory, Capacity: testCapacity, CookieKey: []byte{byte(g.Site)}, HasLostState: g.hasLostState,
	})
	g.connections.OpenLAN(g.mesh.Now)
	g.heldPackets = make(map[mesh.ConnectionKey][]func())
	g.expireEverySecond()
}

func (g *testGateway) expireEverySecond() {
	g.connections.Expire(g.mesh.Now)
	g.Schedule(time.Second, g.expireEverySecond)
}

func (g *testGateway) stop(isReboot bool) {
	if g.Stop(isReboot); isReboot {
		g.memory = new(mesh.HeapMemory)
	}
	g.hasLostState = isReboot
}

// restart replaces the processes of gateways, and waits for their sessions.
func (m *testMesh) restart(isReboot bool, gateways ...*testGateway) {
	for _, g := range gateways {
		g.stop(isReboot)
	}
	for _, g := range gateways {
		g.Start()
	}
	m.Run(200 * time.Millisecond)
}

func (g *testGateway) handleEvent(event pathgroup.Event) {
	switch {
	case event.Kind == pathgroup.EventSplit && event.Member.IsForwarded:
		g.connections.ApplySplit(g.getRoutes(), &event)
	case event.Kind == pathgroup.EventAnswered:
		if key := event.Answer.Key; g.connections.ApplyAnswer(g.getRoutes(), &event) {
			g.Schedule(0, func() { g.releasePackets(key) })
		} else {
			delete(g.heldPackets, key)
		}
	}
}

func (g *testGateway) releasePackets(key mesh.ConnectionKey) {
	held := g.heldPackets[key]
	delete(g.heldPackets, key)
	for _, trackAgain := range held {
		trackAgain()
	}
}

func (g *testGateway) describePacket(packet *testPacket) *Packet {
	return &Packet{Time: g.mesh.Now, Segment: packet.segment, Routes: g.getRoutes(), Header: &packet.header, Data: packet.data, Size: packet.size}
}

// sendPacket takes a packet from the LAN.
func (g *testGateway) sendPacket(packet testPacket) {
	var header wire.FlowHeader
	result := g.connections.TrackOutbound(g.describePacket(&packet), &header)
	if !g.handleResult(&result, func() { g.sendPacket(packet) }) {
		return
	}
	paths := slices.Collect(result.Route.Paths.ListFlowPaths())
	for index, path := range paths {
		header.HasSequence, header.Role = len(paths) > 1, wire.PacketRole(index)
		if result.Route.FillHeader(&header); g.editHeader != nil {
			g.editHeader(&header)
		}
		payload := wire.AppendFlowHeader(nil, &header)
		g.SendDatagram(path, func(receiver *pathgrouptest.Node, arrival mesh.Path) {
			g.mesh.gateways[receiver.Site].receivePacket(arrival, payload, packet)
		})
	}
}

func (g *testGateway) receivePacket(path mesh.Path, payload []byte, packet testPacket) {
	var header wire.FlowHeader
	if _, ok := wire.ParseFlowHeader(payload, path.Site, &header); !ok {
		g.mesh.tb.Fatalf("the flow header %x is invalid", payload)
	}
	packet.segment = header.Segment
	result := g.connections.TrackInbound(g.describePacket(&packet), path, &header)
	if g.handleResult(&result, func() { g.receivePacket(path, payload, packet) }) {
		g.delivered = append(g.delivered, packet)
	}
}

// handleResult does the core's part, and reports whether the packet passes.
func (g *testGateway) handleResult(result *Result, trackAgain func()) bool {
	if result.Verdict == VerdictHold {
		g.heldPackets[result.Key] = append(g.heldPackets[result.Key], trackAgain)
	} else if result.Verdict != VerdictForward {
		g.dropped = append(g.dropped, result.Verdict)
	}
	switch now := g.mesh.Now; result.Request {
	case RequestQuery:
		sites, _ := g.connections.ListQuerySites(g.getRoutes(), result.Key)
		g.Table.QueryTuple(now, result.Key, sites, queryTimeout)
	case RequestSplit:
		g.Table.SplitConnection(now, result.Route.Handle, result.Key, result.Rate)
	case RequestPlacement:
		if group := g.placeClass(result.Class); group != nil {
			g.connections.AssignGroup(result.Key, group.Route)
			g.releasePackets(result.Key)
		} else {
			delete(g.heldPackets, result.Key)
		}
	}
	return result.Verdict == VerdictForward
}

// placeClass chooses a random live path. It returns nil if there is none.
func (g *testGateway) placeClass(class pathgroup.Class) *pathgroup.Group {
	g.placementCount++
	sites := g.getRoutes().ListDestinationSites(class.Destination)
	if class.FormerSite != 0 {
		sites = []mesh.SiteID{class.FormerSite}
	}
	var paths []mesh.Path
	for _, site := range sites {
		paths = append(paths, g.ListLivePaths(site)...)
	}
	if len(paths) == 0 {
		return nil
	}
	decision := g.mesh.NewDecision(mesh.ReasonWithinSLA, paths[g.mesh.Random.IntN(len(paths))])
	group, err := g.Table.OpenGroup(g.mesh.Now, class, pathgroup.Placement{Decision: decision.Decision, Urgency: mesh.Urgent})
	if err != nil {
		g.mesh.tb.Fatal(err)
	}
	return group
}

// findRoute returns the route of the connection on which the local host sends tuple, or nil.
func (g *testGateway) findRoute(tuple policy.FiveTuple) (route *pathgroup.Route) {
	key := NewKey(mesh.DefaultSegment, tuple)
	g.connections.visitConnection(&key, func(_ *shard, c *connection) { route = g.Table.Directory().FindRoute(c.group) })
	return route
}

func newPacket(tuple policy.FiveTuple, flags ippacket.TCPFlags) testPacket {
	header := ippacket.Header{Tuple: tuple}
	if tuple.Protocol == policy.ProtocolTCP {
		header.TCPFlags, header.IsOpening = flags, flags == ippacket.FlagSYN
	}
	return testPacket{header: header, size: 100}
}

// transferPacket reports whether the packet reaches the LAN of receiver.
func (g *testGateway) transferPacket(receiver *testGateway, packet testPacket) bool {
	previousCount := len(receiver.delivered)
	g.sendPacket(packet)
	g.mesh.Run(200 * time.Millisecond)
	return len(receiver.delivered) > previousCount
}

func (g *testGateway) expectDelivery(receiver *testGateway, tuple policy.FiveTuple, flags ippacket.TCPFlags) {
	g.mesh.tb.Helper()
	if !g.transferPacket(receiver, newPacket(tuple, flags)) {
		g.mesh.tb.Fatalf("%v was not delivered; the verdicts are %v at the sender and %v at the receiver", tuple, g.dropped, receiver.dropped)
	}
}

// expectDrop fails unless one of the two gateways drops the packet with the expected verdict.
func (g *testGateway) expectDrop(receiver *testGateway, tuple policy.FiveTuple, flags ippacket.TCPFlags, expected Verdict) {
	g.mesh.tb.Helper()
	g.dropped, receiver.dropped = nil, nil
	isDelivered := g.transferPacket(receiver, newPacket(tuple, flags))
	if verdicts := slices.Concat(g.dropped, receiver.dropped); isDelivered || !slices.Equal(verdicts, []Verdict{expected}) {
		g.mesh.tb.Fatalf("%v: delivered is %t with the verdicts %v, expected only the verdict %d", tuple, isDelivered, verdicts, expected)
	}
}

// openFlow exchanges the packets of a TCP handshake, which also serve for UDP.
func (g *testGateway) openFlow(responder *testGateway, tuple policy.FiveTuple) {
	g.mesh.tb.Helper()
	g.expectDelivery(responder, tuple, ippacket.FlagSYN)
	responder.expectDelivery(g, tuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK)
	g.expectDelivery(responder, tuple, ippacket.FlagACK)
}
