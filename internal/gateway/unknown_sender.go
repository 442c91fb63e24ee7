package gateway

import "pathmesh.example/pathmesh/internal/mesh"

// FindUnknownSender tells the local replica of a gateway that its version lacks.
func (d *dispatcher) FindUnknownSender(now mesh.Time) mesh.UnknownSender {
	return d.transport.FindUnknownSender(now)
}
