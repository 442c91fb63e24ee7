// Package uplink connects a gateway's uplinks to the kernel: it keeps one UDP
// port bound for each, and follows the state of their network interfaces.
package uplink

import (
	"cmp"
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

// The sockets of one port. The kernel selects one by the packet's first byte.
const (
	routineSocketIndex = iota // read when the loop wakes for another reason
	urgentSocketIndex         // wakes the loop
	dataSocketIndex           // read by the forwarder, so probes never queue behind data
)

// hopLimits differ from each other and from the forwarder's, because a receiver's kernel coalesces only
// datagrams with equal IP headers, and delivers them to one socket.
var hopLimits = [...]uint8{mesh.Routine: 63, mesh.Urgent: 62}

// Options configures Ports.
type Options struct {
	// WatchDescriptor is called with each socket whose datagrams must wake the loop.
	WatchDescriptor func(descriptor int) error
	// Wake asks for a call to ReceiveDatagrams. It must not block. Only a gateway with a forwarder needs it.
	Wake func()
	// SetDataSocket is called with an uplink's socket for data packets when it is
	// bound, and with nil before it is closed. It is nil if there is no forwarder.
	SetDataSocket func(uplink mesh.UplinkIndex, socket *udp.Socket)
}

// Counters are the totals of one uplink's control packets. Byte counts are of UDP payload.
type Counters struct {
	ReceivedPackets, ReceivedBytes, ReceiveDrops uint64
	SentPackets, SentBytes, SendDrops            uint64
}

// Ports is the set of a gateway's UDP ports. It implements mesh.DatagramSender
// and loop.Network, and is not safe for concurrent use.
type Ports struct {
	options   Options
	converter *clock.Converter
	ports     [mesh.MaxUplinks]*port // nil while the uplink is unbound
	counters  [mesh.MaxUplinks]Counters
	queues    []*receiveQueue
}

type port struct {
	binding   Binding
	linkIndex int
	sockets   []*udp.Socket
	writer    *udp.Writer
}

// NewPorts returns a set with no bound uplink. The caller must close it.
func NewPorts(options Options) (*Ports, error) {
	converter, err := clock.NewConverter()
	if err != nil {
		return nil, err
	}
	return &Ports{options: options, converter: converter}, nil
}

// Close unbinds all uplinks.
func (p *Ports) Close() {
	for uplink := range mesh.UplinkIndex(mesh.MaxUplinks) {
		p.Unbind(uplink)
	}
	_ = p.converter.Close()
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
	sockets, err := p.openSockets(binding)
	if err != nil {
		return err
	}
	p.ports[uplink] = &port{binding: binding, linkIndex: linkIndex, sockets: sockets, writer: sockets[routineSocketIndex].NewWriter(sendBatchSize)}
	messageSize := maxDatagramSize
	if p.options.SetDataSocket != nil {
		messageSize = udp.MaxCoalescedSize
	}
	for index, socket := range sockets[:dataSocketIndex] {
		p.queues = append(p.queues, &receiveQueue{
			uplink: uplink, isWatched: index == urgentSocketIndex, emptyTime: emptyTime,
			socket: socket, reader: socket.NewReader(receiveBatchSize, messageSize),
		})
	}
	if p.options.SetDataSocket != nil {
		p.options.SetDataSocket(uplink, sockets[dataSocketIndex])
	}
	if err := sockets[urgentSocketIndex].Control(p.options.WatchDescriptor); err != nil {
		p.Unbind(uplink)
		return err
	}
	return nil
}

func (p *Ports) openSockets(binding Binding) ([]*udp.Socket, error) {
	hasForwarder := p.options.SetDataSocket != nil
	queues := []udp.Queue{
		routineSocketIndex: {Priority: controlPriority, ReportsQueueDrops: hasForwarder},
		urgentSocketIndex:  {OnRedirect: p.options.Wake},
		dataSocketIndex:    {Blocking: true, ProbesMTU: true, ReportsQueueDrops: true},
	}
	if !hasForwarder {
		queues = queues[:dataSocketIndex]
	}
	options := udp.Options{Address: binding.Address, Interface: binding.Interface, BufferSize: socketBufferSize, Timestamps: true, StickySource: true}
	options.Coalesce = hasForwarder
	return udp.ListenGroup(options, queues, func(firstByte byte) int {
		switch packet := []byte{firstByte}; {
		case hasForwarder && wire.IsData(packet):
			return dataSocketIndex
		case wire.IsUrgent(packet):
			return urgentSocketIndex
		}
		return routineSocketIndex
	})
}

// Unbind closes the uplink's port, if it is bound.
func (p *Ports) Unbind(uplink mesh.UplinkIndex) {
	current := p.ports[uplink]
	if current == nil {
		return
	}
	if p.options.SetDataSocket != nil {
		p.options.SetDataSocket(uplink, nil)
	}
	p.counters[uplink] = p.ReadCounters(uplink)
	p.ports[uplink] = nil
	p.queues = slices.DeleteFunc(p.queues, func(queue *receiveQueue) bool { return queue.uplink == uplink })
	for _, socket := range current.sockets {
		_ = socket.Close()
	}
}

// SendDatagram queues datagram until Flush, or drops it if its uplink is unbound.
func (p *Ports) SendDatagram(datagram mesh.Datagram) {
	current, counters := p.ports[datagram.Uplink], &p.counters[datagram.Uplink]
	if current == nil {
		counters.SendDrops++
		return
	}
	counters.SentPackets++
	counters.SentBytes += uint64(len(datagram.Payload))
	hopLimit := cmp.Or(datagram.HopLimit, hopLimits[wire.GetUrgency(datagram.Payload)])
	current.writer.WriteCopy(udp.Message{Payload: datagram.Payload, Remote: datagram.Remote, HopLimit: hopLimit})
}

// Flush transmits the queued datagrams.
func (p *Ports) Flush() {
	for _, current := range p.ports {
		if current != nil {
			_ = current.writer.Flush() // Drops are counted, and the probes measure them as loss.
		}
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
	counters := p.counters[uplink]
	if current := p.ports[uplink]; current != nil {
		counters.SendDrops += current.writer.DropCount()
		for _, socket := range current.sockets[:dataSocketIndex] {
			dropCount, _ := socket.ReadDropCount() // 0 on kernels without SO_MEMINFO
			counters.ReceiveDrops += uint64(dropCount)
		}
	}
	return counters
}
