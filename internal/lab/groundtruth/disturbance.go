package groundtruth

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// minHostPause is the shortest stall of a host that counts as a pause of its gateways. A shorter one fails
// no path (P5) and ends no period of delivery, so it only makes packets and records late by its length.
const minHostPause = 100 * time.Millisecond

// disturbanceEffect is the worst that late hosts may have done at one time.
type disturbanceEffect struct {
	delay     time.Duration
	isBlocked bool // packets were lost, or the gateway was paused
}

// packetScope selects the packets from sender to receiver or, if sender is 0, all packets to and from receiver.
type packetScope struct {
	sender, receiver mesh.SiteID
}

// WithDisturbances returns the ground truth in which each of the history's disturbances had its worst effect.
func (m *Model) WithDisturbances() *Model {
	packets, losses := map[packetScope][]history.Disturbance{}, map[packetScope][]history.Disturbance{}
	pauses, lags := map[mesh.SiteID][]history.Disturbance{}, map[mesh.SiteID][]history.Disturbance{}
	saturations := map[mesh.SiteID][]history.Disturbance{}
	for _, disturbance := range m.History.Disturbances {
		site, kind := disturbance.Site, disturbance.Kind
		if isLongPause(disturbance) {
			pauses[site] = append(pauses[site], disturbance)
			continue
		}
		if kind == history.DisturbanceSaturation {
			saturations[site], kind = append(saturations[site], disturbance), history.DisturbanceClient
		}
		if kind == history.DisturbanceClient || kind == history.DisturbancePause {
			lags[site] = append(lags[site], disturbance)
		}
		if scope := (packetScope{sender: disturbance.Peer, receiver: site}); kind != history.DisturbanceClient {
			packets[scope] = append(packets[scope], disturbance)
			if kind == history.DisturbanceLoss {
				disturbance.Delay = 0
				losses[scope] = append(losses[scope], disturbance)
			}
		}
	}
	disturbed := *m
	disturbed.undisturbed, disturbed.processes = m, slices.Clone(m.processes)
	disturbed.packetDisturbances, disturbed.labLags = buildEffectTimelines(packets), buildEffectTimelines(lags)
	disturbed.packetLosses, disturbed.saturations = buildEffectTimelines(losses), buildEffectTimelines(saturations)
	for site, effects := range buildEffectTimelines(pauses) {
		disturbed.processes[site-1] = addPauses(&m.processes[site-1], effects)
	}
	return &disturbed
}

// WithoutDisturbances returns the model from which WithDisturbances derived m, or m.
func (m *Model) WithoutDisturbances() *Model { return cmp.Or(m.undisturbed, m) }

func isLongPause(disturbance history.Disturbance) bool {
	return disturbance.Kind == history.DisturbancePause && disturbance.Delay >= minHostPause
}

// buildEffectTimelines merges the overlapping disturbances of each key, which are in order of Start.
func buildEffectTimelines[Key comparable](disturbances map[Key][]history.Disturbance) map[Key]*timeline[disturbanceEffect] {
	timelines := map[Key]*timeline[disturbanceEffect]{}
	for key, pending := range disturbances {
		effects := newTimeline(disturbanceEffect{})
		var changeTimes []time.Duration
		for _, disturbance := range pending {
			changeTimes = append(changeTimes, disturbance.Start, disturbance.End)
		}
		slices.Sort(changeTimes)
		var active []history.Disturbance
		for _, instant := range slices.Compact(changeTimes) {
			for ; len(pending) > 0 && pending[0].Start <= instant; pending = pending[1:] {
				active = append(active, pending[0])
			}
			active = slices.DeleteFunc(active, func(disturbance history.Disturbance) bool { return disturbance.End <= instant })
			var effect disturbanceEffect
			for _, disturbance := range active {
				effect.delay = max(effect.delay, disturbance.Delay)
				effect.isBlocked = effect.isBlocked || disturbance.Kind == history.DisturbanceLoss || isLongPause(disturbance)
			}
			effects.set(instant, effect)
		}
		timelines[key] = &effects
	}
	return timelines
}

func addPauses(process *timeline[history.ProcessState], pauses *timeline[disturbanceEffect]) timeline[history.ProcessState] {
	result := newTimeline(history.ProcessRunning)
	for _, instant := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(process.starts, pauses.starts)))) {
		state, _ := process.get(instant)
		if pause, _ := pauses.get(instant); pause.isBlocked && state == history.ProcessRunning {
			state = history.ProcessPaused
		}
		result.set(instant, state)
	}
	return result
}

