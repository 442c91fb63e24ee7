package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A sender cannot tell its own cuts from the departure of other flows, so its limit rises slowly. Most overloads end with such a
// departure, which the site that has all of the link's paths sees at once: its load is far below what the full link delivered.
// That difference is the headroom. A site that has only some of the paths regains at most its own share of the full link.

const (
	// safeLoadShare of the rate that a full link delivered builds no queue, and covers the noise of both rates.
	safeLoadShare = 0.8
	// signalLagStepCount steps still show congestion after the load has fallen.
	signalLagStepCount = 3
	// headroomLifetime is how long after a link was last full its rate is known. The slow rise has reached maxRiseRate by then.
	headroomLifetime = 6 * time.Second
	// headroomReportInterval spaces the reports of a path.
	headroomReportInterval = 2 * controlInterval
	// headroomRiseTime is the time constant with which limits take up the headroom. A shorter one than the feedback would overshoot.
	headroomRiseTime = minFeedbackDelay
)

// headroomMeter compares the load of one direction of a link with its load while it was full. The zero value has never been full.
type headroomMeter struct {
	// fullRates holds the rates of the latest consecutive steps with congestion, oldest first. The last was at fullTime.
	fullRates [signalLagStepCount + 1]float64
	fullTime  mesh.Time
	// share is the part of the latest load by which that may rise, from 0 to 1.
	share float64
}

func (m *headroomMeter) addStep(now mesh.Time, load *linkLoad) {
	m.share = 0
	switch age := now.Sub(m.fullTime); {
	case 2*load.congestedRate <= load.rate:
		if age < headroomLifetime && load.rate > 0 {
			m.share = min(max(safeLoadShare*m.fullRates[0]/load.rate-1, 0), 1)
		}
	case load.congestedCount >= minSourceCount: // The limits of a link's only user return to their provenRate.
		keptCount := 0
		if age <= minFeedbackDelay {
			keptCount = copy(m.fullRates[:], m.fullRates[1:])
		}
		for index := keptCount; index < len(m.fullRates); index++ {
			m.fullRates[index] = load.rate
		}
		m.fullTime = now
	}
}

// pathHeadroom is the part of a path's state that concerns the headroom of its links.
type pathHeadroom struct {
	arrivalRate        float64 // of packets, in the latest period
	isArrivalCongested bool    // that period had a report of congestion
	sendTime           mesh.Time

	reportedShare float64
	reportTime    mesh.Time
}

// measureHeadroom adds a step to the meters of all local links.
func (c *Controller) measureHeadroom(now mesh.Time) {
	var loads byLocalLink[linkLoad]
	for _, state := range c.paths {
		if len(state.groups) == 0 || !state.load.HasFlows {
			continue
		}
		link, congestion := &loads[state.path.Local][state.groups[0].key.kind], state.limiter.getSignal(now)
		if now.Sub(state.detector.current.endTime) < maxPeriod {
			link[inbound].addPath(state.headroom.arrivalRate, state.headroom.isArrivalCongested)
		}
		var sentRate float64
		for _, rate := range state.getDemand() {
			sentRate += float64(rate)
		}
		deliveredShare := (1 - congestion.loss) / (1 + min(max(congestion.growth, 0), maxQueueGrowth))
		link[outbound].addPath(deliveredShare*sentRate, congestion.loss > 0 || congestion.queueDelay > lowestDelayTarget)
	}
	if c.options.SiteLoad != nil {
		loads = c.options.SiteLoad.exchangeLoads(now, c.options.ShardIndex, &loads)
	}
	joinLinks(&c.headrooms, &loads, func(meter *headroomMeter, load *linkLoad) { meter.addStep(now, load) })
}

// getHeadroom returns the headroomMeter.share of the local link of a path in direction.
func (c *Controller) getHeadroom(state *pathState, direction int) float64 {
	if len(state.groups) == 0 {
		return 0
	}
	return c.headrooms[state.path.Local][state.groups[0].key.kind][direction].share
}

// reportHeadroom tells the sender of a path that has had reports of congestion about the headroom of its inbound direction.
func (c *Controller) reportHeadroom(now mesh.Time, state *pathState) {
	report := wire.HeadroomReport{Share: c.getHeadroom(state, inbound)}
	isDue := now.Sub(state.headroom.sendTime) > headroomReportInterval-controlInterval/2
	if report.Share > 0 && isDue && state.detector.isCongested(now) && state.load.HasNonCriticalFlows {
		state.headroom.sendTime, c.buffer = now, report.Append(c.buffer[:0])
		c.options.Sender.Send(now, state.path, mesh.Routine, c.buffer)
	}
}

// findOutboundHeadroom returns the higher of the headrooms that the two ends of a path see in its outbound direction.
func (c *Controller) findOutboundHeadroom(now mesh.Time, state *pathState) float64 {
	share := c.getHeadroom(state, outbound)
	if now.Sub(state.headroom.reportTime) < headroomReportInterval+controlInterval/2 {
		return max(share, state.headroom.reportedShare)
	}
	return share
}

// useHeadroom raises the estimate of each limit that its flows need. The next adjustLimits publishes the result. l must have limits.
func (l *limiter) useHeadroom(elapsedTime time.Duration, share float64, demand *priorityRates) {
	for priority := range l.classes.current {
		if class := &l.classes.current[priority]; class.estimate < unusedLimitFactor*float64(demand[priority]) {
			class.estimate *= 1 + share*elapsedTime.Seconds()/headroomRiseTime.Seconds()
		}
	}
}
