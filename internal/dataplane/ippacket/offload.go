package ippacket

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	// OffloadHeaderSize is the length of the virtio_net_hdr with which a TUN device precedes each packet.
	OffloadHeaderSize = 10

	udpHeaderSize      = 8
	udpChecksumOffset  = 6
	ipv4ChecksumOffset = 10
)

// Offload is the work on one packet that the kernel has left to the device. The zero value is none.
type Offload struct {
	// The checksum covers the packet from checksumStart, and is stored at checksumIndex. That is 0 if it is complete.
	checksumStart, checksumIndex uint16
	// Unless segmentSize is 0, the packet stands for several with headerSize bytes of headers and up to segmentSize of data.
	headerSize, segmentSize uint16
	protocol                policy.Protocol
}

// ParseFrame is Parse for a packet that follows its offload header. The packet may still lack its checksum, and exceed the MTU.
//
//	flags (1), GSO type (1), unused (2), segment size (2), checksum start (2), checksum offset (2), in the host's byte order
func (h *Header) ParseFrame(frame []byte) (offload Offload, ok bool) {
	const maxPacketSize = 1<<16 - 1
	if len(frame) < OffloadHeaderSize || len(frame) > OffloadHeaderSize+maxPacketSize || !h.Parse(frame[OffloadHeaderSize:]) {
		return Offload{}, false
	}
	if frame[1] != unix.VIRTIO_NET_HDR_GSO_NONE {
		return h.parseSegmentation(frame[OffloadHeaderSize:], binary.NativeEndian.Uint16(frame[4:]))
	}
	if frame[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM == 0 {
		return Offload{}, true
	}
	start, offset := binary.NativeEndian.Uint16(frame[6:]), binary.NativeEndian.Uint16(frame[8:])
	return Offload{checksumStart: start, checksumIndex: start + offset}, int(start) >= h.payloadOffset && int(start)+int(offset)+2 <= h.totalLength
}

func (h *Header) parseSegmentation(packet []byte, segmentSize uint16) (offload Offload, ok bool) {
	headerSize, checksumOffset := udpHeaderSize, udpChecksumOffset
	if segment := packet[h.payloadOffset:]; h.Tuple.Protocol == policy.ProtocolTCP && len(segment) >= tcpHeaderSize {
		headerSize, checksumOffset = max(int(segment[12]>>4)*4, tcpHeaderSize), tcpChecksumOffset
	} else if h.Tuple.Protocol != policy.ProtocolUDP {
		return Offload{}, false
	}
	return Offload{
		checksumStart: uint16(h.payloadOffset), checksumIndex: uint16(h.payloadOffset + checksumOffset),
		headerSize: uint16(h.payloadOffset + headerSize), segmentSize: segmentSize, protocol: h.Tuple.Protocol,
	}, segmentSize != 0 && !h.IsFragment && h.payloadOffset+headerSize < len(packet)
}

// Segmenter turns the packets of ParseFrame into complete ones. The zero value is ready.
type Segmenter struct {
	// Headroom is the number of bytes before each segment that the caller may use. See GetSegmentBuffer.
	Headroom int

	buffer  []byte
	packets [][]byte
	stride  int
}

// GetSegmentBuffer returns the segment with index of the last call of CompletePacket, with Headroom bytes before it.
func (s *Segmenter) GetSegmentBuffer(index int) []byte {
	return s.buffer[index*s.stride:][:s.Headroom+len(s.packets[index])]
}

// IsSegmented reports whether CompletePacket returns the Segmenter's memory.
func (o Offload) IsSegmented() bool { return o.segmentSize != 0 }

// CompletePacket returns packet with its checksum, or its segments, which omit theirs if they are TCP (coalesce.go).
// The list and the segments are valid until the next call.
func (s *Segmenter) CompletePacket(packet []byte, offload Offload) [][]byte {
	s.buffer, s.packets = s.buffer[:0], s.packets[:0]
	if !offload.IsSegmented() {
		if offload.checksumIndex != 0 {
			offload.completeChecksum(packet)
		}
		s.packets = append(s.packets, packet)
		return s.packets
	}
	headers, data := packet[:offload.headerSize], packet[offload.headerSize:]
	s.stride = s.Headroom + len(headers) + int(offload.segmentSize)
	s.buffer = slices.Grow(s.buffer, (len(data)/int(offload.segmentSize)+1)*s.stride)
	for len(data) > 0 {
		start, size := len(s.buffer)+s.Headroom, min(len(data), int(offload.segmentSize))
		s.buffer, data = append(append(s.buffer[:start], headers...), data[:size]...), data[size:]
		offload.adaptHeaders(s.buffer[start:], len(s.packets), len(data) == 0)
		s.packets = append(s.packets, s.buffer[start:])
	}
	return s.packets
}

// CountExtraSegments returns the number of packets beyond the first that a packet of size bytes stands for, and the size of their headers.
func (o Offload) CountExtraSegments(size int) (count, headerSize int) {
	if o.IsSegmented() {
		count = max(size-int(o.headerSize)-1, 0) / int(o.segmentSize)
	}
	return count, count * int(o.headerSize)
}

// completeChecksum takes a packet whose checksum field holds the sum of its pseudo-header. In UDP, 0 would mean "no checksum".
func (o Offload) completeChecksum(packet []byte) {
	binary.BigEndian.PutUint16(packet[o.checksumIndex:], cmp.Or(^sumWords(0, packet[o.checksumStart:]), 0xffff))
}

// setPseudoHeaderSum prepares the checksum field of packet for completeChecksum, or for the kernel.
func (o Offload) setPseudoHeaderSum(packet []byte) {
	addresses := packet[12:ipv4.HeaderLen]
	if packet[0]>>4 == ipv6.Version {
		addresses = packet[8:ipv6.HeaderLen]
	}
	binary.BigEndian.PutUint16(packet[o.checksumIndex:], sumWords(uint16(len(packet))-o.checksumStart+uint16(o.protocol), addresses))
}

// adaptIPHeader states the present length of packet, and adds index to its IPv4 ID.
func (o Offload) adaptIPHeader(packet []byte, index int) {
	if packet[0]>>4 == ipv6.Version {
		binary.BigEndian.PutUint16(packet[4:], uint16(len(packet)-ipv6.HeaderLen))
		return
	}
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
	binary.BigEndian.PutUint16(packet[4:], binary.BigEndian.Uint16(packet[4:])+uint16(index))
	binary.BigEndian.PutUint16(packet[ipv4ChecksumOffset:], 0)
	binary.BigEndian.PutUint16(packet[ipv4ChecksumOffset:], ^sumWords(0, packet[:o.checksumStart]))
}

// adaptHeaders takes the segment with index, which has the headers of the whole packet.
func (o Offload) adaptHeaders(segment []byte, index int, isLast bool) {
	o.adaptIPHeader(segment, index)
	upperLayer := segment[o.checksumStart:]
	if o.protocol == policy.ProtocolUDP {
		binary.BigEndian.PutUint16(upperLayer[4:], uint16(len(upperLayer)))
		o.setPseudoHeaderSum(segment)
		o.completeChecksum(segment)
		return
	}
	binary.BigEndian.PutUint32(upperLayer[4:], binary.BigEndian.Uint32(upperLayer[4:])+uint32(index)*uint32(o.segmentSize))
	binary.BigEndian.PutUint16(segment[o.checksumIndex:], 0)
	if !isLast {
		upperLayer[13] &^= byte(FlagFIN | FlagPSH)
	}
}
