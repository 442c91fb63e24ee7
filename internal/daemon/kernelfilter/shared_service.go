package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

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
		setZone := b.addZoneChain(getZoneChainName(segment.ID))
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
	b.addMasquerade("shared_service_nat", b.matchSharedConnection())
	crossing, toService, rules := b.addNamedChain("crossing"), b.addServiceSideChain(), b.compilePolicies(b.spec.SharedServiceRules)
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
			if verdict := discardPacket; len(segment.LANs) > 0 && rule.policy.AppliesInSegment(segment.Name) {
				if rule.policy.Spec().AllowSharedServices {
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

func (b *rulesetBuilder) addMasquerade(chainName string, match clause) {
	const priorityBeforeOtherNAT = 90
	nat := b.conn.AddChain(&nftables.Chain{
		Table: b.table, Name: chainName, Type: nftables.ChainTypeNAT,
		Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityRef(priorityBeforeOtherNAT),
	})
	b.addRule(nat, match, clause{&expr.Masq{}})
}

const serviceSideChainName = "to_shared_service"

// addServiceSideChain returns a chain that accepts a packet whose other interface is a LAN of the service's segment, and drops any other.
func (b *rulesetBuilder) addServiceSideChain() *nftables.Chain {
	chain := b.addNamedChain(serviceSideChainName)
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
