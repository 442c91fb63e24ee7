// Package hosts connects the machines of a lab run. Every host runs the same
// command and plays its own sites. Hosts exchange data, never commands:
//
//	packets                         through a grid, with at most one host between the sender's and the receiver's
//	link loads and link states      up and down a tree whose root is host 0
//	clock probes, barriers, results directly with host 0
//
// All of it travels as frames on one TCP connection for each pair of neighbors,
// so the real network's loss and MTU never appear as emulated loss. A run on one
// machine is a group of one host, which opens no socket.
package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// rootIndex is the host that owns the clock, the link queues and the report.
	rootIndex = 0

	defaultJoinTimeout    = 2 * time.Minute
	defaultSilenceTimeout = 30 * time.Second
	closeTimeout          = time.Second
)

// Kind is the type of a frame.
type Kind uint8

// The kinds that the group's user sends and handles.
const (
	KindPacket Kind = iota
	KindLoad
	KindLinkStates
	KindSchedules
	KindResult
	// KindDroppedPacket is a KindPacket that this host could not forward. It is never sent.
	KindDroppedPacket

	kindHello
	kindClockRequest
	kindClockReply
	kindBarrierArrival
	kindBarrierRelease
	kindHeartbeat
	kindForward
)

// Options configures a Group.
type Options struct {
	// Hosts may be empty for a run on one machine.
	Hosts []Host
	Index int
	// RunDigest identifies the scenario and its options. Hosts with different digests refuse each other.
	RunDigest [32]byte
	// JoinTimeout is how far apart hosts may start. The default is 2 minutes.
	JoinTimeout time.Duration
	// SilenceTimeout is how long a host may send nothing before it is lost. The default is 30 s.
	SilenceTimeout time.Duration
}

// Handler receives the frames of the exported kinds, in order for each sender and
// concurrently for different senders. payload is valid only during the call. After
// an error, the sender is lost. For a forwarded frame, senderIndex is the last hop.
type Handler func(senderIndex int, kind Kind, payload []byte) error

// Group is one host's view of the run's hosts. It is safe for concurrent use.
type Group struct {
	options             Options
	handler             Handler
	clock               clock
	grid                grid
	peers               []*peer // by host index; nil for a host to which this one has no connection
	neighbors, children []*peer // in the grid, and in the tree
	ctx                 context.Context
	cancel              context.CancelCauseFunc
	workers             sync.WaitGroup
}

// peer is a neighbor in the grid. Every host is also a peer of the root.
type peer struct {
	index         int
	ctx           context.Context // canceled, with the cause, when the host is lost
	markLost      context.CancelCauseFunc
	outbox        outbox
	connected     chan struct{} // closed once frames flow
	barrierValues chan int64
	hasConnection atomic.Bool // either end has begun to open it
}

// NewGroup returns a group that is not connected yet. Its Context derives from ctx.
func NewGroup(ctx context.Context, options Options) (*Group, error) {
	hostCount := max(len(options.Hosts), 1)
	if options.Index < 0 || options.Index >= hostCount {
		return nil, fmt.Errorf("host index %d, expected 0 to %d", options.Index, hostCount-1)
	}
	options.JoinTimeout = cmp.Or(options.JoinTimeout, defaultJoinTimeout)
	options.SilenceTimeout = cmp.Or(options.SilenceTimeout, defaultSilenceTimeout)
	g := &Group{options: options, grid: newGrid(hostCount), peers: make([]*peer, hostCount)}
	g.clock.startTime, g.clock.synchronized = time.Now(), make(chan struct{})
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	for index := range g.peers {
		isNeighbor := g.grid.areNeighbors(index, options.Index)
		if !isNeighbor && (index == rootIndex) == g.IsRoot() {
			continue
		}
		p := &peer{index: index, connected: make(chan struct{}), barrierValues: make(chan int64, 1), outbox: outbox{ready: make(chan struct{}, 1)}}
		p.ctx, p.markLost = context.WithCancelCause(g.ctx)
		g.peers[index] = p
		if isNeighbor {
			g.neighbors = append(g.neighbors, p)
		}
		if index != rootIndex && g.grid.getParent(index) == options.Index {
			g.children = append(g.children, p)
		}
	}
	return g, nil
}

