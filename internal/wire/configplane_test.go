package wire

import (
	"bytes"
	"errors"
	"testing"
)

func FuzzParseConfigMessage(f *testing.F) {
	for messageType, newMessage := range configMessageFactories {
		if actual := newMessage().messageType(); actual != messageType {
			f.Errorf("factory of type %#x returns type %#x", messageType, actual)
		}
		f.Add(EncodeConfigMessage(newMessage()))
	}
	f.Add([]byte{})
	f.Add([]byte{byte(typeUpdate), 0xa1, 3, 0x9a, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := ParseConfigMessage(data)
		if err != nil {
			if !errors.Is(err, ErrMalformed) {
				t.Errorf("error %v, expected ErrMalformed", err)
			}
			return
		}
		canonical := EncodeConfigMessage(message)
		if decoded, err := ParseConfigMessage(canonical); err != nil || !bytes.Equal(EncodeConfigMessage(decoded), canonical) {
			t.Errorf("%+v does not survive a round trip: %v", message, err)
		}
	})
}
