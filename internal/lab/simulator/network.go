package simulator

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// packetCountBits is the width of the sender's packet count in packet.sequenceNumber. The sender's site ID is above it.
const packetCountBits = 44

// SendDatagram implements mesh.DatagramSender. The packet leaves when the CPU has done the work before it.
// The links' state in the current window decides loss and delay.
func (n *node) SendDatagram(datagram mesh.Datagram) {
	sim := n.simulation
	to, exists := sim.plan.LookupUplink(datagram.Remote.Addr())
	n.process.chargePacket(to.Site, sendCost)
	sendTime := n.process.running.idleTime
	source := n.interfaces[datagram.Uplink].SendPacket(n.now, datagram.Remote, len(datagram.Payload))
	if !exists {
		return
	}
	from := scenario.UplinkID{Site: n.site.ID, Index: datagram.Uplink}
	tunnel, queues := underlay.Tunnel{From: from, To: to}, underlay.CurrentQueues
	if n.dataPlane != nil {
		queues = n.dataPlane.SelectControlQueues(n.now, tunnel, datagram.Payload)
	}
	transmission := n.worker.transmitter.TransmitThrough(queues, n.random, tunnel, len(datagram.Payload))
	urgency := mesh.Routine
	if wire.IsUrgent(datagram.Payload) {
		urgency = mesh.Urgent
	}
	for _, delay := range transmission.Delays[:transmission.CopyCount] {
		n.sentPacketCount++
		readableTime := max(sendTime+delay, sim.windowEnd)
		p := packetPool.Get().(*packet)
		p.readableTime, p.sequenceNumber = readableTime, uint64(n.site.ID)<<packetCountBits|n.sentPacketCount
		p.urgency, p.from, p.toUplink = urgency, from, to.Index
		p.sendTime, p.arrivalTime = sendTime, sendTime+delay
		p.source, p.destination, p.payload = source, datagram.Remote, append(p.payload[:0], datagram.Payload...)
		sim.arrivals[to.Site-1].pushPacket(p)
		if urgency == mesh.Urgent {
			sim.requestVisit(to.Site, readableTime)
		}
	}
}

// admitPackets passes the readable packets through the NAT into the gateway's socket buffers.
func (n *node) admitPackets() {
	for p := n.inbox.popPacket(n.now); p != nil; p = n.inbox.popPacket(n.now) {
		if !n.interfaces[p.toUplink].AdmitPacket(p.arrivalTime, p.source, p.destination, len(p.payload)) {
			packetPool.Put(p)
			continue
		}
		n.recorder.RecordDelivery(history.Delivery{
			From: p.from, To: p.toUplink, Addresses: history.NewPublicAddresses(p.source, p.destination),
			SendTime: p.sendTime, ArrivalTime: p.arrivalTime,
		})
		if n.dataPlane != nil {
			tunnel := underlay.Tunnel{From: p.from, To: scenario.UplinkID{Site: n.site.ID, Index: p.toUplink}}
			n.dataPlane.RecordControlPacket(n.now, tunnel, p.sendTime)
		}
		if n.process == nil || !n.process.bufferPacket(p) {
			packetPool.Put(p)
		}
	}
}

func (n *node) recordTraffic(now time.Duration) {
	sample := history.TrafficSample{Time: now}
	for index := range n.interfaces {
		sample.UplinkBytes[index] = n.interfaces[index].SentBytes + n.interfaces[index].ReceivedBytes
	}
	if n.dataPlane != nil {
		n.dataPlane.AddPaddingBytes(&sample)
	}
	n.recorder.RecordTraffic(sample)
}
