package ippacket

import (
	"encoding/binary"
	"math/bits"
)

// sumWords adds the big-endian 16-bit words of data to initial in one's complement arithmetic (RFC 1071).
// That sum is independent of the byte order and of the word size, so it adds little-endian words of 64 bits.
func sumWords(initial uint16, data []byte) uint16 {
	sum := uint64(bits.ReverseBytes16(initial))
	for ; len(data) >= 64; data = data[64:] {
		var carry uint64
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[8:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[16:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[24:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[32:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[40:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[48:]), carry)
		sum, carry = bits.Add64(sum, binary.LittleEndian.Uint64(data[56:]), carry)
		sum, _ = bits.Add64(sum, 0, carry)
	}
	for sum = sum>>32 + sum&0xffffffff; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.LittleEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (8 * index)
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return bits.ReverseBytes16(uint16(sum))
}
