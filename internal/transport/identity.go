package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"

	"github.com/flynn/noise"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/wire"
)

const exchangeKeySize = 32

// identity is the local site's static key in one mesh.
type identity struct {
	key    *ecdh.PrivateKey
	meshID config.Digest
	random io.Reader
}

// staticSecret is what two sites can derive from their static keys without exchanging a packet.
type staticSecret struct {
	peerKey      [exchangeKeySize]byte
	sharedSecret []byte // X25519 of the two static keys
	setupKey     []byte // authenticates setup packets
}

func newIdentity(key config.PrivateKey, meshID config.Digest, random io.Reader) (*identity, error) {
	scalar := key.ExchangeKey()
	exchangeKey, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		return nil, fmt.Errorf("load X25519 key: %w", err)
	}
	return &identity{key: exchangeKey, meshID: meshID, random: random}, nil
}

// deriveStaticSecret fails if peerKey is a point of low order.
func (i *identity) deriveStaticSecret(peerKey [exchangeKeySize]byte) (*staticSecret, error) {
	sharedSecret, err := computeSharedSecret(i.key, peerKey[:])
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
// The prologue binds the session to the wire version, the mesh and id.
func (i *identity) newNoiseState(secret *staticSecret, id wire.HandshakeID, isInitiator bool) (*noise.HandshakeState, error) {
	prologue := append(append([]byte("pathmesh"), wire.Version), i.meshID[:]...)
	noiseConfig := noise.Config{
		CipherSuite:   noise.NewCipherSuite(&keyExchange{DHFunc: noise.DH25519, static: i.key, secret: secret}, noise.CipherAESGCM, noise.HashSHA256),
		Random:        i.random,
		Pattern:       noise.HandshakeIK,
		Initiator:     isInitiator,
		Prologue:      wire.AppendHandshakeID(prologue, id),
		StaticKeypair: exportKeyPair(i.key),
	}
	if isInitiator {
		noiseConfig.PeerStatic = secret.peerKey[:]
	}
	return noise.NewHandshakeState(noiseConfig)
}

// keyExchange is noise.DH25519 for one handshake, with 4 scalar multiplications
// instead of 10: it reuses the parsed private keys and the static shared secret.
type keyExchange struct {
	noise.DHFunc
	static, ephemeral *ecdh.PrivateKey
	secret            *staticSecret
}

// GenerateKeypair implements noise.DHFunc.
func (e *keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var scalar [exchangeKeySize]byte
	if _, err := io.ReadFull(random, scalar[:]); err != nil {
		return noise.DHKey{}, err
	}
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		return noise.DHKey{}, err
	}
	e.ephemeral = key
	return exportKeyPair(key), nil
}

// DH implements noise.DHFunc. privateKey is the static or the ephemeral key.
func (e *keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	switch {
	case subtle.ConstantTimeCompare(privateKey, e.static.Bytes()) == 0:
		return computeSharedSecret(e.ephemeral, publicKey)
	case subtle.ConstantTimeCompare(publicKey, e.secret.peerKey[:]) == 0:
		return computeSharedSecret(e.static, publicKey)
	}
	return e.secret.sharedSecret, nil
}

func exportKeyPair(key *ecdh.PrivateKey) noise.DHKey {
	return noise.DHKey{Private: key.Bytes(), Public: key.PublicKey().Bytes()}
}

func computeSharedSecret(privateKey *ecdh.PrivateKey, publicKey []byte) ([]byte, error) {
	parsedKey, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return privateKey.ECDH(parsedKey)
}

// newAEAD returns AES-256-GCM. Unlike a noise.Cipher, it takes whole nonces and does not allocate.
func newAEAD(key [32]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("AES rejected a %d-byte key: %v", len(key), err))
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("GCM rejected AES: %v", err))
	}
	return aead
}
