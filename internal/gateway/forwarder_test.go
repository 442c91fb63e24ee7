package gateway_test

import (
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

// recordingForwarder is a flow.Forwarder whose connections all fit into one batch.
type recordingForwarder struct {
	answers     []pathgroup.Answer
	route       *pathgroup.Route
	connections []flow.Connection
}

func (r *recordingForwarder) HandleGroupEvent(event *pathgroup.Event) {
	if event.Kind == pathgroup.EventAnswered {
		r.answers = append(r.answers, *event.Answer)
	}
}

func (r *recordingForwarder) HandlePlacement(_ mesh.Time, _ pathgroup.Class, route *pathgroup.Route, _ flow.Decision) {
	r.route = route
}

func (*recordingForwarder) AnswerQuery(mesh.Time, mesh.SiteID, mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
	return wire.TupleAnswer{}, 0
}

func (r *recordingForwarder) ScanConnections(cursor int) ([]flow.Connection, int) {
	return r.connections[cursor:], 0
}

func (*recordingForwarder) FindConnection(mesh.ConnectionKey) (flow.Connection, bool) {
	return flow.Connection{}, false
}

func newConnectionKey(port uint16) mesh.ConnectionKey {
	local := netip.AddrPortFrom(netip.MustParseAddr("10.0.6.2"), port)
	return mesh.NewConnectionKey(mesh.DefaultSegment, 6, local, netip.MustParseAddrPort("10.0.7.2:80"))
}

func (f *fixture) attachForwarder() *recordingForwarder {
	forwarder := new(recordingForwarder)
	f.source.Flows().SetForwarder(forwarder)
	return forwarder
}

func TestQueryOfAConnectionReachesASiteThatIsNotProbed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	forwarder := f.attachForwarder()
	f.source.Flows().QueryConnection(f.Now, newConnectionKey(1), []mesh.SiteID{f.target.Site.ID}, nil)
	if f.RunFor(500 * time.Millisecond); len(forwarder.answers) != 1 || forwarder.answers[0].IsIncomplete {
		t.Errorf("answers %+v, expected a complete one", forwarder.answers)
	}
}

func TestOnlyTheFirstQueriesWaitForTheSilentSiteOfAService(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	forwarder, service := f.attachForwarder(), f.source.Config().Service(toService.Service)
	for uplink := range f.Nodes[1].IsUplinkFailed {
		f.Nodes[1].IsUplinkFailed[uplink] = true
	}
	f.RunFor(mesh.MaxMeasurementAge)
	for port := range uint16(20) {
		f.source.Flows().QueryConnection(f.Now, newConnectionKey(port), service.Sites, service)
		f.RunFor(500 * time.Millisecond)
	}
	waitingCount := int(service.FailoverDelay / (500 * time.Millisecond))
	for _, answer := range forwarder.answers {
		if expected := int(answer.Key.LocalPort) < waitingCount; answer.IsIncomplete != expected {
			t.Errorf("query %d has waited for the silent site: %t, expected %t", answer.Key.LocalPort, answer.IsIncomplete, expected)
		}
	}
	if len(forwarder.answers) != 20 {
		t.Errorf("%d answers, expected 20", len(forwarder.answers))
	}
}

func TestScanResumesWithinABatchOfConnections(t *testing.T) {
	t.Parallel()
	const connectionCount, pageSize = 25, 10
	f := newFixture(t)
	forwarder := f.attachForwarder()
	f.source.Flows().RequestPlacement(f.Now,
		pathgroup.Class{Destination: mesh.Destination{Site: f.target.Site.ID}, Policy: f.source.Config().Policies.Default().ID})
	f.RunFor(time.Second)
	for index := range connectionCount {
		forwarder.connections = append(forwarder.connections, flow.Connection{Key: newConnectionKey(uint16(index)), Route: forwarder.route, Cursor: index})
	}
	visitedCount := 0
	for cursor, isFirst := 0, true; isFirst || cursor != 0; isFirst = false {
		pageEnd := visitedCount + pageSize
		cursor = f.source.Flows().Scan(cursor, func(visited *flow.Flow) bool {
			if port := visited.Info().Tuple.LocalPort; int(port) != visitedCount || visitedCount == pageEnd {
				t.Fatalf("connection %d was visited at index %d, in a page that ends at %d", port, visitedCount, pageEnd)
			}
			visitedCount++
			return visitedCount < pageEnd
		})
	}
	if visitedCount != connectionCount {
		t.Errorf("%d connections were visited, expected %d", visitedCount, connectionCount)
	}
}

func TestConnectionWaitsOnlyTheFailoverDelayForItsFormerSite(t *testing.T) {
	t.Parallel()
	for _, isReachable := range []bool{true, false} {
		f := newFixture(t)
		forwarder, service := f.attachForwarder(), f.source.Config().Service(toService.Service)
		for uplink := range f.Nodes[1].IsUplinkFailed {
			f.Nodes[1].IsUplinkFailed[uplink], f.Nodes[1].Impairments[uplink] = !isReachable, addDelay(20*time.Millisecond)
		}
		f.RunFor(mesh.MaxMeasurementAge)
		f.source.Flows().RequestPlacement(f.Now, pathgroup.Class{Destination: toService, Policy: f.source.Config().Policies.Default().ID, FormerSite: 2})
		f.RunFor(service.FailoverDelay - 100*time.Millisecond)
		if route := forwarder.route; (route != nil) != isReachable || isReachable && route.Site() != 2 {
			t.Errorf("reachable: %t; within the failover delay the route is %+v, expected none but to the former site", isReachable, route)
		}
		if f.RunFor(500 * time.Millisecond); !isReachable && (forwarder.route == nil || forwarder.route.Site() != 1) {
			t.Errorf("after the failover delay the route is %+v, expected one to the other site", forwarder.route)
		}
	}
}
