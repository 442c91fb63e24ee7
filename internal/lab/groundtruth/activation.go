package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Activation is one period in which an event was active. It ends at scenario.Forever if the event was not undone.
type Activation struct {
	history.Interval
	Event scenario.Event // with the leader resolved
	// FullEffectTime is when this activation, and every other with the same Start, had reached all its targets.
	// It is later than Start only in a process run, whose gateways stop one after another.
	FullEffectTime time.Duration
	// The event's targets. The flaps of one event share these sets.
	links map[underlay.LinkID]bool
	sites map[mesh.SiteID]bool
}

func (m *Model) buildActivations() {
	latestIndexes := map[int]int{} // in Activations, by event index
	for _, fault := range m.History.Faults {
		if fault.RampStep > 0 {
			continue
		}
		index, hasBegun := latestIndexes[fault.Event]
		if !fault.Active {
			if hasBegun {
				m.Activations[index].End = min(m.Activations[index].End, fault.Time)
			}
			continue
		}
		var activation Activation
		if hasBegun {
			activation = m.Activations[index]
		} else {
			activation = m.newActivation(m.History.ResolveEvent(fault))
		}
		activation.Interval = history.Interval{Start: fault.Time, End: scenario.Forever}
		latestIndexes[fault.Event] = len(m.Activations)
		m.Activations = append(m.Activations, activation)
	}
	fullEffectTimes := map[time.Duration]time.Duration{} // by Start
	for _, activation := range m.Activations {
		fullEffectTimes[activation.Start] = max(fullEffectTimes[activation.Start], m.findLastStopTime(activation))
	}
	for index := range m.Activations {
		m.Activations[index].FullEffectTime = fullEffectTimes[m.Activations[index].Start]
	}
}

// findLastStopTime returns when activation stopped or paused its last gateway, or its Start if that is later.
func (m *Model) findLastStopTime(activation Activation) time.Duration {
	stopTime := activation.Start
	for _, site := range activation.Event.Sites {
		state, period := m.GetProcessState(site, activation.Start)
		if activation.StopsGateway(site) && state == history.ProcessRunning && period.End < activation.End {
			stopTime = max(stopTime, period.End)
		}
	}
	return stopTime
}

// StopsGateway reports whether the event kills or pauses the gateway of site.
func (a *Activation) StopsGateway(site mesh.SiteID) bool {
	return (a.Event.Action == scenario.ActionKill || a.Event.Action == scenario.ActionPause) && a.sites[site]
}

func (m *Model) newActivation(event scenario.Event) Activation {
	activation := Activation{Event: event, links: map[underlay.LinkID]bool{}, sites: map[mesh.SiteID]bool{}}
	for _, link := range m.HealthyNetwork.ListFaultLinks(event) {
		activation.links[link] = true
	}
	for _, site := range event.Sites {
		activation.sites[site] = true
	}
	return activation
}

// separates reports whether the event is a partition between the ends of tunnel.
func (a *Activation) separates(tunnel underlay.Tunnel) bool {
	return a.Event.Action == scenario.ActionPartition && a.sites[tunnel.From.Site] != a.sites[tunnel.To.Site]
}

// FindLatestActivation returns the most recent activation that acts on route at instant, or nil if there is none.
func (m *Model) FindLatestActivation(route Route, instant time.Duration) *Activation {
	tunnels, _ := route.AppendTunnels(nil)
	for index := len(m.Activations) - 1; index >= 0; index-- {
		activation := &m.Activations[index]
		if activation.Contains(instant) &&
			slices.ContainsFunc(tunnels, func(tunnel underlay.Tunnel) bool { return m.affectsTunnel(activation, tunnel, instant) }) {
			return activation
		}
	}
	return nil
}

// ActsOnPath reports whether activation acts on either direction of source's path at instant, which it must contain.
func (m *Model) ActsOnPath(activation *Activation, source mesh.SiteID, path mesh.Path, instant time.Duration) bool {
	var buffer [4]underlay.Tunnel
	tunnels, _ := NewSymmetricRoute(source, path).AppendTunnels(buffer[:0])
	return slices.ContainsFunc(tunnels, func(tunnel underlay.Tunnel) bool { return m.affectsTunnel(activation, tunnel, instant) })
}

func (m *Model) affectsTunnel(activation *Activation, tunnel underlay.Tunnel, instant time.Duration) bool {
	crossesLink := slices.ContainsFunc(m.appendTunnelLinks(nil, tunnel), func(link underlay.LinkID) bool { return activation.links[link] })
	switch activation.Event.Action {
	case scenario.ActionPartition:
		return activation.separates(tunnel)
	case scenario.ActionKill, scenario.ActionPause:
		return activation.sites[tunnel.From.Site] || activation.sites[tunnel.To.Site]
	case scenario.ActionRebind:
		isBlocked, _ := m.getNATState(tunnel, instant)
		return crossesLink && isBlocked
	default:
		return crossesLink
	}
}
