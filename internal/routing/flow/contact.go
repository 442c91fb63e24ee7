package flow

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// P6 allows a restarted site one second and a round trip to agree with its peers again. The probes of a failed
// path are too rare for the handshake that this needs, so both ends poll: the owner of a group whenever the remote
// site is silent, and the restarted site on the paths of its mirrors.
const (
	pollInterval = 290 * time.Millisecond
	// A hub with over maxImmediateContacts such paths waits for hubContactDelay, so that its budget of handshakes goes first
	// to the owners that it hears. P6's second starts at most 2 s after the restart, which leaves time for that.
	maxImmediateContacts = 256
	hubContactDelay      = 2300 * time.Millisecond
	// contactDuration is for how long a restarted site polls.
	contactDuration = time.Minute

	// maxSweptSites is the size of the largest mesh in which a rebooted site polls every other, if it is cut off.
	maxSweptSites = 64
	// sweepDelay is the time after the start at which that is decided. After a shorter outage, the owners' packets come in time.
	sweepDelay = 2*time.Second - pollInterval
)

// A path may fail while the owner of its groups reboots. If the owner's host is silent, as in a download, nothing there
// looks for another path on which the mirrors could return. So their site does, for ownerSearchDuration in each ownerSearchInterval.
const (
	ownerSearchDuration = 4 * time.Second
	ownerSearchInterval = 16 * time.Second
	// ownerSearchStep is short enough for the selector to treat the calls as those of one blocked flow.
	ownerSearchStep = 50 * time.Millisecond
	// maxOwnerSearchCount bounds the searches of one interval, so that a hub does not overload the relays.
	maxOwnerSearchCount = 4
)

// contactor polls and searches for the silent sites that flows depend on. It changes no group and no flow.
type contactor struct {
	*environment
	random              *rand.Rand
	startTime, pollTime mesh.Time

	destinations  []mesh.SiteID // those with owned groups; may contain others
	isDestination map[mesh.SiteID]bool
	ownerPaths    []mesh.Path // of the restored mirrors, until their site has a session
	isOwnerPath   map[mesh.Path]bool
	hasSwept      bool

	searchTime, searchStepTime mesh.Time
	searchedOwners             []mesh.SiteID
	querySearches              map[mesh.SiteID]querySearch
}

func newContactor(now mesh.Time, shared *environment) contactor {
	return contactor{
		environment: shared, random: rand.New(shared.options.Random), startTime: now, searchTime: now, querySearches: make(map[mesh.SiteID]querySearch),
		isDestination: make(map[mesh.SiteID]bool), isOwnerPath: make(map[mesh.Path]bool),
	}
}

func (c *contactor) addDestination(site mesh.SiteID) {
	if !c.isDestination[site] {
		c.isDestination[site], c.destinations = true, append(c.destinations, site)
	}
}

func (c *contactor) addFormerOwner(path mesh.Path) {
	if !c.isOwnerPath[path] {
		c.isOwnerPath[path], c.ownerPaths = true, append(c.ownerPaths, path)
	}
}

func (c *contactor) contactSilentSites(now mesh.Time) {
	if now >= c.pollTime {
		c.pollTime = now.Add(pollInterval)
		c.pollDestinations(now)
		c.pollFormerOwners(now)
	}
	if c.forwarder != nil && now >= c.searchStepTime {
		c.searchStepTime = now.Add(ownerSearchStep)
		c.searchSilentOwners(now)
		c.continueQuerySearches(now)
	}
}

// pollDestinations polls each site without a live path on the paths of the owned flows. P6's second runs from the recovery of any of them.
func (c *contactor) pollDestinations(now mesh.Time) {
	c.destinations = slices.DeleteFunc(c.destinations, func(site mesh.SiteID) bool {
		if c.isSiteLive(now, site) {
			return false
		}
		paths := make([]mesh.Path, 0, mesh.MaxUplinks*mesh.MaxUplinks)
		for _, base := range c.groups.ListSiteGroups(site) {
			if group := getGroup(base); group != nil && group.isSelected && !slices.Contains(paths, group.Path) {
				paths = append(paths, group.Path)
				c.groups.SendPoll(now, group.Path, mesh.Routine)
			}
		}
		if len(paths) == 0 {
			delete(c.isDestination, site)
		}
		return len(paths) == 0
	})
}

