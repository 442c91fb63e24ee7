package apiserver

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/routing/steering"
)

const (
	defaultRouteLimit = 1000
	maxRouteLimit     = 100_000
	// routesPerCall bounds the routes that one call into the core describes, so that a long list delays no probe.
	routesPerCall = 1000
)

var siteExclusions = map[steering.SiteVerdict]string{
	steering.SiteLocal:         "this site",
	steering.SitePlanned:       "not installed",
	steering.SiteSilent:        "not answering",
	steering.SiteWithdrawn:     "withdrawn from the service",
	steering.SiteLessPreferred: "lower route preference",
}

// ListRoutes implements the status API. It searches an immutable table, outside the core.
func (s *StatusService) ListRoutes(ctx context.Context, request *pathmeshv1.ListRoutesRequest) (*pathmeshv1.ListRoutesResponse, error) {
	if request.Limit > maxRouteLimit {
		return nil, newInvalidArgumentf("limit is %d, expected at most %d", request.Limit, maxRouteLimit)
	}
	var table *rib.Table
	var response *pathmeshv1.ListRoutesResponse
	if err := callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) (err error) {
		response = encodeRouteCounts(g)
		table, err = findSegmentRoutes(g, s.localSite, request.Segment)
		return err
	}); err != nil {
		return nil, err
	}
	prefixes, err := selectPrefixes(table, request, response)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(prefixes, routesPerCall) {
		if err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
			for _, prefix := range chunk {
				if route := encodeRoute(now, g, rib.Route{Prefix: prefix, Segment: table.Segment}, g.Config().Policies.Default()); route != nil {
					response.Routes = append(response.Routes, route)
				}
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func encodeRouteCounts(g *gateway.Gateway) *pathmeshv1.ListRoutesResponse {
	local, total := g.Speaker().CountLocalRoutes(), g.Routes().CountAllRoutes()
	return &pathmeshv1.ListRoutesResponse{
		Local: &pathmeshv1.LocalRouteCounts{
			Announced: uint32(local.Announced), NotPermitted: uint32(local.NotPermitted), OverLimit: uint32(local.OverLimit), Damped: uint32(local.Damped),
		},
		LearnedRouteCount: uint64(total.Accepted), RefusedRouteCount: uint64(total.Refused),
		RejectedAnnouncementCount: g.Speaker().Counters().RejectedAnnouncements,
	}
}

// selectPrefixes returns the prefixes that request selects, and sets the matched prefix and the omitted count of response.
func selectPrefixes(
	table *rib.Table, request *pathmeshv1.ListRoutesRequest, response *pathmeshv1.ListRoutesResponse,
) (prefixes []netip.Prefix, _ error) {
	text := strings.TrimSpace(request.Destination)
	prefix, prefixErr := netip.ParsePrefix(text)
	routes := table.IterateWithin(prefix)
	if address, err := netip.ParseAddr(text); err == nil {
		address = address.Unmap().WithZone("")
		routes = table.IterateContaining(netip.PrefixFrom(address, address.BitLen()))
		if matched, _ := table.FindRoute(address); matched.IsValid() {
			response.MatchedPrefix = matched.String()
		}
	} else if text != "" && prefixErr != nil {
		return nil, newInvalidArgumentf("destination %.64q is invalid, expected an address such as 10.1.2.3 or a prefix such as 10.1.0.0/16", text)
	}
	site, err := findSiteID(table.Config, request.Site)
	if request.Site != "" && err != nil {
		return nil, err
	}
	for prefix, destination := range routes {
		switch {
		case site != 0 && !slices.Contains(table.ListDestinationSites(destination), site):
		case len(prefixes) < int(cmp.Or(request.Limit, defaultRouteLimit)):
			prefixes = append(prefixes, prefix)
		default:
			response.OmittedRouteCount++
		}
	}
	return prefixes, nil
}

// encodeRoute returns nil if selected does not exist. The exclusions are those for a new flow of flowPolicy.
func encodeRoute(now mesh.Time, g *gateway.Gateway, selected rib.Route, flowPolicy *policy.Policy) *pathmeshv1.Route {
	table, prefix := g.Routes().Table(selected.Segment), selected.Prefix
	destination, exists := table.GetRoute(prefix)
	if !exists {
		return nil
	}
	route := &pathmeshv1.Route{Prefix: prefix.String()}
	if service := table.Service(destination.Service); service != nil {
		route.Service = service.Name
	}
	staticDestination, _ := table.SegmentRoutes(selected.Segment).Get(prefix)
	staticSites, announcingSites := table.ListDestinationSites(staticDestination), g.Routes().ListAnnouncingSites(selected)
	for _, status := range g.ExplainSites(now, destination, flowPolicy) {
		route.Sites = append(route.Sites, &pathmeshv1.RouteSite{
			Site: table.Site(status.Site).Name, Preference: uint32(status.Preference), Exclusion: siteExclusions[status.Verdict],
			Static: slices.Contains(staticSites, status.Site), Learned: slices.Contains(announcingSites, status.Site),
		})
	}
	return route
}

// explainRoute adds the route of subject to response, and tells a site with a lower preference from one that has withdrawn.
func explainRoute(now mesh.Time, g *gateway.Gateway, subject explainSubject, response *pathmeshv1.ExplainFlowResponse) {
	table := g.Routes().Table(subject.segment)
	if service := table.Service(subject.destination.Service); service != nil && service.IsImplicit() {
		response.Destination = strings.Join(table.ListSiteNames(service.Sites), " or ")
	}
	if response.Denied {
		return
	}
	if prefix, destination := table.FindRoute(subject.address); prefix.IsValid() && destination == subject.destination {
		response.Route = encodeRoute(now, g, rib.Route{Prefix: prefix, Segment: subject.segment}, subject.policy)
	}
	for _, status := range g.ExplainSites(now, subject.destination, subject.policy) {
		for _, candidate := range response.Candidates {
			if status.Verdict == steering.SiteLessPreferred && candidate.Status.Path.Site == table.Site(status.Site).Name &&
				candidate.Exclusion == siteExclusions[steering.SiteWithdrawn] {
				candidate.Exclusion = siteExclusions[status.Verdict]
			}
		}
	}
}
