package transport

import (
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"sync"

	"pathmesh.example/pathmesh/internal/wire"
)

var errForgedPacket = errors.New("the packet's tag is invalid")

// syntheticIV derives the nonce of the encryption from the tag, so a repeated nonce repeats no keystream.
type syntheticIV struct {
	headerMAC, payloadMAC, tagCipher, stream cipher.AEAD
}

type syntheticScratch struct {
	first, second [2 * wire.TagSize]byte
	text          []byte
}

var scratchPool = sync.Pool{New: func() any { return new(syntheticScratch) }}

func newSyntheticIV(newAEAD func([32]byte) cipher.AEAD, key [32]byte) cipher.AEAD {
	derive := func(label byte) cipher.AEAD { return newAEAD(sha256.Sum256(append(key[:], label))) }
	return &syntheticIV{derive(0), derive(1), derive(2), derive(3)}
}

func (s *syntheticIV) NonceSize() int { return s.stream.NonceSize() }
func (s *syntheticIV) Overhead() int  { return wire.TagSize }

func (s *syntheticIV) computeTag(scratch *syntheticScratch, nonce, plaintext, header []byte) []byte {
	first, second := s.headerMAC.Seal(scratch.first[:0], nonce, nil, header), s.payloadMAC.Seal(scratch.second[:0], nonce, nil, plaintext)
	subtle.XORBytes(first, first, second)
	return s.tagCipher.Seal(scratch.second[:0], first[:s.NonceSize()], nil, nil)
}

func (s *syntheticIV) Seal(buffer, nonce, plaintext, header []byte) []byte {
	scratch := scratchPool.Get().(*syntheticScratch)
	defer scratchPool.Put(scratch)
	tag := s.computeTag(scratch, nonce, plaintext, header)
	buffer = s.stream.Seal(buffer, tag[:s.NonceSize()], plaintext, nil)
	copy(buffer[len(buffer)-wire.TagSize:], tag)
	return buffer
}

func (s *syntheticIV) Open(buffer, nonce, ciphertext, header []byte) ([]byte, error) {
	size := len(ciphertext) - wire.TagSize
	if size < 0 {
		return nil, errForgedPacket
	}
	scratch := scratchPool.Get().(*syntheticScratch)
	defer scratchPool.Put(scratch)
	tag := ciphertext[size:]
	scratch.text = s.stream.Seal(scratch.text[:0], tag[:s.NonceSize()], ciphertext[:size], nil)
	if subtle.ConstantTimeCompare(tag, s.computeTag(scratch, nonce, scratch.text[:size], header)) != 1 {
		return nil, errForgedPacket
	}
	return append(buffer, scratch.text[:size]...), nil
}
