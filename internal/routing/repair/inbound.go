package repair

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/ratecontrol"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// onsetLoss over about onsetDuration needs repair. It is just below the tightest limit that an SLA commonly has.
	onsetLoss     = 0.004
	onsetDuration = time.Second
	// Repair continues for holdDuration after such loss, and for burstHoldDuration after an outage, because those are rarer.
	holdDuration      = mesh.MaxMeasurementAge
	burstHoldDuration = 30 * time.Second
	// minBurstCount packets, and more than have arrived, are missing from the sample that ends an outage.
	minBurstCount = 4
	// The mean loss has the time constant lossMemory, or that of minMemoryCount packets if that is longer.
	lossMemory     = 2 * time.Second
	minMemoryCount = 300
	// priorPacketCount delivered packets keep the first loss from looking like heavy loss.
	priorPacketCount = 30
	// queueEchoDuration is how long after a queue the packets that it has dropped may be counted.
	queueEchoDuration = 500 * time.Millisecond
	// congestionPause is for how long loss from congestion withdraws the grant.
	congestionPause = 2 * time.Second
	// estimateInterval is how often a path without loss of its own looks at that of its risk groups.
	estimateInterval = 250 * time.Millisecond
	// A changed grant is sent changeRepeatCount times, repeatInterval apart, because it crosses the lossy path.
	changeRepeatCount = 3
	repeatInterval    = 90 * time.Millisecond
)

// lossCount counts packets with an exponential decay.
type lossCount struct{ expectedCount, lostCount float64 }

func (c *lossCount) addSample(sample *mesh.DataSample, lostCount int) {
	expectedCount := float64(max(sample.ReceivedCount+lostCount, 0))
	retention := math.Exp(-min(sample.EndTime.Sub(sample.StartTime).Seconds()/lossMemory.Seconds(), expectedCount/minMemoryCount))
	c.expectedCount, c.lostCount = c.expectedCount*retention+expectedCount, max(c.lostCount*retention+float64(lostCount), 0)
}

// getBound returns the mean loss if rootOffset is 0, and otherwise a confidence bound. The root of a Poisson count has a deviation of 1/2.
func (c *lossCount) getBound(rootOffset float64) float64 {
	root := max(math.Sqrt(c.lostCount)+rootOffset, 0)
	return min(root*root/(c.expectedCount+priorPacketCount), 1)
}

// episode is the time in which the inbound direction of a path has lately lost packets.
type episode struct {
	endTime mesh.Time
	// quiet counts the packets that met no queue, outside outages. queued counts those that met the present queue.
	quiet, queued lossCount
	// onsetCount is the packets of onsetDuration before the episode, of which none was lost. It decays as quiet does.
	onsetCount lossCount
	groupLoss  float64 // the lower bound of the path's estimate

	repairEndTime, burstEndTime, queueEndTime, congestionEndTime mesh.Time
	isRandom                                                     bool // rate control has found that, and no policer since

	sent        wire.RepairGrant
	sendTime    mesh.Time
	repeatCount int
}

// HandleDataSample measures the inbound direction of path, and sends its grant if that is due. It must follow the call of rate control.
func (c *Controller) HandleDataSample(now mesh.Time, path mesh.Path, sample *mesh.DataSample) {
	if c.repairer == nil {
		return
	}
	e, groupLoss := c.episodes[path], 0.0
	readsEstimate := sample.StartTime/mesh.Time(estimateInterval) != sample.EndTime/mesh.Time(estimateInterval)
	if readsEstimate && sample.ReceivedCount > 0 {
		groupLoss = c.options.Probes.MonitorPath(path).Estimate(now).Lower.LossPercent / 100
	}
	if e == nil {
		if sample.LostCount <= 0 && groupLoss < onsetLoss/2 || c.options.Peers.GetMaxFeatureLevel(path.Site) < minFeatureLevel {
			return
		}
		e = &episode{endTime: now.Add(lossMemory)}
		e.onsetCount.expectedCount = float64(sample.ReceivedCount) * onsetDuration.Seconds() / max(sample.EndTime.Sub(sample.StartTime).Seconds(), 0.01)
		c.episodes[path] = e
	}
	if readsEstimate {
		e.groupLoss = groupLoss
	}
	e.addSample(now, sample, c.options.DescribeLoss(now, path))
	c.sendGrant(now, path, e, e.describeGrant(now))
}

