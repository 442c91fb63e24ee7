package forwarder

import (
	"context"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/wire"
)

// Unless stated otherwise, everything in this file runs on the core's goroutine.

// FlowTable is the part of the flow.Table that a Forwarder uses.
type FlowTable interface {
	PathGroups() *pathgroup.Table
	// RequestPlacement causes one call of Forwarder.HandlePlacement, at once or later.
	RequestPlacement(now mesh.Time, class pathgroup.Class)
	// QueryConnection causes a pathgroup.EventAnswered, likewise.
	QueryConnection(now mesh.Time, key mesh.ConnectionKey, sites []mesh.SiteID, service *config.Service)
}

// ServiceHealth is what the routing core knows of the sites of services.
type ServiceHealth interface {
	// HasLeftService reports whether a remote site has stopped delivering to the hosts of service.
	HasLeftService(now mesh.Time, site mesh.SiteID, service *config.Service) bool
	// WatchServiceSite probes site until endTime, and reports whether it is known to be reachable and healthy for service.
	WatchServiceSite(now, endTime mesh.Time, site mesh.SiteID, service mesh.ServiceID) bool
}

// coreState is the part of a Forwarder that only the core's goroutine uses.
type coreState struct {
	FlowTable
	ServiceHealth
	server *requestServer
	probes *transmitter
	// The buffers of a step of a scan.
	scanned []conntrack.Info
	listed  []flow.Connection

	reviewTime mesh.Time // of the next review of the services' sites and the fast groups
}

// Attach connects the forwarder to the routing core, and restores the connections of options.Memory. It sets options.Site and options.Groups.
// It must precede every other call on the core's goroutine.
func (f *Forwarder) Attach(now mesh.Time, flows FlowTable, services ServiceHealth, options conntrack.Options) {
	options.Site, options.Groups = f.options.Site, flows.PathGroups().Directory()
	f.connections.Store(conntrack.NewTable(now, options))
	f.core = coreState{FlowTable: flows, ServiceHealth: services, server: f.newRequestServer(flows), probes: f.newTransmitter(nil)}
	for group := range flows.PathGroups().Groups() {
		for member := range group.Members() {
			f.HandleGroupEvent(&pathgroup.Event{Kind: pathgroup.EventJoined, Group: group, Member: member})
		}
	}
}

// Connections returns the connection table, or nil before Attach. It is safe for concurrent use.
func (f *Forwarder) Connections() *conntrack.Table { return f.connections.Load() }

// countConnections is safe for concurrent use.
func (f *Forwarder) countConnections() int {
	if connections := f.Connections(); connections != nil {
		return connections.CountConnections()
	}
	return 0
}

// Advance takes over the core's routes, and serves the requests of the data plane. It must be called at the end of each wake-up.
//
// While isCatchingUp, the active version may lack a denial or a revocation that the gateway once applied,
// so no packet passes to or from the LAN (P2). It must not become true again.
func (f *Forwarder) Advance(now mesh.Time, active *rib.Table, isCatchingUp bool) {
	if previous := f.config.Swap(active.Config); previous != active.Config {
		f.configureUplinks(active.Config)
		if f.isLANOpen.Load() && hasGainedPrefix(previous, active.Config, f.options.Site) {
			f.Connections().NoteTakeover(now)
		}
	}
	if f.updateRoutes(active, f.options.Site, f.options.GetSegmentRoutes) {
		wakeup.Send(f.segments.signal)
		f.Connections().NoteRouteChange(now)
		f.core.server.releasePendingFlows()
	}
	if !isCatchingUp && !f.isLANOpen.Load() {
		f.Connections().OpenLAN(now)
		f.isLANOpen.Store(true) // last, so that no packet is judged by the previous version
	}
	requests, hasMore := f.requests.takeItems(maxRequestsPerStep)
	if f.core.server.serveRequests(now, requests); hasMore {
		f.options.Wake()
	}
	f.events.publishEvents(f.Connections(), f.core.PathGroups(), f.options.OnEvent)
	f.strays.publishPackets(now, f.options.OnStrayPacket)
	if now >= f.core.reviewTime {
		f.core.reviewTime = now.Add(reviewInterval)
		f.Connections().ReviewServiceSites(now, func(site conntrack.ServiceSite, startTime mesh.Time) bool {
			return f.hasSiteDeparted(now, site, startTime)
		})
		f.core.server.reviewFastGroups(now)
	}
}

// HandlePlacement implements flow.Forwarder.
func (f *Forwarder) HandlePlacement(_ mesh.Time, class pathgroup.Class, route *pathgroup.Route, _ flow.Decision) {
	f.core.server.completeClass(class, route)
}

// HandleGroupEvent implements flow.Forwarder.
func (f *Forwarder) HandleGroupEvent(event *pathgroup.Event) {
	connections := f.Connections()
	switch member := event.Member; {
	case event.Kind == pathgroup.EventAnswered:
		f.core.server.applyAnswer(event)
	case event.Kind == pathgroup.EventChanged:
		f.events.addChange(event)
	case member == nil || member.Key.IsZero():
	case event.Kind == pathgroup.EventLeft:
		var group pathgroup.Handle
		if other := f.core.PathGroups().FindMemberByTuple(member.Key); other != nil {
			group = other.Group().Handle
		}
		connections.SetMemberGroup(member.Key, group)
	case !member.IsForwarded:
		connections.SetMemberGroup(member.Key, event.Group.Handle)
	case event.Kind == pathgroup.EventSplit:
		if routes := f.getRoutes(member.Key.Segment); routes != nil {
			connections.ApplySplit(routes, event)
		}
		if event.Group.IsOwned {
			f.core.server.fastGroups[event.Group.Handle] = event.Time
		}
	}
}

// AnswerQuery implements flow.Forwarder.
func (f *Forwarder) AnswerQuery(now mesh.Time, site mesh.SiteID, key mesh.ConnectionKey) (wire.TupleAnswer, pathgroup.Handle) {
	routes := f.getRoutes(key.Segment)
	if routes == nil {
		return wire.TupleAnswer{}, 0
	}
	return f.Connections().AnswerQuery(now, routes, site, key)
}

const (
	reviewInterval = 30 * time.Millisecond
	// minWatchTime lets the probes of a site that had no packets be answered.
	minWatchTime = 300 * time.Millisecond
)

// hasSiteDeparted judges a site whose mirrors have carried the packets of a service since startTime.
func (f *Forwarder) hasSiteDeparted(now mesh.Time, site conntrack.ServiceSite, startTime mesh.Time) bool {
	routes := f.getRoutes(site.Segment)
	if routes == nil || routes.Service(site.Service) == nil {
		return false
	}
	// A site that was not probed counts as silent, so it is judged only once it has been probed for the failover delay.
	service, watchTime := routes.Service(site.Service), minWatchTime
	if !routes.HasOtherMember(service.Sites, site.Site) {
		watchTime = max(watchTime, service.FailoverDelay)
	}
	if now.Sub(startTime) < watchTime {
		f.core.WatchServiceSite(now, now.Add(time.Second), site.Site, service.ID)
		return false
	}
	return f.core.HasLeftService(now, site.Site, service)
}

func (f *Forwarder) runExpiry(ctx context.Context) {
	for waitForRound(ctx, true, time.Second, nil) {
		f.expireState(f.readTime())
	}
}

// expireState ends idle connections. It runs once a second in a goroutine of its own, because a hub ends 200,000 at a time.
func (f *Forwarder) expireState(now mesh.Time) {
	if f.isLANOpen.Load() {
		f.Connections().Expire(now)
	}
	f.reviewCopies(now)
}
