package ratecontrol

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// minSourceCount sites must show congestion before a link that their paths share is blamed.
const minSourceCount = 3

// groupKey identifies a link that several paths cross: a local uplink, its trunk, or the trunk at the other end of the first leg.
type groupKey struct {
	kind    groupKind
	uplink  mesh.UplinkIndex // unless kind is remoteTrunk
	region  config.RegionID  // if kind is remoteTrunk, as is carrier
	carrier config.CarrierID
}

type groupKind uint8

const (
	// localUplink has the paths that stay within the uplink's region and carrier. Its other paths are in localTrunk.
	localUplink groupKind = iota
	localTrunk
	remoteTrunk
)

// riskGroup pools the evidence of its paths, for those that are too new or carry too few packets to have their own.
type riskGroup struct {
	key groupKey
	// The members that were added in the current step.
	inbound, policed, outbound, unresponsive vote
	signals                                  []signal
	load                                     priorityRates

	inboundLoss pooledLoss
	rejection   rejection // the latest of any member

	congestionEndTime mesh.Time // episodeTimeout after it was last congested in either direction

	// The results of the latest step.
	inboundState           groupState
	isOutboundUnresponsive bool
	outboundLoad           priorityRates
	outboundSignal         signal // the median of the members' reports; zero unless most have one
}

// groupState is what most members of a group have an episode of.
type groupState uint8

const (
	groupHealthy groupState = iota
	groupCongested
	groupPoliced // congested, with loss but no queue
)

// pooledLoss counts the packets of a group's members, cumulatively: at index 1 those that met a queue, and at 0
// the others. A thin path reveals the loss of a full buffer late, which must not look like a policer once that has drained.
type pooledLoss [2]lossCount

// membership is a path's part in a riskGroup.
type membership struct {
	*riskGroup
	previousLoss pooledLoss // the group's inboundLoss at the end of the path's previous period
}

// poolLoss adds the loss of latest to the path's groups, and returns their worst state. If one is congested, it replaces
// that loss with the group's. Otherwise thin paths, which seldom lose a packet, would take a policer from the others.
func (s *pathState) poolLoss(latest *period) (worst groupState) {
	own, kind := latest.lossCount, 0
	if s.detector.queueDelay > onsetDelay {
		kind = 1
	}
	for index := range s.groups {
		group := &s.groups[index]
		group.inboundLoss[kind].add(own)
		pooled := lossCount{
			expectedCount: group.inboundLoss[kind].expectedCount - group.previousLoss[kind].expectedCount,
			lostCount:     group.inboundLoss[kind].lostCount - group.previousLoss[kind].lostCount,
		}
		group.previousLoss = group.inboundLoss
		if group.inboundState != groupHealthy && (worst == groupHealthy || pooled.getBound(0) > latest.getBound(0)) {
			latest.lossCount = pooled
		}
		worst = max(worst, group.inboundState)
	}
	s.shareRejection(latest.endTime, worst)
	// A path that loses more than its group has a bottleneck of its own.
	if own.getBound(-1.5) > latest.getBound(0) {
		latest.lossCount = own
	}
	return worst
}

// shareRejection passes the verdicts of the path to its groups, and theirs to a path whose data has just begun. Flows would
// otherwise be limited again on each further path that crosses the same fault. A congested group may hold a false verdict.
func (s *pathState) shareRejection(now mesh.Time, state groupState) {
	isNew := now.Sub(s.detector.silenceEndTime) <= 2*maxPeriod
	s.detector.inherited = rejection{}
	for _, group := range s.groups {
		if s.detector.rejected.time > group.rejection.time {
			group.rejection = s.detector.rejected
		}
		if isNew && state == groupHealthy && group.rejection.time > max(s.detector.inherited.time, now.Add(-minToleranceDuration)) {
			s.detector.inherited = group.rejection
		}
	}
}

// vote counts the members of a group that are congested in one direction.
type vote struct {
	memberCount, congestedCount int
	sources                     []mesh.SiteID // of congested members; at most minSourceCount
}

func (v *vote) addMember(site mesh.SiteID, isCongested bool) {
	v.memberCount++
	if !isCongested {
		return
	}
	v.congestedCount++
	if len(v.sources) < minSourceCount && !slices.Contains(v.sources, site) {
		v.sources = append(v.sources, site)
	}
}

