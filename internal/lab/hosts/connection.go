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
	"sync"
	"syscall"
	"time"
)

const (
	readBufferSize = 32 << 10
	// dialTimeout lets the kernel repeat its request twice. Its later repetitions would notice a healed network late.
	dialTimeout       = 2500 * time.Millisecond
	dialRetryInterval = 200 * time.Millisecond
	helloTimeout      = 10 * time.Second
	pollInterval      = 10 * time.Millisecond
)

// errRefused is the error of a hello that must not be repeated.
var errRefused = errors.New("it refused this host")

// hello is the first frame of a dialer.
type hello struct {
	version, index, processID int64
	// listenerID is the process that the dialer was last connected to, or 0.
	listenerID int64
}

// maintainConnection dials p after startDelay, and again whenever the connection ends, until the group stops.
func (g *Group) maintainConnection(p *peer, startDelay time.Duration) {
	dialer := net.Dialer{Timeout: dialTimeout}
	if address := g.getBindAddress(); address.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: address.AsSlice()}
	}
	for delay := startDelay; g.sleep(delay); delay = dialRetryInterval {
		connection, err := dialer.DialContext(g.ctx, "tcp", g.options.Hosts[p.index].Address.String())
		if err == nil {
			err = g.serveDialedConnection(p, connection)
		}
		isRootGone := p.index == rootIndex && p.processID.Load() != 0 && errors.Is(err, syscall.ECONNREFUSED)
		if isRootGone || errors.Is(err, errRefused) && (p.index == rootIndex || g.getPhase() < phaseRunning) {
			g.cancel(fmt.Errorf("%s was lost: %w", g.describeHost(p.index), err))
		}
	}
}

func (g *Group) serveDialedConnection(p *peer, connection net.Conn) error {
	defer connection.Close()
	defer context.AfterFunc(g.ctx, func() { _ = connection.Close() })()
	request := append(encodeIntegers(protocolVersion, int64(g.options.Index), g.processID, p.processID.Load()), g.options.RunDigest[:]...)
	if err := connection.SetDeadline(time.Now().Add(helloTimeout)); err != nil {
		return err
	}
	if _, err := connection.Write(appendFrame(nil, kindHello, request)); err != nil {
		return err
	}
	_, reply, err := readFrame(connection, nil, maxReplySize)
	if err != nil {
		return err
	}
	var processID, restartCount int64
	if err := decodeIntegers(reply, &processID, &restartCount); err != nil {
		return fmt.Errorf("%w: its lab protocol version differs", errRefused)
	}
	if refusal := reply[replyHeaderSize:]; len(refusal) > 0 {
		return fmt.Errorf("%w: %q", errRefused, refusal)
	}
	if p.index == rootIndex {
		g.restartCount.Store(restartCount)
	}
	p.connectionMutex.Lock()
	defer p.connectionMutex.Unlock()
	g.exchangeFrames(p, processID, connection)
	return nil
}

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
		g.workers.Go(func() { g.serveAcceptedConnection(connection, source.Addr()) })
	}
}

func (g *Group) serveAcceptedConnection(connection net.Conn, source netip.Addr) {
	defer connection.Close()
	defer context.AfterFunc(g.ctx, func() { _ = connection.Close() })()
	if connection.SetDeadline(time.Now().Add(helloTimeout)) != nil {
		return
	}
	_, payload, err := readFrame(connection, nil, helloSize)
	if err != nil {
		return
	}
	request, err := g.verifyHello(payload, source)
	if err != nil {
		_, _ = connection.Write(appendFrame(nil, kindHello, append(encodeIntegers(0, 0), err.Error()...))) // the dialer reports it
		return
	}
	p := g.peers[request.index]
	if !g.replaceConnection(p, request.processID) {
		return
	}
	defer p.connectionMutex.Unlock()
	if _, err := connection.Write(appendFrame(nil, kindHello, encodeIntegers(g.processID, int64(g.outages.getRestartCount(p.index))))); err == nil {
		g.exchangeFrames(p, request.processID, connection)
	}
}

