package transport

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"

	"pathmesh.example/pathmesh/internal/wire"
)

// PacketCipher protects one direction of a session. It is safe for concurrent use.
//
// Its inner layer is a standard AEAD. A process that is resumed from a memory snapshot repeats that AEAD's nonces, so an outer
// layer encrypts its output again: the tag as one AES block, and the ciphertext with the result as a synthetic IV.
// Different packets thus get different keystreams, and no tag reveals the authentication key.
// The outer layer is a bijection under independent keys, so an attack on both layers is also one on the inner AEAD alone.
// That is the construction of wire version 3. siv_cipher.go has the next one.
type PacketCipher struct {
	isSIV     bool
	inner     cipher.AEAD
	tagCipher cipher.Block
	// streamCipher serves as a stream cipher, and its tag is discarded. Unlike cipher.NewCTR, it does not allocate.
	streamCipher cipher.AEAD
}

// CipherScratch holds the buffers that each call of a PacketCipher would otherwise allocate. It is not safe for concurrent use.
type CipherScratch struct {
	nonce       wire.Nonce
	iv          [wire.TagSize]byte
	innerPacket []byte
	macOutput   []byte
}

// newPacketCiphers returns the ciphers of a session's two directions, which share the outer layer.
func newPacketCiphers(newAEAD func([32]byte) cipher.AEAD, wireVersion uint8, sendKey, receiveKey [32]byte) (send, receive *PacketCipher) {
	var sharedKey [32]byte
	subtle.XORBytes(sharedKey[:], sendKey[:], receiveKey[:])
	tagCipher, streamCipher := newAES(deriveKey(sharedKey, "pathmesh tag key")), newAEAD(deriveKey(sharedKey, "pathmesh stream key"))
	newCipher := func(key [32]byte) *PacketCipher {
		return &PacketCipher{
			isSIV: wireVersion >= wire.GroupVersion,
			inner: newAEAD(deriveKey(key, "pathmesh inner key")), tagCipher: tagCipher, streamCipher: streamCipher,
		}
	}
	return newCipher(sendKey), newCipher(receiveKey)
}

func deriveKey(secret [32]byte, info string) [32]byte {
	key, err := hkdf.Expand(sha256.New, secret[:], info, len(secret))
	if err != nil {
		panic(fmt.Sprintf("HKDF rejected a %d-byte secret: %v", len(secret), err))
	}
	return [32]byte(key)
}

// Seal appends the ciphertext and the tag to buffer, with the rules of cipher.AEAD on overlap.
func (c *PacketCipher) Seal(scratch *CipherScratch, buffer []byte, nonce wire.Nonce, plaintext, associatedData []byte) []byte {
	if c.isSIV {
		return c.sealSIV(scratch, buffer, nonce, plaintext, associatedData)
	}
	scratch.nonce = nonce
	packet := c.inner.Seal(buffer, scratch.nonce[:], plaintext, associatedData)
	ciphertext, tag := packet[len(buffer):len(packet)-wire.TagSize], packet[len(packet)-wire.TagSize:]
	c.tagCipher.Encrypt(scratch.iv[:], tag)
	c.streamCipher.Seal(ciphertext[:0], scratch.iv[:len(nonce)], ciphertext, nil) // in place; overwrites tag
	copy(tag, scratch.iv[:])
	return packet
}

// Open authenticates ciphertext, which ends with its tag, and appends the plaintext to buffer, with the rules of cipher.AEAD on overlap.
func (c *PacketCipher) Open(scratch *CipherScratch, buffer []byte, nonce wire.Nonce, ciphertext, associatedData []byte) ([]byte, error) {
	if c.isSIV {
		return c.openSIV(scratch, buffer, nonce, ciphertext, associatedData)
	}
	if tagOffset := len(ciphertext) - wire.TagSize; tagOffset >= 0 {
		iv := ciphertext[tagOffset:]
		ciphertext = c.streamCipher.Seal(scratch.innerPacket[:0], iv[:len(nonce)], ciphertext[:tagOffset], nil)
		c.tagCipher.Decrypt(ciphertext[tagOffset:], iv)
		scratch.innerPacket = ciphertext
	}
	scratch.nonce = nonce
	return c.inner.Open(buffer, scratch.nonce[:], ciphertext, associatedData)
}
