package ippacket

import (
	"bytes"
	"testing"
)

func FuzzSumWords(f *testing.F) {
	for _, size := range []int{0, 1, 3, 63, 64, 131, 1380} {
		f.Add(uint16(0xffff), bytes.Repeat([]byte{0xff}, size))
		f.Add(uint16(size), bytes.Repeat([]byte("seven \xfe"), size)[:size])
	}
	f.Fuzz(func(t *testing.T, initial uint16, data []byte) {
		expected := uint32(initial)
		for index, value := range data {
			expected += uint32(value) << (8 * (1 - index%2))
			expected = expected>>16 + expected&0xffff
		}
		if sum := sumWords(initial, data); sum != uint16(expected) {
			t.Errorf("sum %#x, expected %#x", sum, expected)
		}
	})
}
