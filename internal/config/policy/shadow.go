package policy

import (
	"net/netip"
	"slices"
)

// maxCoverSteps bounds the intersection tests for one rule, because deciding whether several rules
// together cover another takes exponential time in the worst case. Past it, a rule counts as not shadowed.
const maxCoverSteps = 4 * MaxPolicyCount

// Shadow is a policy whose match rule no flow reaches.
type Shadow struct {
	Name         string
	Predecessors []string // the earlier policies that together match all of its flows; empty if it matches none
}

// HasSameRules reports whether s derives from other by edits that changed no name, action, scope, match rule or position.
func (s *Set) HasSameRules(other *Set) bool { return s.setIndex == other.setIndex }

// ListShadowed returns the policies, other than the default policy, that have a match rule and never apply by it.
// findOrigin adds the region to the name of a site in a scope.
func (s *Set) ListShadowed(findOrigin func(siteName string) Origin) []Shadow {
	var shadows []Shadow
	rules := convertRules(s.policies[:len(s.policies)-1])
	for index, candidate := range rules {
		search := coverSearch{remainingSteps: maxCoverSteps}
		isReachedAt := func(origin Origin) bool {
			return !search.isRuleCovered(candidate, selectPredecessors(rules, index, origin))
		}
		if !slices.ContainsFunc(candidate.policy.listScope(findOrigin), isReachedAt) {
			shadows = append(shadows, Shadow{Name: candidate.policy.Name, Predecessors: search.usedNames})
		}
	}
	return shadows
}

// listScope returns one Origin for each site and region of p, or the zero Origin if p applies everywhere.
func (p *Policy) listScope(findOrigin func(siteName string) Origin) (origins []Origin) {
	if !p.IsScoped() {
		return []Origin{{}}
	}
	for _, name := range p.spec.Sites {
		origins = append(origins, findOrigin(name))
	}
	for _, name := range p.spec.Regions {
		origins = append(origins, Origin{Region: name})
	}
	return origins
}

// selectPredecessors returns the rules that take flows of origin from the rule at index.
// One that matches on DSCP takes none from a denial.
func selectPredecessors(rules []rule, index int, origin Origin) []rule {
	isIrrelevant := func(earlier rule) bool {
		return !earlier.policy.AppliesAt(origin) || rules[index].policy.Denies && earlier.matchesDSCP()
	}
	if !slices.ContainsFunc(rules[:index], isIrrelevant) {
		return rules[:index]
	}
	var predecessors []rule
	for _, earlier := range rules[:index] {
		if !isIrrelevant(earlier) {
			predecessors = append(predecessors, earlier)
		}
	}
	return predecessors
}

// MatchesSubset reports whether the match rule of b matches every flow that the rule of a matches.
func MatchesSubset(a, b *Policy) bool {
	if a == b || a.spec.Match == nil {
		return true
	}
	rules, search := convertRules([]*Policy{a, b}), coverSearch{remainingSteps: maxCoverSteps}
	return search.isRuleCovered(rules[0], rules[1:])
}

// box is a set of flows of one address family: the product of its destination ports, DSCPs, protocols, destination addresses,
// source addresses, source ports, segments and applications. Different applications count as disjoint, so no rule is wrongly shadowed.
// The fields that most often tell two rules apart come first.
type box [8]intervalSet

func (b *box) isEmpty() bool {
	return slices.ContainsFunc(b[:], func(set intervalSet) bool { return len(set) == 0 })
}

func (b *box) overlaps(other *box) bool {
	for dimension := range b {
		if !b[dimension].overlaps(other[dimension]) {
			return false
		}
	}
	return true
}

// rule is a MatchSpec as one box for IPv4 and one for IPv6.
type rule struct {
	policy *Policy
	boxes  [2]box
}

// contains reports whether other matches some flow, and r matches all that other does.
func (r *rule) contains(other *rule) bool {
	for family := range r.boxes {
		outer, inner := &r.boxes[family], &other.boxes[family]
		for dimension := range inner {
			if !outer[dimension].contains(inner[dimension]) && !inner.isEmpty() {
				return false
			}
		}
	}
	return !other.boxes[0].isEmpty() || !other.boxes[1].isEmpty()
}

// addressAxis holds, in ascending order, the addresses of one family at which a prefix of any rule starts or ends.
// An address stands for its index, which keeps 128-bit arithmetic out of the intervals.
type addressAxis []netip.Addr

