package wire

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

func TestCompressionRatioIsBounded(t *testing.T) {
	request := &EditRequest{RequestID: 1, Edit: make([]byte, 1<<20)}
	compressed := CompressMessage(EncodeConfigMessage(request))
	if parsed, err := ParseConfigMessage(compressed); err != nil || !reflect.DeepEqual(parsed, request) {
		t.Errorf("error %v, expected the original request", err)
	}
	if _, err := ParseConfigMessage(bytes.TrimRight(compressed, "\x00")); !errors.Is(err, ErrMalformed) {
		t.Errorf("error %v without the padding, expected %v", err, ErrMalformed)
	}
}

func FuzzDecompressMessage(f *testing.F) {
	f.Add(CompressMessage(EncodeConfigMessage(&EditRequest{Edit: make([]byte, minCompressedMessageSize)}))[1:])
	f.Fuzz(func(t *testing.T, stream []byte) {
		data := append([]byte{byte(typeCompressedMessage)}, stream...)
		if message, _ := decompressMessage(data); len(message) > maxCompressionRatio*len(data) {
			t.Errorf("%d bytes became %d, expected a ratio of at most %d", len(data), len(message), maxCompressionRatio)
		}
	})
}
