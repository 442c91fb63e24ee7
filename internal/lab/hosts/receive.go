package hosts

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

const readBufferSize = 32 << 10

// acceptConnections closes a connection from an unlisted address without reading from it.
func (g *Group) acceptConnections(listener *net.TCPListener) {
	context.AfterFunc(g.ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.cancel(fmt.Errorf("accept a connection from another host: %w", err))
			return
		}
		source, err := netip.ParseAddrPort(connection.RemoteAddr().String())
		if err != nil || !slices.ContainsFunc(g.options.Hosts, func(listed Host) bool { return listed.Address.Addr() == source.Addr() }) {
			_ = connection.Close()
			continue
		}
		g.workers.Go(func() { g.serveConnection(connection, source.Addr()) })
	}
}

func (g *Group) serveConnection(connection net.Conn, source netip.Addr) {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })

	helloTimer := time.AfterFunc(g.options.SilenceTimeout, cancel)
	_, hello, err := readFrame(connection, nil, helloSize)
	if !helloTimer.Stop() || err != nil {
		return
	}
	p, err := g.verifyHello(hello, source)
	if err != nil {
		_, _ = connection.Write(appendFrame(nil, kindHello, []byte(err.Error()))) // the dialer reports it
		return
	}
	if _, err := connection.Write(appendFrame(nil, kindHello, nil)); err != nil {
		return
	}
	context.AfterFunc(p.ctx, cancel)
	p.markLost(g.exchangeFrames(p, connection))
}

func (g *Group) verifyHello(hello []byte, source netip.Addr) (*peer, error) {
	var version, index int64
	if err := decodeIntegers(hello, &version, &index); err != nil {
		return nil, err
	}
	switch {
	case version != protocolVersion:
		return nil, fmt.Errorf("lab protocol version %d, expected %d", version, protocolVersion)
	case !bytes.HasSuffix(hello, g.options.RunDigest[:]):
		return nil, errors.New("the scenario, seed, scale, warmup, strategy, tick interval, idle probe interval or host list differs")
	case index <= int64(g.options.Index) || index >= int64(len(g.peers)) || g.options.Hosts[index].Address.Addr() != source:
		return nil, fmt.Errorf("host index %d does not belong to address %s", index, source)
	case g.peers[index] == nil:
		return nil, fmt.Errorf("host %d is no neighbor of host %d", index, g.options.Index)
	case g.peers[index].hasConnection.Swap(true):
		return nil, fmt.Errorf("host index %d is already in use", index)
	}
	return g.peers[index], nil
}

// timeoutReader fails once connection has been silent for timeout. A large frame may take longer.
type timeoutReader struct {
	connection net.Conn
	timeout    time.Duration
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	if err := r.connection.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	return r.connection.Read(buffer)
}

func (g *Group) readFrames(p *peer, reader *bufio.Reader) error {
	var buffer []byte
	for {
		kind, payload, err := readFrame(reader, buffer, maxFrameSize)
		if err != nil {
			return err
		}
		if err := g.handleFrame(p, kind, payload); err != nil {
			return fmt.Errorf("frame of kind %d: %w", kind, err)
		}
		buffer = payload
	}
}

func (g *Group) handleFrame(p *peer, kind Kind, payload []byte) error {
	switch kind {
	case kindClockRequest:
		return g.answerClockRequest(p, payload)
	case kindClockReply:
		return g.handleClockReply(p, payload)
	case kindBarrierArrival, kindBarrierRelease:
		return p.handleBarrierFrame(payload)
	case kindHeartbeat:
		return nil
	case kindForward:
		return g.forwardFrame(p, payload)
	default:
		return g.handler(p.index, kind, payload)
	}
}

func (g *Group) forwardFrame(sender *peer, payload []byte) error {
	frame, err := parseForwardFrame(payload)
	if err != nil {
		return err
	}
	if frame.destination >= len(g.peers) || g.peers[frame.destination] == nil {
		return fmt.Errorf("destination %d is no neighbor of host %d", frame.destination, g.options.Index)
	}
	if !g.queueFrame(g.peers[frame.destination], frame) && frame.kind == KindPacket {
		return g.handler(sender.index, KindDroppedPacket, frame.payload)
	}
	return nil
}
