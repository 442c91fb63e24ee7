package kernelfilter

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A connection that breaks out has its segment and its uplink in its conntrack mark, so it keeps both while no gateway runs.
// This file marks the first packet of a connection to the Internet as a candidate, and routes, checks and masquerades those that
// have an uplink. The process gives a candidate its uplink (breakout_table.go). Any other connection is ordinary:
// it follows the routes that it would without breakout.

// BreakoutSpec describes Internet breakout. The zero value has none.
type BreakoutSpec struct {
	// Segments lists those in which a policy breaks out, which may include the default one.
	Segments []mesh.SegmentID
	// Uplinks holds the interfaces by the index of their uplink, and "" for one that has none.
	Uplinks [mesh.MaxUplinks]string
	// Excluded holds the public addresses of the mesh and of the LANs.
	Excluded []netip.Prefix
	// HasDenials drops the candidates that no process has judged.
	HasDenials bool
}

// A conntrack mark has the segment in the bits of SegmentMarkMask, and one of these codes in the next four.
const (
	connectionCodeMask   uint32 = 0xf << connectionCodeShift
	connectionCodeShift         = 16
	answeredCode         uint32 = 0x8 << connectionCodeShift // is ordinary, and has had a reply
	ordinaryCode         uint32 = 0xa << connectionCodeShift // has been judged, and has had no reply
	candidateCode        uint32 = 0xb << connectionCodeShift
	firstUplinkCode      uint32 = 0xc << connectionCodeShift // also the mask of the bits that all uplinks' codes have
	breakoutZoneBase            = 0x6000
	priorityAfterDNAT           = -90
	connectionStatusSeen        = 1 << 3 // IPS_CONFIRMED
)

// GetUplinkMarkID returns what stands in place of a segment's ID in the mark of a packet that breaks out by uplink.
func GetUplinkMarkID(uplink mesh.UplinkIndex) mesh.SegmentID {
	return config.MaxSegmentID + 1 + mesh.SegmentID(uplink)
}

func getUplinkCode(uplink mesh.UplinkIndex) uint32 {
	return firstUplinkCode | uint32(uplink)<<connectionCodeShift
}

// ParseConnectionMark reports whether a conntrack mark is that of a connection that breaks out, and where.
func ParseConnectionMark(mark uint32) (_ mesh.SegmentID, _ mesh.UplinkIndex, isBreakout bool) {
	uplink := mark & connectionCodeMask &^ firstUplinkCode >> connectionCodeShift
	return mesh.SegmentID(mark >> segmentMarkShift), mesh.UplinkIndex(uplink), mark&firstUplinkCode == firstUplinkCode
}

// ParseOrdinaryMark reports whether a conntrack mark is that of a connection to the Internet without an uplink, and whether it has had a reply.
func ParseOrdinaryMark(mark uint32) (isOrdinary, isAnswered bool) {
	return mark&firstUplinkCode == answeredCode, mark&connectionCodeMask == answeredCode
}

func maskRegister(keptBits, addedBits uint32) expr.Any {
	return &expr.Bitwise{SourceRegister: register, DestRegister: register, Len: 4, Mask: encodeNative(keptBits), Xor: encodeNative(addedBits)}
}

func matchConnectionBits(key expr.CtKey, mask, value uint32) clause {
	return clause{loadConnection(key), maskRegister(mask, 0), &expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: encodeNative(value)}}
}

func setConnectionMark(mask, value uint32) clause {
	return clause{loadConnection(expr.CtKeyMARK), maskRegister(^mask, value), &expr.Ct{Key: expr.CtKeyMARK, SourceRegister: true, Register: register}}
}

func matchConnectionSegment(id mesh.SegmentID) clause {
	return matchConnectionBits(expr.CtKeyMARK, SegmentMarkMask, GetSegmentMark(id))
}

