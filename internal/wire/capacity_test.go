package wire

import "testing"

func FuzzParseCapacityMessage(f *testing.F) {
	message := CapacityMessage{Type: MessageCapacityRequest, PacketCount: 1 << 31}.Append(nil)
	for length := range len(message) + 1 {
		f.Add(message[:length])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		parsed, err := ParseCapacityMessage(input)
		if isComplete := len(input) >= len(message); isComplete != (err == nil) {
			t.Fatalf("error %v for %d bytes, expected one only below %d", err, len(input), len(message))
		}
		if err == nil && string(parsed.Append(nil)) != string(input[:len(message)]) {
			t.Errorf("message %+v encodes as %x, expected a prefix of %x", parsed, parsed.Append(nil), input)
		}
	})
}
