package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A connection to a shared service is tracked in the zone of its client's segment, and masqueraded into the service's segment.
// Its replies are in the default zone, where their tuple is unique, and the connection's zone then names the segment to return to.
// So clients with one address stay apart, and the service can neither see nor open a connection into their segments.
//
// These rules exist only at a site that serves a shared service, because they make the kernel track the default segment too.

// Export holds the prefixes of shared services that are in one segment, and the LANs of that segment.
type Export struct {
	Segment  mesh.SegmentID
	LANs     []string
	Prefixes []netip.Prefix
}

// zoneBase plus the ID of a segment is its conntrack zone.
const zoneBase, zoneMask = 0x7000, 0xf000

func encodeZone(id mesh.SegmentID) []byte {
	return binary.NativeEndian.AppendUint16(nil, zoneBase+uint16(id))
}

func loadConnection(key expr.CtKey) expr.Any {
	return &expr.Ct{Register: register, Key: key, Direction: expr.CtDirOriginal}
}

func matchZone(id mesh.SegmentID) clause {
	return matchValue(loadConnection(expr.CtKeyZONE), encodeZone(id))
}

func matchDirection(direction byte) clause {
	return matchValue(loadConnection(expr.CtKeyDIRECTION), []byte{direction})
}

// matchSharedConnection returns nil if the site serves no shared service.
func (b *rulesetBuilder) matchSharedConnection() clause {
	if len(b.spec.Exports) == 0 {
		return nil
	}
	return clause{
		loadConnection(expr.CtKeyZONE),
		&expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 2, Mask: binary.NativeEndian.AppendUint16(nil, zoneMask), Xor: []byte{0, 0}},
		&expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: encodeZone(0)},
	}
}

// matchLocalDestination is "fib daddr type local".
var matchLocalDestination = matchValue(&expr.Fib{Register: register, FlagDADDR: true, ResultADDRTYPE: true}, encodeNative(unix.RTN_LOCAL))

// matchRelated is "ct state related".
var matchRelated = matchValue(loadConnection(expr.CtKeySTATE), encodeNative(expr.CtStateBitRELATED))

func getZoneChainName(id mesh.SegmentID) string { return fmt.Sprint("zone_segment_", id) }

// addSharedServiceTracking accepts, and so tracks, the packets of segment that belong to connections to a shared service.
func (b *rulesetBuilder) addSharedServiceTracking(segment *Segment, chain *nftables.Chain) {
	if len(segment.Imported) > 0 {
		setZone := b.addNamedChain(getZoneChainName(segment.ID)) // addZoneRules fills it.
		for f := range iterateFamilies {
			imported := b.addSet(f, fmt.Sprint("imported_", segment.ID), segment.Imported)
			b.addRule(chain, f.matchAddress(f.sourceOffset, imported), discardPacket)
			b.addRule(chain, f.matchAddress(f.destinationOffset, imported), goToChain(setZone))
		}
	}
	if slices.ContainsFunc(b.spec.Exports, func(export Export) bool { return export.Segment == segment.ID }) {
		b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, segment.LANs, matchLocalDestination, acceptPacket)
	}
}

// iterateClientSegments yields the segments with which a service of the site is shared.
func (s *SegmentSpec) iterateClientSegments(yield func(*Segment) bool) {
	for index := range s.Segments {
		if len(s.Segments[index].Imported) > 0 && !yield(&s.Segments[index]) {
			return
		}
	}
}

// addReplyMarking gives a reply of a shared service the mark of its client's segment, by which it is routed.
func (b *rulesetBuilder) addReplyMarking(marking *nftables.Chain) {
	if len(b.spec.Exports) == 0 {
		return
	}
	chain := b.addNamedChain("mark_reply")
	b.addRule(marking, b.matchSharedConnection(), matchDirection(expr.CtDirReply), goToChain(chain))
	for segment := range b.spec.iterateClientSegments {
		b.addRule(chain, matchZone(segment.ID), setSegmentMark(segment.ID), acceptPacket)
	}
}

