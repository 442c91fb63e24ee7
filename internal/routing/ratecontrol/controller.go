// Package ratecontrol limits non-critical traffic, so that links without a priority queue behave as if they had one.
//
// The receiver of a path compares the one-way delay and the loss of its data packets with the path's baseline (queue_meter.go),
// and reports any excess to the sender (detector.go). The sender lowers the limit of each priority whose delay target the
// report exceeds, and raises it otherwise (limit.go). A lower priority has a lower target, so it yields first, and small
// classes are spared (spare.go). Paths that cross one risk group share their evidence in each direction (group.go).
// No gateway knows a link's capacity or its other users, but one that sees the load fall lets the limits rise at once (headroom.go).
//
// The state here may be of any age, so path selection must not read it (P4). It only hears of recent events, through Options.
// The package does no I/O and is not safe for concurrent use.
package ratecontrol

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// controlInterval is the period of measurements and of changes of a limit. It is about one round trip across a continent.
	controlInterval = 100 * time.Millisecond
	// minStepInterval allows for a tick that is a little early or late.
	minStepInterval = controlInterval * 3 / 4
	// loadRefreshInterval is how often the flows of a path without a limit or a flow event are summed.
	loadRefreshInterval = time.Second
)

// Sender transmits a message once on path.
type Sender interface {
	Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool
}

// FlowTable sums the flows of a path.
type FlowTable interface {
	MeasureLoad(path mesh.Path) flow.Load
}

// Options configures a Controller. The callbacks are optional.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Flows  FlowTable
	Sender Sender
	// SiteLoad is shared by the controllers of all shards, of which this has ShardIndex. It may be nil if there is only one.
	SiteLoad   *SiteLoad
	ShardIndex int
	// HasLineFault reports whether a local uplink loses packets although its load is far below its capacity.
	HasLineFault func(now mesh.Time, uplink mesh.UplinkIndex) bool
	// OnSaturation is called for each report of a queue that the gateway sends or receives, for each of a known policer that it sends,
	// and while a limit throttles a transfer for either.
	OnSaturation func(now mesh.Time, path mesh.Path)
	// OnOverloadEnd states that, until expiryTime, the recent loss of path is that of an overload which has ended. 0 retracts that.
	OnOverloadEnd func(path mesh.Path, expiryTime mesh.Time)
}

// Controller is the receiving and the sending half of rate control at one gateway.
type Controller struct {
	options   Options
	dataPlane mesh.RateLimiter // nil while there is none
	meter     mesh.RateMeter   // dataPlane, if it is one

	pathsByKey mesh.PathMap[pathState]
	paths      []*pathState // those with flows or limits
	groups     map[groupKey]*riskGroup
	// probeFloors has every probed path, because a path's first data packets may already meet a full queue.
	probeFloors mesh.PathMap[windowedMinimum]

	// The classes that met congestion in the latest step, by local uplink.
	inboundLoads, outboundLoads [mesh.MaxUplinks]classLoads
	headrooms                   byLocalLink[headroomMeter]

	changedPaths []*pathState // those with a flow event since the latest step
	// congestionTime is when any path last had an episode, a report or a limit, and scanTime when a step last visited every path.
	congestionTime, scanTime mesh.Time
	stepTime, sweepTime      mesh.Time
	buffer                   []byte
}

// pathState is both directions of one path.
type pathState struct {
	path         mesh.Path
	groups       []membership
	load         flow.Load
	loadTime     mesh.Time // when load was summed
	hasChanged   bool      // in Controller.changedPaths
	lastFlowTime mesh.Time
	isListed     bool // in Controller.paths

	detector detector
	limiter  limiter
	sent     usage
	headroom pathHeadroom
	overload overloadWatch
}

// setLoad tells the detector of a transfer that begins, whose packets may fill a buffer before their rate has shown a surge.
func (s *pathState) setLoad(now mesh.Time, load flow.Load) {
	for priority := firstLimitedPriority; priority < mesh.PriorityCount; priority++ {
		if float64(load.Rates[priority]) > surgeFactor*float64(s.load.Rates[priority])+minLoadSurge {
			s.detector.loadSurgeEndTime = now.Add(loadSurgeDuration)
		}
	}
	s.load, s.loadTime = load, now
}

// getDemand returns the outbound rates: the measured ones of non-critical flows if there are any, and otherwise the declared ones.
func (s *pathState) getDemand() priorityRates {
	demand := s.load.Rates
	if s.sent.bytes != (mesh.SentBytes{}) && s.load.HasNonCriticalFlows {
		copy(demand[firstLimitedPriority:], s.sent.rates[firstLimitedPriority:])
	}
	return demand
}

// New returns a Controller that does nothing until it has a data plane.
func New(options Options) *Controller {
	return &Controller{options: options, groups: map[groupKey]*riskGroup{}}
}

// SetDataPlane ends the limits of the previous data plane. dataPlane may be nil.
func (c *Controller) SetDataPlane(dataPlane mesh.RateLimiter) {
	for _, state := range c.paths {
		state.sent = usage{}
		c.resetLimits(state)
	}
	c.dataPlane = dataPlane
	c.meter, _ = dataPlane.(mesh.RateMeter)
}