// Join connects the group, synchronizes the clock and waits for all hosts. It fails if any host is missing.
func (g *Group) Join(handler Handler) error {
	if len(g.peers) == 1 {
		return nil
	}
	g.handler = handler
	address := netip.AddrPortFrom(g.getBindAddress(), g.options.Hosts[g.options.Index].Address.Port())
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return fmt.Errorf("listen for the other hosts: %w", err)
	}
	g.workers.Go(func() { g.acceptConnections(listener) })
	if g.IsRoot() {
		// Every host connects to the root now. One that later starts the next run must wait for that run's root.
		defer listener.Close()
	} else {
		root := g.peers[rootIndex]
		context.AfterFunc(root.ctx, func() { g.cancel(g.describeLoss(root)) })
	}
	if err := g.connectPeers(g.listMonitoredPeers()); err != nil {
		return err
	}
	if !g.IsRoot() {
		g.workers.Go(g.probeClock)
		select {
		case <-g.clock.synchronized:
		case <-g.ctx.Done():
			return context.Cause(g.ctx)
		}
	}
	if _, err := g.ReduceMax(0); err != nil {
		return err
	}
	if err := g.connectPeers(g.neighbors); err != nil {
		return err
	}
	if _, err := g.ReduceMax(0); err != nil {
		return err
	}
	return errors.Join(g.ListLostHosts()...)
}

// connectPeers waits for at most JoinTimeout until all of peers are connected. Of two hosts, the one with the higher index dials.
func (g *Group) connectPeers(peers []*peer) error {
	for _, p := range peers {
		if p.index < g.options.Index && !p.hasConnection.Swap(true) {
			g.workers.Go(func() { p.markLost(g.connectPeer(p)) })
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), g.options.JoinTimeout)
	defer cancel()
	for _, p := range peers {
		select {
		case <-p.connected:
		case <-p.ctx.Done():
		case <-ctx.Done():
		}
		if !p.isConnected() {
			p.markLost(fmt.Errorf("no connection within %v", g.options.JoinTimeout))
		}
	}
	if g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	return errors.Join(g.ListLostHosts()...)
}

func (p *peer) isConnected() bool {
	select {
	case <-p.connected:
		return true
	default:
		return false
	}
}

// Close sends the queued frames, then closes all connections.
func (g *Group) Close() {
	lingerTimer := time.AfterFunc(closeTimeout, func() { g.cancel(net.ErrClosed) })
	defer lingerTimer.Stop()
	for _, p := range g.listMonitoredPeers() {
		g.flushOutbox(p.index)
		if g.IsRoot() && p.isConnected() {
			<-p.ctx.Done() // The root disconnects last, so that no host misses the last barrier's release.
		}
	}
	g.cancel(net.ErrClosed)
	g.workers.Wait()
}

// Context returns a context that is canceled, with the cause, when the group is closed or its root is lost.
func (g *Group) Context() context.Context { return g.ctx }

// HostCount returns the number of hosts.
func (g *Group) HostCount() int { return len(g.peers) }

// Index returns this host's index.
func (g *Group) Index() int { return g.options.Index }

// IsRoot reports whether this is host 0.
func (g *Group) IsRoot() bool { return g.options.Index == rootIndex }

// SendToParent sends a frame one level up the tree. This host must not be the root.
func (g *Group) SendToParent(kind Kind, payload []byte) {
	g.Send(g.grid.getParent(g.options.Index), kind, payload)
}

// SendToChildren sends a frame one level down the tree.
func (g *Group) SendToChildren(kind Kind, payload []byte) {
	for _, child := range g.children {
		g.Send(child.index, kind, payload)
	}
}

// TreeDepth returns the number of levels between this host and the root.
func (g *Group) TreeDepth() (depth int) {
	for index := g.options.Index; index != rootIndex; index = g.grid.getParent(index) {
		depth++
	}
	return depth
}

// SendToRoot sends a frame to host 0 and waits until it is written, so that bulk data needs little memory.
func (g *Group) SendToRoot(kind Kind, payload []byte) {
	g.Send(rootIndex, kind, payload)
	g.flushOutbox(rootIndex)
}

// ListLostHosts describes each host with which this host can no longer exchange frames.
func (g *Group) ListLostHosts() []error {
	var losses []error
	for _, p := range g.peers {
		if p != nil && p.ctx.Err() != nil {
			losses = append(losses, g.describeLoss(p))
		}
	}
	return losses
}

// listMonitoredPeers returns the hosts with which this host exchanges clock probes and barrier values.
func (g *Group) listMonitoredPeers() []*peer {
	if g.IsRoot() {
		return g.peers[1:]
	}
	return g.peers[:1]
}

func (g *Group) describeLoss(p *peer) error {
	return fmt.Errorf("host %d (%s) was lost: %w", p.index, g.options.Hosts[p.index].Address, context.Cause(p.ctx))
}

// getBindAddress returns this host's listed address if all hosts are on loopback. Otherwise it returns the zero
// value, which binds all addresses: a machine's own name may resolve to a loopback or a translated address.
func (g *Group) getBindAddress() netip.Addr {
	if slices.ContainsFunc(g.options.Hosts, func(host Host) bool { return !host.Address.Addr().IsLoopback() }) {
		return netip.Addr{}
	}
	return g.options.Hosts[g.options.Index].Address.Addr()
}