func getAddressAfter(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bit := prefix.Bits(); bit < len(octets)*8; bit++ {
		octets[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(octets)
	return last.Next() // invalid after the highest address
}

func newAddressAxis(firstAddress netip.Addr, policies []*Policy) addressAxis {
	axis := addressAxis{firstAddress}
	for _, entry := range policies {
		for _, prefix := range slices.Concat(entry.spec.Match.SourcePrefixes, entry.spec.Match.DestinationPrefixes) {
			axis = append(axis, prefix.Addr(), getAddressAfter(prefix))
		}
	}
	axis = slices.DeleteFunc(axis, func(address netip.Addr) bool { return address.BitLen() != firstAddress.BitLen() })
	slices.SortFunc(axis, netip.Addr.Compare)
	return slices.Compact(axis)
}

func (a addressAxis) findIndex(address netip.Addr) int {
	if !address.IsValid() {
		return len(a)
	}
	index, _ := slices.BinarySearchFunc(a, address, netip.Addr.Compare)
	return index
}

func (a addressAxis) convertPrefixes(prefixes []netip.Prefix) intervalSet {
	if prefixes == nil {
		return intervalSet{{0, len(a)}}
	}
	var intervals []interval
	for _, prefix := range prefixes {
		if prefix.Addr().BitLen() == a[0].BitLen() {
			intervals = append(intervals, interval{a.findIndex(prefix.Addr()), a.findIndex(getAddressAfter(prefix))})
		}
	}
	return newIntervalSet(intervals)
}

func convertPorts(ports []PortRange) intervalSet {
	if ports == nil {
		return intervalSet{{0, 1 << 16}}
	}
	intervals := make([]interval, len(ports))
	for index, portRange := range ports {
		intervals[index] = interval{int(portRange.First), int(portRange.Last) + 1}
	}
	return newIntervalSet(intervals)
}

func convertCodes[Code ~uint8](match *MatchSpec, maxCode Code, accepts func(*MatchSpec, Code) bool) intervalSet {
	var intervals []interval
	for code := range int(maxCode) + 1 {
		if accepts(match, Code(code)) {
			intervals = append(intervals, interval{code, code + 1})
		}
	}
	return newIntervalSet(intervals)
}

// convertRules returns the rules of the policies that have one.
func convertRules(policies []*Policy) []rule {
	policies = slices.DeleteFunc(slices.Clone(policies), func(entry *Policy) bool { return entry.spec.Match == nil })
	axes := [2]addressAxis{newAddressAxis(netip.IPv4Unspecified(), policies), newAddressAxis(netip.IPv6Unspecified(), policies)}
	rules := make([]rule, len(policies))
	segments, applications := newNameAxis(policies, (*Policy).ListSegments), newNameAxis(policies, (*Policy).ListApplications)
	for index, entry := range policies {
		match := entry.spec.Match
		dscps := convertCodes(match, MaxDSCP, (*MatchSpec).acceptsDSCP)
		protocols := convertCodes(match, maxProtocol, (*MatchSpec).AcceptsProtocol)
		rules[index].policy = entry
		for family, axis := range axes {
			rules[index].boxes[family] = box{
				convertPorts(match.DestinationPorts), dscps, protocols,
				axis.convertPrefixes(match.DestinationPrefixes), axis.convertPrefixes(match.SourcePrefixes), convertPorts(match.SourcePorts),
				segments.convertNames(match.Segments), applications.convertNames(match.Applications),
			}
		}
	}
	return rules
}

// coverSearch decides whether rules together match every flow of another rule.
type coverSearch struct {
	remainingSteps int
	usedNames      []string
}

func (c *coverSearch) recordUse(used *rule) {
	if !slices.Contains(c.usedNames, used.policy.Name) {
		c.usedNames = append(c.usedNames, used.policy.Name)
	}
}

func (c *coverSearch) isRuleCovered(candidate rule, rules []rule) bool {
	// The common case of one wider rule is tried alone, so that it never runs out of steps.
	for index := range rules {
		if rules[index].contains(&candidate) {
			c.recordUse(&rules[index])
			return true
		}
	}
	for family, flows := range candidate.boxes {
		if !flows.isEmpty() && !c.isBoxCovered(flows, family, rules) {
			return false
		}
	}
	return true
}

// isBoxCovered cuts the first rule that overlaps flows out of them, and requires the later rules to cover each remaining piece.
func (c *coverSearch) isBoxCovered(flows box, family int, rules []rule) bool {
	for ; len(rules) > 0 && !flows.overlaps(&rules[0].boxes[family]); rules = rules[1:] {
		c.remainingSteps--
	}
	c.remainingSteps--
	if len(rules) == 0 || c.remainingSteps < 0 {
		return false
	}
	c.recordUse(&rules[0])
	for dimension := range flows {
		piece := flows
		flows[dimension], piece[dimension] = flows[dimension].split(rules[0].boxes[family][dimension])
		if len(piece[dimension]) > 0 && !c.isBoxCovered(piece, family, rules[1:]) {
			return false
		}
	}
	return true
}
