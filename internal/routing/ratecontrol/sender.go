package ratecontrol

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// This file is the sending half of a Controller: it turns the reports of each path into the limits of the data plane.

// HandleMessage processes a message of wire.ProtocolRate. It ignores a malformed one, and one about a path without flows.
func (c *Controller) HandleMessage(now mesh.Time, path mesh.Path, message []byte) {
	state := c.pathsByKey.Get(path)
	if len(message) == 0 || state == nil || c.dataPlane == nil {
		return
	}
	switch wire.MessageType(message[0]) {
	case wire.MessageCongestionReport:
		if report, err := wire.ParseCongestionReport(message); err == nil {
			c.handleCongestionReport(now, state, report)
		}
	case wire.MessageHeadroomReport:
		if report, err := wire.ParseHeadroomReport(message); err == nil {
			state.headroom.reportedShare, state.headroom.reportTime = report.Share, now
		}
	}
}

func (c *Controller) handleCongestionReport(now mesh.Time, state *pathState, report wire.CongestionReport) {
	c.congestionTime = now
	switch report = c.dismissLineFault(now, state.path, report); {
	case report.EndsLimits:
		c.resetLimits(state)
		state.limiter.verdictTime = now
	case report.IsUnresponsive:
		state.limiter.undoExperiment(now, report.ExperimentID)
		state.limiter.verdictTime = now
	default:
		state.limiter.addReport(now, report)
		state.overload.addReport(now, &report)
		c.announceSaturation(now, state.path, report.QueueDelay > lowestDelayTarget)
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
		isUnresponsive := false
		for _, group := range state.groups {
			congestion = slices.MaxFunc([]signal{congestion, group.outboundSignal}, compareSignals)
			isUnresponsive = isUnresponsive || group.isOutboundUnresponsive
		}
		limiter.followGroups(now, congestion, isUnresponsive)
	}
	if congestion == (signal{}) && !limiter.hasLimits() {
		return
	}
	c.congestionTime = now
	demand := state.getDemand()
	c.announceSaturation(now, state.path, limiter.isThrottling(&demand) && limiter.yieldingShare.isLinkFull)
	load := &demand
	if len(state.groups) > 0 {
		load = &state.groups[len(state.groups)-1].outboundLoad
	}
	if congestion == (signal{}) {
		limiter.useHeadroom(elapsedTime, c.findOutboundHeadroom(now, state), &demand)
	}
	if limiter.adjustLimits(now, elapsedTime, congestion, &demand, load, c.rankClasses(&c.outboundLoads, state)) {
		c.dataPlane.SetRateLimits(state.path, limiter.published)
	}
}

func (c *Controller) resetLimits(state *pathState) {
	if state.limiter.hasLimits() {
		c.dataPlane.SetRateLimits(state.path, mesh.RateLimits{})
	}
	state.limiter = limiter{}
}

// GetRateLimits returns the limits that the data plane has for path.
func (c *Controller) GetRateLimits(path mesh.Path) mesh.RateLimits {
	if state := c.pathsByKey.Get(path); state != nil {
		return state.limiter.published
	}
	return mesh.RateLimits{}
}
