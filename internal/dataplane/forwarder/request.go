package forwarder

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/units"
)

// Apart from newRequest and pushRequest, everything in this file runs on the core's goroutine.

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

func (f *Forwarder) serveRequests(now mesh.Time) {
	requests, hasMore := f.requests.takeItems(maxRequestsPerStep)
	for index := range requests {
		switch next := &requests[index]; {
		case next.routes != f.getRoutes(next.key.Segment): // A later packet repeats a request that holds none.
			f.held.releaseFlow(next.held, false)
		case next.kind == conntrack.RequestPlacement:
			f.requestPlacement(now, next)
		case next.kind == conntrack.RequestSplit && next.held == nil:
			f.splitConnection(now, next)
		default:
			f.startQuery(now, next)
		}
	}
	if hasMore {
		f.options.Wake()
	}
	if len(requests) > 0 {
		f.core.PathGroups().Advance(now) // so that the records and queries leave in this wake-up
	}
}

func (f *Forwarder) requestPlacement(now mesh.Time, added *request) {
	// An earlier request may have opened a group while this one was queued.
	if route := f.core.PathGroups().Directory().JoinGroup(now, added.class, added.routes.Version); route != nil {
		f.completePlacement(added, route)
		return
	}
	f.core.pendingByClass[added.class] = append(f.core.pendingByClass[added.class], *added)
	f.core.RequestPlacement(now, added.class)
}

// HandlePlacement implements flow.Forwarder.
func (f *Forwarder) HandlePlacement(_ mesh.Time, class pathgroup.Class, route *pathgroup.Route, _ flow.Decision) {
	pending := f.core.pendingByClass[class]
	delete(f.core.pendingByClass, class)
	for index := range pending {
		f.completePlacement(&pending[index], route)
	}
}

// completePlacement takes a nil route for a refusal.
func (f *Forwarder) completePlacement(placed *request, route *pathgroup.Route) {
	if route != nil {
		f.Connections().AssignGroup(placed.key, route)
		f.events.countPlacement(route.Reason)
	} else {
		f.events.queueRefusal(placed.time, &placed.key, placed.class.Policy, mesh.ReasonUnreachable, false)
	}
	f.held.releaseFlow(placed.held, route == nil)
}

// releasePendingFlows has the flows that await a placement classified again, after a change of the version or the routes.
func (f *Forwarder) releasePendingFlows() {
	for class, pending := range f.core.pendingByClass {
		if pending[0].routes != f.getRoutes(class.Segment) {
			for index := range pending {
				f.held.releaseFlow(pending[index].held, false)
			}
			delete(f.core.pendingByClass, class)
		}
	}
}

func (f *Forwarder) startQuery(now mesh.Time, asked *request) {
	sites, isQuerying := f.Connections().ListQuerySites(asked.routes, asked.key)
	if !isQuerying {
		f.held.releaseFlow(asked.held, false)
		return
	}
	if asked.held != nil {
		f.core.heldByQuery[asked.key] = asked.held
	}
	var service *config.Service
	if destination, _ := asked.routes.LookupDestination(asked.key.RemoteEndpoint().Addr()); len(sites) > 1 {
		service = asked.routes.Service(destination.Service)
	}
	f.core.QueryConnection(now, asked.key, sites, service)
}

// applyAnswer takes an EventAnswered, whose query may be that of the Flow API.
func (f *Forwarder) applyAnswer(event *pathgroup.Event) {
	key := event.Answer.Key
	routes := f.getRoutes(key.Segment)
	f.held.releaseFlow(f.core.heldByQuery[key], routes == nil || !f.Connections().ApplyAnswer(routes, event))
	delete(f.core.heldByQuery, key)
}

// splitConnection gives a fast flow a group of its own, without a second path. A client of the Flow API states its flow's rate itself.
func (f *Forwarder) splitConnection(now mesh.Time, fast *request) {
	groups := f.core.PathGroups()
	group := groups.FindGroup(now, fast.group)
	if group == nil || groups.FindMemberByTuple(fast.key) != nil || groups.SplitConnection(now, fast.group, fast.key, fast.rate) {
		return
	}
	if _, isFast := f.core.fastGroups[fast.group]; isFast || group.FlowCount() <= 1 {
		groups.SetSecondPathSupport(group, false)
		f.core.fastGroups[fast.group] = now
	}
}

func (f *Forwarder) reviewFastGroups(now mesh.Time) {
	for handle, fastTime := range f.core.fastGroups {
		if now.Sub(fastTime) < fastGroupTimeout {
			continue
		}
		if group := f.core.PathGroups().FindGroup(now, handle); group != nil {
			f.core.PathGroups().SetSecondPathSupport(group, true)
		}
		delete(f.core.fastGroups, handle)
	}
}
