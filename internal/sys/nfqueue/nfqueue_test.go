package nfqueue

import (
	"encoding/binary"
	"testing"
)

func newPacketMessage() []byte {
	message := make([]byte, headerSize)
	binary.NativeEndian.PutUint16(message[4:], messagePacket)
	message = appendAttribute(appendAttribute(message, attributePacketHeader, 7, 0), attributeOutputDevice, 3)
	return appendAttribute(message, attributePayload, 0x61626364)
}

func TestPacketIsParsed(t *testing.T) {
	var packet Packet
	if !packet.parse(newPacketMessage()) || packet.ID != 7 || packet.InputLink != 0 || packet.OutputLink != 3 || string(packet.Data) != "abcd" {
		t.Errorf("packet is %+v", packet)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newPacketMessage())
	f.Fuzz(func(t *testing.T, message []byte) {
		var packet Packet
		if packet.parse(message) && len(packet.Data) > len(message)-headerSize {
			t.Errorf("a message of %d bytes has a payload of %d", len(message), len(packet.Data))
		}
	})
}
