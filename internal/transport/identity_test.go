package transport

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
	"pgregory.net/rapid"
)

func TestKeyExchangeMatchesNoiseLibrary(t *testing.T) {
	randomKeys := rapid.SliceOfN(rapid.Byte(), 32, 32)
	lowOrderPoints := rapid.SampledFrom([][]byte{make([]byte, 32), {0: 1, 31: 0}, {31: 0x80}})
	rapid.Check(t, func(t *rapid.T) {
		privateKey, publicKey := randomKeys.Draw(t, "privateKey"), rapid.OneOf(randomKeys, lowOrderPoints).Draw(t, "publicKey")
		expectedPair, err := noise.DH25519.GenerateKeypair(bytes.NewReader(privateKey))
		if pair := deriveKeyPair([32]byte(privateKey)); err != nil || !bytes.Equal(pair.Public, expectedPair.Public) {
			t.Fatalf("public key %x, expected %x (error %v)", pair.Public, expectedPair.Public, err)
		}
		expectedSecret, expectedErr := noise.DH25519.DH(privateKey, publicKey)
		if secret, err := computeSharedSecret(privateKey, publicKey); !bytes.Equal(secret, expectedSecret) ||
			(err == nil) != (expectedErr == nil) {
			t.Fatalf("shared secret %x and error %v, expected %x and %v", secret, err, expectedSecret, expectedErr)
		}
	})
}
