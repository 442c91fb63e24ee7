package policy

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"
)

// classifier finds the first matching rule by bit-vector intersection: each
// header field selects the set of rules that accept its value, and the lowest
// bit common to all sets is the result. A rule is a policy that has a MatchSpec.
type classifier struct {
	policyIndexes                         []int // by rule index
	defaultIndex                          int
	byProtocol, byDSCP                    ruleTable
	bySourcePort, byDestinationPort       portIndex
	bySourceAddress, byDestinationAddress prefixIndex
	byOrigin                              scopeIndex
	bySegment                             segmentIndex
	byApplication                         applicationIndex
}

// rowWithoutDSCP is the row of classifier.byDSCP that holds the rules without a dscp field.
const rowWithoutDSCP = int(MaxDSCP) + 1

// noApplications is the learned set of an address that no DNS answer has named.
var noApplications ApplicationSet

func newClassifier(policies []*Policy, applications *Applications) *classifier {
	c := &classifier{defaultIndex: len(policies) - 1}
	var rules []*MatchSpec
	var specs []*Spec
	for index, policy := range policies {
		if policy.spec.Match != nil {
			rules, c.policyIndexes = append(rules, policy.spec.Match), append(c.policyIndexes, index)
			specs = append(specs, &policy.spec)
		}
	}
	c.byProtocol = newCodeTable(rules, maxProtocol, (*MatchSpec).AcceptsProtocol)
	c.byDSCP = newCodeTable(rules, DSCP(rowWithoutDSCP), (*MatchSpec).acceptsDSCP)
	c.byOrigin, c.bySegment = newScopeIndex(specs), newSegmentIndex(rules)
	c.byApplication = newApplicationIndex(policies, c.policyIndexes, applications)
	c.bySourcePort = newPortIndex(rules, func(rule *MatchSpec) []PortRange { return rule.SourcePorts })
	c.byDestinationPort = newPortIndex(rules, func(rule *MatchSpec) []PortRange { return rule.DestinationPorts })
	c.bySourceAddress = newPrefixIndex(rules, func(rule *MatchSpec) []netip.Prefix { return rule.SourcePrefixes })
	c.byDestinationAddress = newPrefixIndex(rules, func(rule *MatchSpec) []netip.Prefix { return rule.DestinationPrefixes })
	return c
}

const maxProtocol Protocol = 255

// AcceptsProtocol reports whether m can match a flow of protocol. A rule with ports matches only protocols that have them.
func (m *MatchSpec) AcceptsProtocol(protocol Protocol) bool {
	return (m.Protocols == nil || slices.Contains(m.Protocols, protocol)) && (protocol.HasPorts() || !m.hasPorts())
}

func (m *MatchSpec) acceptsDSCP(dscp DSCP) bool {
	return m.DSCP == nil || slices.Contains(m.DSCP, dscp)
}

func (c *classifier) findFirstMatch(origin *Origin, tuple *FiveTuple, dscpRow int, learned *ApplicationSet) (policyIndex int) {
	protocolRules, dscpRules := c.byProtocol.getRow(int(tuple.Protocol)), c.byDSCP.getRow(dscpRow)
	sourcePortRules := c.bySourcePort.findRules(tuple.Source.Port())
	destinationPortRules := c.byDestinationPort.findRules(tuple.Destination.Port())
	sourceRules := c.bySourceAddress.findRules(tuple.Source.Addr())
	destinationRules := c.byDestinationAddress.findRules(tuple.Destination.Addr())
	for index, word := range protocolRules {
		word &= dscpRules[index] & sourcePortRules[index] & destinationPortRules[index] & sourceRules[index] & destinationRules[index]
		if word == 0 {
			continue
		}
		if word&^c.byOrigin.unscopedRules[index] != 0 { // only a flow that a scoped rule matches pays for looking up names
			word = c.byOrigin.selectRules(origin, index, word)
		}
		if word&^c.bySegment.wildcardRules[index] != 0 {
			word = c.bySegment.selectRules(origin, index, word)
		}
		if word&c.byApplication.restrictedRules[index] != 0 {
			word = c.byApplication.selectRules(tuple, learned, index, word)
		}
		if word != 0 {
			return c.policyIndexes[index*64+bits.TrailingZeros64(word)]
		}
	}
	return c.defaultIndex
}

// ruleSet is a bit set of rule indexes.
type ruleSet []uint64

func (s ruleSet) addRule(ruleIndex int)    { s[ruleIndex/64] |= 1 << (ruleIndex % 64) }
func (s ruleSet) toggleRule(ruleIndex int) { s[ruleIndex/64] ^= 1 << (ruleIndex % 64) }

// ruleTable is an array of ruleSets in one allocation.
type ruleTable struct {
	words       []uint64
	wordsPerRow int
}

