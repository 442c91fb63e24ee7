package config

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// In this file, origin is the site that opens a flow, and a tuple's source is at that site. Nothing allocates.

// Origin returns the names by which a policy's scope selects s, which may be nil. All gateways of a site have the same.
func (s *Site) Origin() policy.Origin {
	if s == nil {
		return policy.Origin{}
	}
	return policy.Origin{Site: cmp.Or(s.Cluster.Name, s.Name), Region: s.Region}
}

func (c *Config) getOrigin(segment mesh.SegmentID, site mesh.SiteID) policy.Origin {
	origin := c.Site(site).Origin()
	origin.Segment = c.SegmentName(segment)
	return origin
}

// Classify is ClassifyInSegment for the default segment.
func (c *Config) Classify(origin mesh.SiteID, tuple policy.FiveTuple, dscp policy.DSCP) *policy.Policy {
	return c.ClassifyInSegment(mesh.DefaultSegment, origin, tuple, dscp)
}

// ClassifyInSegment returns the policy that a flow has by the match rules, without learned addresses.
func (c *Config) ClassifyInSegment(segment mesh.SegmentID, origin mesh.SiteID, tuple policy.FiveTuple, dscp policy.DSCP) *policy.Policy {
	return c.ClassifyByNames(segment, origin, tuple, dscp, nil)
}

// ClassifyByNames is ClassifyInSegment with the addresses that origin has learned. names may be nil.
func (c *Config) ClassifyByNames(
	segment mesh.SegmentID, origin mesh.SiteID, tuple policy.FiveTuple, dscp policy.DSCP, names LearnedNames,
) *policy.Policy {
	if denial := c.findCrossingDenial(segment, origin, tuple); denial != nil {
		return denial
	}
	var learned policy.ApplicationSet
	if names != nil && len(c.applications.ListResolvers()) > 0 {
		learned = names.FindApplications(segment, tuple.Destination.Addr(), c.applications)
	}
	return c.Policies.ClassifyLearned(c.getOrigin(segment, origin), tuple, dscp, &learned)
}

// findCrossingDenial returns the policy that denies a flow between segment and a service of another one, or nil. No such service opens flows.
func (c *Config) findCrossingDenial(segment mesh.SegmentID, origin mesh.SiteID, tuple policy.FiveTuple) *policy.Policy {
	switch {
	case c.IsSharedAddress(segment, tuple.Source.Addr()):
		return policy.Isolation
	case c.IsSharedAddress(segment, tuple.Destination.Addr()):
		return c.Policies.FindSharedServiceDenial(c.getOrigin(segment, origin), tuple)
	}
	return nil
}

// HasDenials reports whether any flow may be denied, by a policy or because it would pass between segments.
func (c *Config) HasDenials() bool { return c.Policies.HasDenials() || len(c.sharedServices) > 0 }

// ResolvePolicy returns the policy with id, or the default policy if it was deleted or does not apply at origin.
func (c *Config) ResolvePolicy(origin mesh.SiteID, id policy.ID) *policy.Policy {
	if found := c.Policies.ByID(id); found != nil && found.AppliesAt(c.Site(origin).Origin()) {
		return found
	}
	return c.Policies.Default()
}

// FindDenial is FindDenialInSegment for the default segment.
func (c *Config) FindDenial(origin mesh.SiteID, id policy.ID, tuple policy.FiveTuple) *policy.Policy {
	return c.FindDenialInSegment(mesh.DefaultSegment, origin, id, tuple)
}

// FindDenialInSegment returns the policy that denies a flow, or nil. A flow with a tuple is judged by the match rules, whatever
// policy it has. id counts if it names a policy that denies and has no match rule, or if the tuple is zero.
func (c *Config) FindDenialInSegment(segment mesh.SegmentID, origin mesh.SiteID, id policy.ID, tuple policy.FiveTuple) *policy.Policy {
	if denial := c.findCrossingDenial(segment, origin, tuple); denial != nil || !c.Policies.HasDenials() {
		return denial
	}
	hasTuple := tuple != policy.FiveTuple{}
	if named := c.ResolvePolicy(origin, id); named.Denies && (!hasTuple || named.ID != policy.DefaultID && named.Spec().Match == nil) {
		return named
	}
	if !hasTuple {
		return nil
	}
	return c.Policies.FindDenial(c.getOrigin(segment, origin), tuple)
}