// addCrossingRules judges every forwarded packet of a connection to a shared service, so that an edit also ends established ones.
func (b *rulesetBuilder) addCrossingRules() {
	if len(b.spec.Exports) == 0 {
		return
	}
	const priorityBeforeOtherNAT = 90
	nat := b.conn.AddChain(&nftables.Chain{
		Table: b.table, Name: "shared_service_nat", Type: nftables.ChainTypeNAT,
		Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(priorityBeforeOtherNAT),
	})
	b.addRule(nat, b.matchSharedConnection(), clause{&expr.Masq{}})

	crossing, toService, rules := b.addNamedChain("crossing"), b.addServiceSideChain(), b.compileSharedServiceRules()
	b.addRule(b.forward, b.matchSharedConnection(), goToChain(crossing))
	for segment := range b.spec.iterateClientSegments {
		client, fromLAN := b.addNamedChain(fmt.Sprint("crossing_segment_", segment.ID)), b.addNamedChain(fmt.Sprint("policies_segment_", segment.ID))
		b.addRule(crossing, matchZone(segment.ID), goToChain(client))
		for direction, key := range [...]expr.MetaKey{expr.CtDirOriginal: expr.MetaKeyIIFNAME, expr.CtDirReply: expr.MetaKeyOIFNAME} {
			// The forwarder has judged the connections of other sites, whose policies may differ.
			b.addRule(client, matchInterface(key, mesh.GetSegmentDeviceName(segment.ID)), matchDirection(byte(direction)), goToChain(toService))
			b.addInterfaceRules(client, key, segment.LANs, matchDirection(byte(direction)), goToChain(fromLAN))
		}
		for f := range iterateFamilies { // An error about a connection that has passed.
			b.addRule(fromLAN, matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol), matchRelated, goToChain(toService))
		}
		for _, rule := range rules {
			if verdict := discardPacket; len(segment.LANs) > 0 && rule.appliesIn(segment.Name) {
				if rule.spec.AllowSharedServices {
					verdict = goToChain(toService)
				}
				b.addRule(fromLAN, rule.match, verdict)
			}
		}
		b.addRule(fromLAN, discardPacket)
		b.addRule(client, discardPacket)
	}
	b.addRule(crossing, discardPacket)
}

// addServiceSideChain returns a chain that accepts a packet whose other interface is a LAN of the service's segment, and drops any other.
func (b *rulesetBuilder) addServiceSideChain() *nftables.Chain {
	chain := b.addNamedChain("to_shared_service")
	for _, export := range b.spec.Exports {
		for f := range iterateFamilies {
			toService := matchConnection(f.connectionDestination, b.addSet(f, fmt.Sprint("exported_", export.Segment), newMembers(export.Prefixes)))
			b.addInterfaceRules(chain, expr.MetaKeyOIFNAME, export.LANs, matchDirection(expr.CtDirOriginal), f.matchVersion(), toService, acceptPacket)
			b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, export.LANs, matchDirection(expr.CtDirReply), f.matchVersion(), toService, acceptPacket)
		}
	}
	b.addRule(chain, discardPacket)
	return chain
}

// matchConnection looks a field of the connection's first packet up in set. It returns nil if set is nil.
func matchConnection(key expr.CtKey, set *nftables.Set) clause {
	if set == nil {
		return nil
	}
	return clause{loadConnection(key), &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}}
}

// compiledRule matches the connections of one family and one protocol that a policy matches.
type compiledRule struct {
	spec  *policy.Spec
	match clause
}

func (r compiledRule) appliesIn(segmentName string) bool {
	names := r.spec.Match.Segments
	return names == nil || slices.ContainsFunc(names, func(name string) bool { return policy.IsSameName(name, segmentName) })
}

func (b *rulesetBuilder) compileSharedServiceRules() (rules []compiledRule) {
	for index := range b.spec.SharedServiceRules {
		spec, name := &b.spec.SharedServiceRules[index], fmt.Sprint("policy_", index)
		ports := slices.Concat(
			b.addPortMatch(name+"_src_ports", expr.CtKeyPROTOSRC, spec.Match.SourcePorts),
			b.addPortMatch(name+"_dst_ports", expr.CtKeyPROTODST, spec.Match.DestinationPorts))
		for f := range iterateFamilies {
			sources := b.addPrefixMatch(f, name+"_src", f.connectionSource, spec.Match.SourcePrefixes)
			destinations := b.addPrefixMatch(f, name+"_dst", f.connectionDestination, spec.Match.DestinationPrefixes)
			if sources == nil || destinations == nil {
				continue
			}
			for _, protocol := range listProtocolMatches(spec.Match) {
				rules = append(rules, compiledRule{spec, slices.Concat(f.matchVersion(), protocol, sources, destinations, ports)})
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
