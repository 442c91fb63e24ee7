package transport

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

var errLowOrderPoint = errors.New("X25519 public key is a point of low order")

// identity is the local site's static key in one mesh.
type identity struct {
	key    noise.DHKey
	meshID config.Digest
}

// staticSecret is what two sites can derive from their static keys without exchanging a packet.
type staticSecret struct {
	peerKey      x25519.Key
	sharedSecret []byte // X25519 of the two static keys
	setupKey     []byte // authenticates setup packets
}

func newIdentity(key config.PrivateKey, meshID config.Digest) *identity {
	return &identity{key: deriveKeyPair(key.ExchangeKey()), meshID: meshID}
}

// deriveStaticSecret fails if peerKey is a point of low order.
func (i *identity) deriveStaticSecret(peerKey x25519.Key) (*staticSecret, error) {
	sharedSecret, err := computeSharedSecret(i.key.Private, peerKey[:])
	if err != nil {
		return nil, err
	}
	setupKey, err := hkdf.Key(sha256.New, sharedSecret, i.meshID[:], "pathmesh setup key", sha256.Size)
	if err != nil {
		return nil, err
	}
	return &staticSecret{peerKey: peerKey, sharedSecret: sharedSecret, setupKey: setupKey}, nil
}

// computeTag returns the tag of a setup packet.
func (s *staticSecret) computeTag(authenticated []byte) []byte {
	mac := hmac.New(sha256.New, s.setupKey)
	mac.Write(authenticated)
	return mac.Sum(nil)[:wire.TagSize]
}

// newNoiseState starts one side of a Noise_IK_25519_AESGCM_SHA256 handshake.
// The prologue binds the session to the handshake layout, the mesh and id.
func (i *identity) newNoiseState(secret *staticSecret, id wire.HandshakeID, isInitiator bool) (*noise.HandshakeState, error) {
	prologue := append(append([]byte("pathmesh"), wire.FirstNegotiatedVersion), i.meshID[:]...)
	noiseConfig := noise.Config{
		CipherSuite: noise.NewCipherSuite(&keyExchange{DHFunc: noise.DH25519, staticKey: i.key.Private, secret: secret},
			noise.CipherAESGCM, noise.HashSHA256),
		Random:        rand.Reader, // a seeded generator would keep the past keys recoverable from memory
		Pattern:       noise.HandshakeIK,
		Initiator:     isInitiator,
		Prologue:      wire.AppendHandshakeID(prologue, id),
		StaticKeypair: i.key,
	}
	if isInitiator {
		noiseConfig.PeerStatic = secret.peerKey[:]
	}
	return noise.NewHandshakeState(noiseConfig)
}

// keyExchange is noise.DH25519 for one handshake, with 4 scalar multiplications instead of 10: it derives
// each public key once and reuses the static shared secret. CIRCL's X25519 takes two thirds of the time of crypto/ecdh.
type keyExchange struct {
	noise.DHFunc
	staticKey []byte // private
	secret    *staticSecret
}

// GenerateKeypair implements noise.DHFunc.
func (*keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var privateKey x25519.Key
	if _, err := io.ReadFull(random, privateKey[:]); err != nil {
		return noise.DHKey{}, err
	}
	return deriveKeyPair(privateKey), nil
}

// DH implements noise.DHFunc.
func (e *keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	if subtle.ConstantTimeCompare(privateKey, e.staticKey)&subtle.ConstantTimeCompare(publicKey, e.secret.peerKey[:]) == 1 {
		return e.secret.sharedSecret, nil
	}
	return computeSharedSecret(privateKey, publicKey)
}

func deriveKeyPair(privateKey x25519.Key) noise.DHKey {
	var publicKey x25519.Key
	x25519.KeyGen(&publicKey, &privateKey)
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}
}

// computeSharedSecret is X25519. Both keys must have x25519.Size bytes.
func computeSharedSecret(privateKey, publicKey []byte) ([]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(privateKey), (*x25519.Key)(publicKey)) {
		return nil, errLowOrderPoint
	}
	return secret[:], nil
}
