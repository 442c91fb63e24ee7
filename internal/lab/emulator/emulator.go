// Package emulator carries the UDP traffic of real gateway processes through the underlay model.
//
// Each uplink binds its own loopback address and advertises the emulator's port.
// The emulator binds that port on every loopback address, learns each packet's
// target from IP_PKTINFO, and forwards the packet from the sender's public
// endpoint. It needs no privilege, and gateways cannot tell it from a network.
//
// The kernel distributes packets over shards. Once per tick, each shard runs:
//
//	recvmmsg → sender's NAT → loss and delay → delay queue → receiver's NAT → sendmmsg
//
// With many hosts, the delay queue and the later stages run on the receiver's host.
package emulator

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pinnedShardNice keeps the garbage collector's workers and other programs from delaying packets.
const pinnedShardNice = -15

// Options configures an Emulator. Its functions must be safe for concurrent use.
type Options struct {
	Topology *scenario.Topology
	Sockets  *Sockets
	// ShardCPUs, if not empty, has the CPU to which each shard is pinned.
	ShardCPUs affinity.CPUs
	// LocalSites are the sites that run on this host.
	LocalSites []mesh.SiteID
	// RecordDelivery, if not nil, is called for every packet that reaches a local site, before Run returns.
	// The calls for one tunnel are in order of arrival.
	RecordDelivery func(site mesh.SiteID, delivery history.Delivery)
	// Now returns the lab's clock, which all hosts share. It is never negative.
	Now       func() time.Duration
	NewRandom func(shardIndex int) *rand.Rand
	// ForwardPacket passes frame to InjectPacket on the host of a site that is not
	// in LocalSites, and reports whether it could. It must neither block nor retain frame.
	ForwardPacket func(site mesh.SiteID, frame []byte, dueTime time.Duration) bool
	// FinishBatch, if not nil, is called after each batch of ForwardPacket calls, and on each tick without any. It must not block.
	FinishBatch func()
}

// Emulator forwards packets between gateways. It is safe for concurrent use.
type Emulator struct {
	options   Options
	plan      underlay.AddressPlan
	isLocal   []bool                    // by site ID
	processes []processState            // by site ID
	uplinks   [][mesh.MaxUplinks]uplink // by site ID; one array, so that it spans few pages
	shards    []*shard

	recordMutex sync.Mutex // serializes RecordDeliveries, and guards deliveries
	deliveries  []siteDelivery

	updateMutex      sync.Mutex    // serializes UpdateNetwork
	backlogDropCount atomic.Uint64 // packets that exceeded maxBacklog or were not forwarded, since DrainStatistics
	drainedDropCount uint64        // the sockets' drops that DrainStatistics has returned; owned by it
	drainTime        time.Duration // of its previous call; likewise
	disturbances     history.DisturbanceLog
}

// New returns an emulator with one shard for each set of options.Sockets.
func New(options Options) *Emulator {
	topology := options.Topology
	e := &Emulator{
		options:   options,
		plan:      underlay.AddressPlan{Topology: topology, Ports: options.Sockets.Ports.Public},
		isLocal:   make([]bool, len(topology.Sites)+1),
		processes: make([]processState, len(topology.Sites)+1),
		uplinks:   make([][mesh.MaxUplinks]uplink, len(topology.Sites)+1),
	}
	for _, id := range options.LocalSites {
		e.isLocal[id] = true
		for index, state := range e.plan.NewInterfaces(id) {
			e.uplinks[id][index].state = state
		}
	}
	for index, sockets := range options.Sockets.shards {
		e.shards = append(e.shards, newShard(e, sockets, options.NewRandom(index)))
	}
	return e
}

// AddressPlan returns the endpoints at which gateways reach each other.
func (e *Emulator) AddressPlan() underlay.AddressPlan { return e.plan }

// Run forwards packets until ctx is canceled, and then returns nil, or until a socket fails.
func (e *Emulator) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range e.shards {
		group.Go(func() error {
			if cpus := e.options.ShardCPUs; len(cpus) > 0 {
				if err := pinGoroutine(cpus[index]); err != nil {
					return err
				}
			}
			return shard.run(ctx)
		})
	}
	e.runRecorder(ctx)
	err := group.Wait()
	e.RecordDeliveries()
	return err
}

// pinGoroutine gives the calling goroutine its own thread on cpu, at a high priority.
func pinGoroutine(cpu int) error {
	runtime.LockOSThread() // never unlocked, so the pinned thread ends with the goroutine
	if err := (affinity.CPUs{cpu}).RestrictThread(); err != nil {
		return err
	}
	// Without CAP_SYS_NICE this fails, and the thread shares its CPU equally with any other thread there.
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), pinnedShardNice)
	return nil
}

// UpdateNetwork calls update on each shard's copy of the network. It stalls one shard at a time.
func (e *Emulator) UpdateNetwork(update func(*underlay.Network)) {
	// All copies must apply concurrent updates in the same order.
	e.updateMutex.Lock()
	defer e.updateMutex.Unlock()
	for _, shard := range e.shards {
		shard.networkMutex.Lock()
		update(shard.network)
		shard.networkMutex.Unlock()
	}
}

// DrainBytes appends the bytes offered to links since the previous call. A link may occur more than once.
func (e *Emulator) DrainBytes(counts []underlay.LinkBytes) []underlay.LinkBytes {
	for _, shard := range e.shards {
		shard.networkMutex.Lock()
		counts = shard.transmitter.DrainBytes(counts)
		shard.networkMutex.Unlock()
	}
	return counts
}
