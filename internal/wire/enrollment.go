package wire

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/mesh"
)

// enrollmentHeader starts the packets between a hub and a machine that is no site yet. No site has ID 0, so an older release drops them.
var enrollmentHeader = PacketHeader{Type: PacketEnvelope, Urgency: mesh.Urgent}

// EnrollmentPacket is a packet of an enrollment session, in either direction.
//
//	enrollmentHeader (4), session ID (8), counter (4), body
type EnrollmentPacket struct {
	SessionID uint64 // chosen by the machine
	Counter   uint32 // 0 for a Noise handshake message, and otherwise the nonce of Body
	Body      []byte
}

// IsEnrollment reports whether h is that of an EnrollmentPacket.
func (h PacketHeader) IsEnrollment() bool { return h == enrollmentHeader }

// Encode returns the encoding of p in a new slice.
func (p EnrollmentPacket) Encode() []byte {
	data := binary.BigEndian.AppendUint64(appendPacketHeader(nil, enrollmentHeader), p.SessionID)
	return append(binary.BigEndian.AppendUint32(data, p.Counter), p.Body...)
}

// ParseEnrollmentPacket decodes data. The body aliases it.
func ParseEnrollmentPacket(data []byte) (packet EnrollmentPacket, ok bool) {
	if header, ok := ParsePacketHeader(data); !ok || !header.IsEnrollment() {
		return EnrollmentPacket{}, false
	}
	reader := NewReader(data[packetHeaderSize:])
	packet = EnrollmentPacket{SessionID: reader.ReadUint64(), Counter: reader.ReadUint32()}
	packet.Body = reader.ReadBytes(reader.Len())
	return packet, reader.Err() == nil
}
