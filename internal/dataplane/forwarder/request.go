package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// maxRequestsPerStep limits the work of one Advance, so that probes stay on time.
	maxRequestsPerStep = 512
	// maxQueuedRequestCount is about 100 ms of the core's work. It applies to the requests that hold no packet, which recur each second.
	maxQueuedRequestCount = 1 << 14
	// fastGroupTimeout is how long the flow of a group must have been slow before it may have a second path again.
	fastGroupTimeout = 5 * time.Second
)

// request is a conntrack.Request that waits for the core.
type request struct {
	kind       conntrack.Request // RequestNone for a held packet whose query may be running
	key        mesh.ConnectionKey
	time       mesh.Time
	hostID     uint64
	isCritical bool
	held       *heldFlow // nil if no packet waits

	class  pathgroup.Class  // RequestPlacement only
	routes *rib.Table       // from which class results
	group  pathgroup.Handle // RequestSplit only
	rate   units.Rate       // likewise
}

func newRequest(packet *conntrack.Packet, result *conntrack.Result) request {
	created := request{
		kind: result.Request, key: result.Key, time: packet.Time, class: result.Class, routes: packet.Routes, rate: result.Rate,
		hostID: hashSender(packet), isCritical: getPriority(packet.Routes, result.Policy) <= policy.LowestCriticalPriority,
	}
	if result.Route != nil {
		created.group = result.Route.Handle
	}
	return created
}

func (f *Forwarder) pushRequest(added request) {
	if f.requests.pushHostItem(added, added.hostID, added.isCritical) {
		f.options.Wake()
	}
}

// requestServer answers the requests of the data plane from the flow table. Only the core's goroutine uses it.
type requestServer struct {
	flows       FlowTable
	connections *conntrack.Table
	routes      *routeTables
	held        *heldFlows
	events      *flowEvents

	pendingByClass map[pathgroup.Class][]request // oldest first
	heldByQuery    map[mesh.ConnectionKey]*heldFlow
	fastGroups     map[pathgroup.Handle]mesh.Time // see splitConnection
}

func (f *Forwarder) newRequestServer(flows FlowTable) *requestServer {
	return &requestServer{
		flows: flows, connections: f.Connections(), routes: &f.routeTables, held: &f.held, events: &f.events,
		pendingByClass: make(map[pathgroup.Class][]request), heldByQuery: make(map[mesh.ConnectionKey]*heldFlow),
		fastGroups: make(map[pathgroup.Handle]mesh.Time),
	}
}

func (s *requestServer) serveRequests(now mesh.Time, requests []request) {
	for index := range requests {
		switch next := &requests[index]; {
		case next.routes != s.routes.getRoutes(next.key.Segment): // A later packet repeats a request that holds none.
			s.held.releaseFlow(next.held, false)
		case next.kind == conntrack.RequestPlacement:
			s.requestPlacement(now, next)
		case next.kind == conntrack.RequestSplit && next.held == nil:
			s.splitConnection(now, next)
		default:
			s.startQuery(now, next)
		}
	}
	if len(requests) > 0 {
		s.flows.PathGroups().Advance(now) // so that the records and queries leave in this wake-up
	}
}

func (s *requestServer) requestPlacement(now mesh.Time, added *request) {
	// An earlier request may have opened a group while this one was queued.
	if route := s.flows.PathGroups().Directory().JoinGroup(now, added.class, added.routes.Version); route != nil {
		s.completePlacement(added, route)
		return
	}
	s.pendingByClass[added.class] = append(s.pendingByClass[added.class], *added)
	s.flows.RequestPlacement(now, added.class)
}

// completeClass ends all pending requests of class.
func (s *requestServer) completeClass(class pathgroup.Class, route *pathgroup.Route) {
	pending := s.pendingByClass[class]
	delete(s.pendingByClass, class)
	for index := range pending {
		s.completePlacement(&pending[index], route)
	}
}

// completePlacement takes a nil route for a refusal.
func (s *requestServer) completePlacement(placed *request, route *pathgroup.Route) {
	if route != nil {
		s.connections.AssignGroup(placed.key, route)
		s.events.countPlacement(route.Reason)
	} else {
		s.events.queueRefusal(placed.time, &placed.key, placed.class.Policy, mesh.ReasonUnreachable, false)
	}
	s.held.releaseFlow(placed.held, route == nil)
}

// releasePendingFlows has the flows that await a placement classified again, after a change of the version or the routes.
func (s *requestServer) releasePendingFlows() {
	for class, pending := range s.pendingByClass {
		if pending[0].routes != s.routes.getRoutes(class.Segment) {
			for index := range pending {
				s.held.releaseFlow(pending[index].held, false)
			}
			delete(s.pendingByClass, class)
		}
	}
}

func (s *requestServer) startQuery(now mesh.Time, asked *request) {
	sites, isQuerying := s.connections.ListQuerySites(asked.routes, asked.key)
	if !isQuerying {
		s.held.releaseFlow(asked.held, false)
		return
	}
	if asked.held != nil {
		s.heldByQuery[asked.key] = asked.held
	}
	var service *config.Service
	if destination, _ := asked.routes.LookupDestination(asked.key.RemoteEndpoint().Addr()); len(sites) > 1 {
		service = asked.routes.Service(destination.Service)
	}
	s.flows.QueryConnection(now, asked.key, sites, service)
}

// applyAnswer takes an EventAnswered, whose query may be that of the Flow API.
func (s *requestServer) applyAnswer(event *pathgroup.Event) {
	key := event.Answer.Key
	routes := s.routes.getRoutes(key.Segment)
	s.held.releaseFlow(s.heldByQuery[key], routes == nil || !s.connections.ApplyAnswer(routes, event))
	delete(s.heldByQuery, key)
}

// splitConnection gives a fast flow a group of its own, without a second path. A client of the Flow API states its flow's rate itself.
func (s *requestServer) splitConnection(now mesh.Time, fast *request) {
	groups := s.flows.PathGroups()
	group := groups.FindGroup(now, fast.group)
	if group == nil || groups.FindMemberByTuple(fast.key) != nil || groups.SplitConnection(now, fast.group, fast.key, fast.rate) {
		return
	}
	if _, isFast := s.fastGroups[fast.group]; isFast || group.FlowCount() <= 1 {
		groups.SetSecondPathSupport(group, false)
		s.fastGroups[fast.group] = now
	}
}

func (s *requestServer) reviewFastGroups(now mesh.Time) {
	for handle, fastTime := range s.fastGroups {
		if now.Sub(fastTime) < fastGroupTimeout {
			continue
		}
		if group := s.flows.PathGroups().FindGroup(now, handle); group != nil {
			s.flows.PathGroups().SetSecondPathSupport(group, true)
		}
		delete(s.fastGroups, handle)
	}
}
