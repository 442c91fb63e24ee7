package forwarder

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// dataHopLimits differ from each other and from those of control packets, so that a receiver's kernel does not coalesce them.
var dataHopLimits = [...]uint8{mesh.Routine: 64, mesh.Urgent: 65}

const (
	// neighborQueueSize exceeds what the kernel holds for one next hop that does not answer (unres_qlen_bytes).
	neighborQueueSize = 256 << 10
	// neighborCountInterval bounds the rate of netlink requests while a queue stands.
	neighborCountInterval = 25 * time.Millisecond
	// neighborCountLifetime is the age from which a count of such next hops is void. One is assumed until the next count.
	neighborCountLifetime = time.Second
	// segmentationRetryCount is the number of messages after which refused segmentation is tried again, because a route or a device can change.
	segmentationRetryCount = 256
)

// port is the sending side of one uplink's data sockets. It is safe for concurrent use.
type port struct {
	sockets      []*udp.Socket // only the first sends, so that its unsent size is that of the uplink
	queue        queueLimit
	countedDrops []uint32 // by socket; see kernelDrops

	// The socket's unsent datagrams include those for unresolved neighbors, which delay no others.
	unresolvedCount     atomic.Int64
	unresolvedTime      atomic.Int64 // mesh.Time of unresolvedCount
	isCountingNeighbors atomic.Bool
}

func newPort(sockets []*udp.Socket) *port {
	created := &port{sockets: sockets, countedDrops: make([]uint32, len(sockets))}
	created.queue.limit.Store(initialQueueLimit)
	return created
}

// getUnresolvedSize returns an upper bound of the bytes that wait for address resolution, and refreshes it in the background.
func (p *port) getUnresolvedSize(now mesh.Time) int {
	age := now.Sub(mesh.Time(p.unresolvedTime.Load()))
	if age >= neighborCountInterval && p.isCountingNeighbors.CompareAndSwap(false, true) {
		go func() {
			p.unresolvedCount.Store(p.countUnresolvedNeighbors())
			p.unresolvedTime.Store(int64(now))
			p.isCountingNeighbors.Store(false)
		}()
	}
	if age >= neighborCountLifetime {
		return neighborQueueSize
	}
	return int(p.unresolvedCount.Load()) * neighborQueueSize
}

// countUnresolvedNeighbors counts on all interfaces if the socket is bound to none, and counts none after an error.
func (p *port) countUnresolvedNeighbors() (count int64) {
	interfaceIndex, _ := p.sockets[0].ReadInterfaceIndex()
	neighbors, _ := netlink.NeighList(interfaceIndex, netlink.FAMILY_ALL)
	for _, neighbor := range neighbors {
		if neighbor.State&netlink.NUD_INCOMPLETE != 0 {
			count++
		}
	}
	return count
}

// portWriter is one goroutine's access to a port.
type portWriter struct {
	port   *port
	writer *udp.Writer
	// The next unsegmentedCount messages with segments of refusedSegmentSize or more are sent as single datagrams.
	refusedSegmentSize, unsegmentedCount int
}

func (w *portWriter) setPort(current *port) {
	if w.port != current {
		*w = portWriter{port: current, writer: current.sockets[0].NewWriter(socketBatchSize)}
	}
}

// hasRoom reports whether the interface's queue is short enough for another message.
func (w *portWriter) hasRoom(now mesh.Time) bool {
	queuedSize := w.writer.ReadUnsentSize()
	if queuedSize > minQueueLimit {
		queuedSize = max(0, queuedSize-w.port.getUnresolvedSize(now))
	}
	return w.port.queue.hasRoom(now, queuedSize)
}

// writeMessage returns an error unless the kernel accepted every datagram of message.
func (w *portWriter) writeMessage(message udp.Message) error {
	w.port.queue.countMessage(len(message.Payload))
	isSegmented := len(message.Payload) > message.SegmentSize
	if isSegmented && w.unsegmentedCount > 0 && message.SegmentSize >= w.refusedSegmentSize {
		w.unsegmentedCount--
		return w.writeDatagrams(message)
	}
	w.writer.Write(message)
	err := w.writer.Flush()
	// The kernel refuses to segment above the interface's MTU, and on some devices without checksum offload.
	if isSegmented && (errors.Is(err, unix.EMSGSIZE) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EIO)) {
		if err = w.writeDatagrams(message); err == nil {
			w.refusedSegmentSize, w.unsegmentedCount = message.SegmentSize, segmentationRetryCount
		}
	}
	return err
}

func (w *portWriter) writeDatagrams(message udp.Message) error {
	for len(message.Payload) > 0 {
		w.writer.Write(message.TakeDatagram())
	}
	return w.writer.Flush()
}
