package flow_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

// serviceAddress belongs to service 1, which sites 1 and 2 serve.
const serviceAddress = "172.16.0.2"

// fixture is a mesh of whole gateways, in which site 6 is owner and site 7 is remote. The owner's first uplink is its fastest.
type fixture struct {
	*gatewaytest.Mesh
	tb            testing.TB
	owner, remote *gatewaytest.Node
	events        map[*gatewaytest.Node][]flow.Event
}

func newFixture(tb testing.TB, modifiers ...func(*gateway.Options)) *fixture {
	genesis := configtest.New(tb, 7, policy.Spec{Name: "voice", Priority: new(1)})
	f := &fixture{Mesh: gatewaytest.NewMesh(tb, genesis, modifiers...), tb: tb, events: make(map[*gatewaytest.Node][]flow.Event)}
	f.owner, f.remote = f.Nodes[5], f.Nodes[6]
	for _, node := range f.Nodes {
		node.OnFlowEvent = func(event flow.Event) { f.events[node] = append(f.events[node], event) }
	}
	f.owner.Impairments[1] = func(bool) (time.Duration, bool) { return 20 * time.Millisecond, false }
	f.RunFor(3 * time.Second)
	return f
}

func getHostAddress(node *gatewaytest.Node) string {
	return node.Site.Prefixes[0].Addr().Next().String()
}

// newRequest returns a request of node for a UDP flow whose two ends have port.
func newRequest(node *gatewaytest.Node, address string, port uint16) flow.Request {
	tuple := policy.FiveTuple{
		Protocol: policy.ProtocolUDP,
		Source:   netip.AddrPortFrom(netip.MustParseAddr(getHostAddress(node)), port), Destination: netip.AddrPortFrom(netip.MustParseAddr(address), port),
	}
	destination, _ := node.RouteTable().LookupDestination(tuple.Destination.Addr())
	return flow.Request{Destination: destination, Policy: node.Config().Policies.Default(), Tuple: tuple, Rate: 64 * units.Kbit}
}

func (f *fixture) newRequest(port uint16) flow.Request {
	return newRequest(f.owner, getHostAddress(f.remote), port)
}

// startOpen does not wait for the decision.
func (f *fixture) startOpen(node *gatewaytest.Node, request flow.Request) flow.ID {
	f.tb.Helper()
	info, err := node.Flows().Open(f.Now, request)
	f.expectNoError(err)
	return info.ID
}

// openFlow returns a flow of owner, a second after its request.
func (f *fixture) openFlow(request flow.Request) flow.Info {
	f.tb.Helper()
	id := f.startOpen(f.owner, request)
	f.RunFor(time.Second)
	return f.getInfo(id)
}

func (f *fixture) getInfo(id flow.ID) flow.Info {
	f.tb.Helper()
	owned := f.owner.Flows().Find(id)
	if owned == nil {
		f.tb.Fatalf("the owner has no flow %d; its events are %+v", id, f.events[f.owner])
	}
	return owned.Info()
}

// applyEdit returns once all running, connected sites have the new version.
func (f *fixture) applyEdit(operation string) {
	f.tb.Helper()
	replica := f.Nodes[2]
	version := replica.Config().Version
	edit, err := replica.Config().SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.EditID(fmt.Sprint(version)), Operations: configtest.ParseOperations(f.tb, operation),
		Allow: []config.Hazard{config.HazardRemovedPrefixes},
	})
	f.expectNoError(err)
	var result replication.EditResult
	replica.ConfigPlane().SubmitEdit(f.Now, edit, func(_ mesh.Time, outcome replication.EditResult) { result = outcome })
	f.RunFor(2 * time.Second)
	expectEqual(f.tb, fmt.Sprintf("version after %s, with the result %+v,", operation, result), replica.Config().Version, version+1)
}

func (f *fixture) listEvents(node *gatewaytest.Node, kind flow.EventKind) []flow.Event {
	return slices.DeleteFunc(slices.Clone(f.events[node]), func(event flow.Event) bool { return event.Kind != kind })
}

func (f *fixture) getOnlyEvent(node *gatewaytest.Node, kind flow.EventKind) flow.Event {
	f.tb.Helper()
	events := f.listEvents(node, kind)
	if len(events) != 1 {
		f.tb.Fatalf("%s has the events %+v of kind %d, expected one", node.Site.Name, events, kind)
	}
	return events[0]
}

// expectSymmetry fails unless the remote site of an owned flow has it with the same paths and version.
func (f *fixture) expectSymmetry(id flow.ID) {
	f.tb.Helper()
	owned := f.getInfo(id)
	inbound := f.Nodes[owned.Decision.Path.Site-1].Flows().FindByTuple(owned.Tuple.FiveTuple().Reverse())
	if inbound == nil {
		f.tb.Fatalf("site %d lacks flow %d", owned.Decision.Path.Site, id)
	}
	info := inbound.Info()
	expectEqual(f.tb, "inbound ID", info.ID, id)
	expectEqual(f.tb, "inbound path", info.Decision.Path, owned.Decision.Path.Reverse(f.owner.Site.ID))
	expectEqual(f.tb, "inbound version", info.Decision.Version, owned.Decision.Version)
}

func (f *fixture) expectNoError(err error) {
	f.tb.Helper()
	if err != nil {
		f.tb.Fatal(err)
	}
}

func setCutOff(node *gatewaytest.Node, isCutOff bool) {
	node.IsUplinkFailed = [mesh.MaxUplinks]bool{isCutOff, isCutOff, isCutOff}
}

func expectEqual[T comparable](tb testing.TB, description string, actual, expected T) {
	tb.Helper()
	if actual != expected {
		tb.Errorf("%s is %+v, expected %+v", description, actual, expected)
	}
}
