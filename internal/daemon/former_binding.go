package daemon

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/mesh"
)

// selectBinding returns the binding of the inventory's endpoint or, while only that is unavailable, of a former
// endpoint. Peers try those too, so an edit with a wrong endpoint leaves the site reachable for its correction.
func (m *uplinkManager) selectBinding(
	index mesh.UplinkIndex, entry *config.Uplink, former []netip.AddrPort,
) (_ uplink.Binding, isFormer bool) {
	local := m.settings.FindUplink(entry.Name)
	preferred := resolveBinding(local, entry.Endpoint)
	if len(former) == 0 {
		return preferred, false
	}
	for _, endpoint := range slices.Concat([]netip.AddrPort{entry.Endpoint}, former) {
		binding := resolveBinding(local, endpoint)
		if binding.DependsOnLinks() {
			m.startWatcher()
		}
		if m.ports.CanBind(index, binding, m.links) {
			return binding, binding != preferred
		}
	}
	return preferred, false
}
