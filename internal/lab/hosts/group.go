// Package hosts connects the machines of a lab run. Every host runs the same
// command and plays its own sites. Hosts exchange data, never commands:
//
//	packets and data schedules             through a grid, normally with at most one host between the two ends
//	link states                            down a tree whose root is host 0
//	clock probes, outages, barriers,
//	link loads and records                 directly with host 0
//
// All of it travels as frames on one TCP connection for each pair of peers,
// so the real network's loss and MTU never appear as emulated loss. A run on one
// machine is a group of one host, which opens no socket.
//
// During a run, any host but the root may fall silent, return or restart. The root declares each such [Outage].
package hosts

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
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

	defaultJoinTimeout = 5 * time.Minute
	// After neighborTimeout, a host starts without the few neighbors that it has no connection to.
	neighborTimeout = 30 * time.Second
	closeTimeout    = time.Second

	// Some networks set up a route for each new pair of machines, and delay it by seconds if many ask at once.
	// So the root gets a new connection every rootDialInterval, and all other hosts together one every neighborDialInterval.
	rootDialInterval     = 4 * time.Millisecond
	neighborDialInterval = 200 * time.Microsecond
)

// Kind is the type of a frame.
type Kind uint8

// The kinds that the group's user sends and handles.
const (
	KindPacket Kind = iota
	KindLoad
	KindLinkStates
	KindSchedules
	KindRecords
	KindLinkStateRequest
	// KindDroppedPacket is a KindPacket that this host could not pass on, or wrote shortly before its connection broke. It is never sent.
	KindDroppedPacket

	kindHello
	kindClockRequest
	kindClockReply
	kindBarrierArrival
	kindBarrierRelease
	kindHeartbeat
	kindForward
	kindStream
	kindOutage
)

// Options configures a Group.
type Options struct {
	// Hosts may be empty for a run on one machine.
	Hosts []Host
	Index int
	// RunDigest identifies the scenario and its options. Hosts with different digests refuse each other.
	RunDigest [32]byte
	// JoinTimeout is how far apart hosts may start, and how long one waits for a silent root. The default is 5 minutes.
	JoinTimeout time.Duration
}

// Handler receives what happens in a group. Its methods are called concurrently.
type Handler interface {
	// HandleFrame receives the frames of the exported kinds, in order for each peer. payload is valid
	// only during the call. An error stops the group. For a forwarded frame, senderIndex is the last hop.
	HandleFrame(senderIndex int, kind Kind, payload []byte) error
	// HandleOutage is called when an outage of any host, this one included, begins and when it ends. Calls are serialized.
	// A host that was disconnected gets only the latest state of each host, possibly for a second time.
	HandleOutage(outage Outage)
	// HandleIsolation is called when this host has stopped to hear the root and many others, and when it hears the root again.
	HandleIsolation(isIsolated bool)
	// HandleReconnection is called when a neighbor is connected again. The frames on the previous connection may be lost.
	HandleReconnection(hostIndex int)
}

// phase is the part of a run that a group is in. It only advances.
type phase int32

const (
	phaseJoining phase = iota
	phaseStarting
	phaseRunning // only now are there outages
	phaseFinishing
)

// Group is one host's view of the run's hosts. It is safe for concurrent use.
type Group struct {
	options Options
	handler Handler
	// processID distinguishes this process from others with the same host index. It is never 0.
	processID    int64
	restartCount atomic.Int64 // of this host, as the root counts it
	phase        atomic.Int32

	clock               clock
	grid                grid
	peers               []*peer // by host index; nil for a host to which this one has no connection
	neighbors, children []*peer // in the grid, and in the tree
	stream              rootStream
	outages             outageTable
	barriers            barrierTable

	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
}

// peer is a neighbor in the grid. Every host is also a peer of the root.
type peer struct {
	index  int
	outbox outbox
	liveness
	// needsBroadcast means that this host is the root, and stands in for the peer's silent parent in the tree.
	needsBroadcast atomic.Bool

	// acceptMutex serializes the replacement of the peer's connection. connectionMutex is held while one is served.
	acceptMutex, connectionMutex sync.Mutex
	// processID is that of the peer's latest connection, or 0 before the first.
	processID atomic.Int64
	// receivedCount counts the frames of the peer's rootStream. It is guarded by connectionMutex.
	receivedCount int64
}

