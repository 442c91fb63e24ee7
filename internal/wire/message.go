// Package wire encodes and decodes the packets and messages that gateways exchange.
//
// A packet is one UDP payload. An encrypted control packet carries one message,
// whose first byte is its MessageType. Integers are big-endian unless a layout says varint.
package wire

import "errors"

// ErrMalformed is wrapped by every parse error of this package.
var ErrMalformed = errors.New("malformed packet")

// MessageType is the first byte of a message. Its high four bits are its Protocol.
type MessageType uint8

// Protocol identifies the component that handles a message.
type Protocol uint8

// Each protocol owns the 16 message types that start at its value.
const (
	ProtocolTransport Protocol = 0x00
	ProtocolProbe     Protocol = 0x10
	ProtocolLinkState Protocol = 0x20
	ProtocolFlow      Protocol = 0x30
	ProtocolGossip    Protocol = 0x40
	ProtocolReplica   Protocol = 0x50
	ProtocolQuery     Protocol = 0x60
	ProtocolRate      Protocol = 0x70
	ProtocolRoute     Protocol = 0x80
	ProtocolPathGroup Protocol = 0x90
)

// Protocol returns the protocol that owns t.
func (t MessageType) Protocol() Protocol { return Protocol(t & 0xf0) }
