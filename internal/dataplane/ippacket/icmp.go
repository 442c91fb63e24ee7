package ippacket

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	icmpHeaderSize = 8

	// The maximum lengths of an error packet (RFC 1812, section 4.3.2.3; RFC 4443, section 2.4).
	maxIPv4ErrorSize = 576
	maxIPv6ErrorSize = 1280
)

// unreachableCodes holds the code of a "destination unreachable" message in ICMP and in ICMPv6.
type unreachableCodes struct{ ipv4, ipv6 byte }

var (
	codesHostUnreachable = unreachableCodes{ipv4: 1, ipv6: 3}
	codesProhibited      = unreachableCodes{ipv4: 13, ipv6: 1}
)

func isICMPEcho(protocol policy.Protocol, messageType byte) bool {
	type4, type6 := ipv4.ICMPType(messageType), ipv6.ICMPType(messageType)
	return protocol == policy.ProtocolICMP && (type4 == ipv4.ICMPTypeEcho || type4 == ipv4.ICMPTypeEchoReply) ||
		protocol == policy.ProtocolICMPv6 && (type6 == ipv6.ICMPTypeEchoRequest || type6 == ipv6.ICMPTypeEchoReply)
}

func isICMPError(protocol policy.Protocol, messageType byte) bool {
	type4, type6 := ipv4.ICMPType(messageType), ipv6.ICMPType(messageType)
	if protocol == policy.ProtocolICMP {
		return type4 == ipv4.ICMPTypeDestinationUnreachable || type4 == ipv4.ICMPTypeTimeExceeded || type4 == ipv4.ICMPTypeParameterProblem
	}
	return protocol == policy.ProtocolICMPv6 && type6 < ipv6.ICMPTypeEchoRequest
}

// IsTimeExceeded reports whether packet, an ICMP error that h describes, answers a hop limit that ran out.
func (h *Header) IsTimeExceeded(packet []byte) bool {
	if h.Tuple.Protocol == policy.ProtocolICMP {
		return ipv4.ICMPType(packet[h.payloadOffset]) == ipv4.ICMPTypeTimeExceeded
	}
	return ipv6.ICMPType(packet[h.payloadOffset]) == ipv6.ICMPTypeTimeExceeded
}

// ParseQuotedTuple returns the tuple of the packet that an ICMP error reports on. h must describe packet.
func (h *Header) ParseQuotedTuple(packet []byte) (tuple policy.FiveTuple, ok bool) {
	var quoted Header
	ok = h.IsICMPError && quoted.parsePrefix(packet[h.payloadOffset+icmpHeaderSize:])
	return quoted.Tuple, ok && quoted.Tuple.Source.Addr() == h.Tuple.Destination.Addr()
}

// ReplaceErrorSource sets the source of packet, an ICMP error that h describes, to an address of the same family.
func (h *Header) ReplaceErrorSource(packet []byte, source netip.Addr) {
	field, checksum := packet[12:16], packet[10:]
	if source.Is6() {
		field, checksum = packet[8:24], packet[h.payloadOffset+2:] // ICMPv6 covers the addresses, and IPv6 has no checksum.
	}
	// RFC 1624, equation 3.
	removed := binary.BigEndian.AppendUint16(nil, ^sumWords(0, field))
	copy(field, source.AsSlice())
	binary.BigEndian.PutUint16(checksum, ^sumWords(sumWords(^binary.BigEndian.Uint16(checksum), removed), field))
	h.Tuple.Source = netip.AddrPortFrom(source, 0)
}

// NewUnreachableError returns an ICMP error that tells the source of packet that its destination is unreachable.
// It returns nil for a packet that must not cause an error. The error comes from the unreachable
// address, which passes reverse path filters and needs no address of the forwarder's own.
func NewUnreachableError(packet []byte) []byte { return newError(packet, codesHostUnreachable) }

// NewProhibitedError is NewUnreachableError with the code for "administratively prohibited".
func NewProhibitedError(packet []byte) []byte { return newError(packet, codesProhibited) }

func newError(packet []byte, codes unreachableCodes) []byte {
	var header Header
	if !header.Parse(packet) || header.IsICMPError || header.IsLaterFragment {
		return nil
	}
	addresses := header.encodeReplyAddresses()
	if header.Tuple.Source.Addr().Is4() {
		message := newICMPMessage(byte(ipv4.ICMPTypeDestinationUnreachable), codes.ipv4, packet, maxIPv4ErrorSize-ipv4.HeaderLen)
		binary.BigEndian.PutUint16(message[2:], ^sumWords(0, message))
		return newPacket(addresses, policy.ProtocolICMP, message)
	}
	message := newICMPMessage(byte(ipv6.ICMPTypeDestinationUnreachable), codes.ipv6, packet, maxIPv6ErrorSize-ipv6.HeaderLen)
	binary.BigEndian.PutUint16(message[2:], computeChecksum(addresses, policy.ProtocolICMPv6, message))
	return newPacket(addresses, policy.ProtocolICMPv6, message)
}

func newICMPMessage(messageType, code byte, quoted []byte, maxSize int) []byte {
	return append([]byte{messageType, code, icmpHeaderSize - 1: 0}, quoted[:min(len(quoted), maxSize-icmpHeaderSize)]...)
}
