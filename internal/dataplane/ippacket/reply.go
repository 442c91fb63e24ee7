package ippacket

import (
	"encoding/binary"
	"net"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"pathmesh.example/pathmesh/internal/config/policy"
)

const hopLimit = 64

// encodeReplyAddresses returns the source and the destination of a reply to the packet that h describes.
func (h *Header) encodeReplyAddresses() []byte {
	return slices.Concat(h.Tuple.Destination.Addr().AsSlice(), h.Tuple.Source.Addr().AsSlice())
}

// computeChecksum returns the checksum of payload, whose checksum field is 0, and of its pseudo-header.
func computeChecksum(addresses []byte, protocol policy.Protocol, payload []byte) uint16 {
	return ^sumWords(sumWords(uint16(len(payload))+uint16(protocol), addresses), payload)
}

// newPacket returns an IP packet of the family of addresses, which holds the source and the destination.
func newPacket(addresses []byte, protocol policy.Protocol, payload []byte) []byte {
	if len(addresses) == 2*net.IPv4len {
		header := append([]byte{0: ipv4.Version<<4 | ipv4.HeaderLen/4, 8: hopLimit, 9: byte(protocol), 11: 0}, addresses...)
		binary.BigEndian.PutUint16(header[2:], uint16(len(header)+len(payload)))
		binary.BigEndian.PutUint16(header[10:], ^sumWords(0, header))
		return append(header, payload...)
	}
	header := append([]byte{0: ipv6.Version << 4, 6: byte(protocol), 7: hopLimit}, addresses...)
	binary.BigEndian.PutUint16(header[4:], uint16(len(payload)))
	return append(header, payload...)
}
