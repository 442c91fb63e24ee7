// Package ippacket reads and rewrites the IPv4, IPv6, TCP and ICMP headers that a forwarder needs. Parsing allocates nothing.
package ippacket

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// The IPv6 extension headers that precede the upper-layer header (RFC 8200, section 4).
const (
	headerHopByHop    policy.Protocol = 0
	headerRouting     policy.Protocol = 43
	headerFragment    policy.Protocol = 44
	headerDestination policy.Protocol = 60

	extensionUnit     = 8
	maxExtensionCount = 8
)

// portsSize is the size of the source and destination ports, with which a TCP, UDP or SCTP header starts.
const portsSize = 4

// TCPFlags is the flags byte of a TCP header.
type TCPFlags uint8

// The lower flags.
const (
	FlagFIN TCPFlags = 1 << iota
	FlagSYN
	FlagRST
	FlagPSH
	FlagACK
)

// Header summarizes a packet.
type Header struct {
	// Tuple has ports if the protocol has them and the packet contains them.
	// Both ports of an ICMP echo request or reply are its identifier.
	Tuple    policy.FiveTuple
	DSCP     policy.DSCP
	TCPFlags TCPFlags
	// IsOpening marks a packet that is never a reply: a TCP SYN without ACK, or an ICMP echo request.
	IsOpening   bool
	TCPSequence uint32
	// TCPNextSequence follows the segment's data, and its SYN or FIN.
	TCPNextSequence, TCPAcknowledgment uint32

	IsFragment      bool
	IsLaterFragment bool // a fragment without the upper-layer header
	IsICMPError     bool
	FragmentID      uint32

	payloadOffset int // of the upper-layer header
	totalLength   int // as the IP header states it
}

// Parse fills h from packet, and reports whether packet is one complete IPv4 or IPv6 packet.
func (h *Header) Parse(packet []byte) bool {
	return h.parsePrefix(packet) && h.totalLength == len(packet) && !h.isFirstFragmentWithoutPorts()
}

// isFirstFragmentWithoutPorts reports a packet that would bypass every match on ports, or hide its SYN, and that RFC 7112 forbids.
func (h *Header) isFirstFragmentWithoutPorts() bool {
	size, protocol := h.totalLength-h.payloadOffset, h.Tuple.Protocol
	return h.IsFragment && !h.IsLaterFragment &&
		(protocol.HasPorts() && size < portsSize || protocol == policy.ProtocolTCP && size < tcpHeaderSize)
}

// parsePrefix is Parse for a packet that may be truncated after its IP headers.
func (h *Header) parsePrefix(packet []byte) bool {
	*h = Header{}
	var source, destination netip.Addr
	switch {
	case len(packet) >= ipv4.HeaderLen && packet[0]>>4 == ipv4.Version && h.parseIPv4(packet):
		source, destination = netip.AddrFrom4([4]byte(packet[12:])), netip.AddrFrom4([4]byte(packet[16:]))
	case len(packet) >= ipv6.HeaderLen && packet[0]>>4 == ipv6.Version && h.parseIPv6(packet):
		source, destination = netip.AddrFrom16([16]byte(packet[8:])), netip.AddrFrom16([16]byte(packet[24:]))
	default:
		return false
	}
	var sourcePort, destinationPort uint16
	if !h.IsLaterFragment {
		sourcePort, destinationPort = h.parseUpperLayer(packet[h.payloadOffset:])
	}
	h.Tuple.Source, h.Tuple.Destination = netip.AddrPortFrom(source, sourcePort), netip.AddrPortFrom(destination, destinationPort)
	// An IPv4-mapped address in an IPv6 header would match IPv4 prefixes and flows.
	return !source.Is4In6() && !destination.Is4In6()
}

func (h *Header) parseIPv4(packet []byte) bool {
	const moreFragmentsFlag, offsetMask = 0x2000, 0x1fff
	fragmentField := binary.BigEndian.Uint16(packet[6:])
	h.payloadOffset, h.totalLength = int(packet[0]&0x0f)*4, int(binary.BigEndian.Uint16(packet[2:]))
	h.DSCP, h.Tuple.Protocol = policy.DSCP(packet[1]>>2), policy.Protocol(packet[9])
	h.IsFragment, h.IsLaterFragment = fragmentField&(moreFragmentsFlag|offsetMask) != 0, fragmentField&offsetMask != 0
	h.FragmentID = uint32(binary.BigEndian.Uint16(packet[4:]))
	return h.payloadOffset >= ipv4.HeaderLen && h.payloadOffset <= len(packet)
}

func (h *Header) parseIPv6(packet []byte) bool {
	h.payloadOffset, h.totalLength = ipv6.HeaderLen, ipv6.HeaderLen+int(binary.BigEndian.Uint16(packet[4:]))
	h.DSCP, h.Tuple.Protocol = policy.DSCP(binary.BigEndian.Uint16(packet)>>6)&policy.MaxDSCP, policy.Protocol(packet[6])
	for range maxExtensionCount + 1 {
		next, extension := h.Tuple.Protocol, packet[h.payloadOffset:]
		if h.IsLaterFragment || (next != headerHopByHop && next != headerRouting && next != headerFragment && next != headerDestination) {
			return true
		}
		if len(extension) < extensionUnit {
			return false
		}
		length := (int(extension[1]) + 1) * extensionUnit
		if next == headerFragment {
			length = extensionUnit
			h.IsFragment, h.IsLaterFragment = true, binary.BigEndian.Uint16(extension[2:])>>3 != 0
			h.FragmentID = binary.BigEndian.Uint32(extension[4:])
		}
		if length > len(extension) {
			return false
		}
		h.Tuple.Protocol, h.payloadOffset = policy.Protocol(extension[0]), h.payloadOffset+length
	}
	return false
}

func (h *Header) parseUpperLayer(payload []byte) (sourcePort, destinationPort uint16) {
	switch protocol := h.Tuple.Protocol; {
	case protocol.HasPorts() && len(payload) >= portsSize:
		if protocol == policy.ProtocolTCP && len(payload) >= tcpHeaderSize {
			h.TCPFlags, h.TCPSequence = TCPFlags(payload[13]), binary.BigEndian.Uint32(payload[4:])
			h.IsOpening = h.TCPFlags&(FlagSYN|FlagACK) == FlagSYN
			h.TCPAcknowledgment = binary.BigEndian.Uint32(payload[8:])
			h.TCPNextSequence = h.TCPSequence + uint32(len(payload)-4*int(payload[12]>>4)+bits.OnesCount8(uint8(h.TCPFlags&(FlagSYN|FlagFIN))))
		}
		return binary.BigEndian.Uint16(payload), binary.BigEndian.Uint16(payload[2:])
	case len(payload) < icmpHeaderSize:
		return 0, 0
	case isICMPEcho(protocol, payload[0]):
		h.IsOpening = payload[0] == byte(ipv4.ICMPTypeEcho) || payload[0] == byte(ipv6.ICMPTypeEchoRequest)
		identifier := binary.BigEndian.Uint16(payload[4:])
		return identifier, identifier
	default:
		h.IsICMPError = isICMPError(protocol, payload[0])
	}
	return 0, 0
}
