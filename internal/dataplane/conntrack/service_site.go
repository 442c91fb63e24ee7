package conntrack

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// Only its owner moves a group. So if a site of a service owns a connection's group and stops delivering to the service's hosts,
// the connection leaves that mirror and joins a group of the local site, which may lead to any site of the service.
// So does a connection whose remote address has gained sites since its group was opened.

// serviceSiteTimeout is the number of seconds without a packet after which the health of a ServiceSite is no longer reviewed.
const serviceSiteTimeout = 5

// ServiceSite is one of the several sites of a service, to which some groups are tied. See isTiedToSite.
type ServiceSite struct {
	Segment mesh.SegmentID
	Service mesh.ServiceID
	Site    mesh.SiteID
}

// SiteHealth states whether a ServiceSite delivers to its service's hosts.
type SiteHealth uint32

const (
	// SiteHealthy keeps all of its connections.
	SiteHealthy SiteHealth = iota
	// SiteUnhealthy has just failed its health check. It keeps its connections, so that it can show which of them it still carries.
	SiteUnhealthy
	// SiteReplaced keeps only the connections whose remote hosts have sent through it since it stopped being SiteHealthy.
	SiteReplaced
	// SiteDeparted is unreachable, or has no route to the hosts. It keeps no connection.
	SiteDeparted
)

type serviceSiteState struct {
	startTime  mesh.Time
	lastSecond atomic.Uint32 // of a packet
	health     atomic.Uint32
	isReviewed atomic.Bool
}

// serviceSites holds the ServiceSites of the connections that have packets. It is safe for concurrent use.
type serviceSites struct {
	hasUnhealthySite atomic.Bool // spares each packet the lookup
	mutex            sync.RWMutex
	states           map[ServiceSite]*serviceSiteState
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
		if state.lastSecond.Store(toSecond(packet.Time)); state.isReviewed.Load() && SiteHealth(state.health.Load()) == SiteHealthy {
			c.setFlag(flagCarriedByUnhealthySite, false)
		}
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

// mayBeUnhealthy reports whether site, which has hosts of its own, has not been reviewed. It may have been unhealthy all along.
func (s *serviceSites) mayBeUnhealthy(packet *Packet, c *connection, site mesh.SiteID) bool {
	state, key := s.findState(packet, c, site)
	return key.Service != 0 && (state == nil || !state.isReviewed.Load()) && HasSeparateHosts(packet.Routes.Service(key.Service))
}

// HasSeparateHosts tells a service whose sites have hosts of their own, which a connection cannot survive leaving, from the gateways of one LAN.
func HasSeparateHosts(service *config.Service) bool { return service.FailoverDelay >= time.Second }

func (s *serviceSites) findHealth(packet *Packet, c *connection, site mesh.SiteID) SiteHealth {
	if s.hasUnhealthySite.Load() {
		if state, _ := s.findState(packet, c, site); state != nil {
			return SiteHealth(state.health.Load())
		}
	}
	return SiteHealthy
}

// ReviewServiceSites sets the health of each ServiceSite whose connections have packets. startTime is that of the first one.
// One goroutine must call it, every few tens of milliseconds. readHealth must not call the table.
func (t *Table) ReviewServiceSites(now mesh.Time, readHealth func(site ServiceSite, startTime mesh.Time) SiteHealth) {
	s := &t.serviceSites
	s.mutex.Lock()
	maps.DeleteFunc(s.states, func(_ ServiceSite, state *serviceSiteState) bool {
		// An unhealthy site's idle connections have not left it yet.
		timeout := uint32(serviceSiteTimeout)
		if SiteHealth(state.health.Load()) != SiteHealthy {
			timeout = idleTimeout
		}
		return toSecond(now) > state.lastSecond.Load()+timeout
	})
	states := maps.Clone(s.states)
	s.mutex.Unlock()

	hasUnhealthySite := false
	for site, state := range states {
		health := readHealth(site, state.startTime)
		state.health.Store(uint32(health))
		state.isReviewed.Store(true)
		hasUnhealthySite = hasUnhealthySite || health != SiteHealthy
	}
	s.hasUnhealthySite.Store(hasUnhealthySite)
}

// leaveUnhealthySite takes c out of the group with result.Route, unless that can move or its site may keep c.
func (t *Table) leaveUnhealthySite(packet *Packet, c *connection, result *Result) {
	health := t.serviceSites.findHealth(packet, c, result.Route.Site())
	isLeft := health == SiteDeparted || health == SiteReplaced && !c.hasFlags(flagCarriedByUnhealthySite)
	if isLeft && isTiedToSite(packet, c, result.Route) {
		c.policy, c.group, c.previousGroup, c.remoteSite, result.Route = result.Policy, 0, 0, 0, nil
		c.setFlag(flagRedirected, true)
	}
}
