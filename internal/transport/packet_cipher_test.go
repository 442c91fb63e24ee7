package transport

import (
	"bytes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/wire"
)

// Python's cryptography package computed the expected packets by the steps in docs/design/wire-protocol.md.
func TestPacketCipherMatchesTestVectors(t *testing.T) {
	nonce, plaintext, header := wire.Nonce{4}, []byte("twenty bytes of text"), []byte("header")
	for _, testCase := range []struct {
		newAEAD     func([32]byte) cipher.AEAD
		wireVersion uint8
		expected    string
	}{
		{newAESGCM, 3, "5542fcb1a4978c323fef06cdf87b5b612a7bb200b251366dc1cf4a804f989785bc721b15"},
		{newChaChaPoly, 3, "6d708b04334cf261c5ad090930b858d3022e31575e32391c050dcd7018f19e7fe5c612d3"},
		{newAESGCM, wire.GroupVersion, "e8c329855f108b1a26cb855d3fbf6fb68dd177732c8314b30366774c2513ea2cc028fe17"},
		{newChaChaPoly, wire.GroupVersion, "3bdddedb0a2ba7b8eedf82cecccebfff0c9c0a5ba7d2bfdca8d2f4540777b5b97ecd88bc"},
	} {
		var scratch CipherScratch
		send, reflection := newPacketCiphers(testCase.newAEAD, testCase.wireVersion, [32]byte{1}, [32]byte{2})
		_, receive := newPacketCiphers(testCase.newAEAD, testCase.wireVersion, [32]byte{2}, [32]byte{1})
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

// The vectors have the same source. A relay's leg takes this form of the MAC.
func TestPacketWithoutPlaintextMatchesTestVectors(t *testing.T) {
	for expected, newAEAD := range map[string]func([32]byte) cipher.AEAD{
		"72e892f4758e1a0d43482cdeadf56f88": newAESGCM, "566ac806bdf736320100988eb716ba7c": newChaChaPoly,
	} {
		send, _ := newPacketCiphers(newAEAD, wire.GroupVersion, [32]byte{1}, [32]byte{2})
		if actual := hex.EncodeToString(send.Seal(new(CipherScratch), nil, wire.Nonce{4}, nil, []byte("header"))); actual != expected {
			t.Errorf("packet %s, expected %s", actual, expected)
		}
	}
}

func TestNoPacketTypeSetsTheEmptyPlaintextFlag(t *testing.T) {
	for firstByte := range 256 {
		header, _ := wire.ParsePacketHeader([]byte{byte(firstByte), 0, 0, 0})
		if nonce := wire.NewNonce(header.Type, header.Tunnel(), 0); nonce[0]&emptyPlaintextFlag != 0 {
			t.Errorf("the first byte %#x gives the nonce %x, expected one without the flag %#x", firstByte, nonce, emptyPlaintextFlag)
		}
	}
}

// A relay leg has only associated data. Under one nonce GMAC is affine in it, which reveals its key and permits forgeries.
func TestRepeatedNonceRevealsNoRelationOfTags(t *testing.T) {
	runWithEachCipher(t, func(t *testing.T, send, _ *PacketCipher) {
		var sum [wire.TagSize]byte
		for header := range byte(4) {
			subtle.XORBytes(sum[:], sum[:], send.Seal(new(CipherScratch), nil, wire.Nonce{}, nil, []byte{header}))
		}
		if sum == [wire.TagSize]byte{} {
			t.Error("the XOR of four tags is zero, expected no affine relation")
		}
	})
}

// runWithEachCipher takes a *testing.T or a *testing.B, and passes the two ends of one direction to run.
func runWithEachCipher[T interface{ Run(string, func(T)) bool }](t T, run func(t T, send, receive *PacketCipher)) {
	for index, newAEAD := range []func([32]byte) cipher.AEAD{newAESGCM, newChaChaPoly} {
		for _, wireVersion := range []uint8{3, wire.GroupVersion} {
			send, _ := newPacketCiphers(newAEAD, wireVersion, [32]byte{1}, [32]byte{2})
			_, receive := newPacketCiphers(newAEAD, wireVersion, [32]byte{2}, [32]byte{1})
			t.Run(fmt.Sprint([]string{"AES", "ChaCha"}[index], " version ", wireVersion), func(t T) { run(t, send, receive) })
		}
	}
}

func TestRepeatedNonceRepeatsNoKeystream(t *testing.T) {
	runWithEachCipher(t, func(t *testing.T, send, _ *PacketCipher) {
		isSeen := make(map[[16]byte]bool)
		for changedOffset := range 100 {
			plaintext := make([]byte, 100)
			plaintext[changedOffset] = 1
			keystream := send.Seal(new(CipherScratch), nil, wire.Nonce{}, plaintext, nil)[:len(plaintext)]
			if subtle.XORBytes(keystream, keystream, plaintext); isSeen[[16]byte(keystream)] {
				t.Fatalf("the plaintext with a change at offset %d got the keystream of another", changedOffset)
			}
			isSeen[[16]byte(keystream)] = true
		}
	})
}

func TestPacketCipherWorksInPlaceAndTellsPlaintextFromAssociatedData(t *testing.T) {
	runWithEachCipher(t, func(t *testing.T, send, receive *PacketCipher) {
		var scratch CipherScratch
		for _, text := range []string{"", "text"} {
			buffer := append(append(make([]byte, 0, 64), "header"...), text...)
			packet := send.Seal(&scratch, buffer[:6], wire.Nonce{}, buffer[6:], buffer[:6])
			if opened, err := receive.Open(&scratch, packet[:6], wire.Nonce{}, packet[6:], packet[:6]); err != nil || string(opened) != "header"+text {
				t.Errorf("opened %q with the error %v, expected %q", opened, err, "header"+text)
			}
		}
		packet := send.Seal(&scratch, nil, wire.Nonce{}, []byte("text"), nil)
		if _, err := receive.Open(&scratch, nil, wire.Nonce{}, packet[len("text"):], []byte("text")); err == nil {
			t.Error("the tag of a plaintext authenticated it as associated data")
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	runWithEachCipher(b, func(b *testing.B, send, receive *PacketCipher) {
		for _, size := range []int{64, 1380} {
			b.Run(fmt.Sprint(size, " bytes"), func(b *testing.B) {
				var scratch CipherScratch
				header, plaintext, packet := make([]byte, wire.SessionHeaderSize), make([]byte, size), make([]byte, 0, size+wire.TagSize)
				for b.Loop() {
					packet = send.Seal(&scratch, packet[:0], wire.Nonce{}, plaintext, header)
					if _, err := receive.Open(&scratch, plaintext[:0], wire.Nonce{}, packet, header); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	})
}
