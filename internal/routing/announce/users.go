package announce

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// The packets of a Flow API client pass no gateway, so none of them can elicit a withdrawal notice. The site knows its inbound flows instead.

// userLifetime is the least time for which a peer counts as a user of a route. It exceeds a pass over the flows of the largest hub.
const userLifetime = time.Minute

// routeUsers holds the peers that have flows to each local route, in two generations. The zero value has none.
type routeUsers struct {
	current, previous map[rib.Route]map[mesh.SiteID]struct{}
	rotationTime      mesh.Time
	// lastUse is already in current. A peer's flows arrive in series, mostly for one address, so that saves most lookups.
	lastUse addressUse
}

// addressUse is a peer's flow to a local address, with the routes that applied.
type addressUse struct {
	routes  *rib.Table
	address netip.Addr
	segment mesh.SegmentID
	peer    mesh.SiteID
}

func (u *routeUsers) expireUsers(now mesh.Time) {
	if now >= u.rotationTime {
		*u = routeUsers{previous: u.current, rotationTime: now.Add(userLifetime)}
	}
}

// RecordInboundFlow notes that peer has a flow with key. It must be repeated within each userLifetime.
func (s *Speaker) RecordInboundFlow(peer mesh.SiteID, key *mesh.ConnectionKey) {
	if s.origin.segments[key.Segment] == nil {
		return
	}
	use, u := addressUse{s.options.RIB.Table(key.Segment), key.LocalEndpoint().Addr(), key.Segment, peer}, &s.users
	if use == u.lastUse {
		return
	}
	u.lastUse = use
	prefix, _ := use.routes.FindRoute(use.address)
	route := rib.Route{Prefix: prefix, Segment: key.Segment}
	if u.current == nil {
		u.current = map[rib.Route]map[mesh.SiteID]struct{}{}
	}
	if u.current[route] == nil {
		u.current[route] = map[mesh.SiteID]struct{}{}
	}
	u.current[route][peer] = struct{}{}
}

// notifyUsers sends a notice to each peer with a flow to one of withdrawn. If it is lost, the peer waits for the announcement.
func (s *Speaker) notifyUsers(now mesh.Time, segment mesh.SegmentID, withdrawn rib.Set) {
	routesByPeer := map[mesh.SiteID][]rib.Route{}
	for prefix := range withdrawn.All() {
		route := rib.Route{Prefix: prefix, Segment: segment}
		for _, peers := range []map[mesh.SiteID]struct{}{s.users.current[route], s.users.previous[route]} {
			for peer := range peers {
				routesByPeer[peer] = append(routesByPeer[peer], route)
			}
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(routesByPeer)) {
		s.sendNotice(now, peer, segment, slices.Values(routesByPeer[peer]))
	}
}
