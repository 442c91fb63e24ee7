package wire

import (
	"encoding/binary"
	"fmt"
)

// The messages of ProtocolQuery.
const (
	MessageQueryRequest = MessageType(ProtocolQuery) + iota
	MessageQueryReply
	// MessageQueryRefusal is a reply whose payload is the reason as text.
	MessageQueryRefusal
)

// QueryKind selects the handler of a query and the format of its payloads.
type QueryKind uint8

// QueryMessage is a request or its answer: type (1), kind (1), request ID (8), payload.
type QueryMessage struct {
	Type    MessageType
	Kind    QueryKind
	ID      uint64
	Payload []byte
}

// Encode returns the encoding of m in a new slice.
func (m QueryMessage) Encode() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(m.Type), byte(m.Kind)}, m.ID), m.Payload...)
}

// ParseQueryMessage decodes data. The payload aliases it.
func ParseQueryMessage(data []byte) (QueryMessage, error) {
	reader := NewReader(data)
	message := QueryMessage{Type: MessageType(reader.ReadUint8()), Kind: QueryKind(reader.ReadUint8()), ID: reader.ReadUint64()}
	if message.Type < MessageQueryRequest || message.Type > MessageQueryRefusal {
		return QueryMessage{}, fmt.Errorf("%w: unknown message type %#x", ErrMalformed, message.Type)
	}
	message.Payload = reader.ReadBytes(reader.Len())
	return message, reader.Err()
}
