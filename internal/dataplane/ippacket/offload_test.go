package ippacket

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
)

func newFrame(gsoType byte, segmentSize, checksumStart, checksumOffset uint16, packet []byte) []byte {
	frame := []byte{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, gsoType, 0, 0}
	for _, field := range []uint16{segmentSize, checksumStart, checksumOffset} {
		frame = binary.NativeEndian.AppendUint16(frame, field)
	}
	return append(frame, packet...)
}

// completeFrame returns nil if frame is malformed.
func completeFrame(frame []byte) [][]byte {
	if offload, ok := new(Header).ParseFrame(frame); ok {
		return new(Segmenter).CompletePacket(frame[OffloadHeaderSize:], offload)
	}
	return nil
}

// checkPacket verifies the lengths and checksums of packet, and returns what follows its IP header.
func checkPacket(t *testing.T, packet []byte) (upperLayer []byte) {
	t.Helper()
	var header Header
	if !header.Parse(packet) || header.Tuple.Source.Addr().Is4() && sumWords(0, packet[:header.payloadOffset]) != 0xffff {
		t.Fatalf("packet %x has an invalid IP header", packet)
	}
	CompleteOmittedChecksum(packet)
	upperLayer = packet[header.payloadOffset:]
	summed := slices.Concat(header.Tuple.Source.Addr().AsSlice(), header.Tuple.Destination.Addr().AsSlice(), upperLayer)
	if sumWords(uint16(len(upperLayer))+uint16(header.Tuple.Protocol), summed) != 0xffff {
		t.Fatalf("packet %x has an invalid checksum", packet)
	}
	return upperLayer
}

func TestTCPSegmentsContinueTheSequence(t *testing.T) {
	const flags, segmentSize = FlagACK | FlagPSH | FlagFIN, 101
	data := bytes.Repeat([]byte("0123456789"), 25)
	for source, destination := range map[string]string{"10.0.0.1:1": "10.0.0.2:2", "[fd00::1]:1": "[fd00::2]:2"} {
		tuple := ippackettest.NewTuple(policy.ProtocolTCP, source, destination)
		packet := ippackettest.NewPacket(tuple, 0, append(ippackettest.NewSegment(tuple, byte(flags)), data...))
		var joined []byte
		for index, completed := range completeFrame(newFrame(unix.VIRTIO_NET_HDR_GSO_TCPV4, segmentSize, 0, 0, packet)) {
			segment, expectedFlags := checkPacket(t, completed), []TCPFlags{FlagACK, FlagACK, flags}[index]
			if sequence := binary.BigEndian.Uint32(segment[4:]); sequence != uint32(index*segmentSize) || TCPFlags(segment[13]) != expectedFlags {
				t.Errorf("segment %d from %s has the sequence number %d and the flags %#x", index, source, sequence, segment[13])
			}
			joined = append(joined, segment[tcpHeaderSize:]...)
		}
		if !bytes.Equal(joined, data) {
			t.Errorf("the segments from %s hold %q, expected %q", source, joined, data)
		}
	}
}

func TestUDPSegmentsHaveTheirOwnLengths(t *testing.T) {
	packet := ippackettest.NewPacket(ippackettest.NewTuple(policy.ProtocolUDP, "10.0.0.1:0", "10.0.0.2:0"), 0, make([]byte, udpHeaderSize+25))
	var lengths []uint16
	for _, completed := range completeFrame(newFrame(unix.VIRTIO_NET_HDR_GSO_UDP_L4, 10, 0, 0, packet)) {
		lengths = append(lengths, binary.BigEndian.Uint16(checkPacket(t, completed)[4:]))
	}
	if expected := []uint16{18, 18, 13}; !slices.Equal(lengths, expected) {
		t.Errorf("lengths %v, expected %v", lengths, expected)
	}
}

func TestChecksumThatComputesToZeroIsSentAsAllOnes(t *testing.T) {
	const pseudoHeaderSum, udpHeaderSum = 1 + 2 + 17 + 10, 1 + 2 + 10
	datagram := binary.BigEndian.AppendUint16([]byte{0, 1, 0, 2, 0, 10, 0, pseudoHeaderSum}, 0xffff-pseudoHeaderSum-udpHeaderSum)
	packet := ippackettest.NewPacket(ippackettest.NewTuple(policy.ProtocolUDP, "[::1]:1", "[::2]:2"), 0, datagram)
	completed := completeFrame(newFrame(unix.VIRTIO_NET_HDR_GSO_NONE, 0, 40, udpChecksumOffset, packet))[0]
	if checksum := binary.BigEndian.Uint16(checkPacket(t, completed)[udpChecksumOffset:]); checksum != 0xffff {
		t.Errorf("checksum %#x, expected 0xffff", checksum)
	}
}

func FuzzParseFrame(f *testing.F) {
	for _, protocol := range []policy.Protocol{policy.ProtocolTCP, policy.ProtocolUDP} {
		for _, address := range []string{"10.0.0.1:1", "[fd00::1]:1"} {
			tuple := ippackettest.NewTuple(protocol, address, address)
			f.Add(newFrame(1, 3, 20, 6, ippackettest.NewPacket(tuple, 0, append(ippackettest.NewSegment(tuple, 0), "payload"...))))
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if packets := completeFrame(bytes.Clone(frame)); len(packets) > 1 {
			for _, packet := range packets {
				checkPacket(t, packet)
			}
		}
	})
}

func TestSegmentLengthsIncludeIPv6ExtensionHeaders(t *testing.T) {
	tuple := ippackettest.NewTuple(headerHopByHop, "[fd00::1]:1", "[fd00::2]:2")
	payload := slices.Concat([]byte{0: byte(policy.ProtocolTCP), 7: 0}, ippackettest.NewSegment(tuple, byte(FlagACK)), make([]byte, 250))
	segments := completeFrame(newFrame(unix.VIRTIO_NET_HDR_GSO_TCPV6, 100, 0, 0, ippackettest.NewPacket(tuple, 0, payload)))
	if len(segments) != 3 {
		t.Fatalf("%d segments, expected 3", len(segments))
	}
	for _, segment := range segments {
		checkPacket(t, segment)
	}
}
