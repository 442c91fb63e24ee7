package forwarder

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// A flow's packets renew it, so it would outlive the reason for its remote site. The forwarder closes an owned flow whose address
// an edit has moved. It cannot close a binding, so it gives the replies a flow without a tuple while the owner cannot deliver them.

const (
	ownerCheckInterval = 30 * time.Millisecond
	// ownerIdleTimeout exceeds the interval between the visits of an entry.
	ownerIdleTimeout = 5 * sweepInterval
	// maxHealthReportDelay is how long a site's first packets may precede the report that it is unhealthy.
	maxHealthReportDelay = 1500 * time.Millisecond
	// minPinnedFailoverDelay excludes the services that cannot wait the seconds after which a flow to a dead site is refused.
	minPinnedFailoverDelay = time.Second
)

// serviceOwner is a remote site that owns flows from the addresses of a service with several sites.
type serviceOwner struct {
	site    mesh.SiteID
	service mesh.ServiceID
}

type ownerState struct {
	ownerHealth
	useTime mesh.Time
}

type ownerHealth struct {
	hasLeft       bool      // see Options.HasLeftService
	unhealthyTime mesh.Time // see Options.FindUnhealthyTime
}

// isMisrouted reports whether the owned flow of e leads to a site that drops its packets, and no move would correct that.
func (f *Forwarder) isMisrouted(e *entry, owned *flow.Flow) bool {
	active, address, info := f.config.Load(), e.key.FiveTuple().Destination.Addr(), owned.Info()
	if active.OwnsAddress(info.Decision.Path.Site, address) {
		return false
	}
	destination, _ := active.LookupDestination(address)
	return !owned.HasClientLease() || info.Service == 0 || info.Service != destination.Service
}

// closeMisroutedFlow closes the owned flow of e, which has id. The next packet opens one to the present destination.
func (f *Forwarder) closeMisroutedFlow(now mesh.Time, table *flow.Table, e *entry, id flow.ID) {
	_ = table.Close(now, id) // The flow exists and is owned.
	if !f.rerouteEntry(now, table, e) {
		f.deleteEntry(now, table, e)
	}
}

// followLearnedRoutes closes the flows whose site has just withdrawn their route. The sweep does so beyond maxVisitsPerStep entries.
func (f *Forwarder) followLearnedRoutes(now mesh.Time, table *flow.Table) {
	active := f.config.Load()
	for _, e := range f.control.sweepQueue[:min(len(f.control.sweepQueue), maxVisitsPerStep)] {
		if e.control.isDeleted || e.path.Site == 0 || active.OwnsAddress(e.path.Site, e.key.FiveTuple().Destination.Addr()) || f.cache.isReplaced(e) {
			continue
		}
		if owned := findFlow(table, e); owned != nil && owned.Group() != nil && !e.isDenied && f.isMisrouted(e, owned) {
			f.closeMisroutedFlow(now, table, e, owned.Info().ID)
		}
	}
}

// rerouteEntry keeps e, whose flow has ended, if an edit took its destination from that flow's site and only e knows
// that the local host is its initiator. It reports whether it did.
func (f *Forwarder) rerouteEntry(now mesh.Time, table *flow.Table, e *entry) bool {
	if !e.lacksOpening() || e.initiator != f.options.Site || f.config.Load().OwnsAddress(e.path.Site, e.key.FiveTuple().Destination.Addr()) {
		return false
	}
	e.control.isRerouted = true
	e.keepInitiator()
	f.setPaths(e, mesh.Decision{})
	f.reopenEntry(now, table, e)
	return true
}

// reopenEntry gives the rerouted entry e a flow, if its destination has a site.
func (f *Forwarder) reopenEntry(now mesh.Time, table *flow.Table, e *entry) {
	if _, exists := f.config.Load().LookupDestination(e.key.FiveTuple().Destination.Addr()); !exists {
		return
	}
	e.control.isRerouted = false
	e.mutex.Lock()
	e.isRefused = false // Its packets wait for the decision.
	e.mutex.Unlock()
	f.openFlow(now, table, e)
	f.copyDecision(now, table, e)
}

