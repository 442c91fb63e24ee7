package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
)

// hasAESInstructions reports whether AES-GCM is fast and runs in constant time on this processor.
// A session uses ChaCha20-Poly1305 unless both ends have them.
var hasAESInstructions = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

func newAES(key [32]byte) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(fmt.Sprintf("AES rejected a %d-byte key: %v", len(key), err))
	}
	return block
}

// newAESGCM returns AES-256-GCM. Unlike a noise.Cipher, it takes whole nonces and does not allocate.
func newAESGCM(key [32]byte) cipher.AEAD {
	aead, err := cipher.NewGCM(newAES(key))
	if err != nil {
		panic(fmt.Sprintf("GCM rejected AES: %v", err))
	}
	return aead
}

// newChaChaPoly returns ChaCha20-Poly1305, whose nonce and tag have the sizes of newAESGCM's.
func newChaChaPoly(key [32]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(fmt.Sprintf("ChaCha20-Poly1305 rejected a %d-byte key: %v", len(key), err))
	}
	return aead
}
