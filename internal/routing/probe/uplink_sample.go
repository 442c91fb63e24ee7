package probe

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// An uplink check tests the paths to the nearest peers, which time out first,
	// and to random others, so that a failure of the nearest ones alone gives no verdict.
	nearestTestCount = 4
	randomTestCount  = 2
	// wideTestCount replaces randomTestCount in the second test, which a sign of a remote fault calls for.
	wideTestCount = 60
)

// testPaths checks the tunnels on the uplink at index to the nearest peers and to randomCount others.
// It returns the slowest tunnel to each, in that order.
func (p *Prober) testPaths(now mesh.Time, index mesh.UplinkIndex, randomCount int) []*Monitor {
	var candidates, tunnels []*Monitor
	for _, peer := range p.peers {
		if tunnels = appendLiveTunnels(tunnels[:0], peer.monitors, index); len(tunnels) > 0 {
			candidates = append(candidates, slices.MaxFunc(tunnels, compareRoundTrips))
		}
	}
	slices.SortFunc(candidates, compareRoundTrips)
	testCount := min(len(candidates), nearestTestCount+randomCount)
	for i := nearestTestCount; i < testCount; i++ {
		j := i + p.options.Random.IntN(len(candidates)-i)
		candidates[i], candidates[j] = candidates[j], candidates[i]
	}
	for i, slowest := range candidates[:testCount] {
		for _, monitor := range appendLiveTunnels(tunnels[:0], slowest.Peer.monitors, index) {
			// The further peers of a wide test get one check each.
			if monitor == slowest || i < nearestTestCount+randomTestCount {
				p.Check(now, monitor)
			}
		}
	}
	return candidates[:testCount]
}

// testDisjointPaths rules out that one remote fault affects the paths to all of the nearest peers. For each failure domain of
// nearest, a tunnel to one of them, it checks the uplink's fastest tunnel outside that domain. It returns their longest timeout.
func (p *Prober) testDisjointPaths(now mesh.Time, nearest *Monitor) (timeout time.Duration) {
	local, remote := nearest.LocalTrunk, nearest.RemoteTrunk
	avoidsLocalTrunk := func(m *Monitor) bool { return !m.CrossesTrunk() }
	avoidsRemoteTrunk := func(m *Monitor) bool { return !m.CrossesTrunk() || m.RemoteTrunk != remote }
	avoidsRemoteRegion := func(m *Monitor) bool { return !m.CrossesTrunk() || m.RemoteTrunk.Region != remote.Region }
	// A failure of the uplink's own carrier is not remote.
	avoidsRemoteCarrier := func(m *Monitor) bool {
		return remote.Carrier == local.Carrier || m.RemoteTrunk.Carrier != remote.Carrier
	}

	tunnels := appendLiveTunnels(nil, p.monitors, nearest.Path.Local)
	slices.SortFunc(tunnels, compareRoundTrips)
	for _, isDisjoint := range [...]func(*Monitor) bool{avoidsLocalTrunk, avoidsRemoteTrunk, avoidsRemoteRegion, avoidsRemoteCarrier} {
		if i := slices.IndexFunc(tunnels, isDisjoint); i >= 0 {
			p.Check(now, tunnels[i])
			tunnels[i].check.isEager = true // so that one lost packet gives no verdict
			timeout = max(timeout, tunnels[i].Timeout(now))
		}
	}
	return timeout
}

// appendLiveTunnels appends to tunnels those of monitors that are alive, direct, scheduled and on the uplink at index.
func appendLiveTunnels(tunnels, monitors []*Monitor, index mesh.UplinkIndex) []*Monitor {
	for _, monitor := range monitors {
		if monitor.Path.Local == index && monitor.state == StateAlive && !monitor.Path.IsRelayed() && monitor.outbound.rate != RateNone {
			tunnels = append(tunnels, monitor)
		}
	}
	return tunnels
}

func compareRoundTrips(a, b *Monitor) int { return cmp.Compare(a.roundTrip, b.roundTrip) }
