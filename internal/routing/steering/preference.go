package steering

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Route preference selects among the sites of a service, named or implicit, at placement and at a change of site.
// It never moves an established flow, because that would reset its connection.

// getService returns the service with id, which may be that of a learned route, or nil.
func (s *Steering) getService(id mesh.ServiceID) *config.Service {
	return s.table.Routes().Service(id)
}

func (s *Steering) getPreference(site mesh.SiteID) config.RoutePreference {
	return s.config.Site(site).GetRoutePreference(s.prober.Site().Region)
}

// keepPreferredSites returns sites without those whose preference is below that of one to which flowPolicy has a live path.
// A more preferred site without such a path stays, so that plans test it. sites is not modified.
func (s *Steering) keepPreferredSites(sites []mesh.SiteID, flowPolicy *policy.Policy) []mesh.SiteID {
	if len(sites) < 2 {
		return sites
	}
	var best config.RoutePreference
	for _, site := range sites {
		if preference := s.getPreference(site); preference > best && s.HasPermittedPath(site, flowPolicy) {
			best = preference
		}
	}
	if best == 0 {
		return sites
	}
	return slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool { return s.getPreference(site) < best })
}

// appendPreferredSites appends the remote sites of destination that have the service state of site, and a higher preference.
func (s *Steering) appendPreferredSites(sites []mesh.SiteID, now mesh.Time, destination mesh.Destination, site mesh.SiteID) []mesh.SiteID {
	if destination.Service == 0 {
		return sites
	}
	state, preference := s.prober.FindPeer(site).ServiceState(now, destination.Service), s.getPreference(site)
	for _, other := range s.listSites(destination) {
		if s.getPreference(other) > preference && other != s.prober.Site().ID && s.config.Site(other).IsInstalled() &&
			s.prober.FindPeer(other).ServiceState(now, destination.Service) == state {
			sites = append(sites, other)
		}
	}
	return sites
}

// SiteVerdict says whether a site takes the new flows to a destination.
type SiteVerdict uint8

// The verdicts. A site that nothing has probed yet counts as answering.
const (
	SiteChosen SiteVerdict = iota
	SiteLocal
	SitePlanned
	SiteSilent
	SiteWithdrawn
	SiteLessPreferred
)

// SiteStatus is one site of a destination.
type SiteStatus struct {
	Site       mesh.SiteID
	Preference config.RoutePreference
	Verdict    SiteVerdict
}

// ExplainSites returns the sites of destination by descending preference, for a new flow of flowPolicy. It sends no probe.
func (s *Steering) ExplainSites(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) (statuses []SiteStatus) {
	for _, site := range s.listSites(destination) {
		if s.config.Site(site) != nil {
			statuses = append(statuses, SiteStatus{Site: site, Preference: s.getPreference(site)})
		}
	}
	slices.SortStableFunc(statuses, func(a, b SiteStatus) int { return cmp.Compare(b.Preference, a.Preference) })
	availableSites := s.listAvailableSites(now, destination, flowPolicy)
	var chosenPreference config.RoutePreference
	for index := range statuses {
		status := &statuses[index]
		switch peer := s.prober.FindPeer(status.Site); {
		case status.Site == s.prober.Site().ID:
			status.Verdict = SiteLocal
		case s.config.Site(status.Site).IsPlanned():
			status.Verdict = SitePlanned
		case peer != nil && !peer.IsReachable():
			status.Verdict = SiteSilent
		case !slices.Contains(availableSites, status.Site):
			status.Verdict = SiteWithdrawn
		case status.Preference < chosenPreference:
			status.Verdict = SiteLessPreferred
		default:
			chosenPreference = status.Preference
		}
	}
	return statuses
}