// canDeliverReplies reports whether site, which has bound the tuple of e, reaches the remote host.
func (f *Forwarder) canDeliverReplies(now mesh.Time, site mesh.SiteID, e *entry) bool {
	active, reverse := f.config.Load(), e.key.FiveTuple().Reverse()
	destination, _ := active.LookupDestination(reverse.Source.Addr())
	switch {
	case destination.Service == 0:
		return destination.Site == site
	case !active.OwnsAddress(site, reverse.Source.Addr()):
		return false
	case f.options.HasLeftService == nil || !isSharedAddress(active, reverse):
		return true
	}
	owner := serviceOwner{site, destination.Service}
	if f.control.owners[owner] == nil {
		f.control.owners[owner] = new(ownerState)
	}
	state := f.control.owners[owner]
	state.useTime = now
	// A site that still carries the host's packets fails its check for another reason, and the hosts of other sites may not know the flow.
	startTime, areSitesSeparate := e.control.remoteStartTime, active.Service(destination.Service).FailoverDelay >= minPinnedFailoverDelay
	if areSitesSeparate && cmp.Or(e.control.serviceSite, site) == site {
		startTime = max(startTime, e.control.creationTime) // A new entry cannot tell whether the flow is older than the failure.
	}
	isCarried := state.unhealthyTime != 0 && startTime > state.unhealthyTime.Add(-maxHealthReportDelay)
	if isCarried && areSitesSeparate { // The site's restart or a change of another service renews unhealthyTime.
		e.control.unhealthySite = site
	}
	return !state.hasLeft && (state.unhealthyTime == 0 || isCarried || e.control.unhealthySite == site)
}

// findSessionSite returns the site of a service whose hosts know the flow of e, if one of its sites opened that flow, or 0.
// isRequired is false if that service has a fast failover.
func (f *Forwarder) findSessionSite(e *entry) (site mesh.SiteID, isRequired bool) {
	active, reverse := f.config.Load(), e.key.FiveTuple().Reverse()
	site = cmp.Or(e.control.serviceSite, e.initiator)
	if !e.isOriginKnown || e.initiator == f.options.Site || !isSharedAddress(active, reverse) || !active.OwnsAddress(site, reverse.Source.Addr()) {
		return 0, false
	}
	destination, _ := active.LookupDestination(reverse.Source.Addr())
	return site, active.Service(destination.Service).FailoverDelay >= minPinnedFailoverDelay
}

// pinToInitiator reports whether one of a service's sites has opened the flow of e, which has no binding.
// The hosts of another site would not know it, so its reply flow then leads to that site. For a fast failover, that site is only preferred.
func (f *Forwarder) pinToInitiator(e *entry) bool {
	site, isRequired := f.findSessionSite(e)
	if isRequired {
		e.control.pinnedSite = site
	} else if site != 0 {
		e.control.serviceSite = site
	}
	return isRequired
}

// preferResumedSite makes e follow the binding of its resumedSite, and reports whether the wait for that has just ended.
// After a restart, a site that the flow has left may send its own binding before or after that one.
func (f *Forwarder) preferResumedSite(now mesh.Time, table *flow.Table, e *entry) (hasEnded bool) {
	if e.control.resumedSite == 0 {
		return false
	}
	table.PreferSender(e.key.FiveTuple(), e.control.resumedSite)
	if hasEnded = now.Sub(f.control.openTime) >= bindingTimeout; hasEnded {
		e.control.resumedSite = 0
	}
	return hasEnded
}

// awaitsResumedSite reports whether current is the binding of another site than the resumedSite of e.
func (e *entry) awaitsResumedSite(current *flow.Flow) bool {
	site := e.control.resumedSite
	return site != 0 && current != nil && current.Info().Inbound && current.Info().Decision.Path.Site != site
}

