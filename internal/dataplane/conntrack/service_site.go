package conntrack

import (
	"maps"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Only its owner moves a group. So if a site of a service owns a connection's group and stops delivering to the service's hosts,
// the connection leaves that mirror and joins a group of the local site. That leads to another gateway of the same site, or to any site.
// So does a connection whose remote address has gained sites since its group was opened.

// serviceSiteTimeout is the number of seconds without a packet after which a ServiceSite is no longer reviewed.
const serviceSiteTimeout = 5

// ServiceSite is one of the several sites of a service, to which some groups are tied. See isTiedToSite.
type ServiceSite struct {
	Segment mesh.SegmentID
	Service mesh.ServiceID
	Site    mesh.SiteID
}

type serviceSiteState struct {
	startTime   mesh.Time
	lastSecond  atomic.Uint32 // of a packet
	hasDeparted atomic.Bool   // it no longer delivers to the service's hosts, and keeps no connection
}

// serviceSites holds the ServiceSites of the connections that have packets. It is safe for concurrent use.
type serviceSites struct {
	hasDepartedSite atomic.Bool // spares each packet the lookup
	mutex           sync.RWMutex
	states          map[ServiceSite]*serviceSiteState
}

// findState returns nil if site is not tracked for the remote address of c. key.Service is 0 unless several sites have that address.
func (s *serviceSites) findState(packet *Packet, c *connection, site mesh.SiteID) (_ *serviceSiteState, key ServiceSite) {
	destination, _ := packet.Routes.LookupDestination(c.key.RemoteEndpoint().Addr())
	if destination.Service == 0 || len(packet.Routes.ListDestinationSites(destination)) < 2 {
		return nil, ServiceSite{}
	}
	key = ServiceSite{c.key.Segment, destination.Service, site}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.states[key], key
}

// isTiedToSite reports whether the local site could not move the group of c, which has route, to all sites of the remote address.
func isTiedToSite(packet *Packet, c *connection, route *pathgroup.Route) bool {
	if !route.IsOwned {
		return true
	}
	destination, _ := packet.Routes.LookupDestination(c.key.RemoteEndpoint().Addr())
	return destination.Service != route.Service
}

// trackSite notes that c has a packet in a group that is tied to site.
func (s *serviceSites) trackSite(packet *Packet, c *connection, site mesh.SiteID) {
	state, key := s.findState(packet, c, site)
	if state != nil {
		state.lastSecond.Store(toSecond(packet.Time))
	} else if key.Service != 0 {
		state = &serviceSiteState{startTime: packet.Time}
		state.lastSecond.Store(toSecond(packet.Time))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.states == nil {
			s.states = make(map[ServiceSite]*serviceSiteState)
		}
		s.states[key] = state
	}
}

func (s *serviceSites) hasDeparted(packet *Packet, c *connection, site mesh.SiteID) bool {
	if !s.hasDepartedSite.Load() {
		return false
	}
	state, _ := s.findState(packet, c, site)
	return state != nil && state.hasDeparted.Load()
}

// ReviewServiceSites asks hasDeparted about each ServiceSite whose connections have packets. startTime is that of the first one.
// One goroutine must call it, every few tens of milliseconds. hasDeparted must not call the table.
func (t *Table) ReviewServiceSites(now mesh.Time, hasDeparted func(site ServiceSite, startTime mesh.Time) bool) {
	s := &t.serviceSites
	s.mutex.Lock()
	maps.DeleteFunc(s.states, func(_ ServiceSite, state *serviceSiteState) bool {
		// A departed site's idle connections have not left it yet.
		timeout := uint32(serviceSiteTimeout)
		if state.hasDeparted.Load() {
			timeout = idleTimeout
		}
		return toSecond(now) > state.lastSecond.Load()+timeout
	})
	states := maps.Clone(s.states)
	s.mutex.Unlock()

	hasDepartedSite := false
	for site, state := range states {
		state.hasDeparted.Store(hasDeparted(site, state.startTime))
		hasDepartedSite = hasDepartedSite || state.hasDeparted.Load()
	}
	s.hasDepartedSite.Store(hasDepartedSite)
}

// leaveDepartedSite takes c out of the group with result.Route if its site has departed, unless the group can move.
func (t *Table) leaveDepartedSite(packet *Packet, c *connection, result *Result) {
	site := result.Route.Site()
	if !t.serviceSites.hasDeparted(packet, c, site) || !isTiedToSite(packet, c, result.Route) {
		return
	}
	if !packet.Routes.HasOtherMember(listSites(packet.Routes, c.key.RemoteEndpoint().Addr()), site) {
		site = 0 // The placement need not keep the connection's site.
	}
	c.policy, c.group, c.previousGroup, c.remoteSite, result.Route = result.Policy, 0, 0, site, nil
	c.setFlag(flagRedirected, true)
}

// yieldsToMember reports whether a connection in the owned group with route follows the replies that come from site.
// The remote LAN's router picks a gateway for each flow, and both directions must follow one decision (P6).
// The flows of a group that has moved may be within their dwell time (P5), and would undo its move.
func yieldsToMember(routes *rib.Table, route *pathgroup.Route, site mesh.SiteID) bool {
	return route.Epoch == 0 && routes.IsSameSite(route.Site(), site)
}
