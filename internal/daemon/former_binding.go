package daemon

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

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
	if port := m.portSearches[index].Port(); port != 0 && m.hasFreePort(entry) {
		trial := uplink.Binding{Address: netip.AddrPortFrom(preferred.Address.Addr(), port), Interface: preferred.Interface}
		if m.ports.CanBind(index, trial, m.links) {
			return trial, false
		}
	}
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
		m.closeRevertProbe(index) // It holds a former endpoint.
	}
	return preferred, false
}

// isPortRefused reports whether bindError is one that waiting does not resolve. A missing interface or address is not one.
func isPortRefused(bindError error) bool {
	return errors.Is(bindError, unix.EADDRINUSE) || errors.Is(bindError, unix.EACCES) || errors.Is(bindError, unix.EPERM)
}
