package daemon

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// sourceTrialInterval is the time that a source address gets to prove itself: a probe of every path and its answer.
const sourceTrialInterval = 2 * time.Second

// searchSources moves each wildcard port whose uplink is down to the next address of its interface and, behind a NAT, to another port.
func (m *uplinkManager) searchSources(now mesh.Time, g *gateway.Gateway) {
	m.sourceTrialTime = now.Add(sourceTrialInterval)
	m.visitLinks(now, g, func(index mesh.UplinkIndex, link uplink.Link, status gateway.UplinkStatus) {
		binding := m.bindings[index]
		if !binding.Address.Addr().IsUnspecified() {
			return
		}
		// An idle metered uplink may have no live path without having a failed one.
		if m.portSearches[index].Advance(now, m.hasFreePort(m.site.Uplink(index)) && isDown(status) && status.FailedPathCount > 0) {
			m.closeFormerPort(index)
			m.Reconcile(now, g)
		}
		isWorking := !isDown(status) && status.LivePathCount > 0
		source, hasChanged := m.sourceSearches[index].SelectSource(binding.ListSources(link), isWorking, isDown(status))
		if hasChanged {
			m.ports.SetSource(index, source)
			m.logger.Debug("trying another source address", "interface", link.Name, "source", source)
		}
	})
}

// hasFreePort reports whether neither a peer nor the settings depend on the port of entry.
func (m *uplinkManager) hasFreePort(entry *config.Uplink) bool {
	return entry.NAT && !entry.Endpoint.IsValid() && !m.settings.FindUplink(entry.Name).Listen.IsValid()
}

// receivesAt reports whether the uplink's port receives at each of endpoints, and has not had to abandon one of its addresses.
func (m *uplinkManager) receivesAt(index mesh.UplinkIndex, endpoints ...netip.AddrPort) bool {
	binding := m.bindings[index]
	link, _ := binding.SelectLink(m.links)
	isForeign := func(endpoint netip.AddrPort) bool {
		return endpoint.Port() != binding.Address.Port() || !link.HasAddress(endpoint.Addr())
	}
	return binding.Address.Addr().IsUnspecified() && !m.sourceSearches[index].HasOverride() && !slices.ContainsFunc(endpoints, isForeign)
}

func isDown(status gateway.UplinkStatus) bool {
	return status.IsDown || status.PathCount > 0 && status.LivePathCount == 0
}

func (m *uplinkManager) listInterfaces(now mesh.Time, g *gateway.Gateway) (interfaces uplinkInterfaces) {
	m.visitLinks(now, g, func(_ mesh.UplinkIndex, link uplink.Link, status gateway.UplinkStatus) {
		interfaces.all = append(interfaces.all, link.Name)
		if isDown(status) {
			interfaces.down = append(interfaces.down, link.Name)
		}
	})
	return interfaces
}

// visitLinks calls visit for each uplink that has a network interface of its own.
func (m *uplinkManager) visitLinks(now mesh.Time, g *gateway.Gateway, visit func(mesh.UplinkIndex, uplink.Link, gateway.UplinkStatus)) {
	if len(m.links) == 0 {
		return // GetStatus visits every path, which gateways on loopback need not pay for.
	}
	for index, status := range g.GetStatus(now).Uplinks {
		link, ok := m.bindings[index].SelectLink(m.links)
		if ok && !link.IsLoopback && m.site.Uplink(mesh.UplinkIndex(index)) != nil {
			visit(mesh.UplinkIndex(index), link, status)
		}
	}
}
