package wire

import (
	"bytes"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// MaxSinglePacketMessageSize is a message size that fits in one packet on every path.
const MaxSinglePacketMessageSize = 1150

// EstimateTransferTime returns the time that a reliable message of size bytes takes on a slow link (1 Mbit/s), up to 30 s.
func EstimateTransferTime(size int) time.Duration {
	return min(time.Duration(size)*8*time.Microsecond, 30*time.Second)
}

// ConfigMessage is a message of ProtocolGossip or ProtocolReplica. These are rare, so
// they favor extensibility: the type byte is followed by a CBOR map with integer keys,
// and a receiver ignores keys that it does not know.
type ConfigMessage interface {
	messageType() MessageType
}

var configMessageFactories = map[MessageType]func() ConfigMessage{
	typeVersionQuery:     func() ConfigMessage { return new(VersionQuery) },
	typeVersionReport:    func() ConfigMessage { return new(VersionReport) },
	typeUpdateRequest:    func() ConfigMessage { return new(UpdateRequest) },
	typeUpdateNotice:     func() ConfigMessage { return new(UpdateNotice) },
	typeUpdate:           func() ConfigMessage { return new(Update) },
	typeRaftMessage:      func() ConfigMessage { return new(RaftMessage) },
	typeBootstrap:        func() ConfigMessage { return new(Bootstrap) },
	typeEviction:         func() ConfigMessage { return new(Eviction) },
	typeVersionSignature: func() ConfigMessage { return new(VersionSignature) },
	typeReplicaQuery:     func() ConfigMessage { return new(ReplicaQuery) },
	typeReplicaStatus:    func() ConfigMessage { return new(ReplicaStatus) },
	typeEditRequest:      func() ConfigMessage { return new(EditRequest) },
	typeLookupRequest:    func() ConfigMessage { return new(LookupRequest) },
	typeHistoryRequest:   func() ConfigMessage { return new(HistoryRequest) },
	typeReplicaReply:     func() ConfigMessage { return new(ReplicaReply) },
	typeForwardedEdit:    func() ConfigMessage { return new(ForwardedEdit) },
	typeForwardedReply:   func() ConfigMessage { return new(ForwardedReply) },
}

const typicalConfigMessageSize = 64

// EncodeConfigMessage returns the encoding of message in a new slice.
func EncodeConfigMessage(message ConfigMessage) []byte {
	// cbor.Marshal would leave a buffer of a snapshot's size in its pool, where heartbeats keep it in use for ever.
	buffer := bytes.NewBuffer(append(make([]byte, 0, typicalConfigMessageSize), byte(message.messageType())))
	if err := cbor.MarshalToBuffer(message, buffer); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err)) // every field type is encodable
	}
	return buffer.Bytes()
}

// ParseConfigMessage decodes a received message. The result does not alias data.
func ParseConfigMessage(data []byte) (_ ConfigMessage, err error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: empty message", ErrMalformed)
	}
	if MessageType(data[0]) == typeCompressedMessage {
		if data, err = decompressMessage(data); err != nil {
			return nil, err
		}
	}
	if err := checkItemCount(data[1:]); err != nil {
		return nil, err
	}
	return ParseStoredConfigMessage(data)
}

// ParseStoredConfigMessage decodes an uncompressed message that the local gateway wrote, with any number of items.
func ParseStoredConfigMessage(data []byte) (ConfigMessage, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: empty stored message", ErrMalformed)
	}
	newMessage, ok := configMessageFactories[MessageType(data[0])]
	if !ok {
		return nil, fmt.Errorf("%w: unknown message type %#x", ErrMalformed, data[0])
	}
	message := newMessage()
	if err := cbor.Unmarshal(data[1:], message); err != nil {
		return nil, fmt.Errorf("%w: message type %#x: %w", ErrMalformed, data[0], err)
	}
	return message, nil
}
