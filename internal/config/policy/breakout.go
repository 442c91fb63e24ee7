package policy

import (
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// MaxBreakoutTargetCount bounds the distinct targets of all policies, each of which every uplink probes.
const MaxBreakoutTargetCount = 16

// NonPublicPrefixes hold the unicast addresses that are not on the Internet. Their packets never break out.
var NonPublicPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"),
	netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("172.16.0.0/12"),
	netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("::/3"), netip.MustParsePrefix("4000::/2"), netip.MustParsePrefix("8000::/1"),
}

// BreaksOut reports whether p sends its flows to addresses outside the mesh directly by an uplink.
func (p *Policy) BreaksOut() bool { return p.spec.Action == ActionBreakout }

// AppliesInSegment reports whether p can match a flow in the segment with name.
func (p *Policy) AppliesInSegment(name string) bool {
	names := p.ListSegments()
	return names == nil || slices.ContainsFunc(names, func(other string) bool { return IsSameName(other, name) })
}

// validateBreakout accepts targets without the action, so that an edit of the action alone turns breakout off.
func (s *Spec) validateBreakout() error {
	if s.Action == ActionBreakout && len(s.BreakoutTargets) == 0 {
		return yamlfile.Errorf("breakout_targets",
			"action breakout requires breakout_targets: addresses on the Internet that answer ping, preferably two or more for each IP version")
	}
	if s.Action == ActionBreakout && s.Match == nil && s.Name != DefaultName {
		return yamlfile.Errorf("match", "action breakout requires match; match: {} selects every flow")
	}
	for index, target := range s.BreakoutTargets {
		if !IsPublicAddress(target) || !target.IsGlobalUnicast() || target.Zone() != "" || slices.Contains(s.BreakoutTargets[:index], target) {
			return yamlfile.Errorf(yamlfile.IndexPath("breakout_targets", index), "target %v is not a public address, or is listed twice", target)
		}
		if index == MaxBreakoutTargetCount {
			return yamlfile.PrefixPath("breakout_targets", newTargetCountError(len(s.BreakoutTargets)))
		}
	}
	return rejectEmptyList("breakout_targets", s.BreakoutTargets)
}

func newTargetCountError(count int) error {
	return fmt.Errorf("the policies have %d different breakout_targets, expected at most %d", count, MaxBreakoutTargetCount)
}

// ListBreakoutTargets returns the distinct targets of those of policies that break out, in ascending order.
func ListBreakoutTargets(policies []*Policy) (targets []netip.Addr) {
	for _, entry := range policies {
		if entry.BreaksOut() {
			targets = append(targets, entry.spec.BreakoutTargets...)
		}
	}
	slices.SortFunc(targets, netip.Addr.Compare)
	return slices.Compact(targets)
}

// HasBreakout reports whether any policy of s breaks out. It takes time in proportion to their number.
func (s *Set) HasBreakout() bool { return slices.ContainsFunc(s.policies, (*Policy).BreaksOut) }

// ListBreakoutPolicies returns, in match order, the policies that break out the flows that origin opens.
func (s *Set) ListBreakoutPolicies(origin Origin) []*Policy {
	return slices.DeleteFunc(slices.Clone(s.policies), func(entry *Policy) bool { return !entry.BreaksOut() || !entry.AppliesAt(origin) })
}

// IsPublicAddress reports whether address is outside NonPublicPrefixes.
func IsPublicAddress(address netip.Addr) bool {
	return !slices.ContainsFunc(NonPublicPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}