func (g *Group) verifyHello(payload []byte, source netip.Addr) (request hello, err error) {
	if err := decodeIntegers(payload, &request.version, &request.index, &request.processID, &request.listenerID); err != nil {
		return request, err
	}
	switch index := request.index; {
	case request.version != protocolVersion:
		err = fmt.Errorf("lab protocol version %d, expected %d", request.version, protocolVersion)
	case !bytes.HasSuffix(payload, g.options.RunDigest[:]):
		err = errors.New("the scenario, seed, scale, warmup, strategy, tick interval, idle probe interval or host list differs")
	case index <= int64(g.options.Index) || index >= int64(len(g.peers)) || g.options.Hosts[index].Address.Addr() != source:
		err = fmt.Errorf("host index %d does not belong to address %s", index, source)
	case g.peers[index] == nil:
		err = fmt.Errorf("host %d is no neighbor of host %d", index, g.options.Index)
	case !g.IsRoot():
	case request.listenerID != 0 && request.listenerID != g.processID:
		err = errors.New("the run that this host belongs to has ended")
	case g.getPhase() == phaseJoining && g.peers[index].isConnected.Load() && g.peers[index].processID.Load() != request.processID:
		err = fmt.Errorf("host index %d is already in use", index)
	}
	return request, err
}

// replaceConnection ends the connection of p, and locks p.connectionMutex for one with the process processID. It returns
// false if that process must try again: one that starts too late to belong to this run may belong to the next.
func (g *Group) replaceConnection(p *peer, processID int64) bool {
	p.acceptMutex.Lock()
	defer p.acceptMutex.Unlock()
	previousID, currentPhase := p.processID.Load(), g.getPhase()
	isRestart := g.IsRoot() && previousID != 0 && previousID != processID
	if isRestart && currentPhase != phaseRunning && currentPhase != phaseJoining {
		return false
	}
	for !p.connectionMutex.TryLock() {
		p.outbox.closeConnection()
		time.Sleep(time.Millisecond)
	}
	if isRestart {
		p.receivedCount = 0
		p.processID.Store(processID)
		g.barriers.forgetHost(p.index)
		if currentPhase == phaseRunning {
			g.declareOutage(p, true)
		}
	}
	return true
}

// exchangeFrames serves connection until it ends. It uses one connection for both directions,
// so that frames carry most of TCP's acknowledgments. The caller holds p.connectionMutex.
func (g *Group) exchangeFrames(p *peer, processID int64, connection net.Conn) {
	if connection.SetDeadline(time.Time{}) != nil {
		return
	}
	isReconnection := p.processID.Swap(processID) != 0
	p.markHeard(g.Now())
	if p.index == rootIndex {
		g.resumeStream(connection)
		g.sendClockRequest()
	} else {
		p.outbox.open(connection)
	}
	p.isConnected.Store(true)
	if g.IsRoot() {
		g.sendOutages(p)
		g.sendBarrierReleases(p)
	}
	if isReconnection && g.grid.areNeighbors(p.index, g.options.Index) {
		g.workers.Go(func() { g.handler.HandleReconnection(p.index) })
	}
	// A write fails only on a broken connection, which the reader reports once it has handled the remaining frames.
	var writer sync.WaitGroup
	readerDone := make(chan struct{})
	writer.Go(func() { p.writeFrames(connection, readerDone) })
	g.readFrames(p, bufio.NewReaderSize(observedReader{group: g, peer: p, connection: connection}, readBufferSize))
	p.isConnected.Store(false)
	p.needsBroadcast.Store(false)
	_ = connection.Close()
	close(readerDone)
	writer.Wait()
	frames := p.outbox.close()
	g.declareOutage(p, false)
	g.workers.Go(func() { g.reportDroppedPackets(p, frames) })
}

// observedReader notes each read, so that a peer is not silent during a large frame.
type observedReader struct {
	group      *Group
	peer       *peer
	connection net.Conn
}

func (r observedReader) Read(buffer []byte) (int, error) {
	size, err := r.connection.Read(buffer)
	if size > 0 {
		r.peer.markHeard(r.group.Now())
	}
	return size, err
}
