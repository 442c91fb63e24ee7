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
	prober *Prober
	time   mesh.Time
	isDown map[transitLink]bool // for the links that have been asked about
}

// FindTransitOutages returns the outages at now. The result caches its answers, so its caller should keep it for a tick.
func (p *Prober) FindTransitOutages(now mesh.Time) *TransitOutages {
	return &TransitOutages{prober: p, time: now, isDown: make(map[transitLink]bool)}
}

func (o *TransitOutages) isLinkDown(link transitLink) bool {
	isDown, exists := o.isDown[link]
	if !exists {
		isDown = o.prober.isTransitLinkDown(o.time, link)
		o.isDown[link] = isDown
	}
	return isDown
}

// isTransitLinkDown stops at the first tunnel that delivers, so only an outage makes it visit all monitors of a hub.
func (p *Prober) isTransitLinkDown(now mesh.Time, link transitLink) (isDown bool) {
	for monitor := range p.Monitors {
		if links := listTransitLinks(monitor.Path.Local, monitor.Topology); monitor.Path.IsRelayed() || links[0] != link && links[1] != link {
			continue
		}
		if monitor.lastRoundTripTime != 0 && now.Sub(monitor.echoArrivalTime) < mesh.MaxRoundTripAge {
			return false
		}
		isDown = isDown || monitor.showsTransitOutage(now)
	}
	return isDown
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
	return !monitor.Path.IsRelayed() && (o.isLinkDown(links[0]) || o.isLinkDown(links[1]))
}

// listTransitLinks returns the route of a tunnel and its local trunk, or the route twice if it stays behind that trunk.
func listTransitLinks(local mesh.UplinkIndex, topology estimator.Topology) [2]transitLink {
	route := transitLink{local: local, isRoute: true, remoteTrunk: topology.NextTrunk}
	if topology.LocalTrunk == topology.NextTrunk {
		return [2]transitLink{route, route}
	}
	return [2]transitLink{route, {local: local}}
}
