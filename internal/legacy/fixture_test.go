package legacy_test

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/wire"
)

// These tests join two adapters in virtual time. Those in cmd and in the forwarder's e2e run the binary of release 0.3 at one end.

var paths = [...]mesh.Path{pathgrouptest.NewPath(4, 0), pathgrouptest.NewPath(4, 1)}

func checkNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// pair has an owner at site 3, and the remote site 4.
type pair struct {
	*pathgrouptest.Network
	tb            testing.TB
	wireVersion   uint8
	owner, remote *gateway
}

// gateway is the legacy.Transport of its adapter.
type gateway struct {
	*pathgrouptest.Node
	pair      *pair
	other     *gateway
	adapter   *legacy.Adapter
	sentCount int
}

func newPair(tb testing.TB, seed uint64) *pair {
	p := &pair{Network: pathgrouptest.NewNetwork(tb, seed), tb: tb, wireVersion: 3}
	p.owner, p.remote = p.addGateway(3), p.addGateway(4)
	p.owner.other, p.remote.other = p.remote, p.owner
	p.owner.Start()
	p.remote.Start()
	p.Run(100 * time.Millisecond)
	return p
}

func (p *pair) addGateway(site mesh.SiteID) *gateway {
	g := &gateway{Node: p.AddNode(site), pair: p}
	g.Configure = func(options *pathgroup.Options) {
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], p.Random.Uint64())
		g.adapter = legacy.NewAdapter(legacy.Options{Site: site, Seed: seed, Transport: g, Router: g.Node})
		options.Sender = g.adapter
	}
	g.OnStart = func() { g.adapter.SetTable(g.Table) }
	g.OnTick = func() { g.adapter.Advance(p.Now) }
	return g
}

func (g *gateway) GetWireVersion(site mesh.SiteID) uint8 {
	if !g.HasSession(site) {
		return 0
	}
	return g.pair.wireVersion
}

func (g *gateway) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	if wire.MessageType(message[0]).Protocol() == wire.ProtocolPathGroup {
		if g.GetWireVersion(path.Site) == 3 {
			g.pair.tb.Fatalf("site %d sent a message of path groups in a session of wire version 3", g.Site)
		}
		return g.Node.Send(now, path, urgency, message)
	}
	if len(message) > wire.MaxMessageSize {
		g.pair.tb.Fatalf("a message has %d bytes, expected at most %d", len(message), wire.MaxMessageSize)
	}
	g.sentCount, message = g.sentCount+1, bytes.Clone(message)
	g.SendDatagram(path, func(_ *pathgrouptest.Node, arrival mesh.Path) {
		g.other.adapter.HandleMessage(g.pair.Now, g.pair.Now, arrival, message)
	})
	return true
}

func (p *pair) restart(g *gateway, isReboot bool) {
	g.Stop(isReboot)
	g.Start()
	p.Run(time.Second)
}

func newKey(port int) mesh.ConnectionKey {
	local := netip.AddrPortFrom(netip.MustParseAddr("10.0.3.2"), uint16(port))
	return mesh.NewConnectionKey(mesh.DefaultSegment, uint8(policy.ProtocolTCP), local, netip.MustParseAddrPort("10.0.4.2:80"))
}

func (p *pair) addMember(group *pathgroup.Group, port int) *pathgroup.Member {
	description := pathgroup.Member{ID: p.owner.Table.AllocateMemberID(), Key: newKey(port), Rate: 1000}
	member, err := p.owner.Table.AddMember(p.Now, group, description, mesh.Urgent)
	checkNoError(p.tb, err)
	return member
}

// openGroup returns a group on the first path, whose members have the ports from 1 to memberCount.
func (p *pair) openGroup(memberCount int) *pathgroup.Group {
	class := pathgroup.Class{Destination: mesh.Destination{Site: 4}, Policy: policy.DefaultID}
	group, err := p.owner.Table.OpenGroup(p.Now, class, pathgroup.Placement{Decision: p.NewDecision(mesh.ReasonWithinSLA, paths[0]).Decision})
	checkNoError(p.tb, err)
	for index := range memberCount {
		p.addMember(group, 1+index)
	}
	p.Run(time.Second)
	return group
}

func (p *pair) moveGroup(group *pathgroup.Group, path mesh.Path) {
	p.owner.RequestRoundTrip(p.Now, path)
	p.Run(2 * p.Delay)
	checkNoError(p.tb, p.owner.Table.MoveGroup(p.Now, group, p.NewDecision(mesh.ReasonLowerCost, path)))
}

// expectMirrored fails unless the remote site has exactly the owner's members, and they are on path at both ends.
func (p *pair) expectMirrored(expectedCount int, path mesh.Path) {
	p.tb.Helper()
	ownedCount, _ := p.owner.Table.CountMembers()
	if _, inboundCount := p.remote.Table.CountMembers(); ownedCount != expectedCount || inboundCount != expectedCount {
		p.tb.Fatalf("%d owned and %d inbound members, expected %d", ownedCount, inboundCount, expectedCount)
	}
	for group := range p.owner.Table.Groups() {
		for owned := range group.Members() {
			inbound := p.remote.Table.FindMemberByTuple(owned.Key.Reverse())
			if inbound == nil || inbound.ID != owned.ID || inbound.Rate != owned.Rate || inbound.Version() != owned.Version() {
				p.tb.Fatalf("the inbound member is %+v, expected the mirror of %+v", inbound, owned)
			}
			if remote := inbound.Group().Paths.Primary.Reverse(4); remote != path || group.Paths.Primary != path {
				p.tb.Fatalf("port %d is on %+v and %+v, expected %+v", owned.Key.LocalPort, group.Paths.Primary, remote, path)
			}
		}
	}
}

// queryTuple returns the group that the owner learns for port, or nil.
func (p *pair) queryTuple(port int) *pathgroup.Group {
	p.owner.Events = nil
	p.owner.Table.QueryTuple(p.Now, newKey(port), []mesh.SiteID{4}, time.Second)
	p.Run(500 * time.Millisecond)
	for _, event := range p.owner.Events {
		if event.Kind == pathgroup.EventAnswered {
			return event.Group
		}
	}
	p.tb.Fatalf("no answer for port %d after 500 ms", port)
	return nil
}
