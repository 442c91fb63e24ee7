package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Limits of one Message that holds several datagrams.
const (
	// MaxCoalescedSize is the largest payload that a coalescing socket can receive.
	MaxCoalescedSize = 1<<16 - 1
	// MaxSegmentedSize is the largest payload that can be sent.
	MaxSegmentedSize = MaxCoalescedSize - 20 - 8
	// MaxSegmentCount is the largest number of datagrams in one sent payload.
	MaxSegmentCount = 64
)

// Message is one datagram, or several consecutive ones between the same endpoints.
type Message struct {
	Payload []byte
	// Remote is the source of a received message and the destination of a sent one.
	Remote netip.AddrPort
	// Local applies to wildcard sockets only. It is the destination address of a
	// received message and, if valid, the source address of a sent one.
	Local netip.Addr
	// Timestamp is the kernel's receive time in Unix nanoseconds (CLOCK_REALTIME), or 0 without Options.Timestamps.
	Timestamp int64
	// SegmentSize, if not 0, divides Payload into datagrams of that size. The last may be shorter.
	SegmentSize int
	// HopLimit, if not 0, is the TTL or hop limit of a sent message.
	HopLimit uint8
	// TrafficClass is the DSCP and ECN byte. A received message has it only after Socket.EnableTrafficClass.
	TrafficClass uint8
}

// TakeDatagram removes the first datagram from m and returns it.
func (m *Message) TakeDatagram() Message {
	datagram, size := *m, len(m.Payload)
	if m.SegmentSize > 0 {
		size = min(size, m.SegmentSize)
	}
	datagram.Payload, datagram.SegmentSize, m.Payload = m.Payload[:size:size], 0, m.Payload[size:]
	return datagram
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// controlSize has room for a timestamp (32 bytes) or a hop limit (24),
// IPv6 packet information (40), a traffic class (24) and a segment size (24).
const controlSize = 120

// messageStorage is the memory that one messageHeader points to, except for the payload.
type messageStorage struct {
	vector  unix.Iovec
	control [controlSize]byte // follows vector, so it is aligned as struct cmsghdr requires
	address rawAddress
}

func newMessageHeaders(count int) ([]messageHeader, []messageStorage) {
	headers, storage := make([]messageHeader, count), make([]messageStorage, count)
	for index := range headers {
		entry := &storage[index]
		headers[index].Msghdr = unix.Msghdr{Name: &entry.address[0], Iov: &entry.vector, Iovlen: 1, Control: &entry.control[0]}
	}
	return headers, storage
}

// parseControl sets the fields of m that the kernel's control messages give.
func (m *Message) parseControl(control []byte) {
	for len(control) >= unix.SizeofCmsghdr {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			return
		}
		switch [2]int32{header.Level, header.Type} {
		case [2]int32{unix.SOL_SOCKET, unix.SCM_TIMESTAMPNS}:
			m.Timestamp = (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
		case [2]int32{unix.SOL_IP, unix.IP_PKTINFO}:
			m.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Addr)
		case [2]int32{unix.SOL_IPV6, unix.IPV6_PKTINFO}:
			m.Local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr).Unmap()
		case [2]int32{unix.SOL_IP, unix.IP_TOS}:
			m.TrafficClass = data[0]
		case [2]int32{unix.SOL_IPV6, unix.IPV6_TCLASS}:
			m.TrafficClass = uint8(binary.NativeEndian.Uint32(data))
		case [2]int32{unix.SOL_UDP, unix.UDP_GRO}:
			m.SegmentSize = int(binary.NativeEndian.Uint32(data))
		}
		control = remainder
	}
}

// encodeControl writes the control messages for sending m and returns their length.
func (m *Message) encodeControl(control *[controlSize]byte) int {
	length := 0
	switch {
	case m.Local.Is4():
		length = putControlMessage(control[:], unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: m.Local.As4()})
	case m.Local.Is6():
		length = putControlMessage(control[:], unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: m.Local.As16()})
	}
	switch {
	case m.HopLimit != 0 && m.Remote.Addr().Is4():
		length += putControlMessage(control[length:], unix.SOL_IP, unix.IP_TTL, int32(m.HopLimit))
	case m.HopLimit != 0:
		length += putControlMessage(control[length:], unix.SOL_IPV6, unix.IPV6_HOPLIMIT, int32(m.HopLimit))
	}
	switch {
	case m.TrafficClass != 0 && m.Remote.Addr().Is4():
		length += putControlMessage(control[length:], unix.SOL_IP, unix.IP_TOS, int32(m.TrafficClass))
	case m.TrafficClass != 0:
		length += putControlMessage(control[length:], unix.SOL_IPV6, unix.IPV6_TCLASS, int32(m.TrafficClass))
	}
	if m.SegmentSize > 0 && m.SegmentSize < len(m.Payload) {
		length += putControlMessage(control[length:], unix.SOL_UDP, unix.UDP_SEGMENT, uint16(m.SegmentSize))
	}
	return length
}

func putControlMessage[T uint16 | int32 | unix.Inet4Pktinfo | unix.Inet6Pktinfo](
	control []byte, level, messageType int32, value T,
) int {
	size := int(unsafe.Sizeof(value))
	control = control[:unix.CmsgSpace(size)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = level, messageType
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&control[unix.CmsgLen(0)])) = value
	return len(control)
}
