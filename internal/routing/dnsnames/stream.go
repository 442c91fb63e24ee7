package dnsnames

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// lengthSize bytes precede each message in a TCP stream.
	lengthSize = 2
	// maxStreamCount bounds the open streams. Beyond it, a random one is forgotten.
	maxStreamCount = 4096
)

// Streams finds the messages in the resolvers' TCP streams. Any other offset is within a record, whose data its zone's
// owner chooses, and which could pass for an answer. The zero value is empty. It is not safe for concurrent use.
type Streams struct {
	byKey map[mesh.ConnectionKey]streamPosition
}

// streamPosition holds sequence numbers. They are equal unless a length has arrived without its message.
type streamPosition struct{ nextMessage, nextLength uint32 }

// Open starts a stream whose first byte has the number sequence.
func (s *Streams) Open(key mesh.ConnectionKey, sequence uint32) {
	if s.byKey == nil {
		s.byKey = make(map[mesh.ConnectionKey]streamPosition)
	}
	for other := range s.byKey {
		if len(s.byKey) < maxStreamCount {
			break
		}
		delete(s.byKey, other)
	}
	s.byKey[key] = streamPosition{sequence, sequence}
}

// Close forgets a stream.
func (s *Streams) Close(key mesh.ConnectionKey) { delete(s.byKey, key) }

// ListMessages returns the messages that begin in the segment with the number sequence, as far as it has them.
func (s *Streams) ListMessages(key mesh.ConnectionKey, sequence uint32, data []byte) (messages [][]byte) {
	position, isOpen := s.byKey[key]
	if !isOpen {
		return nil
	}
	for size := uint64(len(data)); ; {
		if offset := uint64(position.nextMessage - sequence); position.nextMessage != position.nextLength && offset < size {
			messages = append(messages, data[offset:min(offset+uint64(position.nextLength-position.nextMessage), size)])
			position.nextMessage = position.nextLength
		}
		offset := uint64(position.nextLength - sequence)
		if offset+lengthSize > size {
			s.byKey[key] = position
			return messages
		}
		position.nextMessage = position.nextLength + lengthSize
		position.nextLength = position.nextMessage + uint32(binary.BigEndian.Uint16(data[offset:]))
	}
}
