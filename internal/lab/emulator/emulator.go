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
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Options configures an Emulator. Its functions must be safe for concurrent use.
type Options struct {
	// Network may be changed only through UpdateNetwork.
	Network *underlay.Network
	Sockets *Sockets
	// Recorders has an entry for each site that runs on this host.
	Recorders map[mesh.SiteID]*history.Recorder
	// Now returns the lab's clock, which all hosts share. It is never negative.
	Now       func() time.Duration
	NewRandom func(shardIndex int) *rand.Rand
	// ForwardPacket passes frame to InjectPacket on the host of a site that is not
	// in Recorders, and reports whether it could. It must neither block nor retain frame.
	ForwardPacket func(site mesh.SiteID, frame []byte) bool
}

// Emulator forwards packets between gateways. It is safe for concurrent use.
type Emulator struct {
	options Options
	plan    underlay.AddressPlan
	sites   []*site // by site ID; nil for the sites of other hosts
	shards  []*shard
	// networkMutex guards options.Network and every shard's transmitter. It is never held across a system call.
	networkMutex     sync.RWMutex
	backlogDropCount atomic.Uint64 // packets that exceeded maxBacklog or that ForwardPacket refused
	drainedDropCount atomic.Uint64 // the drops that DrainStatistics has returned
}

type site struct {
	recorder    *history.Recorder
	mutex       sync.Mutex // acquired after networkMutex
	interfaces  []underlay.Interface
	arrivalTime time.Duration // of the last packet; keeps the records of concurrent shards in time order
}

// New returns an emulator with one shard for each set of options.Sockets.
func New(options Options) *Emulator {
	topology := options.Network.Topology()
	e := &Emulator{
		options: options,
		plan:    underlay.AddressPlan{Topology: topology, Ports: options.Sockets.Ports.Public},
		sites:   make([]*site, len(topology.Sites)+1),
	}
	for id, recorder := range options.Recorders {
		e.sites[id] = &site{recorder: recorder, interfaces: e.plan.NewInterfaces(id)}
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
	for _, shard := range e.shards {
		group.Go(func() error { return shard.run(ctx) })
	}
	return group.Wait()
}

// UpdateNetwork calls update with exclusive access to Options.Network. It stalls all shards, so update must be brief.
func (e *Emulator) UpdateNetwork(update func(*underlay.Network)) {
	e.networkMutex.Lock()
	defer e.networkMutex.Unlock()
	update(e.options.Network)
}

// DrainBytes returns the bytes offered to links since the previous call. A link may occur more than once.
func (e *Emulator) DrainBytes() (counts []underlay.LinkBytes) {
	e.networkMutex.Lock()
	defer e.networkMutex.Unlock()
	for _, shard := range e.shards {
		counts = shard.transmitter.DrainBytes(counts)
	}
	return counts
}

// RebindUplink changes the public endpoint of an uplink behind NAT. It ignores the sites of other hosts.
func (e *Emulator) RebindUplink(uplink scenario.UplinkID) {
	if site := e.sites[uplink.Site]; site != nil {
		site.mutex.Lock()
		defer site.mutex.Unlock()
		site.interfaces[uplink.Index].Rebind()
	}
}

// ReadUplinkBytes returns the bytes that each uplink of a local site has sent and received.
func (e *Emulator) ReadUplinkBytes(id mesh.SiteID) (byteCounts [mesh.MaxUplinks]int64) {
	site := e.sites[id]
	site.mutex.Lock()
	defer site.mutex.Unlock()
	for index := range site.interfaces {
		byteCounts[index] = site.interfaces[index].SentBytes + site.interfaces[index].ReceivedBytes
	}
	return byteCounts
}

func (s *site) sendPacket(p *packet) netip.AddrPort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.interfaces[p.tunnel.From.Index].SendPacket(p.sendTime, p.destination, len(p.payload))
}

// admitPacket reports whether p passes the site's NAT, and records the delivery if so.
func (s *site) admitPacket(now time.Duration, p *packet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.interfaces[p.tunnel.To.Index].AdmitPacket(now, p.source, p.destination, len(p.payload)) {
		return false
	}
	s.arrivalTime = max(s.arrivalTime, now)
	s.recorder.RecordDelivery(history.Delivery{
		From: p.tunnel.From, To: p.tunnel.To.Index, Ports: [2]uint16{p.source.Port(), p.destination.Port()},
		SendTime: p.sendTime, ArrivalTime: s.arrivalTime,
	})
	return true
}
