package transport

import (
	"crypto/subtle"
	"errors"
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

// From wire.GroupVersion on, a PacketCipher is SIV (Rogaway and Shrimpton), in the form that Gueron and Lindell analyze as GCM-SIV:
//
//	tag        = AES(MAC(nonce, associated data, plaintext))
//	ciphertext = plaintext XOR keystream(tag)
//
// The MAC is the tag of the session's AEAD, which only hashes the plaintext. So a packet is encrypted once instead of twice,
// and packets that share a nonce still get different keystreams.

// emptyPlaintextFlag separates the two forms of the MAC's input. It is set in the nonce's packet type, which has only three bits.
const emptyPlaintextFlag = 0x80

var errAuthentication = errors.New("message authentication failed")

// computeSyntheticIV sets scratch.iv. The AEAD's two inputs change roles, because it would encrypt the long one otherwise.
func (c *PacketCipher) computeSyntheticIV(scratch *CipherScratch, nonce wire.Nonce, plaintext, associatedData []byte) {
	scratch.nonce = nonce
	if len(plaintext) == 0 { // The associated data of a relay's leg is a whole packet.
		plaintext, associatedData = associatedData, nil
		scratch.nonce[0] |= emptyPlaintextFlag
	}
	scratch.macOutput = c.inner.Seal(scratch.macOutput[:0], scratch.nonce[:], associatedData, plaintext)
	c.tagCipher.Encrypt(scratch.iv[:], scratch.macOutput[len(associatedData):])
}

func (c *PacketCipher) sealSIV(scratch *CipherScratch, buffer []byte, nonce wire.Nonce, plaintext, associatedData []byte) []byte {
	c.computeSyntheticIV(scratch, nonce, plaintext, associatedData)
	if len(plaintext) == 0 {
		return append(buffer, scratch.iv[:]...)
	}
	packet := c.streamCipher.Seal(buffer, scratch.iv[:len(nonce)], plaintext, nil)
	copy(packet[len(packet)-wire.TagSize:], scratch.iv[:])
	return packet
}

// openSIV decrypts into scratch, so that buffer never holds unauthenticated plaintext.
func (c *PacketCipher) openSIV(scratch *CipherScratch, buffer []byte, nonce wire.Nonce, ciphertext, associatedData []byte) ([]byte, error) {
	tagOffset := len(ciphertext) - wire.TagSize
	if tagOffset < 0 {
		return nil, errAuthentication
	}
	tag := ciphertext[tagOffset:]
	if scratch.innerPacket = slices.Grow(scratch.innerPacket[:0], len(ciphertext)); tagOffset > 0 {
		c.streamCipher.Seal(scratch.innerPacket, tag[:len(nonce)], ciphertext[:tagOffset], nil)
	}
	plaintext := scratch.innerPacket[:tagOffset]
	if c.computeSyntheticIV(scratch, nonce, plaintext, associatedData); subtle.ConstantTimeCompare(scratch.iv[:], tag) == 0 {
		return nil, errAuthentication
	}
	return append(buffer, plaintext...), nil
}