// SetConfig activates next.
func (c *Controller) SetConfig(next *config.Config) {
	previous := c.options.Config
	c.options.Config = next
	if next.SharesInventory(previous) {
		return
	}
	clear(c.groups)
	for _, state := range c.paths {
		state.groups = c.findGroups(state.path)
	}
}

// RecordPathUse notes that the flows of path have changed.
func (c *Controller) RecordPathUse(now mesh.Time, path mesh.Path) {
	if path == (mesh.Path{}) {
		return
	}
	state := c.pathsByKey.Get(path)
	if state == nil {
		state = &pathState{path: path}
		c.pathsByKey.Set(path, state)
	}
	if !state.isListed {
		state.isListed, state.groups, c.paths = true, c.findGroups(path), append(c.paths, state)
	}
	if !state.hasChanged {
		state.hasChanged, c.changedPaths = true, append(c.changedPaths, state)
	}
	state.lastFlowTime = now
}

func (c *Controller) announceSaturation(now mesh.Time, path mesh.Path, isSaturated bool) {
	if isSaturated && c.options.OnSaturation != nil {
		c.options.OnSaturation(now, path)
	}
}

// dismissLineFault replaces a report of loss without a queue by the verdict of its experiment, if a fault of the local line explains the loss.
func (c *Controller) dismissLineFault(now mesh.Time, path mesh.Path, report wire.CongestionReport) wire.CongestionReport {
	if report.Loss > 0 && report.QueueDelay <= onsetDelay && c.options.HasLineFault != nil && c.options.HasLineFault(now, path.Local) {
		return wire.CongestionReport{ExperimentID: report.ExperimentID, IsUnresponsive: true}
	}
	return report
}

// Tick measures, reports and adjusts the limits, if controlInterval has passed. It must be called at every tick.
func (c *Controller) Tick(now mesh.Time) {
	if now.Sub(c.stepTime) < minStepInterval {
		return
	}
	elapsedTime := min(now.Sub(c.stepTime), maxPeriod)
	c.stepTime = now
	if now.Sub(c.sweepTime) >= baselineBucketDuration {
		c.deleteUnusedState(now)
	}
	for _, state := range c.changedPaths {
		state.setLoad(now, c.options.Flows.MeasureLoad(state.path))
		state.hasChanged = false
	}
	c.changedPaths = nil
	// Without any congestion a scan only refreshes the loads, and would take a hub a tenth of its time.
	if c.dataPlane == nil || now.Sub(c.congestionTime) > 2*responseTimeout && now.Sub(c.scanTime) < loadRefreshInterval {
		return
	}
	c.scanTime = now
	c.inboundLoads, c.outboundLoads = [mesh.MaxUplinks]classLoads{}, [mesh.MaxUplinks]classLoads{}
	c.paths = slices.DeleteFunc(c.paths, func(state *pathState) bool { return !c.updateMembership(now, state) })
	for _, group := range c.groups {
		group.summarizeMembers(now)
	}
	c.measureHeadroom(now)
	for _, state := range c.paths {
		c.adjustLimits(now, elapsedTime, state)
		c.reportHeadroom(now, state)
		c.announceOverloadEnd(now, state)
	}
}

// updateMembership adds the evidence of both directions to the path's groups. It returns false if the path needs no more ticks.
func (c *Controller) updateMembership(now mesh.Time, state *pathState) bool {
	if state.limiter.hasLimits() || state.limiter.hasOwnReports(now) || now.Sub(state.loadTime) >= loadRefreshInterval {
		state.setLoad(now, c.options.Flows.MeasureLoad(state.path))
	}
	if state.load.HasFlows {
		state.lastFlowTime = now
		for _, group := range state.groups {
			group.addMember(now, state)
		}
		if state.detector.meetsCongestion(now) {
			c.inboundLoads[state.path.Local].addPath(&state.load.Rates)
		}
		if state.limiter.hasOwnReports(now) {
			c.outboundLoads[state.path.Local].addPath(&state.load.Rates)
		}
	}
	state.isListed = state.load.HasFlows || state.limiter.hasLimits()
	return state.isListed
}

func (c *Controller) rankClasses(loads *[mesh.MaxUplinks]classLoads, state *pathState) wire.YieldRanks {
	return loads[state.path.Local].rankClasses(&state.load.Rates, hashSites(c.options.Site, state.path.Site), c.findHarmlessRate(state))
}

// deleteUnusedState deletes the paths whose baseline has expired, and the groups without members.
func (c *Controller) deleteUnusedState(now mesh.Time) {
	c.sweepTime = now
	c.probeFloors.DeleteFunc(func(_ mesh.Path, floor *windowedMinimum) bool { return floor.isExpired(now) })
	isExpired := func(state *pathState) bool { return now.Sub(state.lastFlowTime) >= 2*baselineBucketDuration }
	c.pathsByKey.DeleteFunc(func(_ mesh.Path, state *pathState) bool { return !state.isListed && isExpired(state) })
	clear(c.groups)
	c.paths = slices.DeleteFunc(c.paths, func(state *pathState) bool {
		if isExpired(state) && !c.options.Flows.MeasureLoad(state.path).HasFlows {
			c.resetLimits(state)
			c.pathsByKey.Delete(state.path)
			return true
		}
		for _, group := range state.groups {
			c.groups[group.key] = group.riskGroup
		}
		return false
	})
}
