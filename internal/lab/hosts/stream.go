package hosts

import (
	"fmt"
	"net"
	"slices"
	"sync"

	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// streamHeaderSize is the size of a kindStream frame's sequence number (8 bytes) and inner kind (1).
const streamHeaderSize = 9

// rootStream carries a process's frames to the root once each and in order, across its connections.
type rootStream struct {
	mutex             sync.Mutex
	unacknowledged    [][]byte // the payloads of kindStream frames
	acknowledgedCount int64
}

// QueueForRoot queues a frame that the root gets exactly once, unless this process ends first. It does not retain payload.
// The frame leaves with the next heartbeat or FlushToRoot. This host must not be the root.
func (g *Group) QueueForRoot(kind Kind, payload []byte) {
	s := &g.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frame := slices.Concat(encodeIntegers(s.acknowledgedCount+int64(len(s.unacknowledged))), []byte{byte(kind)}, payload)
	s.unacknowledged = append(s.unacknowledged, frame)
	g.peers[rootIndex].outbox.addFrame(kindStream, frame)
}

// FlushToRoot starts to write the frames of QueueForRoot. A heartbeat that is almost due shares that write.
func (g *Group) FlushToRoot() {
	if g.clock.probeAgeTicks.Load() > heartbeatTicks/2 {
		g.sendClockRequest()
	}
	wakeup.Send(g.peers[rootIndex].outbox.ready)
}

// resumeStream opens the root's outbox, and queues the frames that earlier connections may have lost.
func (g *Group) resumeStream(connection net.Conn) {
	s, box := &g.stream, &g.peers[rootIndex].outbox
	s.mutex.Lock()
	defer s.mutex.Unlock()
	box.open(connection)
	for _, frame := range s.unacknowledged {
		box.addFrame(kindStream, frame)
	}
}

// acknowledge forgets the frames that are among the first receivedCount.
func (s *rootStream) acknowledge(receivedCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(max(receivedCount-s.acknowledgedCount, 0), int64(len(s.unacknowledged)))
	s.unacknowledged, s.acknowledgedCount = slices.Delete(s.unacknowledged, 0, int(count)), s.acknowledgedCount+count
}

func (g *Group) handleStreamFrame(p *peer, payload []byte) error {
	var sequence int64
	if len(payload) < streamHeaderSize || decodeIntegers(payload, &sequence) != nil || sequence > p.receivedCount {
		return fmt.Errorf("frame length %d and sequence number %d, expected at least %d and at most %d",
			len(payload), sequence, streamHeaderSize, p.receivedCount)
	}
	if sequence < p.receivedCount {
		return nil
	}
	p.receivedCount++
	if kind := Kind(payload[streamHeaderSize-1]); kind != kindBarrierArrival {
		return g.handler.HandleFrame(p.index, kind, payload[streamHeaderSize:])
	}
	return g.barriers.handleArrival(p.index, payload[streamHeaderSize:])
}