func (e *episode) addSample(now mesh.Time, sample *mesh.DataSample, cause ratecontrol.LossCause) {
	e.isRandom = cause.IsRandom || e.isRandom && !cause.IsPoliced
	if cause.HasQueue {
		e.queueEndTime = now.Add(queueEchoDuration)
	}
	lostCount, isQueued := sample.LostCount, now < e.queueEndTime
	if isQueued {
		e.queued.addSample(sample, lostCount)
	} else {
		if lostCount >= minBurstCount && lostCount > sample.ReceivedCount {
			e.burstEndTime, lostCount = now.Add(burstHoldDuration), 0
		}
		e.queued = lossCount{}
		e.quiet.addSample(sample, lostCount)
		e.onsetCount.addSample(sample, lostCount)
		if lostCount > 0 && e.onsetCount.getBound(0) >= onsetLoss || e.groupLoss >= onsetLoss/2 {
			e.repairEndTime = now.Add(holdDuration)
		}
	}
	// A queue that adds no loss may stand on a lossy line whenever a transfer fills it.
	if cause.IsPoliced || isQueued && e.queued.getBound(-1) > e.quiet.getBound(1) {
		e.congestionEndTime = now.Add(congestionPause)
	}
	if isQueued && sample.LostCount > 0 && now < e.repairEndTime && now >= e.congestionEndTime {
		e.repairEndTime = now.Add(holdDuration)
	}
	e.endTime = max(e.endTime, e.repairEndTime, e.burstEndTime, e.congestionEndTime)
}

// describeGrant returns the grant that the loss calls for, before admission.
func (e *episode) describeGrant(now mesh.Time) wire.RepairGrant {
	if now < e.congestionEndTime || now >= max(e.repairEndTime, e.burstEndTime) {
		return wire.RepairGrant{}
	}
	grant := wire.RepairGrant{Level: wire.RepairLight, IsBursty: now < e.burstEndTime, Loss: e.quiet.getBound(0)}
	// The estimate has the loss of the worse direction, so it applies only as far as this one's own packets allow.
	grant.Loss = roundUpLoss(max(grant.Loss, min(e.groupLoss, e.quiet.getBound(1))))
	switch {
	case e.isRandom && now < e.queueEndTime:
		grant.Level = wire.RepairRetransmission
	case e.isRandom:
		grant.Level = wire.RepairFull
	}
	return grant
}

// sendGrant sends next if it differs from the previous grant or renews it. A higher level needs room on the local uplink.
func (c *Controller) sendGrant(now mesh.Time, path mesh.Path, e *episode, next wire.RepairGrant) {
	if next.Level > e.sent.Level && !c.options.ReserveRate(now, path.Local, estimateAddedRate(c.options.MeasureRates(path), next)) {
		next.Level = e.sent.Level
	}
	if next.Level == wire.RepairNone {
		next = wire.RepairGrant{}
	}
	if next.Level != e.sent.Level || next.Loss >= 2*e.sent.Loss && next.Loss > 0 {
		e.repeatCount, e.sendTime = changeRepeatCount, 0
	}
	interval := renewalInterval
	if e.repeatCount > 0 {
		interval = repeatInterval
	}
	if e.repeatCount == 0 && next.Level == wire.RepairNone || e.sendTime != 0 && now.Sub(e.sendTime) < interval {
		return
	}
	e.sent, e.sendTime, e.repeatCount = next, now, max(e.repeatCount-1, 0)
	c.buffer = next.Append(c.buffer[:0])
	c.options.Peers.Send(now, path, mesh.Routine, c.buffer)
}

// estimateAddedRate returns about the rate of the repair that grant admits for flows with rates. Few flows need parity.
func estimateAddedRate(rates Rates, grant wire.RepairGrant) units.Rate {
	const parityShare = 0.1
	share, total := 2*grant.Loss, units.Rate(0)
	if grant.Level == wire.RepairFull {
		share += parityShare
	}
	for _, rate := range rates {
		total += rate
	}
	return max(units.Rate(share*float64(total)), 1)
}
