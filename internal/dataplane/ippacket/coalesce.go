package ippacket

import (
	"bytes"
	"encoding/binary"
	"iter"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// The segments of an offloaded TCP packet have no checksums yet, and the tunnel authenticates them. So they cross it with
// the checksum 0, and the receiving gateway leaves the checksum to its own kernel or interface. Any other segment
// whose checksum is 0 is sent with 0xffff, which is the same number in one's complement.

// maxSearchedFrameCount bounds the work for a segment that continues no frame.
const maxSearchedFrameCount = 16

// HasOmittedChecksum reports whether packet, which h describes, is a TCP segment with the checksum 0.
func (h *Header) HasOmittedChecksum(packet []byte) bool {
	return h.Tuple.Protocol == policy.ProtocolTCP && !h.IsFragment && len(packet) >= h.payloadOffset+tcpHeaderSize &&
		binary.BigEndian.Uint16(packet[h.payloadOffset+tcpChecksumOffset:]) == 0
}

// ReplaceZeroChecksum keeps a packet from the LAN, without offload, from passing as one that HasOmittedChecksum.
func (h *Header) ReplaceZeroChecksum(packet []byte) {
	if h.HasOmittedChecksum(packet) {
		binary.BigEndian.PutUint16(packet[h.payloadOffset+tcpChecksumOffset:], 0xffff)
	}
}

// CompleteOmittedChecksum does nothing to any other packet.
func CompleteOmittedChecksum(packet []byte) {
	if header := new(Header); header.Parse(packet) && header.HasOmittedChecksum(packet) {
		offload := newTCPOffload(header.payloadOffset)
		offload.setPseudoHeaderSum(packet)
		offload.completeChecksum(packet)
	}
}

func newTCPOffload(payloadOffset int) Offload {
	return Offload{checksumStart: uint16(payloadOffset), checksumIndex: uint16(payloadOffset + tcpChecksumOffset), protocol: policy.ProtocolTCP}
}

// Coalescer joins TCP segments with omitted checksums into the frames of a TUN device. The zero value is empty.
type Coalescer struct{ frames []coalescedFrame }

type coalescedFrame struct {
	data         []byte // with the offload header
	offload      Offload
	tuple        policy.FiveTuple
	nextSequence uint32
	segmentCount int
	isClosed     bool // its last segment was short, or had a flag besides ACK
}

// IsEmpty reports whether TakeFrames would yield nothing.
func (c *Coalescer) IsEmpty() bool { return len(c.frames) == 0 }

// AddSegment takes a buffer with OffloadHeaderSize bytes before a packet that HasOmittedChecksum. If mayJoin is true and the packet continues
// a frame, it is copied there. Otherwise buffer starts a frame, which grows within its capacity, and is retained until TakeFrames.
func (c *Coalescer) AddSegment(buffer []byte, header *Header, mayJoin bool) (isRetained bool) {
	packet := buffer[OffloadHeaderSize:]
	headerSize := header.payloadOffset + int(packet[header.payloadOffset+12]>>4)*4
	hasData := headerSize >= header.payloadOffset+tcpHeaderSize && headerSize < len(packet)
	for index := len(c.frames) - 1; mayJoin && hasData && index >= max(0, len(c.frames)-maxSearchedFrameCount); index-- {
		if frame := &c.frames[index]; frame.tuple == header.Tuple {
			if frame.appendSegment(packet, header, headerSize) {
				return false
			}
			break
		}
	}
	added := coalescedFrame{data: buffer, tuple: header.Tuple, nextSequence: header.TCPNextSequence, segmentCount: 1}
	added.offload = newTCPOffload(header.payloadOffset)
	added.offload.headerSize, added.offload.segmentSize = uint16(headerSize), uint16(len(packet)-headerSize)
	hasPlainHeader := header.payloadOffset == ipv4.HeaderLen || header.payloadOffset == ipv6.HeaderLen && packet[0]>>4 == ipv6.Version
	added.isClosed = !hasData || !hasPlainHeader || header.TCPFlags != FlagACK
	c.frames = append(c.frames, added)
	return true
}

// appendSegment reports whether the kernel would restore packet from the frame, apart from its IPv4 ID, and then appends its data.
func (f *coalescedFrame) appendSegment(packet []byte, header *Header, headerSize int) bool {
	const maxPacketSize, flagsOffset = 1<<16 - 1, 13
	first, data, start := f.data[OffloadHeaderSize:], packet[headerSize:], header.payloadOffset
	if f.isClosed || header.TCPSequence != f.nextSequence || header.TCPFlags&^FlagPSH != FlagACK || start != int(f.offload.checksumStart) ||
		headerSize != int(f.offload.headerSize) || len(data) > int(f.offload.segmentSize) ||
		len(first)+len(data) > maxPacketSize || len(f.data)+len(data) > cap(f.data) {
		return false
	}
	isEqual := func(from, to int) bool { return bytes.Equal(first[from:to], packet[from:to]) }
	hasSameIPHeader := isEqual(0, 4) && isEqual(6, 8) // the traffic class, the flow label and the hop limit
	if start == ipv4.HeaderLen {
		hasSameIPHeader = isEqual(0, 2) && isEqual(6, 10) // the traffic class, the flags and the time to live
	}
	if !hasSameIPHeader || !isEqual(start+8, start+flagsOffset) || !isEqual(start+flagsOffset+1, headerSize) {
		return false
	}
	first[start+flagsOffset] = byte(header.TCPFlags)
	f.data, f.nextSequence, f.segmentCount = append(f.data, data...), header.TCPNextSequence, f.segmentCount+1
	f.isClosed = len(data) < int(f.offload.segmentSize) || header.TCPFlags != FlagACK
	return true
}

// TakeFrames yields each frame with its offload header and the number of its segments, in the order of their first segments.
func (c *Coalescer) TakeFrames() iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		for index := range c.frames {
			if frame := &c.frames[index]; !yield(frame.completeHeaders(), frame.segmentCount) {
				break
			}
		}
		c.frames = c.frames[:0]
	}
}

// completeHeaders is the inverse of Header.ParseFrame.
func (f *coalescedFrame) completeHeaders() []byte {
	offloadHeader, packet := f.data[:OffloadHeaderSize], f.data[OffloadHeaderSize:]
	clear(offloadHeader)
	offloadHeader[0] = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	binary.NativeEndian.PutUint16(offloadHeader[6:], f.offload.checksumStart)
	binary.NativeEndian.PutUint16(offloadHeader[8:], tcpChecksumOffset)
	if f.segmentCount > 1 {
		if offloadHeader[1] = unix.VIRTIO_NET_HDR_GSO_TCPV4; packet[0]>>4 == ipv6.Version {
			offloadHeader[1] = unix.VIRTIO_NET_HDR_GSO_TCPV6
		}
		binary.NativeEndian.PutUint16(offloadHeader[2:], f.offload.headerSize)
		binary.NativeEndian.PutUint16(offloadHeader[4:], f.offload.segmentSize)
		f.offload.adaptIPHeader(packet, 0)
	}
	f.offload.setPseudoHeaderSum(packet)
	return f.data
}
