package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// FindFailureOnset returns the earliest time since which one element of route has continuously delivered
// nothing, or scenario.Forever if every element delivers at instant. An element is one direction of a link,
// a partition, a NAT mapping, or a gateway other than the source.
func (m *Model) FindFailureOnset(route Route, instant time.Duration) time.Duration {
	onset := scenario.Forever
	tunnels, _ := route.AppendTunnels(make([]underlay.Tunnel, 0, 4))
	for _, tunnel := range tunnels {
		if m.Topology.GetCarrier(tunnel.From).Network != m.Topology.GetCarrier(tunnel.To).Network {
			return -scenario.Forever
		}
		if isBlocked, period := m.getNATState(tunnel, instant); isBlocked && route.isBlockedByRebind(m, tunnel) {
			onset = min(onset, period.Start)
		}
		if tunnel.To.Site != route.Source {
			onset = min(onset,
				m.processes[tunnel.To.Site-1].findOnset(instant, func(state history.ProcessState) bool { return state != history.ProcessRunning }))
		}
		for _, id := range m.appendTunnelLinks(make([]underlay.LinkID, 0, 8), tunnel) {
			onset = min(onset,
				m.networks.findOnset(instant, func(network *underlay.Network) bool {
					return network.MeasureLink(id, underlay.EmptyQueues).Delivery == 0
				}),
				m.links[id].findOnset(instant, func(effect linkEffect) bool { return effect.outage }))
		}
		onset = min(onset, m.findPartitionOnset(tunnel, instant))
	}
	return onset
}

// findPartitionOnset returns the start of the oldest partition that separates the ends of tunnel at instant, or scenario.Forever.
func (m *Model) findPartitionOnset(tunnel underlay.Tunnel, instant time.Duration) time.Duration {
	for index := range m.Activations {
		if activation := &m.Activations[index]; activation.Contains(instant) && activation.separates(tunnel) {
			return activation.Start
		}
	}
	return scenario.Forever
}

// ListDelayGaps returns the periods in which route completes no round trip, or fewer than half, although it
// loses no packet. When a fault adds delay, nothing arrives until the first delayed packet does.
// Only faults that add minDelay or more to the round trip count, and a gap ends no later than its fault.
func (m *Model) ListDelayGaps(route Route, minDelay time.Duration) []history.Interval {
	var links []underlay.LinkID
	tunnels, _ := route.AppendTunnels(nil)
	for _, tunnel := range tunnels {
		links = m.appendTunnelLinks(links, tunnel)
	}
	var gaps []history.Interval
	for _, activation := range m.Activations {
		added := activation.Event.Degradation
		if 1-added.Reorder < MinDelivery {
			added.Delay += added.ReorderDelay
		}
		gap := history.Interval{Start: activation.Start, End: activation.Start}
		for _, link := range links {
			if activation.links[link] {
				gap.End += added.Delay
			}
		}
		if gap.Length() >= minDelay {
			gaps = append(gaps, gap.Intersect(activation.Interval))
		}
	}
	return slices.DeleteFunc(gaps, history.Interval.IsEmpty)
}
