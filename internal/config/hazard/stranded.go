package hazard

import (
	"cmp"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// view is a version under a constraint.
type view struct {
	version    *config.Config
	constraint constraint
}

// transition is a change in the paths that some flows may use.
type transition struct {
	before, after view
	origins       *siteSet // the sites that open the flows; nil for all
}

func (t transition) affects(origin mesh.SiteID) bool {
	return t.origins == nil || t.origins.contains(origin)
}

// strandingDetector reports the sites that lose every path to a site or a service.
type strandingDetector struct {
	*detector
	uplinks   map[*config.Config]map[uplinkClass]siteSet // caches indexUplinks
	groupings map[*config.Config]grouping                // caches groupSites
	reported  map[string]bool                            // so that a loss that affects every policy is reported once
}

func (d *detector) detectStrandedSites() {
	s := strandingDetector{
		detector:  d,
		uplinks:   map[*config.Config]map[uplinkClass]siteSet{},
		groupings: map[*config.Config]grouping{},
		reported:  map[string]bool{},
	}
	if !d.next.SharesInventory(d.previous) {
		s.compare(transition{before: view{d.previous, unconstrained}, after: view{d.next, unconstrained}}, "")
		s.checkAddedSites()
	}
	transitions, policyNames := d.listPolicyTransitions()
	for _, change := range transitions {
		s.compare(change, fmt.Sprintf("under policy %s, ", formatNames(policyNames[change])))
	}
}

// listPolicyTransitions groups the policies by their transition. Flows that a policy gains or gives up are taken to
// come from the default policy or to go to it.
func (d *detector) listPolicyTransitions() (transitions []transition, policyNames map[transition][]string) {
	policyNames = map[transition][]string{}
	// A flow is affected if included applies at its origin, and excluded does not.
	add := func(name string, beforeVersion *config.Config, before, after *policy.Policy, included, excluded scope) {
		if d.next.SharesInventory(beforeVersion) {
			beforeVersion = d.next
		}
		change := transition{before: view{beforeVersion, getConstraint(before)}, after: view{d.next, getConstraint(after)}}
		// detectStrandedSites compares the unconstrained paths, and detectTotalDenials judges denials.
		if change.before == change.after || change.after.constraint == unconstrained && change.before.constraint == unconstrained ||
			before.Denies || after.Denies {
			return
		}
		change.origins = d.selectOrigins(included, excluded)
		if change.origins != nil && change.origins.count() == 0 {
			return
		}
		if policyNames[change] == nil {
			transitions = append(transitions, change)
		}
		policyNames[change] = append(policyNames[change], name)
	}
	for _, entry := range d.next.Policies.All() {
		earlier, retained := d.previous.Policies.ByName(entry.Name), scope{}
		if earlier != nil {
			add(entry.Name, d.previous, earlier, entry, scope{entry, d.next}, scope{})
		}
		if earlier != nil && !earlier.Denies && policy.MatchesSubset(entry, earlier) {
			retained = scope{earlier, d.previous}
		}
		add(entry.Name, d.next, d.previous.Policies.Default(), entry, scope{entry, d.next}, retained)
	}
	for _, earlier := range d.previous.Policies.All() {
		var retained scope
		if entry := d.next.Policies.ByName(earlier.Name); entry != nil && policy.MatchesSubset(earlier, entry) {
			retained = scope{entry, d.next}
		}
		name := policy.DefaultName + ", which takes over from " + earlier.Name
		add(name, d.next, earlier, d.next.Policies.Default(), scope{earlier, d.previous}, retained)
	}
	return transitions, policyNames
}

// scope is the sites at which a policy applies in a version. The zero value has none.
type scope struct {
	policy  *policy.Policy
	version *config.Config
}

func (s scope) contains(site mesh.SiteID) bool {
	return s.policy != nil && s.policy.AppliesAt(s.version.Site(site).Origin())
}

// selectOrigins returns the sites in included and not in excluded, or nil if that is every site.
func (d *detector) selectOrigins(included, excluded scope) *siteSet {
	if !included.policy.IsScoped() && excluded.policy == nil {
		return nil
	}
	origins := newSiteSet(d.next.MaxSiteID())
	if excluded.policy != nil && !excluded.policy.IsScoped() {
		return &origins
	}
	for site := range d.next.Sites() {
		if included.contains(site.ID) && !excluded.contains(site.ID) {
			origins.add(site.ID)
		}
	}
	return &origins
}

func (s *strandingDetector) getReachability(subject view) *reachability {
	if s.uplinks[subject.version] == nil {
		s.uplinks[subject.version] = indexUplinks(subject.version, s.next.MaxSiteID())
	}
	return newReachability(subject.version, s.uplinks[subject.version], subject.constraint, s.next.MaxSiteID())
}

func (s *strandingDetector) reportOnce(context, description string) {
	if !s.reported[description] {
		s.reported[description] = true
		s.report(config.HazardStrandedSites, "%s%s", context, description)
	}
}

// siteGroup holds the sites that have one class in an earlier version and one in the next.
type siteGroup struct {
	sites     []mesh.SiteID
	lostCount int // of the sites to which they lose every path in the transition under comparison
}

// grouping partitions the sites of an earlier version.
type grouping struct {
	groups  []*siteGroup
	removed siteSet // from the next version
}

func (s *strandingDetector) groupSites(earlier *config.Config) grouping {
	if cached, isCached := s.groupings[earlier]; isCached {
		return cached
	}
	result, groupsByKey := grouping{removed: newSiteSet(s.next.MaxSiteID())}, map[[2]siteClass]*siteGroup{}
	for site := range earlier.Sites() {
		if s.next.Site(site.ID) == nil {
			result.removed.add(site.ID)
			continue
		}
		key := [2]siteClass{getSiteClass(site), getSiteClass(s.next.Site(site.ID))}
		group := groupsByKey[key]
		if group == nil {
			group = &siteGroup{}
			groupsByKey[key], result.groups = group, append(result.groups, group)
		}
		group.sites = append(group.sites, site.ID)
	}
	s.groupings[earlier] = result
	return result
}

func (s *strandingDetector) compare(change transition, context string) {
	before, after, sites := s.getReachability(change.before), s.getReachability(change.after), s.groupSites(change.before.version)
	findLostPeers := func(group *siteGroup) siteSet {
		first, own := group.sites[0], newSiteSet(s.next.MaxSiteID())
		if len(group.sites) == 1 {
			own.add(first)
		}
		return before.findPeers(first).subtract(after.findPeers(first), sites.removed, own)
	}
	s.reportLostPeers(selectAffectedGroups(sites.groups, change), findLostPeers, context)
	for service := range s.next.Services() {
		if earlier := change.before.version.Service(service.ID); earlier != nil && !slices.Equal(earlier.Sites, service.Sites) {
			lost := before.findPeers(earlier.Sites...).subtract(after.findPeers(service.Sites...), sites.removed)
			s.reportLostService(service, lost, change, context)
		}
	}
}

// selectAffectedGroups returns a copy of groups that holds only the sites that change affects.
func selectAffectedGroups(groups []*siteGroup, change transition) (affected []*siteGroup) {
	if change.origins == nil {
		return slices.Clone(groups)
	}
	for _, group := range groups {
		if sites := slices.DeleteFunc(slices.Clone(group.sites), func(id mesh.SiteID) bool { return !change.affects(id) }); len(sites) > 0 {
			affected = append(affected, &siteGroup{sites: sites})
		}
	}
	return affected
}

// reportLostPeers names one end of every lost pair: the end that loses more, which is the one that the edit cuts off.
func (s *strandingDetector) reportLostPeers(groups []*siteGroup, findLostPeers func(*siteGroup) siteSet, context string) {
	for _, group := range groups {
		group.lostCount = findLostPeers(group).count()
	}
	groups = slices.DeleteFunc(groups, func(group *siteGroup) bool { return group.lostCount == 0 })
	slices.SortStableFunc(groups, func(a, b *siteGroup) int { return cmp.Compare(b.lostCount, a.lostCount) })
	stranded, peers := newSiteSet(s.next.MaxSiteID()), newSiteSet(s.next.MaxSiteID())
	for _, group := range groups {
		if lost := findLostPeers(group); lost.subtract(stranded).count() > 0 {
			peers.addAll(lost)
			for _, id := range group.sites {
				stranded.add(id)
			}
		}
	}
	if stranded.count() == 0 {
		return
	}
	peerNames := "each other"
	if others := peers.subtract(stranded); others.count() > 0 {
		peerNames = s.formatSites(slices.Collect(others.all()))
	}
	s.reportOnce(context, fmt.Sprintf("%s would lose every path to %s", s.formatSites(slices.Collect(stranded.all())), peerNames))
}

func (s *strandingDetector) reportLostService(service *config.Service, lost siteSet, change transition, context string) {
	sites := slices.DeleteFunc(slices.Collect(lost.all()), func(id mesh.SiteID) bool {
		return slices.Contains(service.Sites, id) || !change.affects(id)
	})
	if len(sites) > 0 {
		s.reportOnce(context, fmt.Sprintf("%s would lose every path to service %q", s.formatSites(sites), service.Name))
	}
}

// checkAddedSites reports the new sites that the default policy would connect to no replica.
func (s *strandingDetector) checkAddedSites() {
	paths, connected := s.getReachability(view{s.next, getConstraint(s.next.Policies.Default())}), newSiteSet(s.next.MaxSiteID())
	for _, replica := range s.next.Replicas() {
		connected.addAll(paths.findPeers(replica).subtract(newSiteSet(s.next.MaxSiteID(), replica)))
	}
	var stranded []mesh.SiteID
	for _, site := range s.changedSites {
		if s.previous.Site(site.ID) == nil && !connected.contains(site.ID) {
			stranded = append(stranded, site.ID)
		}
	}
	if len(stranded) > 0 {
		s.report(config.HazardStrandedSites, "%s would have no path to any replica", s.formatSites(stranded))
	}
}

// detectRemovedSites reports the sites that a rollback or a revert takes out. Revoking a site names it, and is no hazard.
func (d *detector) detectRemovedSites() {
	var names []string
	for site := range d.previous.InstalledSites() {
		if d.next.Site(site.ID) == nil && !d.next.IsRevoked(site.PublicKey) {
			names = append(names, site.Name)
		}
	}
	if len(names) > 0 {
		d.report(config.HazardStrandedSites, "%s would be removed from the mesh", formatNames(names))
	}
}

// checkServicesRemain refuses an edit that leaves a service with planned sites alone, as Apply does one that leaves it none.
func checkServicesRemain(previous, next *config.Config) error {
	isServed := func(version *config.Config, id mesh.ServiceID) bool {
		service := version.Service(id)
		return service != nil && slices.ContainsFunc(service.Sites, func(site mesh.SiteID) bool { return version.Site(site).IsInstalled() })
	}
	for service := range next.Services() {
		if isServed(previous, service.ID) && !isServed(next, service.ID) {
			return fmt.Errorf("service %q would lose its last installed site, and keep only planned ones", service.Name)
		}
	}
	return nil
}
