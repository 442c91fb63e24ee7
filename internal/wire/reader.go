package wire

import (
	"encoding/binary"
	"fmt"
)

// Reader decodes fields from a byte slice without allocating. After the first
// read past the end, every read returns zero and Err returns the cause.
type Reader struct {
	data   []byte
	offset int
	failed bool
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes. It is 0 after a failed read.
func (r *Reader) Len() int {
	if r.failed {
		return 0
	}
	return len(r.data) - r.offset
}

// Err returns an error that wraps ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if !r.failed {
		return nil
	}
	return fmt.Errorf("%w: invalid or truncated field at offset %d of %d bytes", ErrMalformed, r.offset, len(r.data))
}

// ReadBytes returns the next length bytes, which alias the input, or nil if fewer remain.
func (r *Reader) ReadBytes(length int) []byte {
	if length < 0 || length > r.Len() {
		r.failed = true
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset]
}

// ReadUint8 returns the next byte.
func (r *Reader) ReadUint8() uint8 { return uint8(r.readUint(1)) }

// ReadUint16 returns the next big-endian 16-bit integer.
func (r *Reader) ReadUint16() uint16 { return uint16(r.readUint(2)) }

// ReadUint32 returns the next big-endian 32-bit integer.
func (r *Reader) ReadUint32() uint32 { return uint32(r.readUint(4)) }

// ReadUint64 returns the next big-endian 64-bit integer.
func (r *Reader) ReadUint64() uint64 { return r.readUint(8) }

// ReadUvarint returns the next unsigned varint.
func (r *Reader) ReadUvarint() uint64 {
	value, length := binary.Uvarint(r.data[r.offset : r.offset+r.Len()])
	if length <= 0 {
		r.failed = true
		return 0
	}
	r.offset += length
	return value
}

func (r *Reader) readUint(length int) uint64 {
	var value uint64
	for _, octet := range r.ReadBytes(length) {
		value = value<<8 | uint64(octet)
	}
	return value
}
