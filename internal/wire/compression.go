package wire

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
)

// A compressed message is typeCompressedMessage, the DEFLATE stream of a message of ProtocolReplica, and padding.
// It lets a large edit reach the leader, and then its followers, in one window of fragments each.
const (
	minCompressedMessageSize = 32 << 10
	// maxCompressedMessageSize exceeds the largest edit. Both sizes are those before the compression.
	maxCompressedMessageSize = 2 << 20
	// maxCompressionRatio bounds the work that one received byte causes.
	maxCompressionRatio = 32
)

// IsCompressible reports whether message, an encoded ConfigMessage, has a protocol and a size that CompressMessage takes.
func IsCompressible(message []byte) bool {
	return len(message) >= minCompressedMessageSize && len(message) <= maxCompressedMessageSize &&
		MessageType(message[0]).Protocol() == ProtocolReplica
}

// CompressMessage returns a message that ParseConfigMessage decodes like message.
func CompressMessage(message []byte) []byte {
	buffer := bytes.NewBuffer([]byte{byte(typeCompressedMessage)})
	writer, _ := flate.NewWriter(buffer, flate.BestSpeed) // fails only for an invalid level
	_, _ = writer.Write(message)                          // the output is memory
	_ = writer.Close()
	return append(buffer.Bytes(), make([]byte, max(len(message)/maxCompressionRatio+1-buffer.Len(), 0))...)
}

func decompressMessage(data []byte) ([]byte, error) {
	maxSize := min(len(data)*maxCompressionRatio, maxCompressedMessageSize)
	message, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), int64(maxSize)+1))
	if err != nil {
		return nil, fmt.Errorf("%w: compressed message: %w", ErrMalformed, err)
	}
	if len(message) > maxSize || !IsCompressible(message) {
		return nil, fmt.Errorf("%w: compressed message of %d bytes, expected a replica's message of %d to %d bytes",
			ErrMalformed, len(message), minCompressedMessageSize, maxSize)
	}
	return message, nil
}
