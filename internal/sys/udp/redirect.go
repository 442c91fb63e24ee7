package udp

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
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

// group is the sockets of one port.
type group struct {
	sockets []*Socket
	classes [math.MaxUint8 + 1]int // by first byte
}

func linkSockets(sockets []*Socket, classify func(firstByte byte) int) {
	linked := &group{sockets: slices.Clone(sockets)}
	for firstByte := range linked.classes {
		linked.classes[firstByte] = classify(byte(firstByte))
	}
	for _, socket := range sockets {
		socket.group = linked
	}
}

// selectOwner returns the socket that must receive datagram, which is not empty.
func (g *group) selectOwner(datagram []byte) *Socket {
	index := g.classes[datagram[0]]
	if len(datagram) >= 4 {
		index += g.sockets[index].queue.Sharding.FindIndex(mesh.SiteID(binary.BigEndian.Uint32(datagram) & siteIDMask))
	}
	return g.sockets[index]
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
		if owner := r.socket.group.selectOwner(datagram.Payload); owner == r.socket {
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
	for datagram := range slices.Chunk(message.Payload, message.SegmentSize) {
		if r.socket.group.selectOwner(datagram) != r.socket {
			return true
		}
	}
	return false
}
