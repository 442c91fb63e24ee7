package steering

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// directions are those in which a group sends at least half as much as in the other. Only their capacities matter to it.
type directions struct{ isSent, isReceived bool }

func findDirections(rate pathgroup.DuplexRate) directions {
	return directions{isSent: 2*rate.Sent >= rate.Received, isReceived: 2*rate.Received >= rate.Sent}
}

// selectMin returns the lowest rate of d.
func (d directions) selectMin(rate pathgroup.DuplexRate) units.Rate {
	lowest := units.Rate(math.MaxInt64)
	if d.isSent {
		lowest = rate.Sent
	}
	if d.isReceived {
		lowest = min(lowest, rate.Received)
	}
	return lowest
}

// selectMax returns the highest rate of d.
func (d directions) selectMax(rate pathgroup.DuplexRate) units.Rate {
	return -d.selectMin(pathgroup.DuplexRate{}.Add(rate, -1))
}

// getCapacities returns the stated capacities of the two ends of path, in the directions of the local site.
func (s *Steering) getCapacities(path mesh.Path) (local, remote pathgroup.DuplexRate) {
	getDownload := func(uplink *config.Uplink) units.Rate { return cmp.Or(uplink.DownloadCapacity, uplink.Capacity) }
	localUplink, remoteUplink := &s.prober.Site().Uplinks[path.Local], &s.config.Site(path.Site).Uplinks[path.Remote]
	return pathgroup.DuplexRate{Sent: localUplink.Capacity, Received: getDownload(localUplink)},
		pathgroup.DuplexRate{Sent: getDownload(remoteUplink), Received: remoteUplink.Capacity}
}

// MeasureUplinkRate returns the rate of the flows on a local uplink in its fuller direction, scaled to its upload capacity.
func (s *Steering) MeasureUplinkRate(index mesh.UplinkIndex) units.Rate {
	uplink, rate := &s.prober.Site().Uplinks[index], s.table.PathGroups().GetUplinkLoad(index).DuplexRate
	if uplink.DownloadCapacity == 0 {
		return rate.Max()
	}
	return max(rate.Sent, units.Rate(float64(rate.Received)*float64(uplink.Capacity)/float64(uplink.DownloadCapacity)))
}

// describeCapacities sets how the flows of group, which are not critical, compare with the capacities of their paths.
func (s *Steering) describeCapacities(now mesh.Time, group *flow.Group, described *selector.Group) {
	current, used := &described.Paths[0], findDirections(group.DuplexRate())
	s.describeCapacity(current, used)
	described.Rate, described.FlowCount = max(group.Rate(), group.PeakRate()), group.FlowCount()
	described.IsRateMeasured = group.CountMembers() == 0 || group.PeakRate() > 0
	meanRate := described.Rate / units.Rate(max(described.FlowCount, 1))
	described.IsGreedy = meanRate > units.Rate(estimator.LightLoadShare*float64(current.Capacity))
	if !selector.IsFull(current, described.PathRate) && (!described.IsReviewDue || described.Rate == 0) {
		return
	}
	if described.FastestRate = meanRate; !described.IsRateMeasured {
		described.FastestRate = findFastestMember(group).Rate
	}
	var remoteRates [mesh.MaxUplinks]pathgroup.DuplexRate
	for _, other := range s.table.PathGroups().ListSiteGroups(group.Path.Site) {
		path, rate := other.Paths.Primary, other.DuplexRate()
		remoteRates[path.Remote] = remoteRates[path.Remote].Add(rate, 1)
		if index := slices.IndexFunc(described.Paths, func(state selector.PathState) bool { return state.Path == path }); index >= 0 {
			described.Paths[index].Rate += used.selectMax(rate)
		}
	}
	for index := range described.Paths {
		state := &described.Paths[index]
		if !s.config.HasPath(s.prober.Site().ID, state.Path) {
			continue
		}
		local, remote := s.describeCapacity(state, used)
		localRate := s.table.PathGroups().GetUplinkLoad(state.Path.Local).DuplexRate
		state.SpareCapacity = min(used.selectMin(local.Add(localRate, -1)), used.selectMin(remote.Add(remoteRates[state.Path.Remote], -1)))
		if monitor := s.prober.MonitorPath(state.Path); monitor != nil && described.IsRateMeasured {
			state.PacketCount, state.LostCount = monitor.Samples().CountOwnPackets(now)
			state.CapacityVerdict, state.CapacityTestTime = s.capacities.GetVerdict(now, state.Path)
		}
	}
}

// describeCapacity sets the stated capacity and the saturation of state, and returns the result of getCapacities.
func (s *Steering) describeCapacity(state *selector.PathState, used directions) (local, remote pathgroup.DuplexRate) {
	local, remote = s.getCapacities(state.Path)
	state.Capacity, state.IsRemoteNarrower = min(used.selectMin(local), used.selectMin(remote)), used.selectMin(remote) < used.selectMin(local)
	if u := s.inUseByPath[state.Path]; u != nil && u.monitor != nil {
		state.SaturationTime = u.monitor.SaturationTime()
	}
	return local, remote
}

// testCapacity starts the test of target for one flow of group.
func (s *Steering) testCapacity(now mesh.Time, group *flow.Group, target *selector.PathState) {
	used := findDirections(group.DuplexRate())
	s.capacities.StartTest(now, capacity.Request{
		Path: target.Path, Rate: max(group.Rate(), group.PeakRate()) / units.Rate(max(group.FlowCount(), 1)),
		RoundTrip: min(target.Timeout, time.Second), IsOutbound: used.isSent, IsInbound: used.isReceived,
	})
}

// findFastestMember returns the member of group with the highest rate.
func findFastestMember(group *flow.Group) (fastest *pathgroup.Member) {
	for member := range group.Members() {
		if fastest == nil || member.Rate > fastest.Rate {
			fastest = member
		}
	}
	return fastest
}

// splitFastestFlow starts to give a fast flow of group a group of its own, which a later review moves. It reports whether group has other flows.
func (s *Steering) splitFastestFlow(now mesh.Time, group *flow.Group) bool {
	const minShareOfMean = 0.8 // The rates of equal transfers vary.
	switch {
	case group.CountMembers() > 1:
		s.table.PathGroups().SplitMember(now, findFastestMember(group))
	case group.FlowCount() > 1:
		group.RequestSplit(max(units.Rate(minShareOfMean*float64(group.Rate())/float64(group.FlowCount())), selector.MinTransferRate))
	default:
		return false
	}
	return true
}
