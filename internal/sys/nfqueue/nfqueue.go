// Package nfqueue receives the packets that a netfilter rule has queued, and returns their verdicts.
//
// The kernel holds each packet meanwhile, with its route and its tracked connection. Reading allocates nothing, and one
// system call carries many verdicts.
package nfqueue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// The values of linux/netfilter/nfnetlink_queue.h.
const (
	messagePacket, messageVerdict, messageConfig = unix.NFNL_SUBSYS_QUEUE << 8, unix.NFNL_SUBSYS_QUEUE<<8 | 1, unix.NFNL_SUBSYS_QUEUE<<8 | 2

	attributePacketHeader, attributeVerdictHeader, attributeMark    = 1, 2, 3
	attributeInputDevice, attributeOutputDevice, attributePayload   = 5, 6, 10
	configCommand, configParameters, configMaxLength                = 1, 2, 3
	configFlagMask, configFlags                                     = 4, 5
	commandBind, copyPacket, flagFailOpen, flagSegmentationOffloads = 1, 2, 1, 4
	verdictDrop, verdictAccept                                      = 0, 1
)

const (
	// headerSize is that of a netlink header and a netfilter header.
	headerSize    = unix.SizeofNlMsghdr + 4
	maxPacketSize = 1<<16 - 1
	// maxHeldCount bounds the packets that wait for a verdict, and receiveBufferSize those that wait to be read.
	maxHeldCount, receiveBufferSize = 1 << 15, 16 << 20
	// maxBatchCount bounds the packets of one Read, and the verdicts of one system call.
	maxBatchCount = 64
)

// Options configures a Queue.
type Options struct {
	Number uint16
	// FailsOpen passes a packet that does not fit into the queue, instead of dropping it.
	FailsOpen bool
	// KeepsOffloads leaves a packet that stands for many segments whole. Otherwise the kernel splits it before it queues them.
	KeepsOffloads bool
}

// Packet is a queued IP packet. A link index is 0 if the hook has no such interface.
type Packet struct {
	ID, Mark              uint32
	InputLink, OutputLink int
	Data                  []byte
}

// Queue is one numbered queue in the calling thread's network namespace. Only one goroutine may call Read.
type Queue struct {
	number  uint16
	conn    *netlink.Conn
	rawConn syscall.RawConn
	buffer  []byte
}

// Open binds the queue. It requires CAP_NET_ADMIN and CONFIG_NETFILTER_NETLINK_QUEUE.
func Open(options Options) (*Queue, error) {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, fmt.Errorf("open netfilter queue %d: %w", options.Number, err)
	}
	q := &Queue{number: options.Number, conn: conn, buffer: make([]byte, maxPacketSize+os.Getpagesize())}
	if q.rawConn, err = conn.SyscallConn(); err == nil {
		err = errors.Join(conn.SetOption(netlink.NoENOBUFS, true), conn.SetReadBuffer(receiveBufferSize), q.configure(options))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("bind netfilter queue %d: %w", options.Number, err), conn.Close())
	}
	return q, nil
}

func (q *Queue) configure(options Options) error {
	var flags uint32
	if options.FailsOpen {
		flags |= flagFailOpen
	}
	if options.KeepsOffloads {
		flags |= flagSegmentationOffloads
	}
	encoder := netlink.NewAttributeEncoder()
	encoder.ByteOrder = binary.BigEndian
	encoder.Bytes(configCommand, []byte{commandBind, 0, 0, 0})
	encoder.Bytes(configParameters, append(binary.BigEndian.AppendUint32(nil, maxPacketSize), copyPacket))
	encoder.Uint32(configMaxLength, maxHeldCount)
	encoder.Uint32(configFlagMask, flags)
	encoder.Uint32(configFlags, flags)
	attributes, err := encoder.Encode()
	if err == nil {
		_, err = q.conn.Execute(netlink.Message{
			Header: netlink.Header{Type: messageConfig, Flags: netlink.Request | netlink.Acknowledge},
			Data:   append(q.appendNetfilterHeader(nil), attributes...),
		})
	}
	return err
}

func (q *Queue) appendNetfilterHeader(data []byte) []byte {
	return binary.BigEndian.AppendUint16(append(data, unix.AF_UNSPEC, unix.NFNETLINK_V0), q.number)
}

// SetKeepsOffloads changes Options.KeepsOffloads. It is safe for concurrent use, and does nothing once the queue is closed.
func (q *Queue) SetKeepsOffloads(keepsOffloads bool) {
	var flags uint32
	if keepsOffloads {
		flags = flagSegmentationOffloads
	}
	data := appendAttribute(appendAttribute(q.appendNetfilterHeader(nil), configFlagMask, flagSegmentationOffloads), configFlags, flags)
	_, _ = q.conn.Send(netlink.Message{Header: netlink.Header{Type: messageConfig, Flags: netlink.Request}, Data: data})
}