func matchConnectionUplink(uplink mesh.UplinkIndex) clause {
	return matchConnectionBits(expr.CtKeyMARK, connectionCodeMask, getUplinkCode(uplink))
}

var (
	matchFirstPacket = matchConnectionBits(expr.CtKeySTATUS, connectionStatusSeen, 0)
	matchCandidate   = matchConnectionBits(expr.CtKeyMARK, connectionCodeMask, candidateCode)
	matchAnyUplink   = matchConnectionBits(expr.CtKeyMARK, firstUplinkCode, firstUplinkCode)
)

// matchBreakout returns nil if the site has no breakout.
func (b *rulesetBuilder) matchBreakout() clause {
	if len(b.spec.Breakout.Segments) == 0 {
		return nil
	}
	return matchAnyUplink
}

// addInternetSets must precede the other rules of breakout.
func (b *rulesetBuilder) addInternetSets() {
	members := map[netip.Prefix]bool{netip.PrefixFrom(netip.IPv4Unspecified(), 0): true, netip.PrefixFrom(netip.IPv6Unspecified(), 0): true}
	for _, prefix := range slices.Concat(policy.NonPublicPrefixes, b.spec.Breakout.Excluded) {
		members[prefix] = false
	}
	b.internetSets = make(map[*family]*nftables.Set)
	for f := range iterateFamilies {
		if len(b.spec.Breakout.Segments) > 0 {
			b.internetSets[f] = b.addSet(f, "internet", members)
		}
	}
}

func getBreakoutZoneChainName(id mesh.SegmentID) string {
	return fmt.Sprint("breakout_zone_segment_", id)
}

// addBreakoutTracking accepts, and so tracks, the packets between segment and the Internet. That includes those through a hub, which must stay there.
func (b *rulesetBuilder) addBreakoutTracking(segment *Segment, chain *nftables.Chain) {
	if !slices.Contains(b.spec.Breakout.Segments, segment.ID) {
		return
	}
	setZone := b.addZoneChain(getBreakoutZoneChainName(segment.ID))
	fromDevice := matchInterface(expr.MetaKeyIIFNAME, mesh.GetSegmentDeviceName(segment.ID))
	for f := range iterateFamilies {
		b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, segment.LANs, f.matchAddress(f.destinationOffset, b.internetSets[f]), goToChain(setZone))
		b.addRule(chain, fromDevice, f.matchAddress(f.sourceOffset, b.internetSets[f]), acceptPacket)
	}
}

func (b *rulesetBuilder) listSegmentLANs(id mesh.SegmentID) []string {
	if index := slices.IndexFunc(b.spec.Segments, func(segment Segment) bool { return segment.ID == id }); index >= 0 {
		return b.spec.Segments[index].LANs
	}
	return b.spec.LANs
}

// addBreakoutRouting marks the candidates, and gives the packets of a connection that breaks out the mark of their way.
func (b *rulesetBuilder) addBreakoutRouting(marking *nftables.Chain) {
	if len(b.spec.Breakout.Segments) == 0 {
		return
	}
	prerouting, candidates := b.addChain("breakout_candidates", nftables.ChainHookPrerouting, priorityAfterDNAT), b.addNamedChain("mark_candidate")
	for f := range iterateFamilies {
		b.addRule(prerouting, matchFirstPacket, f.matchAddress(f.destinationOffset, b.internetSets[f]), goToChain(candidates))
	}
	matchUnanswered := matchConnectionBits(expr.CtKeyMARK, firstUplinkCode|ordinaryCode, ordinaryCode) // a candidate too
	b.addRule(prerouting, matchUnanswered, matchDirection(expr.CtDirReply), setConnectionMark(connectionCodeMask, answeredCode))
	b.addRule(candidates, matchLocalDestination, acceptPacket)
	routing := b.addNamedChain("route_breakout")
	for _, id := range b.spec.Breakout.Segments {
		b.addInterfaceRules(candidates, expr.MetaKeyIIFNAME, b.listSegmentLANs(id),
			setConnectionMark(SegmentMarkMask|connectionCodeMask, GetSegmentMark(id)|candidateCode))
		b.addRule(routing, matchDirection(expr.CtDirReply), matchConnectionSegment(id), setSegmentMark(id), acceptPacket)
	}
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		b.addRule(routing, matchDirection(expr.CtDirOriginal), matchConnectionUplink(index), setSegmentMark(GetUplinkMarkID(index)), acceptPacket)
	}
	b.addRule(routing, discardPacket)
	b.addRule(marking, matchAnyUplink, goToChain(routing))
	// The host's ICMP errors and resets for such a connection first have the mark of the opposite direction.
	output := b.conn.AddChain(&nftables.Chain{
		Table: b.table, Name: "breakout_output", Type: nftables.ChainTypeRoute, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityMangle,
	})
	b.addRule(output, matchAnyUplink, goToChain(routing))
}

