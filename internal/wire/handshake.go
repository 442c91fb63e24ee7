package wire

import "encoding/binary"

// HandshakeID identifies an initiation. The initiator's sequence number replaces the timestamp
// by which other protocols detect a replayed initiation.
type HandshakeID struct {
	BootNonce uint64 // random; identifies one run of the initiator's process
	Sequence  uint64 // increases with each initiation of that run
}

// Handshake is the body of an initiation, and of the response, which repeats the initiation's ID.
//
//	boot nonce (8), sequence number (varint), Noise message
type Handshake struct {
	ID           HandshakeID
	NoiseMessage []byte
}

// AppendHandshakeID appends the part of a Handshake that precedes the Noise message to body.
func AppendHandshakeID(body []byte, id HandshakeID) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(body, id.BootNonce), id.Sequence)
}

// ParseHandshake decodes body. The result aliases it.
func ParseHandshake(body []byte) (Handshake, error) {
	reader := NewReader(body)
	handshake := Handshake{ID: HandshakeID{BootNonce: reader.ReadUint64(), Sequence: reader.ReadUvarint()}}
	handshake.NoiseMessage = reader.ReadBytes(reader.Len())
	return handshake, reader.Err()
}

// SessionParameters is the encrypted payload of both Noise messages.
//
//	boot nonce (8), key ID (1), highest wire version (1), highest feature level (1), flags (1)
type SessionParameters struct {
	BootNonce uint64 // of the message's sender
	KeyID     uint8  // that the message's sender expects in the session's packets
	// The sender's release and processor.
	MaxVersion, MaxFeatureLevel uint8
	HasAESInstructions          bool
	// RunsFirstVersion means that the sender's configuration is version 1.
	RunsFirstVersion bool
}

const (
	sessionFlagAESInstructions = 1 << iota
	sessionFlagFirstVersion
)

// AppendSessionParameters appends the encoding of parameters to payload.
func AppendSessionParameters(payload []byte, parameters SessionParameters) []byte {
	var flags byte
	if parameters.HasAESInstructions {
		flags |= sessionFlagAESInstructions
	}
	if parameters.RunsFirstVersion {
		flags |= sessionFlagFirstVersion
	}
	payload = binary.BigEndian.AppendUint64(payload, parameters.BootNonce)
	return append(payload, parameters.KeyID, parameters.MaxVersion, parameters.MaxFeatureLevel, flags)
}

// ParseSessionParameters decodes payload. It ignores trailing bytes, which are reserved for extensions.
func ParseSessionParameters(payload []byte) (SessionParameters, error) {
	reader := NewReader(payload)
	parameters := SessionParameters{BootNonce: reader.ReadUint64(), KeyID: reader.ReadUint8()}
	parameters.MaxVersion, parameters.MaxFeatureLevel = reader.ReadUint8(), reader.ReadUint8()
	flags := reader.ReadUint8()
	parameters.HasAESInstructions, parameters.RunsFirstVersion = flags&sessionFlagAESInstructions != 0, flags&sessionFlagFirstVersion != 0
	return parameters, reader.Err()
}
