package udp

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// The kernel coalesces consecutive datagrams between two endpoints before it classifies them, so a
// message can hold datagrams of several classes. A sender prevents that by giving each class its own
// Message.HopLimit. Where a middlebox rewrites hop limits, or an older kernel does not compare
// them, the Reader that receives such a message redirects each datagram to the socket of its class.

// maxRedirectedSize bounds the bytes that wait for one socket, counting redirectOverhead for each datagram.
const (
	maxRedirectedSize = 1 << 20
	redirectOverhead  = 128
)

// group maps a datagram's first byte to the socket that must receive it.
type group [math.MaxUint8 + 1]*Socket

func linkSockets(sockets []*Socket, classify func(firstByte byte) int) {
	owners := new(group)
	for firstByte := range owners {
		owners[firstByte] = sockets[classify(byte(firstByte))]
	}
	for _, socket := range sockets {
		socket.group = owners
	}
}

// redirectQueue holds the datagrams that other sockets received for one socket. It is safe for concurrent use.
type redirectQueue struct {
	mutex     sync.Mutex
	messages  []Message
	size      atomic.Int64 // written under mutex
	dropCount atomic.Uint32
}

// HasRedirected reports whether the next read returns datagrams that the kernel does not know of.
func (s *Socket) HasRedirected() bool { return s.redirected.size.Load() > 0 }

// queueRedirected keeps a copy of message and wakes the socket's reader.
func (s *Socket) queueRedirected(message Message) {
	queue := &s.redirected
	if queue.size.Load() >= maxRedirectedSize {
		queue.dropCount.Add(1)
		return
	}
	message.Payload = bytes.Clone(message.Payload)
	queue.mutex.Lock()
	queue.messages = append(queue.messages, message)
	queue.size.Add(int64(len(message.Payload) + redirectOverhead))
	wasEmpty := len(queue.messages) == 1
	queue.mutex.Unlock()
	if wasEmpty && s.queue.Blocking {
		_ = s.file.SetReadDeadline(time.Unix(1, 0)) // interrupts Reader.Read; fails only after Close
	}
	if wasEmpty && s.queue.OnRedirect != nil {
		s.queue.OnRedirect()
	}
}

func (s *Socket) takeRedirected() []Message {
	if !s.HasRedirected() {
		return nil
	}
	queue := &s.redirected
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	messages := queue.messages
	queue.messages = nil
	queue.size.Store(0)
	return messages
}

// HasReceivedOtherClass reports whether the kernel has ever given the Reader a datagram for another socket.
func (r *Reader) HasReceivedOtherClass() bool { return r.hasReceivedOtherClass }

// appendOwnDatagrams appends the parts of message that belong to the Reader's socket to messages, and redirects the others.
func (r *Reader) appendOwnDatagrams(messages []Message, message Message) []Message {
	if !r.isMixed(&message) {
		return append(messages, message)
	}
	r.hasReceivedOtherClass = true
	for len(message.Payload) > 0 {
		datagram := message.TakeDatagram()
		if owner := r.socket.group[datagram.Payload[0]]; owner == r.socket {
			messages = append(messages, datagram)
		} else {
			owner.queueRedirected(datagram)
		}
	}
	return messages
}

func (r *Reader) isMixed(message *Message) bool {
	if r.socket.group == nil || message.SegmentSize == 0 {
		return false
	}
	for offset := 0; offset < len(message.Payload); offset += message.SegmentSize {
		if r.socket.group[message.Payload[offset]] != r.socket {
			return true
		}
	}
	return false
}