func (c *contactor) pollFormerOwners(now mesh.Time) {
	uptime := now.Sub(c.startTime)
	if c.options.HasLostState && !c.hasSwept && uptime >= sweepDelay {
		c.hasSwept = true
		c.assumeAllOwners()
	}
	c.ownerPaths = slices.DeleteFunc(c.ownerPaths, func(path mesh.Path) bool { return uptime >= contactDuration || c.options.HasSession(path.Site) })
	if len(c.ownerPaths) > maxImmediateContacts && uptime < hubContactDelay {
		return
	}
	for _, path := range c.ownerPaths {
		if c.config.HasPath(c.options.Site, path) {
			c.groups.SendPoll(now, path, mesh.Urgent)
		}
	}
}

// assumeAllOwners makes every site a former owner, on every tunnel, if the mesh is small and no site has answered since the start.
func (c *contactor) assumeAllOwners() {
	local := c.config.Site(c.options.Site)
	if local == nil || c.config.SiteCount() > maxSweptSites {
		return
	}
	for site := range c.config.InstalledSites() {
		if site != local && c.options.HasSession(site.ID) {
			return
		}
	}
	for site := range c.config.InstalledSites() {
		for index := range len(local.Uplinks) * len(site.Uplinks) {
			path := mesh.Path{Site: site.ID, Local: mesh.UplinkIndex(index / len(site.Uplinks)), Remote: mesh.UplinkIndex(index % len(site.Uplinks))}
			if site != local && c.config.HasPath(local.ID, path) {
				c.addFormerOwner(path)
			}
		}
	}
}

func (c *contactor) searchSilentOwners(now mesh.Time) {
	if now.Sub(c.searchTime) >= ownerSearchInterval {
		c.searchTime, c.searchedOwners = now, c.listSilentOwners(now)
	}
	c.searchedOwners = slices.DeleteFunc(c.searchedOwners, func(site mesh.SiteID) bool {
		return now.Sub(c.searchTime) >= ownerSearchDuration || c.config.Site(site) == nil || c.isSiteLive(now, site)
	})
	for _, site := range c.searchedOwners {
		c.searchSite(now, site, c.searchTime)
	}
}

// listSilentOwners returns up to maxOwnerSearchCount random sites that have mirrors here and no live path.
func (c *contactor) listSilentOwners(now mesh.Time) (sites []mesh.SiteID) {
	for site := range c.config.InstalledSites() {
		if len(c.groups.ListSiteGroups(site.ID)) > 0 && !c.isDestination[site.ID] && !c.isSiteLive(now, site.ID) {
			sites = append(sites, site.ID)
		}
	}
	c.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites[:min(len(sites), maxOwnerSearchCount)]
}

// searchSite makes the selector look for any path to site, as for a flow that has waited since startTime.
func (c *contactor) searchSite(now mesh.Time, site mesh.SiteID, startTime mesh.Time) {
	anyPath := *c.config.Policies.Default()
	anyPath.Transports, anyPath.AllowRelay = policy.AllTransports, true
	c.options.Selector.PlaceFlow(now, mesh.Destination{Site: site}, &anyPath, startTime)
}

// querySearch is the search for a path to a site that the forwarder's queries need.
type querySearch struct{ startTime, endTime mesh.Time }

// searchQueriedSite has site searched for duration unless it is live, and returns for how long that has been in vain.
func (c *contactor) searchQueriedSite(now mesh.Time, site mesh.SiteID, duration time.Duration) (silence time.Duration) {
	if c.isSiteLive(now, site) {
		return 0
	}
	search, exists := c.querySearches[site]
	if !exists {
		search.startTime = now
		c.searchSite(now, site, now)
	}
	search.endTime = now.Add(duration)
	c.querySearches[site] = search
	return now.Sub(search.startTime)
}

func (c *contactor) continueQuerySearches(now mesh.Time) {
	for _, site := range slices.Sorted(maps.Keys(c.querySearches)) {
		if search := c.querySearches[site]; now >= search.endTime || c.config.Site(site) == nil || c.isSiteLive(now, site) {
			delete(c.querySearches, site)
		} else {
			c.searchSite(now, site, search.startTime)
		}
	}
}