// takeResult reports whether most members are congested, and starts the next vote.
func (v *vote) takeResult() bool {
	isCongested := len(v.sources) == minSourceCount && 2*v.congestedCount > v.memberCount
	*v = vote{sources: v.sources[:0]}
	return isCongested
}

func (g *riskGroup) addMember(now mesh.Time, member *pathState) {
	g.inbound.addMember(member.path.Site, member.detector.isCongested(now) || member.detector.hasStandingQueue(now))
	g.policed.addMember(member.path.Site, member.detector.mayBePoliced(now))
	for priority, rate := range member.getDemand() {
		g.load[priority] += rate
	}
	// A receiver does not report a path with critical flows alone.
	if !member.load.HasNonCriticalFlows {
		return
	}
	g.unresponsive.addMember(member.path.Site, member.limiter.verdictTime > max(now.Add(-responseTimeout), 0))
	hasReports := member.limiter.hasOwnReports(now)
	g.outbound.addMember(member.path.Site, hasReports)
	if hasReports {
		g.signals = append(g.signals, member.limiter.getSignal(now))
	}
}

func (g *riskGroup) summarizeMembers(now mesh.Time) {
	g.inboundState, g.outboundSignal = groupHealthy, signal{}
	if g.inbound.takeResult() {
		g.inboundState = groupCongested
	}
	if g.policed.takeResult() {
		g.inboundState = groupPoliced
	}
	g.isOutboundUnresponsive = g.unresponsive.takeResult()
	if silentCount := g.outbound.memberCount - g.outbound.congestedCount; g.outbound.takeResult() {
		slices.SortFunc(g.signals, compareSignals)
		g.outboundSignal = g.signals[(len(g.signals)-silentCount-1)/2]
	}
	if g.inboundState != groupHealthy || g.outboundSignal != (signal{}) {
		g.congestionEndTime = now.Add(episodeTimeout)
	}
	g.signals, g.outboundLoad, g.load = g.signals[:0], g.load, priorityRates{}
}

func compareSignals(a, b signal) int {
	return cmp.Or(cmp.Compare(a.queueDelay, b.queueDelay), cmp.Compare(a.loss, b.loss))
}

// findGroups returns the groups of path, which it creates if necessary.
func (c *Controller) findGroups(path mesh.Path) (groups []membership) {
	keys, keyCount := c.listGroupKeys(path)
	for _, key := range keys[:keyCount] {
		if c.groups[key] == nil {
			c.groups[key] = &riskGroup{key: key}
		}
		groups = append(groups, membership{riskGroup: c.groups[key], previousLoss: c.groups[key].inboundLoss})
	}
	return groups
}

// IsCongested reports whether the packets that arrive on path, or on most paths of one of its risk groups, show congestion.
func (c *Controller) IsCongested(now mesh.Time, path mesh.Path) bool {
	if state := c.pathsByKey.Get(path); state != nil && state.detector.isCongested(now) {
		return true
	}
	keys, keyCount := c.listGroupKeys(path)
	return c.dataPlane != nil && slices.ContainsFunc(keys[:keyCount], func(key groupKey) bool {
		return c.groups[key] != nil && c.groups[key].inboundState != groupHealthy
	})
}

// listGroupKeys returns no key for a path that the inventory lacks.
func (c *Controller) listGroupKeys(path mesh.Path) (keys [2]groupKey, keyCount int) {
	leg := path.FirstLeg()
	local, isLocalKnown := c.findTrunk(c.options.Site, leg.Local)
	remote, isRemoteKnown := c.findTrunk(leg.Site, leg.Remote)
	switch {
	case !isLocalKnown || !isRemoteKnown:
		return keys, 0
	case local == remote:
		return [2]groupKey{{kind: localUplink, uplink: path.Local}}, 1
	}
	return [2]groupKey{{kind: localTrunk, uplink: path.Local}, remote}, 2
}

func (c *Controller) findTrunk(id mesh.SiteID, uplink mesh.UplinkIndex) (key groupKey, ok bool) {
	site := c.options.Config.Site(id)
	if site == nil || int(uplink) >= len(site.Uplinks) {
		return groupKey{}, false
	}
	return groupKey{kind: remoteTrunk, region: site.RegionID, carrier: site.Uplinks[uplink].CarrierID}, true
}
