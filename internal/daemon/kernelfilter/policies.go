package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// matchConnection looks a field of the connection's first packet up in set. It returns nil if set is nil.
func matchConnection(key expr.CtKey, set *nftables.Set) clause {
	if set == nil {
		return nil
	}
	return clause{loadConnection(key), &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}}
}

// compiledRule matches the connections of one family and protocol that a policy matches.
type compiledRule struct {
	policy *policy.Policy
	match  clause
}

// compilePolicies returns the rules of policies in their order. None of them may match by DSCP.
func (b *rulesetBuilder) compilePolicies(policies []*policy.Policy) (rules []compiledRule) {
	for index, entry := range policies {
		match, name := entry.Spec().Match, fmt.Sprint("rule_", index)
		ports := slices.Concat(
			b.addPortMatch(name+"_src_ports", expr.CtKeyPROTOSRC, match.SourcePorts),
			b.addPortMatch(name+"_dst_ports", expr.CtKeyPROTODST, match.DestinationPorts))
		for f := range iterateFamilies {
			sources := b.addPrefixMatch(f, name+"_src", f.connectionSource, match.SourcePrefixes)
			destinations := b.addPrefixMatch(f, name+"_dst", f.connectionDestination, match.DestinationPrefixes)
			if sources == nil || destinations == nil {
				continue
			}
			for _, protocol := range listProtocolMatches(match) {
				rules = append(rules, compiledRule{entry, slices.Concat(f.matchVersion(), protocol, sources, destinations, ports)})
			}
		}
	}
	return rules
}

// listProtocolMatches returns one empty match if match accepts every protocol.
func listProtocolMatches(match *policy.MatchSpec) (matches []clause) {
	const protocolCount = 256
	for number := range protocolCount {
		if match.AcceptsProtocol(policy.Protocol(number)) {
			matches = append(matches, matchMeta(expr.MetaKeyL4PROTO, byte(number)))
		}
	}
	if len(matches) == protocolCount {
		return []clause{{}}
	}
	return matches
}

// addPrefixMatch returns an empty match for nil prefixes, and nil if they have no address of f.
func (b *rulesetBuilder) addPrefixMatch(f *family, name string, key expr.CtKey, prefixes []netip.Prefix) clause {
	if prefixes == nil {
		return clause{}
	}
	return matchConnection(key, b.addSet(f, name, newMembers(prefixes)))
}

// addPortMatch returns an empty match for nil ranges.
func (b *rulesetBuilder) addPortMatch(name string, key expr.CtKey, ranges []policy.PortRange) clause {
	if ranges == nil {
		return clause{}
	}
	var elements []nftables.SetElement
	for index, port := range policy.ListPortBoundaries(ranges) {
		if port <= 0xffff { // A range that includes the last port has no end.
			elements = append(elements, nftables.SetElement{Key: binary.BigEndian.AppendUint16(nil, uint16(port)), IntervalEnd: index%2 == 1})
		}
	}
	set := &nftables.Set{Table: b.table, Name: name, KeyType: nftables.TypeInetService, Interval: true}
	_ = b.conn.AddSet(set, elements)
	return matchConnection(key, set)
}
