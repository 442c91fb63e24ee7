package hosts

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBatchDelay is the longest that a frame waits for others, with which it shares a write. A write costs far more than a frame.
	maxBatchDelay = 30 * time.Millisecond
	// transitAllowance is the time that a frame is expected to need from its write to its handler.
	transitAllowance = 4 * time.Millisecond
	// maxOutboxSize bounds the memory for a host that does not read.
	maxOutboxSize     = 4 << 20
	dialRetryInterval = 200 * time.Millisecond
	flushPollInterval = time.Millisecond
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

// Send starts to write a frame to another host. It neither blocks nor retains payload.
func (g *Group) Send(hostIndex int, kind Kind, payload []byte) {
	g.QueueFrame(hostIndex, kind, payload, 0)
	g.peers[hostIndex].outbox.wakeWriter()
}

// QueueFrame is Send for a frame that its receiver needs at the lab time dueTime. WriteDueBatches writes it
// shortly before. It returns false if that host is lost, or for a packet if that host has fallen behind.
func (g *Group) QueueFrame(hostIndex int, kind Kind, payload []byte, dueTime time.Duration) bool {
	now := g.Now()
	deadline := int64(now + min(max(dueTime-now-transitAllowance, 0), maxBatchDelay))
	p := g.peers[hostIndex]
	box := &p.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if p.ctx.Err() != nil || kind == KindPacket && len(box.frames) > maxOutboxSize {
		return false
	}
	if len(box.frames) == 0 || deadline < box.writeDeadline.Load() {
		box.writeDeadline.Store(deadline)
	}
	box.frames = appendFrame(box.frames, kind, payload)
	box.pendingBytes += frameHeaderSize + len(payload)
	return true
}

// WriteDueBatches starts to write the frames for each host for which one cannot wait. The user of QueueFrame
// calls it after each of its own batches and every few milliseconds, because a timer would be up to 1 ms late.
func (g *Group) WriteDueBatches() {
	now := int64(g.Now())
	for _, p := range g.peers {
		if p != nil && p.outbox.isDue(now) {
			p.outbox.wakeWriter()
		}
	}
}

// flushOutbox waits until all frames for a host are written or the host is lost.
func (g *Group) flushOutbox(hostIndex int) {
	p := g.peers[hostIndex]
	for p.ctx.Err() == nil && !p.outbox.isEmpty() {
		p.outbox.wakeWriter()
		time.Sleep(flushPollInterval)
	}
}

func (o *outbox) isDue(now int64) bool {
	deadline := o.writeDeadline.Load()
	return deadline != 0 && deadline <= now
}

func (o *outbox) wakeWriter() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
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
	g.workers.Go(func() { _ = p.writeFrames(connection) })
	return g.readFrames(p, bufio.NewReaderSize(connection, readBufferSize))
}

// writeFrames writes the outbox until an error occurs.
func (p *peer) writeFrames(connection net.Conn) error {
	box := &p.outbox
	var batch []byte
	for {
		select {
		case <-box.ready:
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

// dialPeer retries until the root has started. Every other host listens before the first barrier ends.
func (g *Group) dialPeer(p *peer) (net.Conn, error) {
	dialer := net.Dialer{Timeout: g.options.SilenceTimeout}
	if address := g.getBindAddress(); address.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: address.AsSlice()}
	}
	for {
		connection, err := dialer.DialContext(p.ctx, "tcp", g.options.Addresses[p.index].String())
		if err == nil || p.index != rootIndex || p.ctx.Err() != nil {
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
