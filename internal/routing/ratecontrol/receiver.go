package ratecontrol

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// This file is the receiving half of a Controller: it measures the inbound direction of each path, and reports its congestion.

// HandleProbe takes a message of wire.ProtocolProbe as a sample of the one-way delay of path.
func (c *Controller) HandleProbe(arrivalTime mesh.Time, path mesh.Path, message []byte) {
	sendTime, ok := wire.ReadProbeSendTime(message)
	if !ok || c.dataPlane == nil {
		return
	}
	floor := c.probeFloors.Get(path)
	if floor == nil {
		floor = &windowedMinimum{}
		c.probeFloors.Set(path, floor)
	}
	floor.addSample(arrivalTime, transitTime(arrivalTime)-transitTime(sendTime)*transitTime(wire.TimestampResolution))
}

// HandleDataSample reports the congestion of the inbound direction of path, and measures what the local site sends on it.
func (c *Controller) HandleDataSample(now mesh.Time, path mesh.Path, sample mesh.DataSample) {
	state := c.pathsByKey.Get(path)
	if state == nil || !state.isListed || c.dataPlane == nil {
		return
	}
	if c.meter != nil && state.load.HasNonCriticalFlows {
		state.sent.addReading(sample.EndTime, c.meter.ReadSentBytes(path), state.limiter.getSignal(now))
	}
	period, isComplete := state.detector.addSample(sample)
	if !isComplete {
		return
	}
	state.headroom.arrivalRate, state.headroom.isArrivalCongested = (period.packetCount-period.lostCount)/period.duration.Seconds(), false
	group := state.poolLoss(&period)
	if report, isDue := state.detector.evaluatePeriod(period, c.probeFloors.Get(path), group); isDue && state.load.HasNonCriticalFlows {
		state.headroom.isArrivalCongested = report.Loss > 0 || report.QueueDelay > lowestDelayTarget
		state.overload.addReport(now, &report)
		report.YieldRanks = c.rankClasses(&c.inboundLoads, state)
		c.buffer = c.dismissLineFault(now, path, report).Append(c.buffer[:0])
		c.options.Sender.Send(now, path, mesh.Routine, c.buffer)
		c.announceSaturation(now, path, report.QueueDelay > lowestDelayTarget || report.Loss > 0 && now < state.detector.episode.policerEndTime)
	}
	if state.detector.isCongested(now) || state.detector.mayBePoliced(now) || state.detector.queueDelay > onsetDelay {
		c.congestionTime = now
	}
}

// HandlePeerRestart discards the baselines of the paths from site, whose clock may have changed.
func (c *Controller) HandlePeerRestart(site mesh.SiteID) {
	c.probeFloors.DeleteFunc(func(path mesh.Path, _ *windowedMinimum) bool { return path.Site == site })
	for _, state := range c.pathsByKey.All() {
		if state.path.Site == site {
			state.detector = detector{}
		}
	}
}
