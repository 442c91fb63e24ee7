// Package estimator turns the samples of probes and data packets into interval estimates of path quality.
//
// One path yields too few samples to test a loss limit, and a path that is not in use yields almost none.
// So each sample also counts for the risk groups that it crossed:
//
//	uplink   every path on one local uplink
//	trunk    those of them that leave the uplink's region or carrier
//	route    those of them that end behind one remote trunk
//
// A group is blamed only for the loss that its members have in common (group.go). A path inherits the worst estimate of its
// groups at both ends (path.go), for which each site reports its own in its probes (report.go). All of it expires with its
// oldest sample (series.go). None of it can declare a path down.
//
// A Path holds all per-path state, and the groups hold only sums. The package does no I/O and is not safe for concurrent use.
package estimator

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// An uplink whose flows exceed loadThreshold of its capacity counts as queueing, with fullLoadDelayMs at its capacity,
// because an access line goes from no queue to a full one between two reports.
const (
	loadThreshold   = 0.8
	fullLoadDelayMs = 20
)

// LightLoadShare of an uplink's capacity builds no queue, even if the true capacity is several times below the inventory's.
const LightLoadShare = 0.2

// Trunk identifies the link that all uplinks of one carrier in one region share.
type Trunk struct {
	Region  config.RegionID
	Carrier config.CarrierID
}

// Estimator holds the risk groups of one gateway, and the estimates that its peers report of theirs.
type Estimator struct {
	isPooled bool
	uplinks  [mesh.MaxUplinks]uplinkGroups
	reports  mesh.SiteMap[siteReport] // only of the sites that report a fault

	siblings []siblingEstimates // by shard index

	hasFaults         bool      // some local group has a valid estimate
	siteLoss          float32   // the highest lower bound among the pooled estimates that are reported
	trunkLoss         float32   // likewise, among those of trunks
	hasLoss           bool      // one of them is of loss
	maxLossPercent    float64   // the highest lower bound among those
	lossStartTime     mesh.Time // when the latest of those began
	starvationEndTime mesh.Time // until when some path may have a starvedQueue
	nextExpiryTime    mesh.Time
	scratch           []memberLoss

	hasManyPeers bool
	hostDelay    hostDelay
}

// uplinkGroups holds the groups of the direct paths on one local uplink.
type uplinkGroups struct {
	uplink, trunk lossGroup
	routes        []*route
	localRoute    *route        // the paths that do not cross the trunk; nil if there have been none
	reportedTrunk groupEstimate // from a relay behind the same trunk
	pooled        linkEstimates // the worst of uplink and trunk here and in the other shards

	isBlamedByAnyShard bool // before the packets of all shards were compared; false without other shards

	trunkQueue, localQueue queueGroup    // of the paths that cross the trunk, and of the others
	dataQueue              groupEstimate // see SetDataQueue
	isLoadLight            bool
	loadDelayMs            float64

	noisePercent    float64
	noiseExpiryTime mesh.Time
}

type route struct {
	remoteTrunk Trunk
	lossGroup
	trunkMember member
}

// New returns an empty Estimator. Unless isPooled is true, a path's estimate is the plain mean of its own samples.
func New(isPooled bool) *Estimator { return &Estimator{isPooled: isPooled} }

// SetUtilization sets the share of a local uplink's capacity that its flows take. It is 0 if that is unknown.
func (e *Estimator) SetUtilization(uplink mesh.UplinkIndex, utilization float64) {
	e.uplinks[uplink].loadDelayMs = max(0, utilization-loadThreshold) / (1 - loadThreshold) * fullLoadDelayMs
	e.uplinks[uplink].isLoadLight = utilization > 0 && utilization < LightLoadShare
}

// HasLineFault reports whether a local uplink is blamed for loss that its load cannot explain.
func (e *Estimator) HasLineFault(now mesh.Time, uplink mesh.UplinkIndex) bool {
	return e.uplinks[uplink].isLoadLight && e.uplinks[uplink].pooled.uplink.isValid(now)
}

