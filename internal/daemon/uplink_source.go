package daemon

import (
	"time"

	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// sourceTrialInterval is the time that a source address gets to prove itself: a probe of every path and its answer.
const sourceTrialInterval = 2 * time.Second

// searchSources moves each wildcard port whose uplink is down to the next address of its interface.
func (m *uplinkManager) searchSources(now mesh.Time, g *gateway.Gateway) {
	m.sourceTrialTime = now.Add(sourceTrialInterval)
	m.visitLinks(now, g, func(index mesh.UplinkIndex, link uplink.Link, status gateway.UplinkStatus) {
		binding := m.bindings[index]
		if !binding.Address.Addr().IsUnspecified() {
			return
		}
		isWorking := !isDown(status) && status.LivePathCount > 0
		source, hasChanged := m.sourceSearches[index].SelectSource(binding.ListSources(link), isWorking, isDown(status))
		if hasChanged {
			m.ports.SetSource(index, source)
			m.logger.Debug("trying another source address", "interface", link.Name, "source", source)
		}
	})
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
