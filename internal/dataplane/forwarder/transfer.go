package forwarder

import (
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// DeferTransfer schedules a datagram of one of the routing core's long messages. If
// it returns false, the caller must send the datagram. It is safe for concurrent use.
func (s *uplinkSet) DeferTransfer(datagram mesh.Datagram) bool {
	wireSize := len(datagram.Payload) + mesh.GetHeadersSize(datagram.Remote) + ethernetHeaderSize
	uplink := &s.uplinks[datagram.Uplink]
	uplink.mutex.Lock()
	defer uplink.mutex.Unlock()
	isQueued := uplink.scheduler.EnqueueTransfer(clock.Read(), &datagram, wireSize)
	if isQueued {
		wakeup.Send(uplink.signal)
	}
	return isQueued
}

func (w *queueSender) sendTransfer(packet *scheduler.Packet) {
	if current := w.port.Load(); current != nil {
		w.writer.setPort(current)
		// The transport repeats a datagram that is dropped.
		_ = w.writer.writeMessage(udp.Message{Payload: packet.Payload, Remote: packet.Transfer.Endpoint, HopLimit: packet.Transfer.HopLimit})
	}
}
