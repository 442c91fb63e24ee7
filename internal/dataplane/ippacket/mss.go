package ippacket

import (
	"encoding/binary"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	tcpHeaderSize     = 20
	tcpChecksumOffset = 16

	optionEnd     = 0
	optionPadding = 1
	optionMSS     = 2
	mssOptionSize = 4
)

// ClampMSS lowers the maximum segment size that a TCP SYN announces so that segments fit mtu.
// It leaves every other packet unchanged. h must describe packet.
func (h *Header) ClampMSS(packet []byte, mtu int) {
	if h.TCPFlags&FlagSYN == 0 {
		return
	}
	segment := packet[h.payloadOffset:]
	headerSize := int(segment[12]>>4) * 4
	if headerSize < tcpHeaderSize || headerSize > len(segment) {
		return
	}
	maxSize := uint16(mtu - tcpHeaderSize - ipv6.HeaderLen)
	if h.Tuple.Source.Addr().Is4() {
		maxSize = uint16(mtu - tcpHeaderSize - ipv4.HeaderLen)
	}
	options := segment[tcpHeaderSize:headerSize]
	value := findMSSValue(options)
	if value == nil || binary.BigEndian.Uint16(value) <= maxSize {
		return
	}
	// The value may be unaligned, so the checksum is updated for all options (RFC 1624).
	sumWithoutOptions := ^sumWords(binary.BigEndian.Uint16(segment[tcpChecksumOffset:]), options)
	binary.BigEndian.PutUint16(value, maxSize)
	binary.BigEndian.PutUint16(segment[tcpChecksumOffset:], ^sumWords(sumWithoutOptions, options))
}

// findMSSValue returns the value of the maximum segment size option, or nil.
func findMSSValue(options []byte) []byte {
	for len(options) >= mssOptionSize && options[0] != optionEnd {
		length := int(options[1])
		switch {
		case options[0] == optionPadding:
			length = 1
		case options[0] == optionMSS && length == mssOptionSize:
			return options[2:mssOptionSize]
		case length < 2 || length > len(options):
			return nil
		}
		options = options[length:]
	}
	return nil
}
