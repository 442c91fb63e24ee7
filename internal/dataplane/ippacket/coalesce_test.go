package ippacket

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
)

// newSegments returns the segments of an offloaded packet with dataSize bytes.
func newSegments(source, destination string, flags TCPFlags, dataSize int) (segments [][]byte) {
	tuple, data := ippackettest.NewTuple(policy.ProtocolTCP, source, destination), make([]byte, dataSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	packet := ippackettest.NewPacket(tuple, 0, append(ippackettest.NewSegment(tuple, byte(flags), 1, 1, 1, 1), data...))
	for _, segment := range completeFrame(newFrame(unix.VIRTIO_NET_HDR_GSO_TCPV4, 100, 0, 0, packet)) {
		segments = append(segments, bytes.Clone(segment))
	}
	return segments
}

// coalesceSegments returns the number of frames, and fails unless the kernel would make the same packets of them, in order within each flow.
func coalesceSegments(t *testing.T, segments [][]byte, capacity int) (frameCount int) {
	t.Helper()
	var coalescer Coalescer
	var header Header
	expected := make(map[policy.FiveTuple][][]byte)
	for _, segment := range segments {
		if !header.Parse(segment) || !header.HasOmittedChecksum(segment) {
			continue
		}
		coalescer.AddSegment(append(make([]byte, OffloadHeaderSize, OffloadHeaderSize+capacity), segment...), &header, true)
		expected[header.Tuple] = append(expected[header.Tuple], bytes.Clone(segment))
	}
	normalizePacket := func(packet []byte) []byte {
		if CompleteOmittedChecksum(packet); packet[0]>>4 == 4 {
			clear(packet[4:6])
			clear(packet[ipv4ChecksumOffset:][:2])
		}
		return packet
	}
	for frame, segmentCount := range coalescer.TakeFrames() {
		restored := completeFrame(frame)
		if frameCount++; len(restored) != segmentCount {
			t.Fatalf("frame %x has %d segments, expected %d", frame, len(restored), segmentCount)
		}
		for _, packet := range restored {
			header.Parse(packet)
			remaining := expected[header.Tuple]
			if len(remaining) == 0 || !bytes.Equal(normalizePacket(packet), normalizePacket(remaining[0])) {
				t.Fatalf("the kernel would restore %x, expected the first of %x", packet, remaining)
			}
			if expected[header.Tuple] = remaining[1:]; len(remaining) == 1 {
				delete(expected, header.Tuple)
			}
		}
	}
	if len(expected) != 0 || !coalescer.IsEmpty() {
		t.Fatalf("the segments %x are in no frame", expected)
	}
	return frameCount
}

func TestInterleavedSegmentsAreJoinedByFlow(t *testing.T) {
	first, second := newSegments("10.0.0.1:1", "10.0.0.2:2", FlagACK|FlagPSH, 950), newSegments("[fd00::1]:1", "[fd00::2]:2", FlagACK, 1000)
	var segments [][]byte
	for index := range first {
		segments = append(segments, first[index], second[index])
	}
	for capacity, expectedCount := range map[int]int{1 << 16: 2, 600: 4} {
		if count := coalesceSegments(t, segments, capacity); count != expectedCount {
			t.Errorf("%d frames in buffers of %d bytes, expected %d", count, capacity, expectedCount)
		}
	}
}

func TestSegmentWithAnyOtherHeaderFieldIsNotJoined(t *testing.T) {
	for source, destination := range map[string]string{"10.0.0.1:1": "10.0.0.2:2", "[fd00::1]:1": "[fd00::2]:2"} {
		for bit := range 8 * (len(newSegments(source, destination, FlagACK, 300)[0]) - 100) {
			for changedIndex := range 3 {
				segments := newSegments(source, destination, FlagACK, 300)
				segments[changedIndex][bit/8] ^= 1 << (bit % 8)
				coalesceSegments(t, segments, 1<<16)
			}
		}
	}
}

func TestZeroChecksumFromTheLANKeepsItsVerdict(t *testing.T) {
	segment := newSegments("10.0.0.1:1", "10.0.0.2:2", FlagACK, 100)[0]
	var header Header
	header.Parse(segment)
	sum := sumWords(0, segment)
	if header.ReplaceZeroChecksum(segment); header.HasOmittedChecksum(segment) || sumWords(0, segment) != sum {
		t.Errorf("segment %x has the sum %#x, expected %#x and a checksum", segment, sumWords(0, segment), sum)
	}
}

func FuzzCoalesceSegments(f *testing.F) {
	for source, destination := range map[string]string{"10.0.0.1:1": "10.0.0.2:2", "[fd00::1]:1": "[fd00::2]:2"} {
		segments := newSegments(source, destination, FlagACK, 250)
		f.Add(segments[0], segments[1], segments[2])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		coalesceSegments(t, [][]byte{first, second, third}, 1<<16)
	})
}
