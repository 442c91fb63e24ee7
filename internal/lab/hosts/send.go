package hosts

import (
	"bufio"
	"context"
	"fmt"
	"net"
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
	maxOutboxSize        = 4 << 20
	heartbeatsPerTimeout = 4
	dialTimeout          = 5 * time.Second
	dialRetryInterval    = 200 * time.Millisecond
	flushPollInterval    = time.Millisecond
)

// outbox holds the frames for one host. Frames that are queued during a write form the next batch.
type outbox struct {
	ready chan struct{} // signals that frames must be written
	// writeDeadline is the lab time at which frames must be written, or 0 if it is empty. It changes under mutex.
	writeDeadline atomic.Int64

	mutex        sync.Mutex
	frames       []byte
	pendingBytes int // queued or being written
}

// Send starts to write a frame to a peer. It neither blocks nor retains payload.
func (g *Group) Send(hostIndex int, kind Kind, payload []byte) {
	g.queueFrame(g.peers[hostIndex], addressedFrame{destination: hostIndex, kind: kind, payload: payload})
	wakeup.Send(g.peers[hostIndex].outbox.ready)
}

// QueueFrame is Send for a frame that any other host needs at the lab time dueTime. WriteDueBatches writes it
// shortly before. It returns false if the next hop is lost, or for a packet if the next hop has fallen behind.
func (g *Group) QueueFrame(hostIndex int, kind Kind, payload []byte, dueTime time.Duration) bool {
	nextHop := g.peers[g.grid.selectNextHop(g.options.Index, hostIndex)]
	return g.queueFrame(nextHop, addressedFrame{destination: hostIndex, dueTime: dueTime, kind: kind, payload: payload})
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
	if p.ctx.Err() != nil || frame.kind == KindPacket && len(box.frames) > maxOutboxSize {
		return false
	}
	if len(box.frames) == 0 || deadline < box.writeDeadline.Load() {
		box.writeDeadline.Store(deadline)
	}
	previousSize := len(box.frames)
	box.frames = frame.appendFor(box.frames, p.index)
	box.pendingBytes += len(box.frames) - previousSize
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

// flushOutbox waits until all frames for a host are written or the host is lost.
func (g *Group) flushOutbox(hostIndex int) {
	p := g.peers[hostIndex]
	for p.ctx.Err() == nil && !p.outbox.isEmpty() {
		wakeup.Send(p.outbox.ready)
		time.Sleep(flushPollInterval)
	}
}

func (o *outbox) isDue(now int64) bool {
	deadline := o.writeDeadline.Load()
	return deadline != 0 && deadline <= now
}

func (o *outbox) isEmpty() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pendingBytes == 0
}

// connectPeer opens the connection to p and serves it until an error occurs.
func (g *Group) connectPeer(p *peer) error {
	connection, err := g.dialPeer(p)
	if err != nil {
		return err
	}
	context.AfterFunc(p.ctx, func() { _ = connection.Close() })
	if err := g.sendHello(connection); err != nil {
		return err
	}
	return g.exchangeFrames(p, connection)
}

// exchangeFrames uses one connection for both directions, so that frames carry most of TCP's acknowledgments.
func (g *Group) exchangeFrames(p *peer, connection net.Conn) error {
	// A write fails only on a broken connection, which the reader reports once it has handled the remaining frames.
	g.workers.Go(func() { _ = g.writeFrames(p, connection) })
	close(p.connected)
	return g.readFrames(p, bufio.NewReaderSize(timeoutReader{connection: connection, timeout: g.options.SilenceTimeout}, readBufferSize))
}

// writeFrames writes the outbox until an error occurs.
func (g *Group) writeFrames(p *peer, connection net.Conn) error {
	box := &p.outbox
	var batch []byte
	for heartbeats := time.Tick(g.options.SilenceTimeout / heartbeatsPerTimeout); ; {
		select {
		case <-box.ready:
		case <-heartbeats:
			g.Send(p.index, kindHeartbeat, nil)
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
		box.mutex.Lock()
		box.writeDeadline.Store(0)
		batch, box.frames = box.frames, batch[:0]
		box.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := connection.Write(batch); err != nil {
			return err
		}
		box.mutex.Lock()
		box.pendingBytes -= len(batch)
		box.mutex.Unlock()
	}
}

// dialPeer retries until p listens or is lost.
func (g *Group) dialPeer(p *peer) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	if address := g.getBindAddress(); address.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: address.AsSlice()}
	}
	for {
		connection, err := dialer.DialContext(p.ctx, "tcp", g.options.Hosts[p.index].Address.String())
		if err == nil || p.ctx.Err() != nil {
			return connection, err
		}
		time.Sleep(dialRetryInterval)
	}
}

func (g *Group) sendHello(connection net.Conn) error {
	hello := append(encodeIntegers(protocolVersion, int64(g.options.Index)), g.options.RunDigest[:]...)
	if _, err := connection.Write(appendFrame(nil, kindHello, hello)); err != nil {
		return err
	}
	if err := connection.SetReadDeadline(time.Now().Add(g.options.SilenceTimeout)); err != nil {
		return err
	}
	_, refusal, err := readFrame(connection, nil, maxRefusalSize)
	if err != nil {
		return fmt.Errorf("no reply to the connection from %s; that address must be in the host list: %w", connection.LocalAddr(), err)
	}
	if len(refusal) > 0 {
		return fmt.Errorf("it refused this host: %q", refusal)
	}
	return connection.SetReadDeadline(time.Time{})
}
