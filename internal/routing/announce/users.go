package announce

import (
	"maps"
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
}

func (u *routeUsers) expireUsers(now mesh.Time) {
	if now >= u.rotationTime {
		u.current, u.previous, u.rotationTime = nil, u.current, now.Add(userLifetime)
	}
}

// RecordInboundFlow notes that peer has a flow with key. It must be repeated within each userLifetime.
func (s *Speaker) RecordInboundFlow(peer mesh.SiteID, key *mesh.ConnectionKey) {
	if s.origin.segments[key.Segment] == nil {
		return
	}
	prefix, _ := s.options.RIB.Table(key.Segment).FindRoute(key.LocalEndpoint().Addr())
	route, u := rib.Route{Prefix: prefix, Segment: key.Segment}, &s.users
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