// Update recomputes the estimates of the local groups, and reports whether any shows a fault. Call it in every tick.
func (e *Estimator) Update(now mesh.Time) (hasFaults bool) {
	if !e.isPooled {
		return false
	}
	if now >= e.nextExpiryTime {
		e.nextExpiryTime = now.Add(WindowDuration)
		e.expireReports(now)
	}
	queueScore := steadyQueueScore
	if e.maxLossPercent > maxNoiseBound+backgroundLossPercent {
		queueScore = lossyQueueScore
	}
	var hostDelayMs float64
	if e.hasManyPeers {
		hostDelayMs = e.hostDelay.update(now, e.uplinks[:])
	}
	e.hasFaults, e.hasLoss, e.siteLoss, e.trunkLoss, e.maxLossPercent = false, false, 0, 0, 0
	for index := range e.uplinks {
		groups := &e.uplinks[index]
		if len(groups.routes) == 0 {
			continue
		}
		e.updateLoss(now, groups)
		groups.updateNoise(now)
		e.poolSiblings(now, mesh.UplinkIndex(index))
		groups.trunkQueue.update(now, queueScore, hostDelayMs)
		groups.localQueue.update(now, queueScore, hostDelayMs)
		e.hasFaults = e.hasFaults || groups.trunkQueue.estimate.isValid(now) || groups.localQueue.estimate.isValid(now) ||
			groups.dataQueue.isValid(now) || groups.loadDelayMs > 0
	}
	e.hasFaults = e.hasFaults || e.hasLoss || now < e.starvationEndTime
	for index := range e.uplinks {
		e.updateRecentCount(now, &e.uplinks[index].uplink)
		for _, existing := range e.uplinks[index].routes {
			e.updateRecentCount(now, &existing.lossGroup)
		}
	}
	return e.hasFaults
}

func (e *Estimator) updateRecentCount(now mesh.Time, group *lossGroup) {
	group.recentCount = lossCount{}
	if e.hasLoss {
		group.recentCount = group.series.countLoss(now, e.lossStartTime)
	}
}

func (e *Estimator) updateLoss(now mesh.Time, groups *uplinkGroups) {
	updateGroup := func(group *lossGroup) {
		e.scratch = group.update(now, e.scratch)
		if !group.estimate.isValid(now) {
			return
		}
		if now.Sub(group.lossTime) > time.Second {
			e.lossStartTime = now
		}
		e.hasLoss, e.maxLossPercent, group.lossTime = true, max(e.maxLossPercent, group.estimate.Lower), now
	}
	for _, existing := range groups.routes {
		updateGroup(&existing.lossGroup)
	}
	updateGroup(&groups.trunk)
	updateGroup(&groups.uplink)

	if estimate := &groups.uplink.estimate; estimate.isValid(now) && new(groups.countParts(now)).contradict(estimate) {
		*estimate = groupEstimate{}
	}
}

// uplinkParts holds the packets, by span, of three sets of an uplink's paths. The uplink is to blame only if each of them loses packets.
type uplinkParts [spanCount][partCount]lossCount

const (
	partTrunk = iota
	partLocalRoute
	// partOtherRoutes has all routes but the one with the most losses, which a remote trunk may explain.
	partOtherRoutes
	partCount
)

func (p *uplinkParts) add(other *uplinkParts) {
	for span := range p {
		for part := range p[span] {
			p[span][part].add(other[span][part])
		}
	}
}

func (p *uplinkParts) contradict(estimate *groupEstimate) bool {
	return slices.ContainsFunc(p[estimate.span][:], func(packets lossCount) bool { return packets.contradicts(estimate.Mean) })
}

func (u *uplinkGroups) countParts(now mesh.Time) (parts uplinkParts) {
	var worst [spanCount]lossCount
	for _, existing := range u.routes {
		routeRuns := existing.series.sumRuns(now, maxReportedAge)
		for span := range routeRuns {
			packets, side := routeRuns[span].countLoss(), partTrunk
			if existing == u.localRoute {
				side = partLocalRoute
			}
			parts[span][side].add(packets)
			if packets.lostCount > worst[span].lostCount {
				packets, worst[span] = worst[span], packets
			}
			parts[span][partOtherRoutes].add(packets)
		}
	}
	return parts
}

func (u *uplinkGroups) findRoute(localTrunk, remoteTrunk Trunk) *route {
	for _, existing := range u.routes {
		if existing.remoteTrunk == remoteTrunk {
			return existing
		}
	}
	created := &route{remoteTrunk: remoteTrunk}
	created.trunkMember = member{source: uint32(remoteTrunk.Region), series: &created.series}
	u.routes = append(u.routes, created)
	if remoteTrunk == localTrunk {
		u.localRoute = created
	}
	return created
}
