package hosts

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// maxBatchDelay is the longest that a frame waits for others, with which it shares a write. A write costs far more than a frame.
	maxBatchDelay = 30 * time.Millisecond
	// transitAllowance is the time that a frame is expected to need from its write to its handler.
	transitAllowance = 4 * time.Millisecond
	// maxOutboxSize bounds the memory for a host that does not read.
	maxOutboxSize = 4 << 20
)

// outbox holds the frames for one host. Frames that are queued during a write form the next batch.
type outbox struct {
	ready chan struct{} // signals that frames must be written
	// writeDeadline is the lab time at which frames must be written, or 0 if none is. It changes under mutex.
	writeDeadline atomic.Int64

	mutex      sync.Mutex
	connection net.Conn // nil while the host is disconnected, and the outbox then takes no frame
	frames     []byte
	// written holds the batches that the host may not have received, the older half first.
	written [2][]byte
}

// Send starts to write a frame to a peer, unless that is disconnected. It neither blocks nor retains payload.
func (g *Group) Send(hostIndex int, kind Kind, payload []byte) {
	box := &g.peers[hostIndex].outbox
	box.addFrame(kind, payload)
	wakeup.Send(box.ready)
}

// QueueFrame is Send for a frame that any other host needs at the lab time dueTime. WriteDueBatches writes it
// shortly before. It returns false if no next hop is connected, or for a packet if the next hop has fallen behind.
// Frames for one host can overtake each other while a host between the two is silent.
func (g *Group) QueueFrame(hostIndex int, kind Kind, payload []byte, dueTime time.Duration) bool {
	return g.queueFrame(g.selectFirstHop(hostIndex), addressedFrame{destination: hostIndex, dueTime: dueTime, kind: kind, payload: payload})
}

func (g *Group) selectFirstHop(destination int) *peer {
	nextHop := g.selectLiveHop(destination)
	if !g.canUseHop(nextHop, destination) {
		return g.selectDetour(destination, nextHop)
	}
	return nextHop
}

// canUseHop is false for a host with an outage that would have to forward. The root may notice
// a loss before this host does, and a restarted host is connected before it can forward in time.
func (g *Group) canUseHop(p *peer, destination int) bool {
	return !p.isSilent() && (p.index == destination || !g.IsInOutage(p.index))
}

// selectLiveHop returns the usual next hop to destination or, if that is unusable, the other one that is as near.
func (g *Group) selectLiveHop(destination int) *peer {
	nextHop := g.peers[g.grid.selectNextHop(g.options.Index, destination)]
	if !g.canUseHop(nextHop, destination) {
		return g.peers[g.grid.selectOtherHop(g.options.Index, destination)]
	}
	return nextHop
}

// selectDetour returns a usable neighbor whose own next hop to destination is none that this host has rejected, or else fallback.
func (g *Group) selectDetour(destination int, fallback *peer) *peer {
	source := g.options.Index
	usualHop, otherHop := g.grid.selectNextHop(source, destination), g.grid.selectOtherHop(source, destination)
	for offset := range g.neighbors {
		p := g.neighbors[(destination+source+offset)%len(g.neighbors)]
		if p.index == rootIndex || !g.canUseHop(p, destination) {
			continue
		}
		hop := g.grid.selectNextHop(p.index, destination)
		if hop == destination || usualHop != destination && hop != usualHop && hop != otherHop && !g.IsInOutage(hop) {
			return p
		}
	}
	return fallback
}

// IsOnRoute reports whether hostIndex is an end of the frames for destination, or one of the nearest hops between the ends.
func (g *Group) IsOnRoute(hostIndex, destination int) bool {
	source := g.options.Index
	return slices.Contains([]int{source, destination, g.grid.selectNextHop(source, destination), g.grid.selectOtherHop(source, destination)}, hostIndex)
}

// queueFrame gives each remaining hop of frame an equal share of its spare time.
func (g *Group) queueFrame(p *peer, frame addressedFrame) bool {
	now := g.Now()
	hopTime := frame.dueTime - now
	if p.index != frame.destination {
		hopTime /= 2
	}
	deadline := int64(now + min(max(hopTime-transitAllowance, 0), maxBatchDelay))
	box := &p.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if box.connection == nil || frame.kind == KindPacket && len(box.frames) > maxOutboxSize {
		return false
	}
	if previous := box.writeDeadline.Load(); previous == 0 || deadline < previous {
		box.writeDeadline.Store(deadline)
	}
	box.frames = frame.appendFor(box.frames, p.index)
	return true
}

// WriteDueBatches starts to write the frames for each host for which one cannot wait. The user of QueueFrame
// calls it after each of its own batches and every few milliseconds, because a timer would be up to 1 ms late.
func (g *Group) WriteDueBatches() {
	now := int64(g.Now())
	for _, p := range g.neighbors {
		if p.outbox.isDue(now) {
			wakeup.Send(p.outbox.ready)
		}
	}
}

func (o *outbox) isDue(now int64) bool {
	deadline := o.writeDeadline.Load()
	return deadline != 0 && deadline <= now
}

// addFrame queues a frame for the next write.
func (o *outbox) addFrame(kind Kind, payload []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.connection != nil {
		o.frames = appendFrame(o.frames, kind, payload)
	}
}

func (o *outbox) open(connection net.Conn) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.connection = connection
}

// close returns the frames that the host may not have received.
func (o *outbox) close() []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	frames := slices.Concat(o.written[0], o.written[1], o.frames)
	o.connection, o.frames, o.written = nil, nil, [2][]byte{}
	o.writeDeadline.Store(0)
	return frames
}

// closeConnection makes the connection's reader return.
func (o *outbox) closeConnection() {
	o.mutex.Lock()
	connection := o.connection
	o.mutex.Unlock()
	if connection != nil {
		_ = connection.Close()
	}
}

// discardOlderBatches forgets the batches that were written before its previous call.
func (o *outbox) discardOlderBatches() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.written = [2][]byte{o.written[1], o.written[0][:0]}
}

// writeFrames writes the outbox until an error occurs or done is closed.
func (p *peer) writeFrames(connection net.Conn, done <-chan struct{}) {
	box := &p.outbox
	var batch []byte
	for {
		select {
		case <-box.ready:
		case <-done:
			return
		}
		box.mutex.Lock()
		box.writeDeadline.Store(0)
		batch, box.frames = box.frames, batch[:0]
		box.written[1] = append(box.written[1], batch...)
		box.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		p.idleTicks.Store(0)
		if _, err := connection.Write(batch); err != nil {
			return
		}
	}
}
