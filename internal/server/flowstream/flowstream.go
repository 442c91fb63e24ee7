// Package flowstream carries the messages of StreamFlows directly on a connection that an HTTP/1.1
// request has upgraded. HTTP/2 passes each message through three more goroutines at each end (journal/flow-api.md).
//
// A frame is a kind (1 byte), a big-endian payload length (4) and the payload:
//
//	kind 0: a StreamFlowsRequest or StreamFlowsResponse in protobuf encoding
//	kind 1: the status code (1) and the text of the error that ends the stream
package flowstream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Protocol is the value of the Upgrade header.
const Protocol = "pathmesh-flow-stream/1"

const (
	kindMessage = 0
	kindError   = 1
	headerSize  = 5

	// maxRetainedBufferSize bounds the buffer that a Reader or Writer keeps between frames.
	maxRetainedBufferSize = 256 << 10
)

// Reader reads frames. It is not safe for concurrent use.
type Reader struct {
	source  *bufio.Reader
	maxSize uint32
	buffer  []byte
}

// NewReader returns a Reader that refuses a payload of more than maxSize bytes.
func NewReader(source *bufio.Reader, maxSize uint32) *Reader {
	return &Reader{source: source, maxSize: maxSize}
}

// ReadMessage returns an encoded message, which is valid until the next call. An error frame
// or an invalid frame gives a *connect.Error. It must not be called again after an error.
func (r *Reader) ReadMessage() ([]byte, error) {
	header, err := r.readBytes(headerSize)
	if err != nil {
		return nil, err
	}
	kind, size := header[0], binary.BigEndian.Uint32(header[1:])
	if size > r.maxSize {
		return nil, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("message size %d exceeds the maximum of %d bytes", size, r.maxSize))
	}
	payload, err := r.readBytes(int(size))
	switch {
	case err != nil:
		return nil, err
	case kind == kindMessage:
		return payload, nil
	case kind == kindError && size > 0:
		return nil, connect.NewWireError(connect.Code(payload[0]), errors.New(string(payload[1:])))
	}
	return nil, connect.NewError(connect.CodeInvalidArgument,
		fmt.Errorf("frame of kind %d and %d bytes, expected a message or an error", kind, size))
}

func (r *Reader) readBytes(size int) ([]byte, error) {
	if size > r.source.Size() {
		data := slices.Grow(r.buffer[:0], size)[:size]
		if cap(data) <= maxRetainedBufferSize {
			r.buffer = data
		}
		_, err := io.ReadFull(r.source, data)
		return data, err
	}
	data, err := r.source.Peek(size)
	if err == nil {
		_, err = r.source.Discard(size)
	}
	return data, err
}

// Writer writes each frame with one call of its destination. It is not safe for concurrent use.
type Writer struct {
	destination io.Writer
	buffer      []byte
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer {
	return &Writer{destination: destination, buffer: make([]byte, headerSize)}
}

// WriteMessage writes a message frame.
func (w *Writer) WriteMessage(message proto.Message) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(w.buffer[:headerSize], message)
	if err != nil {
		return connect.NewError(connect.CodeInternal, fmt.Errorf("marshal message: %w", err))
	}
	return w.writeFrame(kindMessage, frame)
}

// WriteError writes the last frame of a stream.
func (w *Writer) WriteError(code connect.Code, text string) error {
	return w.writeFrame(kindError, append(append(w.buffer[:headerSize], byte(code)), text...))
}

// writeFrame fills in the first headerSize bytes of frame, and may retain it as the next frame's buffer.
func (w *Writer) writeFrame(kind byte, frame []byte) error {
	if cap(frame) <= maxRetainedBufferSize {
		w.buffer = frame
	}
	frame[0] = kind
	binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-headerSize))
	_, err := w.destination.Write(frame)
	return err
}
