package dnsnames_test

import (
	"fmt"
	"math"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/dnsnames"
)

func TestOnlyTheStartOfAMessageInAStreamIsRead(t *testing.T) {
	var streams dnsnames.Streams
	key, sequence := mesh.ConnectionKey{LocalPort: 1}, uint32(math.MaxUint32-3)
	if messages := streams.ListMessages(key, sequence, []byte("\x00\x01a")); messages != nil {
		t.Errorf("a stream whose start is unknown has the messages %q", messages)
	}
	streams.Open(key, sequence)
	for _, segment := range []struct{ data, expected string }{
		{"\x00\x01a\x00\x00\x00\x02bc", "[a bc]"},
		{"\x00\x02", "[]"}, {"de", "[de]"},
		{"\x00\x08long", "[long]"}, {"\x00\x02no\x00\x01f", "[f]"}, // The data of the long one looks like a message.
	} {
		if actual := fmt.Sprintf("%s", streams.ListMessages(key, sequence, []byte(segment.data))); actual != segment.expected {
			t.Errorf("segment %q has the messages %s, expected %s", segment.data, actual, segment.expected)
		}
		sequence += uint32(len(segment.data))
	}
}

func FuzzStreams(f *testing.F) {
	f.Add([]byte("\x00\x01a\x00\x08long"), uint32(0), uint32(3))
	f.Fuzz(func(t *testing.T, data []byte, first, second uint32) {
		var streams dnsnames.Streams
		streams.Open(mesh.ConnectionKey{}, 0)
		for _, sequence := range []uint32{first, second} {
			if count := len(streams.ListMessages(mesh.ConnectionKey{}, sequence, data)); count > 1+len(data)/3 {
				t.Errorf("%d bytes have %d messages", len(data), count)
			}
		}
	})
}
