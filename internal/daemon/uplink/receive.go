package uplink

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const maxDatagramSize = wire.MaxPacketSize

// receiveQueue is the read state of one control socket.
type receiveQueue struct {
	uplink    mesh.UplinkIndex
	isWatched bool // see Options.WatchDescriptor
	hasMore   bool // the last read did not empty the socket
	socket    *udp.Socket
	reader    *udp.Reader
	pending   []udp.Message // read from the socket but not yet delivered
	emptyTime mesh.Time     // no queued datagram arrived before this time
}

// readBatch treats an error as an empty socket: on an open, unconnected socket only a transient lack of memory causes one.
func (q *receiveQueue) readBatch() {
	q.pending, _ = q.reader.ReadQueued()
	q.hasMore = !q.reader.IsDrained()
}

// takeDatagram removes the first pending datagram. One that exceeds maxDatagramSize has an empty payload.
func (q *receiveQueue) takeDatagram() udp.Message {
	datagram := q.pending[0].TakeDatagram()
	if len(q.pending[0].Payload) == 0 {
		q.pending = q.pending[1:]
	}
	if len(datagram.Payload) > maxDatagramSize {
		datagram.Payload = nil
	}
	return datagram
}

// ReceiveDatagrams implements loop.Network. It merges the sockets in order of arrival,
// so that splitting a port into several sockets reorders nothing. It reads at most
// one batch per socket past the start of the call, so it returns even under a flood.
// handleDatagram runs without receiveMutex, because it may wait for a thread that is in Bind or Unbind.
func (s *SocketSet) ReceiveDatagrams(quietTime mesh.Time, handleDatagram func(now mesh.Time, datagram mesh.Datagram)) mesh.Time {
	s.receiveMutex.Lock()
	startTime := quietTime
	if quietTime == 0 {
		startTime = clock.Read()
	}
	for _, queue := range s.queues {
		if quietTime == 0 || !queue.isWatched || queue.hasMore || queue.socket.HasRedirected() {
			queue.readBatch()
		}
	}
	s.prefetchPendingLocked()
	now := s.converter.Synchronize()
	for queue := s.findEarliestQueue(); queue != nil; queue = s.findEarliestQueue() {
		message := queue.takeDatagram()
		s.received[queue.uplink].packetCount.Add(1)
		s.received[queue.uplink].byteCount.Add(uint64(len(message.Payload)))
		arrivalTime := s.converter.ConvertTimestamp(message.Timestamp, queue.emptyTime, now)
		s.receiveMutex.Unlock()
		handleDatagram(now, mesh.Datagram{Uplink: queue.uplink, Remote: message.Remote, Payload: message.Payload, ArrivalTime: arrivalTime})
		s.receiveMutex.Lock() // If queue was detached meanwhile, it is not selected again.
		if len(queue.pending) == 0 && queue.hasMore && arrivalTime < startTime {
			queue.readBatch()
			now = s.converter.Synchronize()
		}
	}
	for _, queue := range s.queues {
		if !queue.hasMore {
			queue.emptyTime = startTime
		}
		// Where urgent or data packets can arrive inside a routine message, every message must wake the loop.
		if !queue.isWatched && queue.reader.HasReceivedOtherClass() {
			queue.isWatched = queue.socket.Control(s.reader.WatchDescriptor) == nil
		}
	}
	s.receiveMutex.Unlock()
	return now
}

func (s *SocketSet) findEarliestQueue() *receiveQueue {
	var earliest *receiveQueue
	for _, queue := range s.queues {
		if len(queue.pending) > 0 && (earliest == nil || queue.pending[0].Timestamp < earliest.pending[0].Timestamp) {
			earliest = queue
		}
	}
	return earliest
}
