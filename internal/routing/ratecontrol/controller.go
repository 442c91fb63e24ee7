// Package ratecontrol limits non-critical traffic, so that links without a priority queue behave as if they had one.
//
// The receiver of a path compares the one-way delay and the loss of its data packets with the path's baseline (baseline.go),
// and reports any excess to the sender (detector.go). The sender lowers the limit of each priority whose delay target the
// report exceeds, and raises it otherwise (limit.go). A lower priority has a lower target, so it yields first. Paths that
// cross one risk group share their evidence in each direction (group.go). No gateway knows a link's capacity or its other users.
//
// The state here may be of any age, so path selection must not read it (P4).
// The package does no I/O and is not safe for concurrent use.
package ratecontrol

import (
	"cmp"
	"maps"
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

// DataPlane counts packets and enforces limits.
type DataPlane interface {
	mesh.DataPlane
	mesh.RateLimiter
}

// Options configures a Controller. Every field is required.
type Options struct {
	Site   mesh.SiteID
	Config *config.Config
	Flows  FlowTable
	Sender Sender
}

// Controller is the receiving and the sending half of rate control at one gateway.
type Controller struct {
	options   Options
	dataPlane DataPlane      // nil while there is none
	meter     mesh.RateMeter // dataPlane, if it is one

	pathsByKey map[mesh.Path]*pathState
	paths      []*pathState // those with flows or limits, in order of creation
	groups     map[groupKey]*riskGroup
	// probeFloors has every probed path, because a path's first data packets may already meet a full queue.
	probeFloors map[mesh.Path]*windowedMinimum

	stepTime, sweepTime mesh.Time
	buffer              []byte
}

// pathState is both directions of one path.
type pathState struct {
	path         mesh.Path
	groups       []membership
	load         flow.Load
	loadTime     mesh.Time // when load was summed; 0 after a flow event
	lastFlowTime mesh.Time

	detector detector
	limiter  limiter
	sent     usage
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
	return &Controller{
		options: options, pathsByKey: map[mesh.Path]*pathState{},
		groups: map[groupKey]*riskGroup{}, probeFloors: map[mesh.Path]*windowedMinimum{},
	}
}

// SetDataPlane ends the limits of the previous data plane. dataPlane may be nil.
func (c *Controller) SetDataPlane(dataPlane DataPlane) {
	for _, state := range c.paths {
		state.detector.discardCounters()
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

// HandleFlowEvent notes that the flows of a path have changed.
func (c *Controller) HandleFlowEvent(event *flow.Event) {
	c.recordPathUse(event.Time, event.Decision.Path)
	c.recordPathUse(event.Time, event.Decision.Second.Path)
}

func (c *Controller) recordPathUse(now mesh.Time, path mesh.Path) {
	if path == (mesh.Path{}) {
		return
	}
	state := c.pathsByKey[path]
	if state == nil {
		state = &pathState{path: path, groups: c.findGroups(path)}
		c.pathsByKey[path], c.paths = state, append(c.paths, state)
	}
	state.loadTime, state.lastFlowTime = 0, now
}

// HandleProbe takes a message of wire.ProtocolProbe as a sample of the one-way delay of path.
func (c *Controller) HandleProbe(arrivalTime mesh.Time, path mesh.Path, message []byte) {
	sendTime, ok := wire.ReadProbeSendTime(message)
	if !ok || c.dataPlane == nil {
		return
	}
	floor := c.probeFloors[path]
	if floor == nil {
		floor = &windowedMinimum{}
		c.probeFloors[path] = floor
	}
	floor.addSample(arrivalTime, transitTime(arrivalTime)-transitTime(sendTime)*transitTime(wire.TimestampResolution))
}

// HandleMessage processes a message of wire.ProtocolRate. It ignores a malformed one, and one about a path without flows.
func (c *Controller) HandleMessage(now mesh.Time, path mesh.Path, message []byte) {
	report, err := wire.ParseCongestionReport(message)
	state := c.pathsByKey[path]
	if err != nil || wire.MessageType(message[0]) != wire.MessageCongestionReport || state == nil || c.dataPlane == nil {
		return
	}
	if report.IsUnresponsive {
		c.resetLimits(state)
		return
	}
	state.limiter.addReport(now, report)
}

// HandlePeerRestart discards the baselines of the paths from site, whose clock may have changed.
func (c *Controller) HandlePeerRestart(site mesh.SiteID) {
	maps.DeleteFunc(c.probeFloors, func(path mesh.Path, _ *windowedMinimum) bool { return path.Site == site })
	for _, state := range c.paths {
		if state.path.Site == site {
			state.detector = detector{}
		}
	}
}

// GetRateLimits returns the limits that the data plane has for path.
func (c *Controller) GetRateLimits(path mesh.Path) mesh.RateLimits {
	if state := c.pathsByKey[path]; state != nil {
		return state.limiter.published
	}
	return mesh.RateLimits{}
}

// Tick measures, reports and adjusts the limits, if controlInterval has passed. It must be called at every tick.
func (c *Controller) Tick(now mesh.Time) {
	// A tick may be a little early or late.
	if now.Sub(c.stepTime) < controlInterval*3/4 {
		return
	}
	elapsedTime := min(now.Sub(c.stepTime), maxPeriod)
	c.stepTime = now
	if now.Sub(c.sweepTime) >= baselineBucketDuration {
		c.deleteUnusedState(now)
	}
	if c.dataPlane == nil {
		return
	}
	for _, state := range c.paths {
		c.measurePath(now, state)
	}
	for _, group := range c.groups {
		group.summarizeMembers()
	}
	for _, state := range c.paths {
		c.adjustLimits(now, elapsedTime, state)
	}
}

// measurePath reports the congestion of the inbound direction, and adds the evidence of both directions to the path's groups.
func (c *Controller) measurePath(now mesh.Time, state *pathState) {
	if state.limiter.hasLimits() || state.limiter.hasOwnReports(now) || now.Sub(state.loadTime) >= loadRefreshInterval {
		state.load, state.loadTime = c.options.Flows.MeasureLoad(state.path), now
	}
	if !state.load.HasFlows {
		state.detector.discardCounters()
		for index := range state.groups {
			state.groups[index].previousLoss = state.groups[index].inboundLoss
		}
		return
	}
	state.lastFlowTime = now
	counters := c.dataPlane.ReadCounters(state.path)
	counters.ReadTime = cmp.Or(counters.ReadTime, now)
	if c.meter != nil && state.load.HasNonCriticalFlows {
		state.sent.addReading(counters.ReadTime, c.meter.ReadSentBytes(state.path))
	}
	if period, isComplete := state.detector.addReading(counters); isComplete {
		isGroupCongested := state.poolLoss(&period)
		report, isDue := state.detector.judgePeriod(period, c.probeFloors[state.path], isGroupCongested)
		if isDue && state.load.HasNonCriticalFlows {
			c.buffer = report.Append(c.buffer[:0])
			c.options.Sender.Send(now, state.path, mesh.Routine, c.buffer)
		}
	}
	for _, group := range state.groups {
		group.addMember(now, state)
	}
}

// adjustLimits follows the path's own reports or, without any, the worst signal of its groups.
func (c *Controller) adjustLimits(now mesh.Time, elapsedTime time.Duration, state *pathState) {
	limiter := &state.limiter
	if !state.load.HasNonCriticalFlows && !limiter.hasLimits() {
		return
	}
	congestion := limiter.getSignal(now)
	if !limiter.hasOwnReports(now) {
		for _, group := range state.groups {
			congestion = slices.MaxFunc([]signal{congestion, group.outboundSignal}, compareSignals)
		}
	}
	if congestion == (signal{}) && !limiter.hasLimits() {
		return
	}
	demand := state.getDemand()
	load := &demand
	if len(state.groups) > 0 {
		load = &state.groups[len(state.groups)-1].outboundLoad
	}
	if limiter.adjustLimits(now, elapsedTime, congestion, &demand, load) {
		c.dataPlane.SetRateLimits(state.path, limiter.published)
	}
}

func (c *Controller) resetLimits(state *pathState) {
	if state.limiter.hasLimits() {
		c.dataPlane.SetRateLimits(state.path, mesh.RateLimits{})
	}
	state.limiter = limiter{}
}

// deleteUnusedState deletes the paths whose baseline has expired, and the groups without members.
func (c *Controller) deleteUnusedState(now mesh.Time) {
	c.sweepTime = now
	maps.DeleteFunc(c.probeFloors, func(_ mesh.Path, floor *windowedMinimum) bool { return floor.isExpired(now) })
	clear(c.groups)
	c.paths = slices.DeleteFunc(c.paths, func(state *pathState) bool {
		if now.Sub(state.lastFlowTime) >= 2*baselineBucketDuration && !c.options.Flows.MeasureLoad(state.path).HasFlows {
			c.resetLimits(state)
			delete(c.pathsByKey, state.path)
			return true
		}
		for _, group := range state.groups {
			c.groups[group.key] = group.riskGroup
		}
		return false
	})
}
