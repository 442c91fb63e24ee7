// Package gatewaytest runs the routing cores of a mesh in virtual time, with direct access to each.
package gatewaytest

import (
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

// StepDuration is the resolution of virtual time, and the duration of every transmission and disk write.
const StepDuration = 10 * time.Millisecond

const startTime = mesh.Time(time.Hour)

// Mesh is a set of gateways on a network without capacity limits.
type Mesh struct {
	Now   mesh.Time
	Nodes []*Node // in site order
	// DropsDatagram is optional. It fails trunks, given the regions of a datagram's two ends and its sender's uplink.
	DropsDatagram func(from, to config.RegionID, fromUplink mesh.UplinkIndex) bool

	uplinks     map[netip.AddrPort]nodeUplink // by public endpoint
	rebindCount uint16
}

type nodeUplink struct {
	node   *Node
	uplink mesh.UplinkIndex
}

// Node is one gateway. A test may change its exported fields between steps.
type Node struct {
	*gateway.Gateway
	Site           *config.Site
	IsUplinkFailed [mesh.MaxUplinks]bool // drops both directions silently
	IsCutOffFrom   map[*Node]bool        // drops both directions between two nodes silently
	// Impairments holds an optional function for each uplink, which is called for every datagram that crosses it.
	Impairments   [mesh.MaxUplinks]Impairment
	IsDiskStalled bool
	IsPaused      bool
	IsCoreHung    bool            // only the shards with threads run
	Events        []gateway.Event // all so far
	OnFlowEvent   func(event flow.Event)
	// OnWakeup receives the real time that each wake-up took.
	OnWakeup func(elapsedTime time.Duration)

	mesh    *Mesh
	ports   [mesh.MaxUplinks]port
	options gateway.Options
	inbox   []mesh.Datagram
	jobs    []func(now mesh.Time)
}

// Impairment returns the additional delay of one datagram, and whether it is dropped.
type Impairment func(isOutbound bool) (delay time.Duration, isDropped bool)

// NewMesh starts a gateway for each site of genesis, which must have configtest's keys.
// modifiers may change each gateway's options.
func NewMesh(tb testing.TB, genesis *config.Config, modifiers ...func(*gateway.Options)) *Mesh {
	tb.Helper()
	m := &Mesh{Now: startTime, uplinks: make(map[netip.AddrPort]nodeUplink)}
	for site := range genesis.InstalledSites() {
		node := &Node{Site: site, OnFlowEvent: func(flow.Event) {}, OnWakeup: func(time.Duration) {}, mesh: m}
		options := gateway.Options{
			Site: site.ID, Key: configtest.SiteKey(site.ID), Genesis: genesis, Seed: configtest.SiteKey(site.ID), GroupMemory: new(mesh.HeapMemory),
			Storage: store.NewMemory(), Executor: node, Sender: node, OnFlowEvent: func(event flow.Event) { node.OnFlowEvent(event) },
			OnEvent: func(event gateway.Event) { node.Events = append(node.Events, event) },
		}
		for _, modify := range modifiers {
			modify(&options)
		}
		node.options = options
		node.Restart(tb)
		// A branch refuses this, and so does a replica whose storage has a later version.
		_, _ = node.ConfigPlane().FoundGroup(m.Now)
		for index, uplink := range site.Uplinks {
			node.attachPort(mesh.UplinkIndex(index), port{endpoint: uplink.Endpoint})
		}
		node.RebindNATs()
		m.Nodes = append(m.Nodes, node)
	}
	return m
}

// WithShardThreads is a modifier for NewMesh that spreads the peers of every gateway over three shards with threads.
func WithShardThreads(options *gateway.Options) {
	thread := shard.Thread{Sender: options.Sender, Wake: func() {}} // Every thread runs at every step.
	options.Threads = shard.Threads{Shards: []shard.Thread{thread, thread, thread}, WakeCore: func() {}}
}

// Reboot is Restart without the runtime memory, so that the node forgets its flows.
func (n *Node) Reboot(tb testing.TB) {
	tb.Helper()
	n.options.GroupMemory, n.options.HasLostState = new(mesh.HeapMemory), true
	n.Restart(tb)
	n.options.HasLostState = false
}

// Restart replaces the node's gateway with a new one on the same storage and runtime memory.
func (n *Node) Restart(tb testing.TB) {
	tb.Helper()
	n.TakeDatagrams() // Those in flight reach the new gateway.
	n.jobs = nil
	var err error
	options := n.options
	if !options.StartDate.IsZero() { // It is the date at which the mesh started.
		options.StartDate = options.StartDate.Add(n.mesh.Now.Sub(startTime))
	}
	if n.Gateway, err = gateway.New(n.mesh.Now, options); err != nil {
		tb.Fatalf("start %s: %v", n.Site.Name, err)
	}
	n.options.Seed[0]++ // The seed must differ at every start.
}

// RunFor advances virtual time by duration, rounded up to a whole step.
func (m *Mesh) RunFor(duration time.Duration) {
	for end := m.Now.Add(duration); m.Now < end; {
		m.Now = m.Now.Add(StepDuration)
		for _, node := range m.Nodes {
			for isDue := !node.IsPaused; isDue; isDue = node.hasWork(m.Now) {
				node.handleWakeup(m.Now)
			}
		}
	}
}

func (n *Node) hasWork(now mesh.Time) bool {
	for index := range n.options.Threads.Shards {
		if n.Shards().GetShard(index).NextDeadline() <= now {
			return true
		}
	}
	return !n.IsCoreHung && n.NextDeadline() <= now
}

func (n *Node) deliverDatagram(now mesh.Time, datagram mesh.Datagram) {
	sharding := mesh.Sharding{Count: len(n.options.Threads.Shards)}
	if header, _ := wire.ParsePacketHeader(datagram.Payload); sharding.Count > 0 {
		n.Shards().GetShard(sharding.FindIndex(header.Sender)).Receive(now, datagram)
	} else {
		n.Receive(now, datagram)
	}
}

func (n *Node) handleWakeup(now mesh.Time) {
	wakeupTime := time.Now()
	arrivedCount := 0
	for ; arrivedCount < len(n.inbox) && n.inbox[arrivedCount].ArrivalTime <= now; arrivedCount++ {
		n.deliverDatagram(now, n.inbox[arrivedCount])
	}
	n.inbox = slices.Delete(n.inbox, 0, arrivedCount)
	for index := range n.options.Threads.Shards {
		n.Shards().GetShard(index).Advance(now)
	}
	if n.IsCoreHung {
		return
	}
	jobs := n.jobs
	if !n.IsDiskStalled {
		n.jobs = nil
		for _, job := range jobs {
			job(now)
		}
	}
	n.Advance(now)
	n.OnWakeup(time.Since(wakeupTime))
}

// SendDatagram implements mesh.DatagramSender.
func (n *Node) SendDatagram(datagram mesh.Datagram) {
	source := n.ports[datagram.Uplink].recordSend(n.mesh.Now, datagram.Remote)
	target, exists := n.mesh.uplinks[datagram.Remote]
	if !exists || n.IsCutOffFrom[target.node] || target.node.IsCutOffFrom[n] || !target.node.ports[target.uplink].admits(n.mesh.Now, source) {
		return
	}
	if n.mesh.DropsDatagram != nil && n.mesh.DropsDatagram(n.Site.RegionID, target.node.Site.RegionID, datagram.Uplink) {
		return
	}
	outboundDelay, isDroppedOutbound := n.crossUplink(datagram.Uplink, true)
	inboundDelay, isDroppedInbound := target.node.crossUplink(target.uplink, false)
	if isDroppedOutbound || isDroppedInbound {
		return
	}
	inbox, arrivalTime := target.node.inbox, n.mesh.Now.Add(StepDuration+outboundDelay+inboundDelay)
	index := sort.Search(len(inbox), func(i int) bool { return inbox[i].ArrivalTime > arrivalTime })
	target.node.inbox = slices.Insert(inbox, index, mesh.Datagram{
		Uplink: target.uplink, Remote: source,
		Payload: slices.Clone(datagram.Payload), ArrivalTime: arrivalTime,
	})
}

func (n *Node) crossUplink(uplink mesh.UplinkIndex, isOutbound bool) (delay time.Duration, isDropped bool) {
	if n.IsUplinkFailed[uplink] || n.Impairments[uplink] == nil {
		return 0, n.IsUplinkFailed[uplink]
	}
	return n.Impairments[uplink](isOutbound)
}

// Submit implements mesh.Executor.
func (n *Node) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	n.jobs = append(n.jobs, func(now mesh.Time) { onDone(now, job()) })
}
