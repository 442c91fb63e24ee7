package kernelfilter

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A packet that arrives on an interface of a segment leaves only by another of that segment, and no other packet does.
// The interfaces decide that, because another program can change a mark. The host itself belongs to the default segment,
// and serves the others only as their router. The one way between segments is in shared_service.go.

const (
	// SegmentMarkMask holds the bits of a packet mark that have the ID of its segment.
	SegmentMarkMask  uint32 = 0xfff << segmentMarkShift
	segmentMarkShift        = 20
)

// GetSegmentMark returns the bits within SegmentMarkMask of the packets of a segment. The kernel copies them to its ICMP replies.
func GetSegmentMark(id mesh.SegmentID) uint32 { return uint32(id) << segmentMarkShift }

// SegmentSpec describes the segments other than the default one. The zero value has none.
type SegmentSpec struct {
	Segments []Segment
	// ClosedInterfaces belong to an unknown segment, and pass no packet.
	ClosedInterfaces []string
	// Exports lists the site's shared services by their own segment, which may be the default one.
	Exports []Export
	// SharedServiceRules decide, by their first match, which connections from a LAN reach those services.
	SharedServiceRules []*policy.Policy
	// Breakout also concerns the default segment.
	Breakout BreakoutSpec
}

// Segment is an element of SegmentSpec.Segments.
type Segment struct {
	ID   mesh.SegmentID
	Name string
	LANs []string
	// Addresses are the host's own on LANs, each as a prefix. No interface outside the segment has one of ExclusiveAddresses.
	Addresses, ExclusiveAddresses []netip.Prefix
	// Imported tells by longest match whether an address is that of a shared service of the site, in another segment.
	Imported map[netip.Prefix]bool
}

func (s *Segment) listInterfaces() []string {
	return append(slices.Clone(s.LANs), mesh.GetSegmentDeviceName(s.ID))
}

const (
	dhcpServerPort   = 67
	ntpPort          = 123
	dhcpv6ServerPort = 547
	bfdPort          = 3784

	protocolOSPF, protocolVRRP = 89, 112
	icmpRedirectType           = 5
)

// routerICMPv6Types are those of MLD and neighbor discovery, without the advertisements and redirects that would change the host's routes.
var routerICMPv6Types = []byte{130, 131, 132, 133, 135, 136, 143}

var returnFromChain = clause{&expr.Verdict{Kind: expr.VerdictReturn}}

// LinkScopePrefixes are within a default route, but the kernel sends their packets by the interface that a socket names.
var LinkScopePrefixes = []netip.Prefix{
	netip.MustParsePrefix("fe80::/10"), netip.MustParsePrefix("ff00::/8"),
	netip.MustParsePrefix("224.0.0.0/4"), netip.MustParsePrefix("255.255.255.255/32"),
}

// matchSegmentDevice compares only the start of the name, so it also matches the device of a segment that Spec lacks.
func matchSegmentDevice(key expr.MetaKey) clause {
	return matchMeta(key, []byte(mesh.SegmentDevicePrefix)...)
}

func encodeNative(value uint32) []byte { return binary.NativeEndian.AppendUint32(nil, value) }

func maskMark(keptBits, addedBits uint32) clause {
	return clause{&expr.Meta{Key: expr.MetaKeyMARK, Register: register}, maskRegister(keptBits, addedBits)}
}

func matchSegmentMark(id mesh.SegmentID) clause {
	return append(maskMark(SegmentMarkMask, 0), &expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: encodeNative(GetSegmentMark(id))})
}

func setSegmentMark(id mesh.SegmentID) clause {
	return append(maskMark(^SegmentMarkMask, GetSegmentMark(id)), &expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: register})
}