// NewGroup returns a group that is not connected yet. Its Context derives from ctx.
func NewGroup(ctx context.Context, options Options) (*Group, error) {
	hostCount := max(len(options.Hosts), 1)
	if options.Index < 0 || options.Index >= hostCount {
		return nil, fmt.Errorf("host index %d, expected 0 to %d", options.Index, hostCount-1)
	}
	options.JoinTimeout = cmp.Or(options.JoinTimeout, defaultJoinTimeout)
	g := &Group{options: options, processID: rand.Int64() | 1, grid: newGrid(hostCount), peers: make([]*peer, hostCount)}
	g.clock.startTime, g.clock.synchronized = time.Now(), make(chan struct{})
	g.outages.isActive = make([]atomic.Bool, hostCount)
	g.barriers.initialize()
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(g.ctx, g.barriers.wakeWaiters)
	for index := range g.peers {
		isNeighbor := g.grid.areNeighbors(index, options.Index)
		if !isNeighbor && (index == rootIndex) == g.IsRoot() {
			continue
		}
		p := &peer{index: index, outbox: outbox{ready: make(chan struct{}, 1)}}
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
// If the run has begun, it waits for the root alone, and RestartCount is positive afterwards.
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
	g.workers.Go(g.runMonitor)
	if !g.IsRoot() {
		g.workers.Go(func() { g.maintainConnection(g.peers[rootIndex], time.Duration(g.options.Index)*rootDialInterval) })
		select {
		case <-g.clock.synchronized:
		case <-g.ctx.Done():
			return context.Cause(g.ctx)
		}
	}
	if _, err := g.ReduceMax("connection to host 0", 0); err != nil {
		return err
	}
	g.phase.Store(int32(phaseStarting))
	g.dialNeighbors()
	if g.RestartCount() > 0 {
		return nil
	}
	if err := g.waitForNeighbors(); err != nil {
		return err
	}
	_, err = g.ReduceMax("connections to neighbors", 0)
	return err
}

// dialNeighbors opens the connections one after another. Of two hosts, the one with the higher index dials.
func (g *Group) dialNeighbors() {
	interval := time.Duration(len(g.peers)) * neighborDialInterval / 2
	if g.RestartCount() > 0 {
		interval = 0
	}
	var delay time.Duration
	for _, p := range slices.Backward(g.neighbors) { // From the nearest, so that no host is the first of many.
		if p.index < g.options.Index && p.index != rootIndex {
			startDelay := delay + rand.N(interval+1)
			g.workers.Go(func() { g.maintainConnection(p, startDelay) })
			delay += interval
		}
	}
}

func (g *Group) waitForNeighbors() error {
	for startTime := time.Now(); ; {
		index := slices.IndexFunc(g.neighbors, func(p *peer) bool { return !p.isConnected.Load() })
		switch {
		case index < 0 || time.Since(startTime) > neighborTimeout && g.hearsMostNeighbors():
			return nil
		case time.Since(startTime) > g.options.JoinTimeout:
			return fmt.Errorf("no connection with %s within %v", g.describeHost(g.neighbors[index].index), g.options.JoinTimeout)
		case !g.sleep(pollInterval):
			return context.Cause(g.ctx)
		}
	}
}

// sleep returns false if the group stops first.
func (g *Group) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-g.ctx.Done():
		return false
	}
}

// BeginRun makes a host that falls silent from now on an Outage. Before, it stops the group.
func (g *Group) BeginRun() { g.phase.Store(int32(phaseRunning)) }

// EndRun makes the root declare no further Outage, and admit no restarted host.
func (g *Group) EndRun() { g.phase.Store(int32(phaseFinishing)) }

func (g *Group) getPhase() phase { return phase(g.phase.Load()) }

// Close closes all connections. The root first lets the others disconnect, so that none misses the last barrier's release.
func (g *Group) Close() {
	isWaiting := func(p *peer) bool { return p != nil && !p.isSilent() }
	for deadline := time.Now().Add(closeTimeout); g.IsRoot() && slices.ContainsFunc(g.peers, isWaiting) && time.Now().Before(deadline); {
		if !g.sleep(pollInterval) {
			break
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

// RestartCount returns how many processes had this host's index in the run before this one.
func (g *Group) RestartCount() int { return int(g.restartCount.Load()) }

// SendToChildren sends a frame one level down the tree. The root also sends it to each host whose parent
// is silent. So a host may get a frame twice or out of order, and misses some while a parent falls silent.
func (g *Group) SendToChildren(kind Kind, payload []byte) {
	for _, child := range g.children {
		g.Send(child.index, kind, payload)
	}
	if !g.IsRoot() {
		return
	}
	for _, p := range g.peers[1:] {
		if p.needsBroadcast.Load() {
			g.Send(p.index, kind, payload)
		}
	}
}

func (g *Group) describeHost(index int) string {
	return fmt.Sprintf("host %d (%s)", index, g.options.Hosts[index].Address)
}

// getBindAddress returns this host's listed address if all hosts are on loopback. Otherwise it returns the zero
// value, which binds all addresses: a machine's own name may resolve to a loopback or a translated address.
func (g *Group) getBindAddress() netip.Addr {
	if slices.ContainsFunc(g.options.Hosts, func(host Host) bool { return !host.Address.Addr().IsLoopback() }) {
		return netip.Addr{}
	}
	return g.options.Hosts[g.options.Index].Address.Addr()
}
