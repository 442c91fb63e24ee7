package selector

import (
	"iter"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// defaultRank is the position of a path in a policy's default_path order. Lower is better.
type defaultRank int

const noDefaultRank defaultRank = 1 << 20

// computeDefaultRank orders direct paths before relayed ones, then by the least
// preferred transport on the path, and then by the inventory order of the uplinks.
func computeDefaultRank(flowPolicy *policy.Policy, path mesh.Path, attributes probe.Attributes) defaultRank {
	if !isPermitted(flowPolicy, path, attributes) {
		return noDefaultRank
	}
	transportIndex := 0
	for index, transport := range flowPolicy.DefaultPath {
		if attributes.Transports.Contains(transport) {
			transportIndex = index
		}
	}
	if path.IsRelayed() {
		transportIndex += len(flowPolicy.DefaultPath)
	}
	return defaultRank((transportIndex*mesh.MaxUplinks+int(path.Local))*mesh.MaxUplinks + int(path.Remote))
}

// findDefaultTunnel returns the first tunnel to sites in default order, without regard to measurements.
func (s *Selector) findDefaultTunnel(sites []mesh.SiteID, flowPolicy *policy.Policy) (best mesh.Path, ok bool) {
	bestRank := noDefaultRank
	for _, site := range sites {
		for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
			if rank := computeDefaultRank(flowPolicy, path, attributes); rank < bestRank {
				best, bestRank = path, rank
			}
		}
	}
	return best, bestRank != noDefaultRank
}

// checkPreferredTunnels checks, once after requestTime, the metered tunnels that the default order
// puts before an unmetered one. Nothing else would measure them.
func (s *Selector) checkPreferredTunnels(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, requestTime mesh.Time) {
	for _, site := range sites {
		tunnels, lastUnmeteredRank := s.prober.Tunnels(s.config.Site(site)), defaultRank(0)
		for path, attributes := range tunnels {
			if rank := computeDefaultRank(flowPolicy, path, attributes); attributes.MeteredCount == 0 && rank != noDefaultRank {
				lastUnmeteredRank = max(lastUnmeteredRank, rank)
			}
		}
		for path, attributes := range tunnels {
			if attributes.MeteredCount > 0 && computeDefaultRank(flowPolicy, path, attributes) < lastUnmeteredRank &&
				s.prober.MonitorPath(path).LastCheckTime() < requestTime {
				s.checkPath(now, path)
			}
		}
	}
}

// placeByDefaultOrder decides for a destination that had no fresh measurement when the flow
// arrived (P4): it takes the first path in default order that its check shows alive.
func (s *Selector) placeByDefaultOrder(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, proven []candidate) mesh.Decision {
	var best *candidate
	bestRank, firstAnswerTime := noDefaultRank, now
	for index := range proven {
		monitor := proven[index].monitor
		firstAnswerTime = min(firstAnswerTime, monitor.Peer.MeasuredTime())
		if rank := computeDefaultRank(flowPolicy, monitor.Path, monitor.Attributes); rank < bestRank {
			best, bestRank = &proven[index], rank
		}
	}
	firstAnswerTime = max(firstAnswerTime, s.enableTime)
	isWaiting := false
	for monitor := range s.iteratePathsBefore(sites, flowPolicy, bestRank) {
		// A path without a verdict gets a whole check. One that is down gets one more
		// request, because whatever let the other path answer may have repaired it too.
		// If it has a proof, only an uplink verdict that may be about to end holds it down.
		needsCheck := monitor.State() < probe.StateDown || monitor.LastCheckTime() < firstAnswerTime || monitor.HasProofSince(now.Add(-mesh.MaxProofAge))
		if needsCheck {
			s.prober.Check(now, monitor)
		}
		isWaiting = !s.confirmSilence(now, monitor, best.monitor) || needsCheck || isWaiting
	}
	if isWaiting && now.Sub(firstAnswerTime) < mesh.MaxProofAge {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	return best.decide(now, mesh.ReasonDefaultPath, best.monitor.ProofTime())
}

// confirmSilence reports whether the answer to the latest check of silent is overdue. That counts from
// the answer to a request on live that is no older, so that a stalled peer is not taken for a dead path.
func (s *Selector) confirmSilence(now mesh.Time, silent, live *probe.Monitor) bool {
	if !live.HasProofSince(silent.LastCheckTime()) {
		s.prober.Check(now, live)
		return false
	}
	return now.Sub(live.AnswerTime()) >= live.Timeout(now)
}

// iteratePathsBefore yields the monitored paths to sites that precede rank in default order.
func (s *Selector) iteratePathsBefore(sites []mesh.SiteID, flowPolicy *policy.Policy, rank defaultRank) iter.Seq[*probe.Monitor] {
	return func(yield func(*probe.Monitor) bool) {
		for _, site := range sites {
			for _, monitor := range s.prober.FindPeer(site).Monitors() {
				if computeDefaultRank(flowPolicy, monitor.Path, monitor.Attributes) < rank && !yield(monitor) {
					return
				}
			}
		}
	}
}
