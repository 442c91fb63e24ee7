// Package uplink connects a gateway's uplinks to the kernel: it keeps one UDP
// port bound for each, and follows the state of their network interfaces.
package uplink

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// socketBufferSize holds about a second of a hub's control packets. The kernel allocates only what is queued.
	socketBufferSize = 8 << 20
	receiveBatchSize = 16
	sendBatchSize    = 32
	// controlPriority (TC_PRIO_INTERACTIVE) lets probes pass data packets in an interface queue that has bands.
	// In any other they wait for the data ahead of them, which the forwarder keeps short.
	controlPriority = 6
)

// hopLimits differ from each other and from the forwarder's, because a receiver's kernel coalesces only
// datagrams with equal IP headers, and delivers them to one socket.
var hopLimits = [...]uint8{mesh.Routine: 63, mesh.Urgent: 62}

// Reader is the thread that reads one SocketSet.
type Reader interface {
	// WatchDescriptor is called with each socket whose datagrams must wake the thread.
	WatchDescriptor(descriptor int) error
	// Wake asks for a call to ReceiveDatagrams. It must not block.
	Wake()
}

// Options configures Ports.
type Options struct {
	// Readers has one element for each shard. With FirstShardedSite, it defines the mesh.Sharding of the senders.
	Readers          []Reader
	FirstShardedSite mesh.SiteID
	// SetDataSockets is called with an uplink's sockets for data packets when they are
	// bound, and with nil before they are closed. It is nil if there is no forwarder.
	SetDataSockets func(uplink mesh.UplinkIndex, sockets []*udp.Socket)
	// DataShardCount is the number of those sockets for each urgency. The sender's site ID selects one.
	DataShardCount int
	// SelectTrafficClass returns the DSCP and ECN byte of a datagram. If it is nil, that is 0. Every reader calls it.
	SelectTrafficClass func(datagram mesh.Datagram) uint8
	// DeferTransfer reports whether it will send a copy of a datagram with a TransferTunnel later. It may be nil. Every reader calls it.
	DeferTransfer func(datagram mesh.Datagram) bool
	// Inherited supplies the sockets of the ports that the previous program had bound too. It may be nil.
	Inherited *InheritedPorts
}

// Counters are the totals of one uplink's control packets. Byte counts are of UDP payload.
type Counters struct {
	ReceivedPackets, ReceivedBytes, ReceiveDrops uint64
	SentPackets, SentBytes, SendDrops            uint64
}

// Ports is the set of a gateway's UDP ports. It is not safe for concurrent use.
type Ports struct {
	options    Options
	socketSets []*SocketSet
	ports      [mesh.MaxUplinks]*port  // nil while the uplink is unbound
	dropCounts [mesh.MaxUplinks]uint64 // of the sockets that have been closed
}

// port has a routine socket for each reader, which is read when that wakes for another reason, and then an urgent one for
// each, which wakes it. The forwarder's follow, so probes never queue behind data. The kernel selects one by the packet's header.
type port struct {
	binding   Binding
	linkIndex int
	sockets   []*udp.Socket
}

// NewPorts returns a set with no bound uplink. The caller must close it.
func NewPorts(options Options) (*Ports, error) {
	p := &Ports{options: options}
	for _, reader := range options.Readers {
		converter, err := clock.NewConverter()
		if err != nil {
			p.Close()
			return nil, err
		}
		p.socketSets = append(p.socketSets, &SocketSet{
			reader: reader, converter: converter, selectTrafficClass: options.SelectTrafficClass, deferTransfer: options.DeferTransfer,
		})
	}
	return p, nil
}

// GetSocketSet returns the sockets of the reader at index.
func (p *Ports) GetSocketSet(index int) *SocketSet { return p.socketSets[index] }

func (p *Ports) countControlSockets() int { return 2 * len(p.socketSets) }

// Close unbinds all uplinks.
func (p *Ports) Close() {
	for uplink := range mesh.UplinkIndex(mesh.MaxUplinks) {
		p.Unbind(uplink)
	}
	for _, set := range p.socketSets {
		_ = set.converter.Close()
	}
}