func newRuleTable(rowCount, ruleCount int) ruleTable {
	wordsPerRow := (ruleCount + 63) / 64
	return ruleTable{words: make([]uint64, rowCount*wordsPerRow), wordsPerRow: wordsPerRow}
}

func (t *ruleTable) getRow(row int) ruleSet {
	return t.words[row*t.wordsPerRow : (row+1)*t.wordsPerRow]
}

// newCodeTable returns one row for each code from 0 to maxCode.
func newCodeTable[Code ~uint8](rules []*MatchSpec, maxCode Code, accepts func(*MatchSpec, Code) bool) ruleTable {
	table := newRuleTable(int(maxCode)+1, len(rules))
	for code := range int(maxCode) + 1 {
		for ruleIndex, rule := range rules {
			if accepts(rule, Code(code)) {
				table.getRow(code).addRule(ruleIndex)
			}
		}
	}
	return table
}

// portIndex divides the ports into intervals within which the same rules accept every port.
type portIndex struct {
	starts []int32 // the first port of each interval, ascending from 0
	table  ruleTable
}

func newPortIndex(rules []*MatchSpec, getRanges func(*MatchSpec) []PortRange) portIndex {
	starts := []int32{0}
	boundariesByRule := make([][]int32, len(rules))
	for ruleIndex, rule := range rules {
		boundariesByRule[ruleIndex] = ListPortBoundaries(getRanges(rule))
		starts = append(starts, boundariesByRule[ruleIndex]...)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	table := newRuleTable(len(starts), len(rules))
	for ruleIndex, boundaries := range boundariesByRule {
		for _, port := range boundaries {
			row, _ := slices.BinarySearch(starts, port)
			table.getRow(row).toggleRule(ruleIndex)
		}
	}
	for index := table.wordsPerRow; index < len(table.words); index++ {
		table.words[index] ^= table.words[index-table.wordsPerRow]
	}
	return portIndex{starts: starts, table: table}
}

// ListPortBoundaries returns the ascending ports at which membership in the union of ranges changes. Nil ranges contain every port.
func ListPortBoundaries(ranges []PortRange) []int32 {
	if ranges == nil {
		return []int32{0}
	}
	var boundaries []int32
	for _, portRange := range slices.SortedFunc(slices.Values(ranges), func(a, b PortRange) int { return cmp.Compare(a.First, b.First) }) {
		start, end := int32(portRange.First), int32(portRange.Last)+1
		if last := len(boundaries) - 1; last >= 0 && start <= boundaries[last] {
			boundaries[last] = max(boundaries[last], end)
		} else {
			boundaries = append(boundaries, start, end)
		}
	}
	return boundaries
}

// findRules uses a branch-free binary search, because ports are unpredictable.
func (i *portIndex) findRules(port uint16) ruleSet {
	row := 0
	for length := len(i.starts); length > 1; length -= length >> 1 {
		belowMask := (int(port) - int(i.starts[row+length>>1])) >> (bits.UintSize - 1)
		row += length >> 1 &^ belowMask
	}
	return i.table.getRow(row)
}

// prefixTable is a *bart.Table. With a field of that type, every package that imports this
// one would compile all of its generic methods again; see journal/build-time.md.
type prefixTable interface {
	Lookup(netip.Addr) (ruleSet, bool)
}

// prefixIndex maps an address to the rules that accept it, by longest-prefix match.
type prefixIndex struct {
	table         prefixTable // nil if no rule has a prefix
	wildcardRules ruleSet     // the rules without prefixes
}

func newPrefixIndex(rules []*MatchSpec, getPrefixes func(*MatchSpec) []netip.Prefix) prefixIndex {
	type entry struct {
		prefix    netip.Prefix
		ruleIndex int
	}
	index := prefixIndex{wildcardRules: newRuleTable(1, len(rules)).words}
	var entries []entry
	for ruleIndex, rule := range rules {
		if getPrefixes(rule) == nil {
			index.wildcardRules.addRule(ruleIndex)
		}
		for _, prefix := range getPrefixes(rule) {
			entries = append(entries, entry{prefix, ruleIndex})
		}
	}
	if len(entries) == 0 {
		return index
	}
	table := &bart.Table[ruleSet]{}
	index.table = table
	// Shorter prefixes are inserted first, so that each prefix inherits the rules of those that contain it.
	slices.SortFunc(entries, func(a, b entry) int { return a.prefix.Bits() - b.prefix.Bits() })
	for _, entry := range entries {
		inherited, ok := table.LookupPrefix(entry.prefix)
		if !ok {
			inherited = index.wildcardRules
		}
		accepting := slices.Clone(inherited)
		accepting.addRule(entry.ruleIndex)
		table.Insert(entry.prefix, accepting)
	}
	return index
}

func (i *prefixIndex) findRules(address netip.Addr) ruleSet {
	if i.table != nil {
		if rules, ok := i.table.Lookup(address.Unmap()); ok {
			return rules
		}
	}
	return i.wildcardRules
}
