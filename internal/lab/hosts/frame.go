package hosts

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// A frame is its kind (1 byte), the payload length (4 bytes, big-endian) and the payload.
//
// The dialer's first frame is a hello: protocol version (8 bytes), host index (8) and run
// digest (32). The listener answers with a hello whose payload is empty, or is the reason
// for a refusal. After that, frames flow in both directions. Of two hosts, the one with the higher index dials.
const (
	protocolVersion = 3
	frameHeaderSize = 5
	helloSize       = 48
	maxRefusalSize  = 1 << 10
	// maxFrameSize holds the records of a hub with 30,000 peers.
	maxFrameSize = 1 << 30
)

func appendFrame(buffer []byte, kind Kind, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(kind)), uint32(len(payload)))
	return append(buffer, payload...)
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
