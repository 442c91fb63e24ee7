package wire

import "encoding/binary"

// Only a peer of feature level 5 or more is sent these messages. They travel on the path that they test.
const (
	// MessageCapacityRequest carries a CapacityMessage that asks for padding and for a reply.
	MessageCapacityRequest = MessageStandbyNotice + 1 + iota
	// MessageCapacityReply carries a CapacityMessage that reports the packets that have arrived.
	MessageCapacityReply
	// MessageCapacityRefusal carries a CapacityMessage that answers a request for which its sender has no padding to spare.
	MessageCapacityRefusal
)

// CapacityMessage is one step of a capacity test. Its layout, with sizes in bytes:
//
//	type 1, packet count 4
type CapacityMessage struct {
	Type MessageType
	// PacketCount is the number of padding packets that a request asks for, and mesh.DataCounters.Received in a reply.
	PacketCount uint32
}

// Append appends the encoding of m to buffer.
func (m CapacityMessage) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(m.Type)), m.PacketCount)
}

// ParseCapacityMessage decodes a message of any of these types.
func ParseCapacityMessage(message []byte) (CapacityMessage, error) {
	reader := NewReader(message)
	parsed := CapacityMessage{Type: MessageType(reader.ReadUint8()), PacketCount: reader.ReadUint32()}
	return parsed, reader.Err()
}