// addSegmentRules must precede the rules of the default segment, which would judge the packets of the others by their addresses.
func (b *rulesetBuilder) addSegmentRules() {
	if len(b.spec.Segments) > 0 || len(b.spec.ClosedInterfaces) > 0 || len(b.spec.Breakout.Segments) > 0 || len(b.spec.Exports) > 0 {
		b.addInternetSets()
		b.addSegmentEntryRules()
		b.addBreakoutChecks()
		b.addCrossingRules()
		b.addRule(b.forward, b.addDispatch("into", expr.MetaKeyOIFNAME, func(segment *Segment, chain *nftables.Chain) {
			b.addInterfaceRules(chain, expr.MetaKeyIIFNAME, segment.listInterfaces(), acceptPacket)
			b.addRule(chain, discardPacket)
		}))
		b.addRule(b.forward, b.addInterfaceVerdicts("from_segments", expr.MetaKeyIIFNAME, discardPacket))
		b.addRule(b.egress, b.addInterfaceVerdicts("to_segments", expr.MetaKeyOIFNAME, acceptPacket))
		b.addSegmentInputRules()
		b.addSegmentOutputRules()
	}
	// A device may outlast its segment in Spec, or precede it after a failed installation.
	b.addRule(b.forward, matchSegmentDevice(expr.MetaKeyIIFNAME), discardPacket)
	b.addRule(b.forward, matchSegmentDevice(expr.MetaKeyOIFNAME), discardPacket)
}

// addSegmentEntryRules keeps the segments out of each other's tracked connections and reassembly queues, and marks their packets.
func (b *rulesetBuilder) addSegmentEntryRules() {
	tracking := b.addChain("segment_tracking", nftables.ChainHookPrerouting, priorityFirst+1)
	b.addForgedReplyRules(tracking)
	b.addRule(tracking, b.addDispatch("track", expr.MetaKeyIIFNAME, func(segment *Segment, chain *nftables.Chain) {
		b.addSharedServiceTracking(segment, chain)
		b.addBreakoutTracking(segment, chain)
		b.addRule(chain, skipTracking)
	}))
	// The mark is set last, so that it survives another table that overwrites the whole mark.
	marking := b.addChain("segment_marking", nftables.ChainHookPrerouting, priorityLast-1)
	b.addReplyMarking(marking)
	b.addBreakoutRouting(marking)
	b.addRule(marking, b.addDispatch("mark", expr.MetaKeyIIFNAME, func(segment *Segment, chain *nftables.Chain) {
		b.addRule(chain, setSegmentMark(segment.ID))
	}))
}

// addSegmentInputRules lets a segment reach the host only for what a router does. A reply of a process has no mark,
// so only an address that the segment alone has, or a socket that is bound to the interface, leads it back.
func (b *rulesetBuilder) addSegmentInputRules() {
	input := b.addChain("segment_input", nftables.ChainHookInput, priorityFirst)
	linkProtocols, services := b.addNamedChain("link_protocols"), b.addNamedChain("router_services")
	for f := range iterateFamilies {
		b.addRule(linkProtocols, f.matchICMPType(f.echoRequestType), acceptPacket)
		b.addRule(linkProtocols, f.matchICMPType(f.echoReplyType), acceptPacket)
		for _, messageType := range f.icmpErrorTypes {
			if messageType != icmpRedirectType {
				b.addRule(services, f.matchICMPType(messageType), acceptPacket)
			}
		}
	}
	b.addRule(linkProtocols, matchSegmentDevice(expr.MetaKeyIIFNAME), returnFromChain) // Another site is not on the link.
	for _, messageType := range routerICMPv6Types {
		b.addRule(linkProtocols, families[1].matchICMPType(messageType), acceptPacket)
	}
	for _, match := range listLinkProtocols(destinationPortOffset) {
		b.addRule(linkProtocols, match, acceptPacket)
	}
	for _, match := range []clause{
		matchPort(unix.IPPROTO_UDP, destinationPortOffset, dnsPort), matchPort(unix.IPPROTO_TCP, destinationPortOffset, dnsPort),
		matchPort(unix.IPPROTO_UDP, destinationPortOffset, ntpPort), matchPort(unix.IPPROTO_UDP, destinationPortOffset, bfdPort),
		matchPort(unix.IPPROTO_TCP, destinationPortOffset, bgpPort),
		slices.Concat(matchPort(unix.IPPROTO_TCP, sourcePortOffset, bgpPort), matchTCPContinuation),
	} {
		b.addRule(services, match, acceptPacket)
	}
	var exclusive []netip.Prefix
	b.addRule(input, b.addDispatch("input", expr.MetaKeyIIFNAME, func(segment *Segment, chain *nftables.Chain) {
		exclusive = append(exclusive, segment.ExclusiveAddresses...)
		for f := range iterateFamilies {
			for _, prefix := range slices.Concat(segment.Addresses, LinkScopePrefixes) {
				b.addRule(chain, f.matchPrefix(f.destinationOffset, prefix), jumpToChain(linkProtocols))
			}
			for _, prefix := range segment.ExclusiveAddresses {
				b.addRule(chain, f.matchPrefix(f.destinationOffset, prefix), jumpToChain(services))
			}
		}
		b.addRule(chain, discardPacket)
	}))
	b.addRule(input, matchInterface(expr.MetaKeyIIFNAME, "lo"), acceptPacket)
	for f := range iterateFamilies {
		b.addRule(input, f.matchAddress(f.destinationOffset, b.addSet(f, "segment_addresses", newMembers(exclusive))), discardPacket)
	}
}

