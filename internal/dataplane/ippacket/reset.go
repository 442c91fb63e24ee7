package ippacket

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// NewTCPReset returns the RST with which the destination of packet would answer if it did not know the connection
// (RFC 9293, section 3.10.7.1). It returns nil unless packet is a TCP segment with ACK and without RST.
func NewTCPReset(packet []byte) []byte {
	const dataOffsetShift, checksumOffset = 4, 16
	var header Header
	if !header.Parse(packet) || header.TCPFlags&(FlagACK|FlagRST) != FlagACK {
		return nil
	}
	segment := make([]byte, tcpHeaderSize)
	binary.BigEndian.PutUint16(segment, header.Tuple.Destination.Port())
	binary.BigEndian.PutUint16(segment[2:], header.Tuple.Source.Port())
	binary.BigEndian.PutUint32(segment[4:], header.TCPAcknowledgment)
	segment[12], segment[13] = tcpHeaderSize/4<<dataOffsetShift, byte(FlagRST)
	addresses := header.encodeReplyAddresses()
	binary.BigEndian.PutUint16(segment[checksumOffset:], computeChecksum(addresses, policy.ProtocolTCP, segment))
	return newPacket(addresses, policy.ProtocolTCP, segment)
}
