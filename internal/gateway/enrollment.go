package gateway

import "pathmesh.example/pathmesh/internal/mesh"

func (d *dispatcher) AdmitEnrollmentPacket(now mesh.Time, datagram mesh.Datagram) bool {
	return d.enrollments.AdmitPacket(now, datagram)
}

func (d *dispatcher) HandleEnrollmentPacket(now mesh.Time, datagram mesh.Datagram) {
	d.enrollments.HandlePacket(now, datagram)
}
