package ippacket

import (
	"encoding/binary"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
)

func TestOnlyAChecksumThatComputesToZeroIsRepaired(t *testing.T) {
	tuple := ippackettest.NewTuple(policy.ProtocolUDP, "[::1]:1", "[::2]:2")
	// The addresses, the ports, the protocol and twice the length.
	const headerSum = 1 + 2 + 1 + 2 + 17 + 2*10
	for payload, expected := range map[uint16]uint16{0xffff - headerSum: 0xffff, 0x1234: 0} {
		packet := ippackettest.NewPacket(tuple, 0, binary.BigEndian.AppendUint16([]byte{0, 1, 0, 2, 0, 10, 0, 0}, payload))
		var header Header
		if !header.Parse(packet) {
			t.Fatalf("packet %x is malformed", packet)
		}
		header.RepairZeroChecksum(packet)
		if checksum := binary.BigEndian.Uint16(packet[len(packet)-4:]); checksum != expected {
			t.Errorf("payload %#x: checksum %#x, expected %#x", payload, checksum, expected)
		}
	}
}
