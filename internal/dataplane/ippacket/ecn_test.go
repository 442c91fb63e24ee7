package ippacket

import (
	"encoding/binary"
	"testing"
)

func TestDecapsulationFollowsRFC6040ButDropsNothing(t *testing.T) {
	const dscp = 46
	// By inner, then outer field.
	for inner, row := range [][4]ECN{
		NotECT: {NotECT: NotECT, ECT0: NotECT, ECT1: NotECT, CE: NotECT},
		ECT0:   {NotECT: ECT0, ECT0: ECT0, ECT1: ECT1, CE: CE},
		ECT1:   {NotECT: ECT1, ECT0: ECT1, ECT1: ECT1, CE: CE},
		CE:     {NotECT: CE, ECT0: CE, ECT1: CE, CE: CE},
	} {
		class := byte(NewTrafficClass(dscp, ECN(inner)))
		for outer, expected := range row {
			ipv4Header := []byte{0x45, class, 0, 20, 0, 1, 0, 0, 64, 17, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2}
			binary.BigEndian.PutUint16(ipv4Header[10:], ^sumWords(0, ipv4Header))
			ipv6Header := []byte{0x60 | class>>4, class<<4 | 0x0f}
			for _, packet := range [][]byte{ipv4Header, ipv6Header} {
				DecapsulateECN(packet, ECN(outer))
				if ReadTrafficClass(packet) != NewTrafficClass(dscp, expected) {
					t.Errorf("inner %d, outer %d: header %x, expected ECN field %d", inner, outer, packet, expected)
				}
			}
			if sumWords(0, ipv4Header) != 0xffff || ipv6Header[1]&0x0f != 0x0f {
				t.Errorf("inner %d, outer %d: the checksum of %x or the flow label of %x is wrong", inner, outer, ipv4Header, ipv6Header)
			}
		}
	}
}
