package ippacket

import (
	"encoding/binary"

	"golang.org/x/net/ipv6"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// sumWords adds the big-endian 16-bit words of data to initial in one's complement arithmetic (RFC 1071).
func sumWords(initial uint16, data []byte) uint16 {
	sum := uint64(initial)
	for index, value := range data {
		sum += uint64(value) << (8 * (1 - index%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}

// RepairZeroChecksum replaces an IPv6 UDP checksum that computes to 0 by 0xffff (RFC 8200, section 8.1), which
// the TUN library omits. A tunnel's 0 for "no checksum" (RFC 6935) is kept unless it verifies. h must describe packet.
func (h *Header) RepairZeroChecksum(packet []byte) {
	const udpHeaderSize, checksumOffset, addressesOffset = 8, 6, 8
	if h.Tuple.Protocol != policy.ProtocolUDP || h.IsFragment || h.Tuple.Source.Addr().Is4() {
		return
	}
	datagram := packet[h.payloadOffset:]
	if len(datagram) < udpHeaderSize || binary.BigEndian.Uint16(datagram[checksumOffset:]) != 0 {
		return
	}
	pseudoHeaderSum := sumWords(uint16(len(datagram))+uint16(policy.ProtocolUDP), packet[addressesOffset:ipv6.HeaderLen])
	if sumWords(pseudoHeaderSum, datagram) == 0xffff {
		binary.BigEndian.PutUint16(datagram[checksumOffset:], 0xffff)
	}
}
