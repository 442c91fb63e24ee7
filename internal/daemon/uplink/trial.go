package uplink

import "pathmesh.example/pathmesh/internal/mesh"

// CanBind reports whether Bind would succeed, and leaves the uplink's port as it is.
func (p *Ports) CanBind(uplink mesh.UplinkIndex, binding Binding, links []Link) bool {
	if _, err := binding.findLink(links); err != nil {
		return false
	}
	if current := p.ports[uplink]; current != nil && current.binding == binding {
		return true
	}
	sockets, err := p.openSockets(binding, 0)
	for _, socket := range sockets {
		_ = socket.Close()
	}
	return err == nil
}
