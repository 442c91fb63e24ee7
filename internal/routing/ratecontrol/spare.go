package ratecontrol

import (
	"math"
	"math/bits"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// A class is the flows of one priority on one path. A limit costs all of them their SLA, however slight it is. So only as many classes
// yield as the overload needs: the lowest priority first, and within one the largest. The others are spared until that has failed.

const (
	// A class above maxSmallShare of a link's load is never spared. It may be a transfer, which would take what the others yield.
	maxSmallShare = 1.0 / 8
	// A class of up to maxThinRate is a few packets a second, and yields last.
	// It never does if all such classes have under maxThinShare of what can yield. The same holds for them and the interactive classes together.
	maxThinRate  = 64 * units.Kbit
	maxThinShare = 0.1
	// Those two kinds build no queue while they have under maxHarmlessShare of a line's stated capacity, and under maxHarmlessRate.
	maxHarmlessShare = 0.05
	maxHarmlessRate  = 512 * units.Kbit

	// The size buckets of classes double from smallestBucketRate.
	smallestBucketRate = 32 * units.Kbit
	bucketCount        = 16
)

// classLoads sums the classes of the paths on one local uplink that meet a queue or loss in one direction.
type classLoads struct {
	rates [mesh.PriorityCount][bucketCount]units.Rate
	// total includes the critical priorities, unlike the others. sparable has the interactive classes and the thin ones.
	total, limitable, thin, sparable units.Rate
}

func findBucket(rate units.Rate) int {
	return min(bits.Len64(uint64(rate/smallestBucketRate)), bucketCount-1)
}

func (l *classLoads) addPath(rates *priorityRates) {
	for priority, rate := range rates {
		l.rates[priority][findBucket(rate)] += rate
		l.total += rate
		if priority >= firstLimitedPriority {
			l.limitable += rate
		}
		if priority >= firstLimitedPriority && rate <= maxThinRate {
			l.thin += rate
		}
		if priority >= firstLimitedPriority && isSparable(priority, rate) {
			l.sparable += rate
		}
	}
}

func isSparable(priority int, rate units.Rate) bool {
	return rate <= maxThinRate || priority <= policy.LowestInteractivePriority
}

// findHarmlessRate returns the load that cannot congest the path of state. It is 0 if other paths may add to that
// load: towards a hub, and across a link that has lately been congested.
func (c *Controller) findHarmlessRate(state *pathState) units.Rate {
	active, path := c.options.Config, state.path
	isShared := slices.ContainsFunc(state.groups, func(group membership) bool { return c.stepTime < group.congestionEndTime })
	if isShared || !active.HasPath(c.options.Site, path) || active.MayHaveManyPeers(path.Site) {
		return 0
	}
	local, remote := &active.Site(c.options.Site).Uplinks[path.Local], &active.Site(path.Site).Uplinks[path.Remote]
	return min(units.Rate(maxHarmlessShare*float64(min(local.Capacity, remote.Capacity))), maxHarmlessRate)
}

// rankClasses returns the position of each class of a path in the order of yielding. tieBreak, from 0 to 1, orders the classes of one bucket.
// harmlessRate is the result of findHarmlessRate.
func (l *classLoads) rankClasses(rates *priorityRates, tieBreak float64, harmlessRate units.Rate) (ranks wire.YieldRanks) {
	lowerLoad, negligibleRate := units.Rate(0), units.Rate(maxThinShare*float64(l.limitable))
	for priority := mesh.PriorityCount - 1; priority >= firstLimitedPriority; priority-- {
		rate, precedingLoad := rates[priority], float64(lowerLoad)
		for bucket, bucketRate := range l.rates[priority] {
			lowerLoad += bucketRate
			if bucket > findBucket(rate) {
				precedingLoad += float64(bucketRate)
			} else if bucket == findBucket(rate) {
				precedingLoad += tieBreak * float64(max(bucketRate-rate, 0))
			}
		}
		switch {
		case rate == 0:
		case rate <= maxThinRate && l.thin < negligibleRate, isSparable(priority, rate) && max(l.sparable, rate) < max(negligibleRate, harmlessRate):
			ranks[priority] = wire.YieldRankExempt
		case rate <= maxThinRate:
			ranks[priority] = wire.NewYieldRank(1)
		case float64(rate) <= maxSmallShare*float64(l.total):
			ranks[priority] = wire.NewYieldRank(precedingLoad / float64(l.total))
		}
	}
	return ranks
}

// hashSites maps two sites to a value in [0, 1). Both ends of a path get the same, so the same flows yield in both directions.
func hashSites(a, b mesh.SiteID) float64 {
	_, fraction := math.Modf(float64(a+b) * math.Phi)
	return fraction
}