// listTunnelDisturbances returns the timelines that apply to the packets of tunnel. Any of them may be nil.
func (m *Model) listTunnelDisturbances(tunnel underlay.Tunnel) [3]*timeline[disturbanceEffect] {
	return [...]*timeline[disturbanceEffect]{
		m.packetDisturbances[packetScope{sender: tunnel.From.Site, receiver: tunnel.To.Site}],
		m.packetDisturbances[packetScope{receiver: tunnel.From.Site}], m.packetDisturbances[packetScope{receiver: tunnel.To.Site}],
	}
}

// addDisturbances applies what late hosts did at instant to tunnel, which has the given index in the segment's route.
func (s *routeSegment) addDisturbances(index int, tunnel underlay.Tunnel, instant time.Duration) {
	for _, effects := range s.model.listTunnelDisturbances(tunnel) {
		if effects != nil {
			effect, period := effects.get(instant)
			s.addedDelays[index] = max(s.addedDelays[index], effect.delay)
			s.isBlocked, s.end = s.isBlocked || effect.isBlocked, min(s.end, period.End)
		}
	}
}

// ListBlockedPeriods returns, in order, the maximal parts of interval in which every route from source to destination
// is blocked at one of its ends: the destination did not run, or a disturbance lost all packets of either.
func (m *Model) ListBlockedPeriods(source, destination mesh.SiteID, interval history.Interval) []history.Interval {
	return m.listPeriods(true, []mesh.SiteID{destination}, []packetScope{{receiver: source}, {receiver: destination}}, interval)
}

// ListUnblockedPeriods returns, in order, the maximal parts of interval in which the routes from source to destination through relay,
// or the direct ones if that is 0, are blocked by no gateway that does not run and by no disturbance. It is far cheaper than a Trace.
func (m *Model) ListUnblockedPeriods(source, destination, relay mesh.SiteID, interval history.Interval) []history.Interval {
	sites, scopes, previous := []mesh.SiteID{relay, destination}, []packetScope{{receiver: source}}, source
	if relay == 0 {
		sites = sites[1:]
	}
	for _, site := range sites {
		scopes = append(scopes, packetScope{receiver: site}, packetScope{sender: previous, receiver: site}, packetScope{sender: site, receiver: previous})
		previous = site
	}
	return m.listPeriods(false, sites, scopes, interval)
}

// listPeriods returns the maximal parts of interval in which one of sites does not run or one of scopes
// loses its packets if selectsBlocked is true, and otherwise the remaining parts.
func (m *Model) listPeriods(selectsBlocked bool, sites []mesh.SiteID, scopes []packetScope, interval history.Interval) (periods []history.Interval) {
	for !interval.IsEmpty() {
		isBlocked, part := false, interval
		for _, site := range sites {
			state, period := m.GetProcessState(site, part.Start)
			isBlocked, part = isBlocked || state != history.ProcessRunning, part.Intersect(period)
		}
		for _, scope := range scopes {
			if effects := m.packetLosses[scope]; effects != nil {
				effect, period := effects.get(part.Start)
				isBlocked, part = isBlocked || effect.isBlocked, part.Intersect(period)
			}
		}
		isSelected := isBlocked == selectsBlocked
		if last := len(periods) - 1; isSelected && last >= 0 && periods[last].End == part.Start {
			periods[last].End = part.End
		} else if isSelected {
			periods = append(periods, part)
		}
		interval.Start = part.End
	}
	return periods
}

// FindDisturbanceDelay returns the most that late hosts may have added to a round trip on route during interval.
func (m *Model) FindDisturbanceDelay(route Route, interval history.Interval) (total time.Duration) {
	tunnels, _ := route.AppendTunnels(make([]underlay.Tunnel, 0, 4))
	for _, tunnel := range tunnels {
		var delay time.Duration
		for _, effects := range m.listTunnelDisturbances(tunnel) {
			delay = max(delay, findMaxDelay(effects, interval))
		}
		total += delay
	}
	return total
}

// FindLabLag returns how late the lab may have applied a fault or recorded an event at site during interval.
func (m *Model) FindLabLag(site mesh.SiteID, interval history.Interval) time.Duration {
	return findMaxDelay(m.labLags[site], interval)
}

// WasSaturated reports whether the gateways on the host of site may have made it late during interval.
func (m *Model) WasSaturated(site mesh.SiteID, interval history.Interval) bool {
	return findMaxDelay(m.saturations[site], interval) > 0
}

func findMaxDelay(effects *timeline[disturbanceEffect], interval history.Interval) time.Duration {
	if effects == nil || interval.IsEmpty() {
		return 0
	}
	values := effects.values[effects.findIndex(interval.Start) : effects.findIndex(interval.End-1)+1]
	return slices.MaxFunc(values, func(a, b disturbanceEffect) int { return cmp.Compare(a.delay, b.delay) }).delay
}
