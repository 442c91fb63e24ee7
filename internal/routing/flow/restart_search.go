package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A flow's link may fail while its owner restarts. No flow then makes the selector search for the metered and relayed paths
// between its ends, so the table does that: for the sites that may hold its flows, and for owners that may have lost their disks.

const (
	// searchStepInterval is short enough for the selector to treat the calls as those of one blocked flow.
	searchStepInterval = 50 * time.Millisecond
	// searchPeriod is how long one set of sites is searched for. From dwellTime after the start, only one period in searchDutyCycle has a search.
	searchPeriod    = 4 * time.Second
	searchDutyCycle = 4
	// These bound the searches of one period, so that a hub does not overload the relays.
	maxHolderSearchCount = 64
	maxOwnerSearchCount  = 4
	// minSilentOwnerAttempts is the number of timeouts after which an owner counts as silent.
	minSilentOwnerAttempts = 3
)

type siteSearch struct {
	stepTime    mesh.Time
	periodTime  mesh.Time // the start of the current period
	periodCount int
	sites       []mesh.SiteID // of the current period
}

// searchSilentSites continues the searches of the current period.
func (t *Table) searchSilentSites(now mesh.Time) {
	s := &t.search
	s.stepTime = now.Add(searchStepInterval)
	if s.periodTime == 0 || now.Sub(s.periodTime) >= searchPeriod {
		s.periodTime, s.periodCount, s.sites = now, s.periodCount+1, t.listSearchedSites(now)
	}
	s.sites = slices.DeleteFunc(s.sites, func(site mesh.SiteID) bool {
		return t.config.Site(site) == nil || !t.mayHoldFlows(now, site) && !t.getPeer(now, site).isSilentOwner()
	})
	for _, site := range s.sites {
		anyPath := *t.config.Policies.Default()
		anyPath.Transports, anyPath.AllowRelay = policy.AllTransports, true
		t.selector.PlaceFlow(now, mesh.Destination{Site: site}, &anyPath, s.periodTime)
		peer := t.getPeer(now, site)
		if _, _, isLive := t.router.SelectControlPath(now, site, 0); isLive && peer.inFlightCount == 0 {
			t.enqueueKeepalive(now, peer, mesh.Urgent)
		}
	}
}

// addSearchedSite starts a search for a site that an open or a restoration waits for.
func (t *Table) addSearchedSite(site mesh.SiteID) {
	if s := &t.search; len(s.sites) < maxHolderSearchCount && !slices.Contains(s.sites, site) {
		s.sites = append(s.sites, site)
	}
}

func (p *peer) isSilentOwner() bool {
	return len(p.inbound) > 0 && len(p.groups) == 0 && p.attempt >= minSilentOwnerAttempts
}

// listSearchedSites returns the sites for a new period.
func (t *Table) listSearchedSites(now mesh.Time) []mesh.SiteID {
	isOnDuty := t.search.periodCount%searchDutyCycle == 0
	var holders, owners []mesh.SiteID
	if isOnDuty || now.Sub(t.bootTime) < dwellTime {
		holders = slices.Clone(t.summary.previous.sites)
	}
	for _, peer := range t.peers {
		if peer.isAwaitingRestore(now) && !slices.Contains(holders, peer.site) {
			holders = append(holders, peer.site)
		} else if isOnDuty && peer.isSilentOwner() {
			owners = append(owners, peer.site)
		}
	}
	holders = slices.DeleteFunc(holders, func(site mesh.SiteID) bool { return !t.mayHoldFlows(now, site) })
	return slices.Concat(t.selectRandomSites(holders, maxHolderSearchCount), t.selectRandomSites(owners, maxOwnerSearchCount))
}

// selectRandomSites returns at most count of sites, which it may reorder.
func (t *Table) selectRandomSites(sites []mesh.SiteID, count int) []mesh.SiteID {
	if len(sites) <= count {
		return sites
	}
	t.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites[:count]
}