// Read calls visit with each of a batch of packets, which is valid during that call. It waits for the first until deadline,
// or without limit if that is zero. It returns false once the queue is closed.
func (q *Queue) Read(deadline time.Time, visit func(*Packet)) (isOpen bool) {
	var packet Packet
	_ = q.conn.SetReadDeadline(deadline) // Reading reports a closed socket too.
	err := q.rawConn.Read(func(descriptor uintptr) (isDone bool) {
		for count := range maxBatchCount {
			size, err := unix.Read(int(descriptor), q.buffer)
			if err != nil {
				return count > 0 || !errors.Is(err, unix.EAGAIN)
			}
			if packet.parse(q.buffer[:size]) {
				visit(&packet)
			}
		}
		return true
	})
	return err == nil || errors.Is(err, os.ErrDeadlineExceeded)
}

// parse returns false for any other message, such as the error for a verdict on a packet that the kernel has discarded.
func (p *Packet) parse(message []byte) (isPacket bool) {
	if len(message) < headerSize || binary.NativeEndian.Uint16(message[4:]) != messagePacket {
		return false
	}
	*p = Packet{}
	for attributes := message[headerSize:]; len(attributes) >= unix.SizeofNlAttr+4; {
		size := int(binary.NativeEndian.Uint16(attributes))
		if size < unix.SizeofNlAttr || size > len(attributes) {
			break
		}
		switch value := binary.BigEndian.Uint32(attributes[unix.SizeofNlAttr:]); binary.NativeEndian.Uint16(attributes[2:]) {
		case attributePacketHeader:
			p.ID, isPacket = value, true
		case attributeMark:
			p.Mark = value
		case attributeInputDevice:
			p.InputLink = int(value)
		case attributeOutputDevice:
			p.OutputLink = int(value)
		case attributePayload:
			p.Data = attributes[unix.SizeofNlAttr:size]
		}
		attributes = attributes[min((size+unix.NLA_ALIGNTO-1)&^(unix.NLA_ALIGNTO-1), len(attributes)):]
	}
	return isPacket
}

// Close makes the kernel drop the packets that it holds.
func (q *Queue) Close() { _ = q.conn.Close() }

// Verdicts collects verdicts for one Queue, which the kernel executes in their order. It is not safe for concurrent use.
type Verdicts struct {
	queue    *Queue
	messages []byte
	count    int
}

// NewVerdicts returns an empty batch. A Queue may have one for each goroutine.
func (q *Queue) NewVerdicts() *Verdicts { return &Verdicts{queue: q} }

// AcceptPacket lets a packet continue with the next chain of its hook.
func (v *Verdicts) AcceptPacket(id uint32) { v.addVerdict(id, verdictAccept, nil) }

// AcceptMarkedPacket is AcceptPacket, and replaces the packet's mark.
func (v *Verdicts) AcceptMarkedPacket(id, mark uint32) { v.addVerdict(id, verdictAccept, &mark) }

// DropPacket discards a packet.
func (v *Verdicts) DropPacket(id uint32) { v.addVerdict(id, verdictDrop, nil) }

func (v *Verdicts) addVerdict(id, verdict uint32, mark *uint32) {
	native, start := binary.NativeEndian, len(v.messages)
	data := native.AppendUint16(native.AppendUint16(native.AppendUint32(v.messages, 0), messageVerdict), unix.NLM_F_REQUEST)
	data = v.queue.appendNetfilterHeader(native.AppendUint64(data, 0)) // The sequence number and the port are unused.
	data = appendAttribute(data, attributeVerdictHeader, verdict, id)
	if mark != nil {
		data = appendAttribute(data, attributeMark, *mark)
	}
	native.PutUint32(data[start:], uint32(len(data)-start))
	if v.messages, v.count = data, v.count+1; v.count == maxBatchCount {
		v.Flush()
	}
}

func appendAttribute(data []byte, attributeType uint16, values ...uint32) []byte {
	data = binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(data, uint16(unix.SizeofNlAttr+4*len(values))), attributeType)
	for _, value := range values {
		data = binary.BigEndian.AppendUint32(data, value)
	}
	return data
}

// Flush returns when the kernel has forwarded the accepted packets. It does nothing once the queue is closed.
func (v *Verdicts) Flush() {
	if v.count > 0 {
		_ = v.queue.rawConn.Control(func(descriptor uintptr) { _, _ = unix.Write(int(descriptor), v.messages) })
		v.messages, v.count = v.messages[:0], 0
	}
}
