package config

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// The text form of a key is a prefix, then the key and its CRC-32 in unpadded URL-safe
// base64. The prefix states kind and format version, and keeps a spreadsheet from
// reading the key as a formula. The checksum detects a key that was copied incorrectly.
const (
	privateKeyPrefix = "pmsec1_"
	publicKeyPrefix  = "pmpub1_"
	keySize          = 32
	maxKeyFileSize   = 4096
)

// PrivateKey is the secret seed of a site or an operator. It is the Ed25519 seed, and the X25519 key is derived from it.
type PrivateKey [keySize]byte

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() PrivateKey {
	var key PrivateKey
	rand.Read(key[:])
	return key
}

// ExchangeKey returns the X25519 private key.
func (k PrivateKey) ExchangeKey() [keySize]byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte("pathmesh x25519 v1"))
	return [keySize]byte(mac.Sum(nil))
}

// SigningKey returns the Ed25519 private key. It costs a scalar multiplication, so frequent signers keep the result.
func (k PrivateKey) SigningKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k[:]) }

// Public returns the public key of k.
func (k PrivateKey) Public() PublicKey {
	scalar := k.ExchangeKey()
	exchangeKey, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		panic(fmt.Sprintf("X25519 rejected a %d-byte private key: %v", len(scalar), err))
	}
	return PublicKey{Exchange: [keySize]byte(exchangeKey.PublicKey().Bytes()), Signing: [keySize]byte(k.SigningKey()[ed25519.SeedSize:])}
}

// String returns a placeholder, so that logging a value never reveals the key.
func (k PrivateKey) String() string { return privateKeyPrefix + "(redacted)" }

// ReadKeyFile reads a file that WriteKeyFile wrote.
func ReadKeyFile(path string) (PrivateKey, error) {
	text, err := limitedfile.Read(path, maxKeyFileSize)
	if err != nil {
		return PrivateKey{}, fmt.Errorf("read private key: %w", err)
	}
	key, ok := decodeKey(privateKeyPrefix, strings.Trim(string(text), "\ufeff \t\r\n"), keySize)
	if !ok {
		return PrivateKey{},
			fmt.Errorf("%s: not a private key, expected one line that starts with %s, as written by pathmesh keygen", path, privateKeyPrefix)
	}
	return PrivateKey(key), nil
}

// WriteKeyFile writes key to a new file that only its owner can read. It never overwrites a file.
func WriteKeyFile(path string, key PrivateKey) error {
	if err := durable.CreateFile(path, []byte(encodeKey(privateKeyPrefix, key[:])+"\n"), 0o600); err != nil {
		return fmt.Errorf("write private key: %w", err)
	}
	return nil
}

// PublicKey identifies a site or an operator. It is comparable.
type PublicKey struct {
	Exchange [keySize]byte // X25519
	Signing  [keySize]byte // Ed25519
}

// Verify reports whether signature is a valid Ed25519 signature of message by k.
func (k PublicKey) Verify(message, signature []byte) bool {
	return ed25519.Verify(k.Signing[:], message, signature)
}

func (k PublicKey) String() string { return encodeKey(publicKeyPrefix, k.appendBytes(nil)) }

func (k PublicKey) appendBytes(data []byte) []byte {
	return append(append(data, k.Exchange[:]...), k.Signing[:]...)
}

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Errors omit text, which may be a private key.
func (k *PublicKey) UnmarshalText(text []byte) error {
	key, ok := decodeKey(publicKeyPrefix, string(text), 2*keySize)
	switch {
	case strings.HasPrefix(string(text), privateKeyPrefix):
		return errors.New("value is a private key, expected the public key that pathmesh pubkey prints")
	case !ok:
		return fmt.Errorf("invalid or mistyped public key, expected the complete %s... value that pathmesh keygen prints", publicKeyPrefix)
	}
	*k = PublicKey{Exchange: [keySize]byte(key), Signing: [keySize]byte(key[keySize:])}
	return nil
}

func encodeKey(prefix string, key []byte) string {
	return prefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(slices.Clip(key), crc32.ChecksumIEEE(key)))
}

func decodeKey(prefix, text string, size int) ([]byte, bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, prefix))
	if err != nil || len(decoded) < size || encodeKey(prefix, decoded[:size]) != text {
		return nil, false
	}
	return decoded[:size], true
}
