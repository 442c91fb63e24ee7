package hosts

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// batchInterval is the time between writes of packets and link data to one host. A write
	// costs far more than a packet, and the wait is part of the packet's emulated delay.
	batchInterval = 4 * time.Millisecond
	// maxOutboxSize bounds the memory for a host that does not read.
	maxOutboxSize     = 4 << 20
	dialRetryInterval = 200 * time.Millisecond
	flushPollInterval = time.Millisecond
)

// outbox holds the frames for one host. Frames that are queued during a write form the next batch.
type outbox struct {
	ready chan struct{} // signals that frames is not empty

	mutex        sync.Mutex
	frames       []byte
	pendingBytes int // queued or being written
	isStarted    bool
	isUrgent     bool // frames holds one that does not wait for batchInterval
}

// Send queues a frame for another host without blocking, and does not retain payload.
// It returns false if that host is lost, or for a packet if that host has fallen behind.
func (g *Group) Send(hostIndex int, kind Kind, payload []byte) bool {
	p := g.peers[hostIndex]
	box := &p.outbox
	box.mutex.Lock()
	defer box.mutex.Unlock()
	if p.ctx.Err() != nil || kind == KindPacket && len(box.frames) > maxOutboxSize {
		return false
	}
	if !box.isStarted {
		box.isStarted = true
		g.workers.Go(func() { p.markLost(g.writeFrames(p)) })
	}
	if len(box.frames) == 0 {
		select {
		case box.ready <- struct{}{}:
		default:
		}
	}
	box.frames = appendFrame(box.frames, kind, payload)
	box.isUrgent = box.isUrgent || kind >= KindResult
	box.pendingBytes += frameHeaderSize + len(payload)
	return true
}

// flushOutbox waits until all frames for a host are written or the host is lost.
func (g *Group) flushOutbox(hostIndex int) {
	p := g.peers[hostIndex]
	for p.ctx.Err() == nil && !p.outbox.isEmpty() {
		time.Sleep(flushPollInterval)
	}
}

func (o *outbox) hasOnlyBatchedFrames() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.isUrgent
}

func (o *outbox) isEmpty() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pendingBytes == 0
}

// writeFrames connects to p and writes its outbox until an error occurs.
func (g *Group) writeFrames(p *peer) error {
	connection, err := g.dialPeer(p)
	if err != nil {
		return err
	}
	context.AfterFunc(p.ctx, func() { _ = connection.Close() })
	if err := g.sendHello(connection); err != nil {
		return err
	}
	box := &p.outbox
	var batch []byte
	for {
		select {
		case <-box.ready:
		case <-p.ctx.Done():
			return p.ctx.Err()
		}
		if box.hasOnlyBatchedFrames() {
			// All writers wake at the same instant, which costs the process one wake-up.
			time.Sleep(batchInterval - g.Now()%batchInterval)
		}
		box.mutex.Lock()
		box.isUrgent = false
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
	return nil
}
