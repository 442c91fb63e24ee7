package shard

import (
	"bytes"

	"pathmesh.example/pathmesh/internal/mesh"
)

// passEnrollmentPacket gives the core a packet of a machine that is no site, and so belongs to no shard.
func (s *Set) passEnrollmentPacket(now mesh.Time, datagram mesh.Datagram) {
	if core := s.options.Core; core.AdmitEnrollmentPacket(now, datagram) {
		datagram.Payload = bytes.Clone(datagram.Payload)
		s.postToCore(now, deliverPacket, func(now mesh.Time) { core.HandleEnrollmentPacket(now, datagram) })
	}
}

// SendDatagram sends the answer to such a packet.
func (s *Set) SendDatagram(datagram mesh.Datagram) {
	first := s.shards[0]
	datagram.Payload = bytes.Clone(datagram.Payload)
	first.post(0, deliverPacket, func(mesh.Time) { first.thread.Sender.SendDatagram(datagram) })
}
