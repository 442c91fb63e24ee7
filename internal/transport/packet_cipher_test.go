package transport

import (
	"bytes"
	"crypto/cipher"
	"encoding/hex"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/wire"
)

// Python's cryptography package computed the expected packets by the steps in docs/design/wire-protocol.md.
func TestPacketCipherMatchesTestVectors(t *testing.T) {
	nonce, plaintext, header := wire.Nonce{4}, []byte("twenty bytes of text"), []byte("header")
	for _, testCase := range []struct {
		newAEAD  func([32]byte) cipher.AEAD
		expected string
	}{
		{newAESGCM, "5542fcb1a4978c323fef06cdf87b5b612a7bb200b251366dc1cf4a804f989785bc721b15"},
		{newChaChaPoly, "6d708b04334cf261c5ad090930b858d3022e31575e32391c050dcd7018f19e7fe5c612d3"},
	} {
		var scratch CipherScratch
		send, reflection := newPacketCiphers(testCase.newAEAD, [32]byte{1}, [32]byte{2})
		_, receive := newPacketCiphers(testCase.newAEAD, [32]byte{2}, [32]byte{1})
		packet := send.Seal(&scratch, nil, nonce, plaintext, header)
		if actual := hex.EncodeToString(packet); actual != testCase.expected {
			t.Errorf("packet %s, expected %s", actual, testCase.expected)
		}
		if opened, err := receive.Open(&scratch, nil, nonce, packet, header); err != nil || !bytes.Equal(opened, plaintext) {
			t.Errorf("plaintext %q and error %v, expected %q", opened, err, plaintext)
		}
		checkRejected := func(name string, receive *PacketCipher, nonce wire.Nonce, packet, header []byte) {
			if _, err := receive.Open(&scratch, nil, nonce, packet, header); err == nil {
				t.Errorf("%s: packet %x was accepted, expected an error", name, packet)
			}
		}
		checkRejected("other direction", reflection, nonce, packet, header)
		checkRejected("other nonce", receive, wire.Nonce{5}, packet, header)
		checkRejected("other header", receive, nonce, packet, nil)
		for offset := range packet {
			modified := slices.Clone(packet)
			modified[offset] ^= 1
			checkRejected("modified", receive, nonce, modified, header)
			checkRejected("truncated", receive, nonce, packet[:offset], header)
		}
	}
}

// A relay leg has only associated data. Under one nonce GMAC is affine in it, which reveals its key and permits forgeries.
func TestRepeatedNonceRevealsNoRelationOfTags(t *testing.T) {
	send, _ := newPacketCiphers(newAESGCM, [32]byte{1}, [32]byte{2})
	var sum [wire.TagSize]byte
	for header := range byte(4) {
		for offset, value := range send.Seal(new(CipherScratch), nil, wire.Nonce{}, nil, []byte{header}) {
			sum[offset] ^= value
		}
	}
	if sum == [wire.TagSize]byte{} {
		t.Error("the XOR of four tags is zero, expected no affine relation")
	}
}
