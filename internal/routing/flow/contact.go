package flow

import (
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

type contactState struct {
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

func newContactState(now mesh.Time, random rand.Source) contactState {
	return contactState{
		random: rand.New(random), startTime: now, searchTime: now, querySearches: make(map[mesh.SiteID]querySearch),
		isDestination: make(map[mesh.SiteID]bool), isOwnerPath: make(map[mesh.Path]bool),
	}
}

func (c *contactState) addDestination(site mesh.SiteID) {
	if !c.isDestination[site] {
		c.isDestination[site], c.destinations = true, append(c.destinations, site)
	}
}

func (c *contactState) addFormerOwner(path mesh.Path) {
	if !c.isOwnerPath[path] {
		c.isOwnerPath[path], c.ownerPaths = true, append(c.ownerPaths, path)
	}
}

func (t *Table) contactSilentSites(now mesh.Time) {
	if now >= t.contacts.pollTime {
		t.contacts.pollTime = now.Add(pollInterval)
		t.pollDestinations(now)
		t.pollFormerOwners(now)
	}
	if t.forwarder != nil && now >= t.contacts.searchStepTime {
		t.contacts.searchStepTime = now.Add(ownerSearchStep)
		t.searchSilentOwners(now)
		t.continueQuerySearches(now)
	}
}

// pollDestinations polls each site without a live path on the paths of the owned flows. P6's second runs from the recovery of any of them.
func (t *Table) pollDestinations(now mesh.Time) {
	t.contacts.destinations = slices.DeleteFunc(t.contacts.destinations, func(site mesh.SiteID) bool {
		if t.isSiteLive(now, site) {
			return false
		}
		paths := make([]mesh.Path, 0, mesh.MaxUplinks*mesh.MaxUplinks)
		for _, base := range t.groups.ListSiteGroups(site) {
			if group := getGroup(base); group != nil && group.isSelected && !slices.Contains(paths, group.Path) {
				paths = append(paths, group.Path)
				t.groups.SendPoll(now, group.Path, mesh.Routine)
			}
		}
		if len(paths) == 0 {
			delete(t.contacts.isDestination, site)
		}
		return len(paths) == 0
	})
}

func (t *Table) pollFormerOwners(now mesh.Time) {
	c, uptime := &t.contacts, now.Sub(t.contacts.startTime)
	if t.options.HasLostState && !c.hasSwept && uptime >= sweepDelay {
		c.hasSwept = true
		t.assumeAllOwners()
	}
	c.ownerPaths = slices.DeleteFunc(c.ownerPaths, func(path mesh.Path) bool { return uptime >= contactDuration || t.options.HasSession(path.Site) })
	if len(c.ownerPaths) > maxImmediateContacts && uptime < hubContactDelay {
		return
	}
	for _, path := range c.ownerPaths {
		if t.config.HasPath(t.options.Site, path) {
			t.groups.SendPoll(now, path, mesh.Urgent)
		}
	}
}

// assumeAllOwners makes every site a former owner, on every tunnel, if the mesh is small and no site has answered since the start.
func (t *Table) assumeAllOwners() {
	local := t.config.Site(t.options.Site)
	if local == nil || t.config.SiteCount() > maxSweptSites {
		return
	}
	for site := range t.config.InstalledSites() {
		if site != local && t.options.HasSession(site.ID) {
			return
		}
	}
	for site := range t.config.InstalledSites() {
		for index := range len(local.Uplinks) * len(site.Uplinks) {
			path := mesh.Path{Site: site.ID, Local: mesh.UplinkIndex(index / len(site.Uplinks)), Remote: mesh.UplinkIndex(index % len(site.Uplinks))}
			if site != local && t.config.HasPath(local.ID, path) {
				t.contacts.addFormerOwner(path)
			}
		}
	}
}

func (t *Table) searchSilentOwners(now mesh.Time) {
	c := &t.contacts
	if now.Sub(c.searchTime) >= ownerSearchInterval {
		c.searchTime, c.searchedOwners = now, t.listSilentOwners(now)
	}
	c.searchedOwners = slices.DeleteFunc(c.searchedOwners, func(site mesh.SiteID) bool {
		return now.Sub(c.searchTime) >= ownerSearchDuration || t.config.Site(site) == nil || t.isSiteLive(now, site)
	})
	for _, site := range c.searchedOwners {
		t.searchSite(now, site, c.searchTime)
	}
}

// listSilentOwners returns up to maxOwnerSearchCount random sites that have mirrors here and no live path.
func (t *Table) listSilentOwners(now mesh.Time) (sites []mesh.SiteID) {
	for site := range t.config.InstalledSites() {
		if len(t.groups.ListSiteGroups(site.ID)) > 0 && !t.contacts.isDestination[site.ID] && !t.isSiteLive(now, site.ID) {
			sites = append(sites, site.ID)
		}
	}
	t.contacts.random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites[:min(len(sites), maxOwnerSearchCount)]
}

// searchSite makes the selector look for any path to site, as for a flow that has waited since startTime.
func (t *Table) searchSite(now mesh.Time, site mesh.SiteID, startTime mesh.Time) {
	anyPath := *t.config.Policies.Default()
	anyPath.Transports, anyPath.AllowRelay = policy.AllTransports, true
	t.options.Selector.PlaceFlow(now, mesh.Destination{Site: site}, &anyPath, startTime)
}
