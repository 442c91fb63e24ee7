package pathgroup_test

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
)

var (
	remoteClass = pathgroup.Class{Destination: mesh.Destination{Site: 4}, Policy: policy.DefaultID}
	paths       = [...]mesh.Path{pathgrouptest.NewPath(4, 0), pathgrouptest.NewPath(4, 1), pathgrouptest.NewPath(4, 2)}
)

// fixture has an owner at site 3, whose paths to the remote site 4 have just answered.
type fixture struct {
	*pathgrouptest.Network
	tb            testing.TB
	owner, remote *pathgrouptest.Node
}

func newFixture(tb testing.TB) *fixture {
	f := &fixture{Network: pathgrouptest.NewNetwork(tb, 1), tb: tb}
	f.owner, f.remote = f.AddNode(3), f.AddNode(4)
	f.owner.Start()
	f.remote.Start()
	f.Run(100 * time.Millisecond)
	return f
}

func newKey(port int) mesh.ConnectionKey {
	local := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 3, byte(port >> 16)}), uint16(port))
	return mesh.NewConnectionKey(mesh.DefaultSegment, uint8(policy.ProtocolTCP), local, netip.MustParseAddrPort("10.0.4.2:80"))
}

func (f *fixture) openGroup(class pathgroup.Class, path mesh.Path) *pathgroup.Group {
	f.tb.Helper()
	group, err := f.owner.Table.OpenGroup(f.Now, class, pathgroup.Placement{Decision: f.NewDecision(mesh.ReasonWithinSLA, path).Decision})
	if err != nil {
		f.tb.Fatal(err)
	}
	return group
}

func (f *fixture) addMember(group *pathgroup.Group, port int) *pathgroup.Member {
	f.tb.Helper()
	description := pathgroup.Member{ID: f.owner.Table.AllocateMemberID(), Key: newKey(port), Rate: 1000}
	member, err := f.owner.Table.AddMember(f.Now, group, description, mesh.Routine)
	if err != nil {
		f.tb.Fatal(err)
	}
	return member
}

// openFlow returns a group on the first path with one member, which has the port 1.
func (f *fixture) openFlow() *pathgroup.Group {
	group := f.openGroup(remoteClass, paths[0])
	f.addMember(group, 1)
	return group
}

// proposeMove probes the paths of decision, and then proposes it.
func (f *fixture) proposeMove(group *pathgroup.Group, decision pathgroup.Decision) error {
	for _, path := range []mesh.Path{decision.Path, decision.Second.Path} {
		f.owner.RequestRoundTrip(f.Now, path)
	}
	f.Run(2 * f.Delay)
	return f.owner.Table.MoveGroup(f.Now, group, decision)
}

func (f *fixture) expectMove(group *pathgroup.Group, reason mesh.Reason, path mesh.Path, expected error) {
	f.tb.Helper()
	if err := f.proposeMove(group, f.NewDecision(reason, path)); !errors.Is(err, expected) {
		f.tb.Fatalf("the move to %+v for %v returned %v, expected %v", path, reason, err, expected)
	}
}

// failPath returns once the owner has its verdict.
func (f *fixture) failPath(path mesh.Path) {
	f.SetPathDown(f.owner.Site, path, true)
	f.owner.RequestRoundTrip(f.Now, path)
	f.Run(pathgrouptest.VerdictDelay + 3*f.Delay)
}

func (f *fixture) restart(node *pathgrouptest.Node, isReboot bool) {
	node.Stop(isReboot)
	node.Start()
	f.Run(500 * time.Millisecond)
}

// expectPath fails unless both ends have the member with port on path.
func (f *fixture) expectPath(port int, expected mesh.Path) {
	f.tb.Helper()
	owned, inbound := f.owner.Table.FindMemberByTuple(newKey(port)), f.remote.Table.FindMemberByTuple(newKey(port).Reverse())
	if owned == nil || inbound == nil || owned.ID != inbound.ID {
		f.tb.Fatalf("the two ends have the members %+v and %+v for port %d, expected one ID", owned, inbound, port)
	}
	if local, remote := owned.Group().Paths.Primary, inbound.Group().Paths.Primary.Reverse(f.remote.Site); local != expected || remote != expected {
		f.tb.Fatalf("the two ends have the paths %+v and %+v for port %d, expected %+v", local, remote, port, expected)
	}
}

func listGroups(node *pathgrouptest.Node) []*pathgroup.Group {
	return slices.Collect(node.Table.Groups())
}

func findLastEvent(node *pathgrouptest.Node, kind pathgroup.EventKind) pathgroup.Event {
	for _, event := range slices.Backward(node.Events) {
		if event.Kind == kind {
			return event
		}
	}
	return pathgroup.Event{}
}