// addBreakoutChecks passes a packet of a connection that breaks out only between its segment's LANs and its uplink, for an address outside the mesh.
func (b *rulesetBuilder) addBreakoutChecks() {
	if len(b.spec.Breakout.Segments) == 0 {
		return
	}
	if b.spec.Breakout.HasDenials {
		b.addRule(b.forward, matchFirstPacket, matchCandidate, discardPacket)
	}
	addCheck := func(base *nftables.Chain, key expr.MetaKey, lanDirection, uplinkDirection byte) {
		check, interfaces := b.addNamedChain(base.Name+"_breakout"), b.addNamedChain(base.Name+"_breakout_interfaces")
		b.addRule(base, matchAnyUplink, goToChain(check))
		for f := range iterateFamilies {
			b.addRule(check, f.matchVersion(), matchConnection(f.connectionDestination, b.internetSets[f]), goToChain(interfaces))
		}
		for _, id := range b.spec.Breakout.Segments {
			b.addInterfaceRules(interfaces, key, b.listSegmentLANs(id), matchDirection(lanDirection), matchConnectionSegment(id), acceptPacket)
		}
		for index, name := range b.spec.Breakout.Uplinks {
			if name != "" {
				b.addRule(interfaces, matchInterface(key, name), matchDirection(uplinkDirection), matchConnectionUplink(mesh.UplinkIndex(index)), acceptPacket)
			}
		}
		b.addRule(check, discardPacket)
		b.addRule(interfaces, discardPacket)
	}
	addCheck(b.forward, expr.MetaKeyIIFNAME, expr.CtDirOriginal, expr.CtDirReply)
	addCheck(b.egress, expr.MetaKeyOIFNAME, expr.CtDirReply, expr.CtDirOriginal)
	b.addMasquerade("breakout_nat", matchAnyUplink)

	// A carrier's router can address a LAN's host directly. Another table's port forwarding stays.
	const connectionStatusDNAT = 1 << 5
	unsolicited := b.addNamedChain("unsolicited")
	uplinks := slices.DeleteFunc(slices.Clone(b.spec.Breakout.Uplinks[:]), func(name string) bool { return name == "" })
	b.addInterfaceRules(b.forward, expr.MetaKeyIIFNAME, uplinks,
		matchConnectionBits(expr.CtKeySTATUS, connectionStatusSeen|connectionStatusDNAT, 0), jumpToChain(unsolicited))
	for f := range iterateFamilies {
		toPrivate := f.matchAddress(f.destinationOffset, b.addSet(f, "non_public", newMembers(policy.NonPublicPrefixes)))
		b.addRule(unsolicited, f.matchAddress(f.sourceOffset, b.internetSets[f]), toPrivate, discardPacket)
	}
}

// resetTCP answers a segment with a reset.
var resetTCP = append(matchMeta(expr.MetaKeyL4PROTO, unix.IPPROTO_TCP), &expr.Reject{Type: unix.NFT_REJECT_TCP_RST})
