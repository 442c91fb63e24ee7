package config

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// In this file, origin is the site that opens a flow, and a tuple's source is at that site. Nothing allocates.

// Origin returns the names by which a policy's scope selects s, which may be nil.
func (s *Site) Origin() policy.Origin {
	if s == nil {
		return policy.Origin{}
	}
	return policy.Origin{Site: s.Name, Region: s.Region}
}

// Classify returns the policy that a flow has by the match rules.
func (c *Config) Classify(origin mesh.SiteID, tuple policy.FiveTuple, dscp policy.DSCP) *policy.Policy {
	return c.Policies.Classify(c.Site(origin).Origin(), tuple, dscp)
}

// ResolvePolicy returns the policy with id, or the default policy if it was deleted or does not apply at origin.
func (c *Config) ResolvePolicy(origin mesh.SiteID, id policy.ID) *policy.Policy {
	if found := c.Policies.ByID(id); found != nil && found.AppliesAt(c.Site(origin).Origin()) {
		return found
	}
	return c.Policies.Default()
}

// FindDenial returns the policy that denies a flow, or nil. A flow with a tuple is judged by the match rules, whatever
// policy it has. id counts if it names a policy that denies and has no match rule, or if the tuple is zero.
func (c *Config) FindDenial(origin mesh.SiteID, id policy.ID, tuple policy.FiveTuple) *policy.Policy {
	if !c.Policies.HasDenials() {
		return nil
	}
	hasTuple := tuple != policy.FiveTuple{}
	if named := c.ResolvePolicy(origin, id); named.Denies && (!hasTuple || named.ID != policy.DefaultID && named.Spec().Match == nil) {
		return named
	}
	if !hasTuple {
		return nil
	}
	return c.Policies.FindDenial(c.Site(origin).Origin(), tuple)
}
