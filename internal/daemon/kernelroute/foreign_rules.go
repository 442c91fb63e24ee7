package kernelroute

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// ruleChecker finds other programs' rules that take the mesh's packets from the guard's. It is immutable.
type ruleChecker struct{ *passResult }

// checkRules returns an error that names such a rule. Most rules ahead of the guard are harmless, so it needs evidence:
// the kernel's route for a sample packet, or isDiscarding, which covers the selectors that no sample has, such as marks.
func (c ruleChecker) checkRules(isDiscarding bool) error {
	rules, _ := rtnl.RepeatDump(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_ALL) })
	rules = slices.DeleteFunc(rules, func(rule netlink.Rule) bool {
		return rule.Protocol == routeProtocol || rule.Priority >= priorityEnd || rule.Table == unix.RT_TABLE_LOCAL || c.selectsOnlyHost(rule)
	})
	if index := slices.IndexFunc(rules, c.isDiverting); index >= 0 {
		rules = rules[index : index+1]
	} else if !isDiscarding || len(rules) == 0 {
		return nil
	}
	descriptions := make([]string, len(rules))
	for index, rule := range rules {
		descriptions[index] = formatRule(rule)
	}
	return fmt.Errorf("the routing rule %s diverts packets of the mesh, which are discarded; give it a priority above %d",
		strings.Join(descriptions, " or "), priorityEnd)
}

// selectsOnlyHost reports whether rule matches no forwarded packet, because it names a socket's interface or an uplink's address.
func (c ruleChecker) selectsOnlyHost(rule netlink.Rule) bool {
	from := convertSelector(rule.Src, rule)
	return rule.OifName != "" && !rule.Invert || from.IsSingleIP() && slices.Contains(c.host.listUplinkAddresses(), from.Addr())
}

// isDiverting tries one packet each way, between addresses that the prefixes of rule select.
func (c ruleChecker) isDiverting(rule netlink.Rule) bool {
	if rule.Table == rtnl.MainTable || !c.host.device.IsUp {
		return false
	}
	from, to := convertSelector(rule.Src, rule), convertSelector(rule.Dst, rule)
	lan, lanAddress := c.selectLANAddress(from)
	if isDivertedBy(rule, lanAddress, c.selectRemoteAddress(to), lan, c.host.device) {
		return true
	}
	lan, lanAddress = c.selectLANAddress(to)
	return isDivertedBy(rule, c.selectRemoteAddress(from), lanAddress, c.host.device, lan)
}

// isDivertedBy reports whether rule keeps a packet that arrives on input from leaving by expectedOutput.
func isDivertedBy(rule netlink.Rule, source, destination netip.Addr, input, expectedOutput uplink.Link) bool {
	if !source.IsValid() || !destination.IsValid() {
		return false
	}
	routes, err := netlink.RouteGetWithOptions(destination.AsSlice(), &netlink.RouteGetOptions{SrcAddr: source.AsSlice(), IifIndex: input.Index})
	if err != nil || len(routes) == 0 {
		// These are the results of the actions blackhole, prohibit and unreachable.
		return rule.Table == 0 && (errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EACCES) || errors.Is(err, unix.ENETUNREACH))
	}
	return routes[0].Table == rule.Table && routes[0].LinkIndex != expectedOutput.Index
}

// convertSelector returns a prefix that contains the addresses that selector, the source or the destination of rule, matches.
func convertSelector(selector *net.IPNet, rule netlink.Rule) netip.Prefix {
	if prefix, err := netip.ParsePrefix(selector.String()); err == nil && !rule.Invert {
		return prefix
	}
	if rule.Family == netlink.FAMILY_V6 {
		return netip.PrefixFrom(netip.IPv6Unspecified(), 0)
	}
	return netip.PrefixFrom(netip.IPv4Unspecified(), 0)
}

// selectLANAddress returns the address of another host within selector, on a subnet of the site, or an invalid one.
func (c ruleChecker) selectLANAddress(selector netip.Prefix) (uplink.Link, netip.Addr) {
	site := newPrefixSet(c.guard.Inventory.Site)
	for _, link := range c.host.links {
		for _, own := range link.Addresses {
			address := selectAddress(own.Masked(), selector)
			if link.IsUp && !c.host.isUplink(link.Index) && address != own.Addr() && site.hasSpecificCover(newHostPrefix(address)) {
				return link, address
			}
		}
	}
	return uplink.Link{}, netip.Addr{}
}

// selectRemoteAddress returns an address within selector that belongs to another site, or an invalid one.
func (c ruleChecker) selectRemoteAddress(selector netip.Prefix) netip.Addr {
	// The guard omits most remote prefixes, and a few are enough for a sample.
	const maxCandidateCount = 64
	enclosing, _, _ := c.config.LookupRoute(selector)
	candidates := []netip.Prefix{enclosing}
	for prefix, destination := range c.config.RoutesWithin(selector) {
		if len(candidates) == maxCandidateCount {
			break
		} else if c.announcement.includesRoute(prefix, destination) {
			candidates = append(candidates, prefix)
		}
	}
	if !c.announcement.includesPrefix(enclosing) {
		candidates = candidates[1:]
	}
	for _, prefix := range slices.Concat(candidates, c.guard.Shared) {
		address := selectAddress(prefix, selector)
		isLocal := func(local LocalPrefix) bool {
			return local.Prefix.Bits() >= prefix.Bits() && local.Prefix.Contains(address)
		}
		if address.IsGlobalUnicast() && !slices.ContainsFunc(c.guard.Local, isLocal) {
			return address
		}
	}
	return netip.Addr{}
}

// selectAddress returns an address of both prefixes, or an invalid one. It avoids those of a subnet and its broadcast.
func selectAddress(prefix, selector netip.Prefix) netip.Addr {
	if !prefix.Overlaps(selector) {
		return netip.Addr{}
	}
	if selector.Bits() > prefix.Bits() {
		prefix = selector.Masked()
	}
	if prefix.Addr().BitLen()-prefix.Bits() < 3 {
		return prefix.Addr()
	}
	return config.GetLastAddress(prefix).Prev().Prev().Prev()
}

// formatRule quotes the main fields of rule in the form of "ip rule".
func formatRule(rule netlink.Rule) string {
	text := fmt.Sprintf("%d:", rule.Priority)
	for _, field := range []struct {
		isSet bool
		text  string
	}{
		{rule.Invert, " not"},
		{rule.Src == nil, " from all"},
		{rule.Src != nil, fmt.Sprint(" from ", rule.Src)},
		{rule.Dst != nil, fmt.Sprint(" to ", rule.Dst)},
		{rule.Mark != 0, fmt.Sprintf(" fwmark %#x", rule.Mark)},
		{rule.IifName != "", " iif " + rule.IifName},
		{rule.Table != 0, fmt.Sprint(" lookup ", rule.Table)},
	} {
		if field.isSet {
			text += field.text
		}
	}
	return fmt.Sprintf("%q", text)
}
