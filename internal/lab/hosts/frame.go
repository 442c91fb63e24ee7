package hosts

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

// A frame is its kind (1 byte), the payload length (4 bytes, big-endian) and the payload.
//
// The dialer's first frame is a hello: the four fields of that type (8 bytes each) and the run digest (32).
// The listener answers with a hello that holds its process ID (8), the dialer's restart count (8)
// and the reason for a refusal, if any. After that, frames flow in both directions.
//
// The payload of a kindForward frame is the destination's index (2 bytes), the due time (8), the inner kind (1) and the inner payload.
const (
	protocolVersion   = 5
	frameHeaderSize   = 5
	forwardHeaderSize = 11
	helloSize         = 64
	replyHeaderSize   = 16
	maxReplySize      = 1 << 10
	// maxFrameSize holds the records that a stalled hub sends at once.
	maxFrameSize = 1 << 30
)

func appendFrame(buffer []byte, kind Kind, payload []byte) []byte {
	return append(appendFrameHeader(buffer, kind, len(payload)), payload...)
}

func appendFrameHeader(buffer []byte, kind Kind, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(kind)), uint32(payloadSize))
}

// addressedFrame is a frame that its destination needs at the lab time dueTime.
type addressedFrame struct {
	destination int
	dueTime     time.Duration
	kind        Kind
	payload     []byte
}

// appendFor appends the frame that carries f to the host nextHop.
func (f addressedFrame) appendFor(buffer []byte, nextHop int) []byte {
	if nextHop == f.destination {
		return appendFrame(buffer, f.kind, f.payload)
	}
	buffer = appendFrameHeader(buffer, kindForward, forwardHeaderSize+len(f.payload))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(f.destination))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(f.dueTime))
	return append(append(buffer, byte(f.kind)), f.payload...)
}

func parseForwardFrame(payload []byte) (addressedFrame, error) {
	if len(payload) < forwardHeaderSize {
		return addressedFrame{}, fmt.Errorf("frame length %d, expected at least %d", len(payload), forwardHeaderSize)
	}
	return addressedFrame{
		destination: int(binary.BigEndian.Uint16(payload)), dueTime: time.Duration(binary.BigEndian.Uint64(payload[2:])),
		kind: Kind(payload[10]), payload: payload[forwardHeaderSize:],
	}, nil
}

// readFrame reads a frame of at most maxSize payload bytes. The payload reuses buffer.
func readFrame(reader io.Reader, buffer []byte, maxSize int) (Kind, []byte, error) {
	header := slices.Grow(buffer[:0], frameHeaderSize)[:frameHeaderSize]
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, nil, fmt.Errorf("connection ended: %w", err)
	}
	kind, size := Kind(header[0]), int(binary.BigEndian.Uint32(header[1:]))
	if size > maxSize {
		return 0, nil, fmt.Errorf("frame length %d, expected at most %d", size, maxSize)
	}
	payload := slices.Grow(header[:0], size)[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		return 0, nil, fmt.Errorf("connection ended inside a frame: %w", err)
	}
	return kind, payload, nil
}

func encodeIntegers(values ...int64) []byte {
	var payload []byte
	for _, value := range values {
		payload = binary.BigEndian.AppendUint64(payload, uint64(value))
	}
	return payload
}

func decodeIntegers(payload []byte, values ...*int64) error {
	if len(payload) < 8*len(values) {
		return fmt.Errorf("frame length %d, expected at least %d", len(payload), 8*len(values))
	}
	for index, value := range values {
		*value = int64(binary.BigEndian.Uint64(payload[8*index:]))
	}
	return nil
}