// listLinkProtocols matches what a router exchanges on one link. portOffset is that of a DHCP server's port.
func listLinkProtocols(portOffset uint32) []clause {
	return []clause{
		matchPort(unix.IPPROTO_UDP, portOffset, dhcpServerPort), matchPort(unix.IPPROTO_UDP, portOffset, dhcpv6ServerPort),
		matchMeta(expr.MetaKeyL4PROTO, unix.IPPROTO_IGMP), matchMeta(expr.MetaKeyL4PROTO, protocolOSPF), matchMeta(expr.MetaKeyL4PROTO, protocolVRRP),
	}
}

// addSegmentOutputRules keeps the host's ICMP replies, which repeat another packet's content, in the segment of that packet.
func (b *rulesetBuilder) addSegmentOutputRules() {
	output, unmarked := b.addChain("segment_output", nftables.ChainHookOutput, priorityLast), b.addNamedChain("unmarked_output")
	misrouted := b.addNamedChain("misrouted_output")
	b.addRule(output, b.matchBreakout(), acceptPacket) // addBreakoutChecks judges it after its second routing.
	for f := range iterateFamilies {
		for _, messageType := range append(slices.Clone(f.icmpErrorTypes), f.echoReplyType) {
			b.addRule(unmarked, f.matchICMPType(messageType), discardPacket)
		}
		b.addRule(unmarked, matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol), acceptPacket)
		// An error about the reply of a shared service has the client's mark, and goes to the service.
		b.addRule(output, matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol), b.matchSharedConnection(), matchDirection(expr.CtDirOriginal),
			goToChain(&nftables.Chain{Name: serviceSideChainName}))
	}
	for _, match := range listLinkProtocols(sourcePortOffset) {
		b.addRule(unmarked, match, acceptPacket)
	}
	b.addRule(output, b.addDispatch("output", expr.MetaKeyOIFNAME, func(segment *Segment, chain *nftables.Chain) {
		b.addRule(misrouted, matchSegmentMark(segment.ID), discardPacket)
		b.addRule(chain, matchSegmentMark(segment.ID), acceptPacket)
		b.addRule(chain, jumpToChain(unmarked))
		for f := range iterateFamilies {
			for _, prefix := range segment.ExclusiveAddresses {
				b.addRule(chain, f.matchPrefix(f.sourceOffset, prefix), acceptPacket)
			}
		}
		b.addRule(chain, discardPacket)
	}))
	for f := range iterateFamilies {
		b.addRule(output, matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol), goToChain(misrouted))
	}
}

func iterateFamilies(yield func(*family) bool) {
	for index := range families {
		if !yield(&families[index]) {
			return
		}
	}
}

// matchPrefix returns nil if prefix is of another family.
func (f *family) matchPrefix(offset int, prefix netip.Prefix) clause {
	if !f.includesPrefix(prefix) {
		return nil
	}
	return append(f.matchVersion(), f.loadAddress(offset), matchRange(prefix.Addr().AsSlice(), config.GetLastAddress(prefix).AsSlice()))
}

// matchRange compares the register with big-endian bounds, which it includes.
func matchRange(first, last []byte) expr.Any {
	return &expr.Range{Op: expr.CmpOpEq, Register: register, FromData: first, ToData: last}
}