// hasLeftService is false while the local site is cut off, unless the service of the remote host of e fails over at once.
func (f *Forwarder) hasLeftService(now mesh.Time, site mesh.SiteID, e *entry) bool {
	active := f.config.Load()
	destination, _ := active.LookupDestination(e.key.FiveTuple().Destination.Addr())
	return destination.Service == 0 || f.options.HasLeftService == nil || f.options.HasLeftService(now, site, active.Service(destination.Service))
}

// reviewPinnedSite gives e a flow to any site of the service if the pinned one has left it, and reports whether it did.
func (f *Forwarder) reviewPinnedSite(now mesh.Time, table *flow.Table, e *entry) bool {
	site := e.control.pinnedSite
	if site == 0 || e.isDenied || table.FindByTuple(e.key.FiveTuple()) != nil {
		e.control.pinnedSite = 0
		return false
	}
	// A site that is not probed yet counts as silent, so it is judged only once the flow is placed or refused.
	if e.path.Site != 0 && f.canDeliverReplies(now, site, e) || e.path.Site == 0 && (findFlow(table, e) != nil || !f.hasLeftService(now, site, e)) {
		return false
	}
	e.control.pinnedSite = 0
	f.openReplyFlow(now, table, e, policy.DefaultID)
	return true
}

// reviewBinding updates the resumedSite, the pinnedSite and the abandonedSite of e, and reports whether its flow may have changed.
func (f *Forwarder) reviewBinding(now mesh.Time, table *flow.Table, e *entry) bool {
	hasWaitEnded := f.preferResumedSite(now, table, e)
	if f.reviewPinnedSite(now, table, e) {
		return true
	}
	var abandoned flow.Info
	if bound := table.FindByTuple(e.key.FiveTuple()); bound != nil {
		if info := bound.Info(); info.Inbound && !f.canDeliverReplies(now, info.Decision.Path.Site, e) {
			abandoned = info
		}
	}
	if abandoned.Decision.Path.Site == e.control.abandonedSite {
		return hasWaitEnded
	}
	e.control.abandonedSite = abandoned.Decision.Path.Site
	if abandoned.Inbound && !e.isDenied && findFlow(table, e) == nil {
		f.openReplyFlow(now, table, e, abandoned.Policy)
	}
	return true
}

// checkOwners redirects the replies to each owner that has just left its service or returned. The sweep does so beyond maxVisitsPerStep.
func (f *Forwarder) checkOwners(now mesh.Time, table *flow.Table) {
	if now.Sub(f.control.ownerCheckTime) < ownerCheckInterval {
		return
	}
	f.control.ownerCheckTime = now
	for owner, state := range f.control.owners {
		service := f.config.Load().Service(owner.service)
		if service == nil || now.Sub(state.useTime) >= ownerIdleTimeout {
			delete(f.control.owners, owner)
		} else if health := f.readOwnerHealth(now, owner.site, service); health != state.ownerHealth {
			state.ownerHealth = health
			f.reviewEntriesOfSite(now, table, owner.site)
		}
	}
}

func (f *Forwarder) readOwnerHealth(now mesh.Time, site mesh.SiteID, service *config.Service) ownerHealth {
	health := ownerHealth{hasLeft: f.options.HasLeftService(now, site, service)}
	if !health.hasLeft && f.options.FindUnhealthyTime != nil {
		health.unhealthyTime = f.options.FindUnhealthyTime(now, site, service)
	}
	return health
}

func (f *Forwarder) reviewEntriesOfSite(now mesh.Time, table *flow.Table, site mesh.SiteID) {
	budget := maxVisitsPerStep
	for _, e := range f.control.sweepQueue {
		if (e.path.Site == site || e.control.abandonedSite == site) && !f.cache.isReplaced(e) {
			f.copyDecision(now, table, e)
			if budget--; budget == 0 {
				return
			}
		}
	}
}
