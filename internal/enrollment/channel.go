// Package enrollment lets a machine that holds a token become a site.
//
// The machine (package enrollclient) opens a Channel to a hub, and sends its enrollment in the handshake. The hub's Server
// commits it through the replicas, in one edit with others. Once the hub's own version has the machine's key, the machine is a site like any
// other, and may fetch that version. The machine repeats its requests, and the hub only answers them.
package enrollment

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/flynn/noise"
	"github.com/fxamacker/cbor/v2"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// ChunkSize is the length of every chunk of a version but the last.
	ChunkSize = 1152
	// MaxRequestedChunks bounds the chunks that one Request asks for.
	MaxRequestedChunks = 16

	prologue = "pathmesh enrollment v1"
	// minHandshakeSize exceeds every answer to a handshake, so that a forged source address gains an attacker nothing.
	minHandshakeSize = handshakePayloadSize
	// handshakePayloadSize holds the length of the largest enrollment (2), that enrollment, and padding.
	handshakePayloadSize = 768
)

// Request asks for chunks of the version, by index. One without any ends the session.
type Request struct {
	Chunks []uint32 `cbor:"1,keyasint"`
}

// Status is the progress of an enrollment at one hub.
type Status uint8

const (
	// StatusPending means that the hub is busy, and that the request should be repeated.
	StatusPending Status = iota
	// StatusBlocked means that the hub cannot commit the edit now. Another hub, or a later session, may.
	StatusBlocked
	// StatusRefused means that the edit will never apply.
	StatusRefused
	// StatusEnrolled accompanies a chunk.
	StatusEnrolled
	// StatusExpired means that the token has expired by this hub's clock, which may be wrong.
	StatusExpired
)

// Response answers a handshake or a Request. A Request gets one for each chunk.
type Response struct {
	Status     Status `cbor:"1,keyasint"`
	Reason     string `cbor:"2,keyasint,omitzero"`
	ChunkCount uint32 `cbor:"3,keyasint,omitzero"`
	ChunkIndex uint32 `cbor:"4,keyasint,omitzero"`
	Chunk      []byte `cbor:"5,keyasint,omitempty"` // of a download
}

// Channel is one end of a Noise IK session between the machine's new key and the hub's. It does no I/O.
type Channel struct {
	sessionID             uint64
	tagKey                tagKey // only at the machine's end
	handshake             *noise.HandshakeState
	encryptor, decryptor  noise.Cipher
	sentCount, maxCounter uint32
}

func newChannel(sessionID uint64, meshID config.Digest, key config.PrivateKey, responderKey []byte) (*Channel, error) {
	private, public := key.ExchangeKey(), key.Public().Exchange
	handshake, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256),
		Random:      rand.Reader, Pattern: noise.HandshakeIK, Prologue: append([]byte(prologue), meshID[:]...),
		Initiator: responderKey != nil, StaticKeypair: noise.DHKey{Private: private[:], Public: public[:]}, PeerStatic: responderKey,
	})
	return &Channel{sessionID: sessionID, handshake: handshake}, err
}

// OpenChannel returns the machine's end of a session with a hub, and its first packet. enrollment must be of key.
func OpenChannel(sessionID uint64, enrollment *config.Enrollment, key config.PrivateKey, hubKey config.PublicKey) (*Channel, []byte, error) {
	c, err := newChannel(sessionID, enrollment.Grant.MeshID, key, hubKey.Exchange[:])
	if err != nil {
		return nil, nil, err
	}
	c.tagKey = newTagKey(enrollment.Grant.MeshID, hubKey)
	payload := append(binary.BigEndian.AppendUint16(nil, uint16(len(enrollment.Encode()))), enrollment.Encode()...)
	body, _, _, err := c.handshake.WriteMessage(nil, append(payload, make([]byte, handshakePayloadSize-len(payload))...))
	return c, c.tagKey.appendTag(wire.EnrollmentPacket{SessionID: sessionID, Body: body}.Encode()), err
}

// acceptChannel returns the hub's end of a session, and the unverified enrollment of the key that opened it.
func acceptChannel(packet wire.EnrollmentPacket, meshID config.Digest, key config.PrivateKey) (*Channel, *config.Enrollment, error) {
	c, err := newChannel(packet.SessionID, meshID, key, nil)
	if err != nil {
		return nil, nil, err
	}
	payload, _, _, err := c.handshake.ReadMessage(nil, packet.Body)
	if err != nil {
		return nil, nil, err
	}
	reader := wire.NewReader(payload)
	enrollment, err := config.DecodeEnrollment(reader.ReadBytes(int(reader.ReadUint16())))
	if err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(enrollment.SiteKey.Exchange[:], c.handshake.PeerStatic()) {
		return nil, nil, errors.New("the enrollment is not of the key of the handshake")
	}
	return c, enrollment, nil
}

// completeHandshake returns the hub's first packet.
func (c *Channel) completeHandshake(response Response) ([]byte, error) {
	body, inbound, outbound, err := c.handshake.WriteMessage(nil, encodeMessage(response))
	if err != nil {
		return nil, err
	}
	c.handshake, c.encryptor, c.decryptor = nil, outbound.Cipher(), inbound.Cipher()
	return wire.EnrollmentPacket{SessionID: c.sessionID, Body: body}.Encode(), nil
}

// IsOpen reports whether the handshake has completed.
func (c *Channel) IsOpen() bool { return c.handshake == nil }

// SealRequest returns the packet of request. c must be open.
func (c *Channel) SealRequest(request Request) []byte {
	return c.tagKey.appendTag(c.sealMessage(encodeMessage(request)))
}

func (c *Channel) sealMessage(message []byte) []byte {
	c.sentCount++
	body := c.encryptor.Encrypt(nil, uint64(c.sentCount), nil, message)
	return wire.EnrollmentPacket{SessionID: c.sessionID, Counter: c.sentCount, Body: body}.Encode()
}

// OpenResponse authenticates and decodes a packet of the hub. The first one completes the handshake.
func (c *Channel) OpenResponse(data []byte) (response Response, err error) {
	packet, ok := wire.ParseEnrollmentPacket(data)
	var message []byte
	switch {
	case !ok || packet.SessionID != c.sessionID || c.IsOpen() != (packet.Counter > 0):
		err = errors.New("the packet does not continue this session")
	case c.IsOpen():
		message, err = c.decryptor.Decrypt(nil, uint64(packet.Counter), nil, packet.Body)
	default:
		var outbound, inbound *noise.CipherState
		if message, outbound, inbound, err = c.handshake.ReadMessage(nil, packet.Body); err == nil {
			c.handshake, c.encryptor, c.decryptor = nil, outbound.Cipher(), inbound.Cipher()
		}
	}
	if err != nil {
		return Response{}, err
	}
	err = cbor.Unmarshal(message, &response)
	return response, err
}

// openRequest rejects a replayed request, whose answer would be hundreds of times its size.
func (c *Channel) openRequest(packet wire.EnrollmentPacket) (request Request, err error) {
	if packet.Counter <= c.maxCounter {
		return Request{}, fmt.Errorf("counter is %d, expected more than %d", packet.Counter, c.maxCounter)
	}
	message, err := c.decryptor.Decrypt(nil, uint64(packet.Counter), nil, packet.Body)
	if err != nil {
		return Request{}, err
	}
	c.maxCounter = packet.Counter
	err = cbor.Unmarshal(message, &request)
	return request, err
}

func encodeMessage[Message Request | Response](message Message) []byte {
	data, err := cbor.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err)) // every field type is encodable
	}
	return data
}
