package flow

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// minQueryTimeout covers a handshake, a search for a path and several transmissions.
const minQueryTimeout = 3 * time.Second

// querySearch is the search for a path to a site that the forwarder's queries need.
type querySearch struct{ startTime, endTime mesh.Time }

// QueryConnection is pathgroup.Table.QueryTuple for a connection of the forwarder, and searches a path to each site that has none.
// service is nil unless sites are those of one. A site that such a search has not reached for the failover delay is not asked,
// so that only the first connections wait for it.
func (t *Table) QueryConnection(now mesh.Time, key mesh.ConnectionKey, sites []mesh.SiteID, service *config.Service) {
	timeout := minQueryTimeout
	if service != nil {
		timeout = max(timeout, service.FailoverDelay)
	}
	sites = slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool {
		return site == t.options.Site || t.config.Site(site) == nil || len(sites) > 1 && !t.config.Site(site).IsInstalled()
	})
	awaited := slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool {
		silence := t.searchQueriedSite(now, site, timeout)
		return service != nil && silence >= max(service.FailoverDelay, time.Second)
	})
	if len(awaited) == 0 {
		awaited = sites
	}
	t.groups.QueryTuple(now, key, awaited, timeout)
}

// searchQueriedSite has site searched for duration unless it is live, and returns for how long that has been in vain.
func (t *Table) searchQueriedSite(now mesh.Time, site mesh.SiteID, duration time.Duration) (silence time.Duration) {
	if t.isSiteLive(now, site) {
		return 0
	}
	search, exists := t.contacts.querySearches[site]
	if !exists {
		search.startTime = now
		t.searchSite(now, site, now)
	}
	search.endTime = now.Add(duration)
	t.contacts.querySearches[site] = search
	return now.Sub(search.startTime)
}

func (t *Table) continueQuerySearches(now mesh.Time) {
	for _, site := range slices.Sorted(maps.Keys(t.contacts.querySearches)) {
		if search := t.contacts.querySearches[site]; now >= search.endTime || t.config.Site(site) == nil || t.isSiteLive(now, site) {
			delete(t.contacts.querySearches, site)
		} else {
			t.searchSite(now, site, search.startTime)
		}
	}
}
