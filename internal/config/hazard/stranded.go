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
type transition struct{ before, after view }

// strandingDetector reports the sites that lose every path to a site or a service.
type strandingDetector struct {
	*detector
	reachabilities map[view]*reachability
	reported       map[string]bool // so that a loss that affects every policy is reported once
}

func (d *detector) detectStrandedSites() {
	s := strandingDetector{detector: d, reachabilities: map[view]*reachability{}, reported: map[string]bool{}}
	if !d.next.SharesInventory(d.previous) {
		s.compare(transition{view{d.previous, unconstrained}, view{d.next, unconstrained}}, "")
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
	add := func(name string, beforeVersion *config.Config, before, after *policy.Policy) {
		if d.next.SharesInventory(beforeVersion) {
			beforeVersion = d.next
		}
		change := transition{view{beforeVersion, getConstraint(before)}, view{d.next, getConstraint(after)}}
		if change.before == change.after {
			return
		}
		if policyNames[change] == nil {
			transitions = append(transitions, change)
		}
		policyNames[change] = append(policyNames[change], name)
	}
	for _, entry := range d.next.Policies.All() {
		earlier := d.previous.Policies.ByName(entry.Name)
		if earlier != nil {
			add(entry.Name, d.previous, earlier, entry)
		}
		if earlier == nil || !policy.MatchesSubset(entry, earlier) {
			add(entry.Name, d.next, d.previous.Policies.Default(), entry)
		}
	}
	for _, earlier := range d.previous.Policies.All() {
		if entry := d.next.Policies.ByName(earlier.Name); entry == nil || !policy.MatchesSubset(earlier, entry) {
			add(policy.DefaultName+", which takes over from "+earlier.Name, d.next, earlier, d.next.Policies.Default())
		}
	}
	return transitions, policyNames
}

func (s *strandingDetector) getReachability(subject view) *reachability {
	if s.reachabilities[subject] == nil {
		s.reachabilities[subject] = newReachability(subject.version, subject.constraint, s.next.MaxSiteID())
	}
	return s.reachabilities[subject]
}

func (s *strandingDetector) reportOnce(context, description string) {
	if !s.reported[description] {
		s.reported[description] = true
		s.report(config.HazardStrandedSites, "%s%s", context, description)
	}
}

// siteGroup holds the sites that have the same attachments before a transition and the same after it.
type siteGroup struct {
	sites     []mesh.SiteID
	lostCount int // of the sites to which they lose every path
}

func (s *strandingDetector) compare(change transition, context string) {
	before, after := s.getReachability(change.before), s.getReachability(change.after)
	removed := newSiteSet(s.next.MaxSiteID())
	groupsByKey := map[[2]attachments]*siteGroup{}
	var groups []*siteGroup
	for site := range change.before.version.Sites() {
		if s.next.Site(site.ID) == nil {
			removed.add(site.ID)
			continue
		}
		key := [2]attachments{before.getAttachments(site.ID), after.getAttachments(site.ID)}
		if groupsByKey[key] == nil {
			groupsByKey[key] = &siteGroup{}
			groups = append(groups, groupsByKey[key])
		}
		groupsByKey[key].sites = append(groupsByKey[key].sites, site.ID)
	}
	findLostPeers := func(group *siteGroup) siteSet {
		first, own := group.sites[0], newSiteSet(s.next.MaxSiteID())
		if len(group.sites) == 1 {
			own.add(first)
		}
		return before.findPeers(first).subtract(after.findPeers(first), removed, own)
	}
	s.reportLostPeers(groups, findLostPeers, context)
	for service := range s.next.Services() {
		if earlier := change.before.version.Service(service.ID); earlier != nil && !slices.Equal(earlier.Sites, service.Sites) {
			lost := before.findPeers(earlier.Sites...).subtract(after.findPeers(service.Sites...), removed)
			s.reportLostService(service, lost, context)
		}
	}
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

func (s *strandingDetector) reportLostService(service *config.Service, lost siteSet, context string) {
	sites := slices.DeleteFunc(slices.Collect(lost.all()), func(id mesh.SiteID) bool { return slices.Contains(service.Sites, id) })
	if len(sites) > 0 {
		s.reportOnce(context, fmt.Sprintf("%s would lose every path to service %q", s.formatSites(sites), service.Name))
	}
}

// checkAddedSites reports the new sites that the default policy would connect to no replica.
func (s *strandingDetector) checkAddedSites() {
	var stranded []mesh.SiteID
	var replicaPeers []siteSet
	for _, site := range s.changedSites {
		if s.previous.Site(site.ID) != nil {
			continue
		}
		for _, replica := range s.next.Replicas()[len(replicaPeers):] {
			replicaPeers = append(replicaPeers, s.getReachability(view{s.next, getConstraint(s.next.Policies.Default())}).findPeers(replica))
		}
		isConnected := false
		for index, replica := range s.next.Replicas() {
			isConnected = isConnected || replica != site.ID && replicaPeers[index].contains(site.ID)
		}
		if !isConnected {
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
	for site := range d.previous.Sites() {
		if d.next.Site(site.ID) == nil && !d.next.IsRevoked(site.PublicKey) {
			names = append(names, site.Name)
		}
	}
	if len(names) > 0 {
		d.report(config.HazardStrandedSites, "%s would be removed from the mesh", formatNames(names))
	}
}
