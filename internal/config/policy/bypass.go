package policy

import (
	"net/netip"
	"slices"
)

// Bypass is a policy that allows some flows of a later policy that denies, and others besides.
// One that lies wholly within the denial is a deliberate exception, and no Bypass.
type Bypass struct{ Allowing, Denying string }

// ListBypasses returns every Bypass in s. origins lists the sites, at which scopes are compared.
func (s *Set) ListBypasses(origins []Origin) []Bypass {
	if !s.hasDenials {
		return nil
	}
	var bypasses []Bypass
	isListed := map[Bypass]bool{}
	rules := convertRules(s.expandApplications(s.policies[:len(s.policies)-1]))
	for index := range rules {
		denial := &rules[index]
		if !denial.policy.Denies {
			continue
		}
		scope := slices.DeleteFunc(slices.Clone(origins), func(origin Origin) bool { return !denial.policy.AppliesAt(origin) })
		for _, earlier := range rules[:index] {
			if !earlier.policy.Denies && !earlier.matchesDSCP() && earlier.overlaps(denial) && !earlier.isExceptionTo(denial) &&
				(!earlier.policy.IsScoped() || slices.ContainsFunc(scope, earlier.policy.AppliesAt)) {
				if bypass := (Bypass{Allowing: earlier.policy.Name, Denying: denial.policy.Name}); !isListed[bypass] {
					bypasses, isListed[bypass] = append(bypasses, bypass), true
				}
			}
		}
	}
	return bypasses
}

func (r *rule) matchesDSCP() bool { return r.policy.spec.Match.DSCP != nil }

func (r *rule) overlaps(other *rule) bool {
	return r.boxes[0].overlaps(&other.boxes[0]) || r.boxes[1].overlaps(&other.boxes[1])
}

// isExceptionTo reports whether denial matches all flows of r. If only denial is limited to some sites, r was not written for it.
func (r *rule) isExceptionTo(denial *rule) bool {
	return denial.contains(r) && (r.policy.IsScoped() || !denial.policy.IsScoped())
}

// DeniesEverything reports whether p denies every flow that reaches it and has its addresses in routes.
func (p *Policy) DeniesEverything(routes []netip.Prefix) bool {
	match := p.spec.Match
	switch {
	case !p.Denies || p.ID == DefaultID:
		return p.Denies
	case match == nil:
		return false
	case match.countEntries() == 0:
		return true
	}
	// Most denials miss the first route, which saves converting all of them.
	return len(routes) > 0 && p.matchesAllBetween(routes[:1]) && p.matchesAllBetween(routes)
}

func (p *Policy) matchesAllBetween(prefixes []netip.Prefix) bool {
	rules := convertRules([]*Policy{p, {spec: Spec{Match: &MatchSpec{SourcePrefixes: prefixes, DestinationPrefixes: prefixes}}}})
	return rules[0].contains(&rules[1])
}