// Bind makes the uplink's port match binding and links, and does nothing if it
// already does. If it returns an error, the uplink is unbound.
func (p *Ports) Bind(uplink mesh.UplinkIndex, binding Binding, links []Link) error {
	linkIndex, err := binding.findLink(links)
	// A socket is bound to an interface's index, which changes when the interface is created again.
	if current := p.ports[uplink]; err == nil && current != nil && current.binding == binding && current.linkIndex == linkIndex {
		return nil
	}
	p.Unbind(uplink)
	if err != nil {
		return err
	}
	emptyTime := clock.Read()
	sockets, err := p.openSockets(binding, linkIndex)
	if err != nil {
		return err
	}
	p.ports[uplink] = &port{binding: binding, linkIndex: linkIndex, sockets: sockets}
	messageSize := maxDatagramSize
	if p.options.SetDataSockets != nil {
		messageSize = udp.MaxCoalescedSize
	}
	if p.options.SetDataSockets != nil {
		p.options.SetDataSockets(uplink, sockets[p.countControlSockets():])
	}
	for index, set := range p.socketSets {
		if err := set.attachSockets(uplink, sockets[index], sockets[len(p.socketSets)+index], emptyTime, messageSize); err != nil {
			p.Unbind(uplink)
			return err
		}
	}
	return nil
}

func (p *Ports) openSockets(binding Binding, linkIndex int) ([]*udp.Socket, error) {
	hasForwarder := p.options.SetDataSockets != nil
	sharding := mesh.Sharding{Count: len(p.socketSets), FirstSite: p.options.FirstShardedSite}
	queues := slices.Repeat([]udp.Queue{{Sharding: sharding, Priority: controlPriority, ReportsQueueDrops: hasForwarder}}, len(p.socketSets))
	for _, set := range p.socketSets {
		queues = append(queues, udp.Queue{Sharding: sharding, OnRedirect: set.reader.Wake})
	}
	if hasForwarder {
		data := udp.Queue{Sharding: mesh.Sharding{Count: p.options.DataShardCount}, Blocking: true, ProbesMTU: true, ReportsQueueDrops: true}
		queues = append(queues, slices.Repeat([]udp.Queue{data}, 2*p.options.DataShardCount)...)
	}
	options := udp.Options{Address: binding.Address, Interface: binding.Interface, BufferSize: socketBufferSize, Timestamps: true, StickySource: true}
	options.Coalesce = hasForwarder
	return p.options.Inherited.openGroup(options, linkIndex, queues, func(firstByte byte) int {
		switch packet := []byte{firstByte}; {
		case hasForwarder && wire.IsData(packet):
			return p.countControlSockets() + int(wire.GetUrgency(packet))*p.options.DataShardCount
		case wire.IsUrgent(packet):
			return len(p.socketSets)
		}
		return 0
	})
}

// Unbind closes the uplink's port, if it is bound.
func (p *Ports) Unbind(uplink mesh.UplinkIndex) {
	current := p.ports[uplink]
	if current == nil {
		return
	}
	if p.options.SetDataSockets != nil {
		p.options.SetDataSockets(uplink, nil)
	}
	p.dropCounts[uplink] = p.ReadCounters(uplink).ReceiveDrops
	p.ports[uplink] = nil
	for _, set := range p.socketSets {
		set.detachSockets(uplink)
	}
	for _, socket := range current.sockets {
		_ = socket.Close()
	}
}

// GetLinkIndex returns the index of the uplink's network interface, or 0 if it is unbound or has none.
func (p *Ports) GetLinkIndex(uplink mesh.UplinkIndex) int {
	if current := p.ports[uplink]; current != nil {
		return current.linkIndex
	}
	return 0
}

// ReadCounters returns the uplink's totals since NewPorts.
func (p *Ports) ReadCounters(uplink mesh.UplinkIndex) Counters {
	counters := Counters{ReceiveDrops: p.dropCounts[uplink]}
	for _, set := range p.socketSets {
		set.addCounters(&counters, uplink)
	}
	if current := p.ports[uplink]; current != nil {
		for _, socket := range current.sockets[:p.countControlSockets()] {
			dropCount, _ := socket.ReadDropCount() // 0 on kernels without SO_MEMINFO
			counters.ReceiveDrops += uint64(dropCount)
		}
	}
	return counters
}
