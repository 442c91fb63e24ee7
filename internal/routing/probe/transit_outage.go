package probe

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// transitLink is what the tunnels from one local uplink share on their way: the local trunk, or the route to one remote trunk.
type transitLink struct {
	local       mesh.UplinkIndex
	isRoute     bool
	remoteTrunk estimator.Trunk // of a route
}

// TransitOutages tells which trunks and routes have delivered on none of the tunnels that cross them for mesh.MaxRoundTripAge.
// The inventory's regions and carriers are only hints, so this may shorten the wait for a test, but never replaces one.
type TransitOutages struct {
	isDown map[transitLink]bool // false if a tunnel over the link is not down; absent without evidence
}

// FindTransitOutages derives the outages from all monitors, so its caller should keep the result for a tick.
func (p *Prober) FindTransitOutages(now mesh.Time) *TransitOutages {
	outages := &TransitOutages{isDown: make(map[transitLink]bool)}
	for monitor := range p.Monitors {
		if monitor.Path.IsRelayed() {
			continue
		}
		isDelivering := monitor.lastRoundTripTime != 0 && now.Sub(monitor.echoArrivalTime) < mesh.MaxRoundTripAge
		if !isDelivering && !monitor.showsTransitOutage(now) {
			continue
		}
		for _, link := range listTransitLinks(monitor.Path.Local, monitor.Topology) {
			wasDown, exists := outages.isDown[link]
			outages.isDown[link] = !isDelivering && (wasDown || !exists)
		}
	}
	return outages
}

// showsTransitOutage reports whether the tunnel, which once delivered, has long left its probes unanswered although
// its site answers on another path, and reports no fault of that uplink.
func (m *Monitor) showsTransitOutage(now mesh.Time) bool {
	isLongDown := m.state >= StateDown && m.outageStartTime != 0 && now.Sub(m.outageStartTime) >= mesh.MaxRoundTripAge
	return isLongDown && now.Sub(m.lastSendTime) < mesh.MaxRoundTripAge && now.Sub(m.Peer.lastRoundTripTime) < mesh.MaxRoundTripAge &&
		!m.Peer.uplinks.Down.Contains(m.Path.Remote)
}

// Affects reports whether the tunnel of monitor crosses a link that is down.
func (o *TransitOutages) Affects(monitor *Monitor) bool {
	links := listTransitLinks(monitor.Path.Local, monitor.Topology)
	return !monitor.Path.IsRelayed() && (o.isDown[links[0]] || o.isDown[links[1]])
}

// listTransitLinks returns the route of a tunnel and its local trunk, or the route twice if it stays behind that trunk.
func listTransitLinks(local mesh.UplinkIndex, topology estimator.Topology) [2]transitLink {
	route := transitLink{local: local, isRoute: true, remoteTrunk: topology.NextTrunk}
	if topology.LocalTrunk == topology.NextTrunk {
		return [2]transitLink{route, route}
	}
	return [2]transitLink{route, {local: local}}
}
