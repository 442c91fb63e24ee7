// Package ippackettest builds IP packets for tests. It leaves all checksums zero.
package ippackettest

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// NewTuple returns the tuple with two endpoints in text form.
func NewTuple(protocol policy.Protocol, source, destination string) policy.FiveTuple {
	return policy.FiveTuple{Protocol: protocol, Source: netip.MustParseAddrPort(source), Destination: netip.MustParseAddrPort(destination)}
}

// NewPacket returns an IPv4 or IPv6 packet with the addresses and the protocol of tuple, followed by payload.
func NewPacket(tuple policy.FiveTuple, dscp policy.DSCP, payload []byte) []byte {
	header := []byte{0x60 | byte(dscp>>2), byte(dscp << 6), 6: byte(tuple.Protocol), 64}
	binary.BigEndian.PutUint16(header[4:], uint16(len(payload)))
	if tuple.Source.Addr().Is4() {
		header = []byte{0x45, byte(dscp << 2), 8: 64, byte(tuple.Protocol), 11: 0}
		binary.BigEndian.PutUint16(header[2:], uint16(20+len(payload)))
	}
	return slices.Concat(header, tuple.Source.Addr().AsSlice(), tuple.Destination.Addr().AsSlice(), payload)
}

// NewSegment returns a TCP header with the ports of tuple, flags and options. It also serves as a UDP datagram.
func NewSegment(tuple policy.FiveTuple, flags byte, options ...byte) []byte {
	segment := []byte{12: byte((20+len(options))/4) << 4, flags, 19: 0}
	binary.BigEndian.PutUint16(segment, tuple.Source.Port())
	binary.BigEndian.PutUint16(segment[2:], tuple.Destination.Port())
	return append(segment, options...)
}

// MarkFragment sets the ID and the offset in bytes of an IPv4 packet, and its "more fragments" flag.
func MarkFragment(packet []byte, id, offset uint16) []byte {
	binary.BigEndian.PutUint16(packet[4:], id)
	binary.BigEndian.PutUint16(packet[6:], 0x2000|offset/8)
	return packet
}
