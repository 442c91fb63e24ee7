package uplink

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

// SocketSet holds the control sockets of one thread, on all uplinks. It implements mesh.DatagramSender and loop.Network.
// Only that thread may call it, but another may call the Ports meanwhile.
type SocketSet struct {
	selectTrafficClass func(mesh.Datagram) uint8 // may be nil
	deferTransfer      func(mesh.Datagram) bool  // may be nil

	prefetch   func([]mesh.Datagram)           // may be nil
	prefetched [maxPrefetchCount]mesh.Datagram // scratch space for its argument

	reader    Reader
	converter *clock.Converter

	receiveMutex sync.Mutex // is locked before sendMutex
	queues       []*receiveQueue
	received     [mesh.MaxUplinks]struct{ packetCount, byteCount atomic.Uint64 }

	sendMutex sync.Mutex
	writers   [mesh.MaxUplinks]*udp.Writer // nil while the uplink is unbound
	sent      [mesh.MaxUplinks]struct{ packetCount, byteCount, dropCount uint64 }
}

// attachSockets adds the sockets of uplink, which were empty at emptyTime.
func (s *SocketSet) attachSockets(uplink mesh.UplinkIndex, routine, urgent *udp.Socket, emptyTime mesh.Time, messageSize int) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	for _, socket := range [...]*udp.Socket{routine, urgent} {
		s.queues = append(s.queues, &receiveQueue{
			uplink: uplink, isWatched: socket == urgent, emptyTime: emptyTime,
			socket: socket, reader: socket.NewReader(receiveBatchSize, messageSize),
		})
	}
	s.replaceWriter(uplink, routine.NewWriter(sendBatchSize))
	return urgent.Control(s.reader.WatchDescriptor)
}

func (s *SocketSet) detachSockets(uplink mesh.UplinkIndex) {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	s.queues = slices.DeleteFunc(s.queues, func(queue *receiveQueue) bool { return queue.uplink == uplink })
	s.replaceWriter(uplink, nil)
}

func (s *SocketSet) replaceWriter(uplink mesh.UplinkIndex, writer *udp.Writer) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if previous := s.writers[uplink]; previous != nil {
		s.sent[uplink].dropCount += previous.DropCount()
	}
	s.writers[uplink] = writer
}

// SendDatagram queues datagram until Flush, or drops it if its uplink is unbound.
func (s *SocketSet) SendDatagram(datagram mesh.Datagram) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	writer, sent := s.writers[datagram.Uplink], &s.sent[datagram.Uplink]
	if writer == nil {
		sent.dropCount++
		return
	}
	sent.packetCount++
	sent.byteCount += uint64(len(datagram.Payload))
	datagram.HopLimit = cmp.Or(datagram.HopLimit, hopLimits[wire.GetUrgency(datagram.Payload)])
	if datagram.TransferTunnel.Site != 0 && s.deferTransfer != nil && s.deferTransfer(datagram) {
		return
	}
	message := udp.Message{Payload: datagram.Payload, Remote: datagram.Remote, HopLimit: datagram.HopLimit}
	if s.selectTrafficClass != nil {
		message.TrafficClass = s.selectTrafficClass(datagram)
	}
	writer.WriteCopy(message)
}

// Flush transmits the queued datagrams.
func (s *SocketSet) Flush() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	for _, writer := range s.writers {
		if writer != nil {
			_ = writer.Flush() // Drops are counted, and the probes measure them as loss.
		}
	}
}

func (s *SocketSet) addCounters(counters *Counters, uplink mesh.UplinkIndex) {
	counters.ReceivedPackets += s.received[uplink].packetCount.Load()
	counters.ReceivedBytes += s.received[uplink].byteCount.Load()
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	counters.SentPackets += s.sent[uplink].packetCount
	counters.SentBytes += s.sent[uplink].byteCount
	counters.SendDrops += s.sent[uplink].dropCount
	if writer := s.writers[uplink]; writer != nil {
		counters.SendDrops += writer.DropCount()
	}
}
