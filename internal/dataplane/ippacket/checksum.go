package ippacket

// sumWords adds the big-endian 16-bit words of data to initial in one's complement arithmetic (RFC 1071).
func sumWords(initial uint16, data []byte) uint16 {
	sum := uint64(initial)
	for index, value := range data {
		sum += uint64(value) << (8 * (1 - index%2))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
