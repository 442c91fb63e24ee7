package repair

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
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
	// weakHoldDuration applies to one lost packet, and to the loss of other paths. It ends before the first renewal.
	weakHoldDuration = 2500 * time.Millisecond
	// minBurstCount packets, and more than have arrived, are missing from the sample that ends an outage.
	minBurstCount = 4
	// The mean loss has the time constant lossMemory, or that of minMemoryCount packets if that is longer.
	lossMemory     = 2 * time.Second
	minMemoryCount = 300
	// priorPacketCount delivered packets keep the first loss from looking like heavy loss.
	priorPacketCount = 30
	// queueEchoDuration is how long after a queue the packets that it has dropped may be counted.
	queueEchoDuration = 500 * time.Millisecond
	// Loss beyond randomLossMargin times the random loss may have a policer as its cause.
	randomLossMargin = 1.5
	// minOwnLostCount is one recently lost packet, after some decay.
	minOwnLostCount = 0.5
	// Congestion withdraws the grant for congestionPause. If it may explain all of the loss, that lasts for overflowPause,
	// or until the line has shown loss of its own.
	congestionPause, overflowPause = time.Second, 5 * time.Second
	// Beyond maxLoss no method meets an SLA, and the likeliest cause is an overload that rate control cannot relieve.
	maxLoss = 0.45
	// minKnownCount packets without a queue show a line's own loss.
	minKnownCount = 150
	// estimateInterval is how often a path without loss of its own looks at that of its risk groups.
	estimateInterval = 250 * time.Millisecond
	// A changed grant is sent changeRepeatCount times, repeatInterval apart, because it crosses the lossy path.
	changeRepeatCount = 3
	repeatInterval    = 90 * time.Millisecond
	// A withdrawal is then repeated every withdrawalInterval, until the grant would have expired.
	withdrawalInterval = 500 * time.Millisecond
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
	monitor   *probe.Monitor
	startTime mesh.Time
	// evidenceEndTimes holds until when each kind of evidence calls for repair.
	evidenceEndTimes [wire.EvidenceMeasured + 1]mesh.Time
	// quiet counts the packets that met no queue, outside outages. queued counts those that met the present queue.
	quiet, queued lossCount
	// onsetCount is the packets of onsetDuration before the episode, of which none was lost. It decays as quiet does.
	onsetCount lossCount
	groupLoss  float64 // the lower bound of the path's estimate

	burstEndTime, queueEndTime, congestionEndTime, overflowEndTime mesh.Time
	// randomLoss is what rate control last found to be random. It outlasts the verdict, which is tested again every few minutes.
	randomLoss float64

	sent        wire.RepairGrant
	sendTime    mesh.Time
	expiryTime  mesh.Time // of the latest grant other than a withdrawal
	repeatCount int
	// deferralEndTime is until when the path counts as having only thin streams.
	deferralEndTime mesh.Time
}

// HandleDataSample measures the inbound direction of path, and sends its grant if that is due. It must follow the call of rate control.
func (c *Controller) HandleDataSample(now mesh.Time, path mesh.Path, sample *mesh.DataSample) {
	if c.repairer == nil {
		return
	}
	groupLoss := 0.0
	readsEstimate := sample.StartTime/mesh.Time(estimateInterval) != sample.EndTime/mesh.Time(estimateInterval)
	if readsEstimate {
		groupLoss = c.options.Probes.MonitorPath(path).Estimate(now).Lower.LossPercent / 100
	}
	e, isSuspect := c.episodeIndex.Get(path), groupLoss >= onsetLoss/2 || now < c.suspicionEndTimes[path.Local]
	if e == nil && (isSuspect || sample.LostCount > 0) {
		if e = c.startEpisode(now, path); e != nil {
			e.onsetCount.expectedCount = float64(sample.ReceivedCount) * onsetDuration.Seconds() / max(sample.EndTime.Sub(sample.StartTime).Seconds(), 0.01)
		}
	}
	if e == nil {
		return
	}
	if readsEstimate {
		e.groupLoss = groupLoss
	}
	e.addSample(now, sample, c.options.DescribeLoss(now, path))
	if isSuspect && now >= e.queueEndTime {
		e.addEvidence(wire.EvidenceShared, now.Add(weakHoldDuration))
	}
	if now < e.evidenceEndTimes[wire.EvidenceMeasured] && now >= e.congestionEndTime {
		c.suspectUplink(now, path.Local)
	}
	c.sendGrant(now, e)
}

// startEpisode returns nil if the peer knows no grants.
func (c *Controller) startEpisode(now mesh.Time, path mesh.Path) *episode {
	if c.options.Peers.GetMaxFeatureLevel(path.Site) < minFeatureLevel {
		return nil
	}
	e := &episode{monitor: c.options.Probes.MonitorPath(path), startTime: now}
	c.episodeIndex.Set(path, e)
	c.episodes = append(c.episodes, e)
	return e
}

// suspectUplink takes the loss of one path as that of its local uplink. At a hub it is far likelier that of the remote one.
func (c *Controller) suspectUplink(now mesh.Time, uplink mesh.UplinkIndex) {
	if !c.options.Config.MayHaveManyPeers(c.options.Probes.Site().ID) {
		c.suspicionEndTimes[uplink] = now.Add(grantLifetime)
	}
}

// answerGrant grants repair on a path whose other direction has got a grant with evidence.
func (c *Controller) answerGrant(now mesh.Time, path mesh.Path, evidence wire.RepairEvidence) {
	if evidence == wire.EvidenceWeak {
		return
	}
	if evidence == wire.EvidenceMeasured {
		c.suspectUplink(now, path.Local)
	}
	e := c.episodeIndex.Get(path)
	if e == nil {
		e = c.startEpisode(now, path)
	}
	if e != nil {
		e.applyCause(now, c.options.DescribeLoss(now, path))
		e.addEvidence(wire.EvidenceWeak, now.Add(grantLifetime))
		c.sendGrant(now, e)
	}
}

// reviewEpisodes renews the grants of the paths that have no data now, for their next flows, and deletes the episodes that have ended.
func (c *Controller) reviewEpisodes(now mesh.Time) {
	c.episodes = slices.DeleteFunc(c.episodes, func(e *episode) bool {
		if !e.monitor.IsRemoved() {
			e.applyCause(now, c.options.DescribeLoss(now, e.monitor.Path))
			c.sendGrant(now, e)
			if !e.hasEnded(now) {
				return false
			}
		}
		c.episodeIndex.Delete(e.monitor.Path)
		return true
	})
}

// hasEnded is false while the peer may hold a grant, and while the path's flows meet congestion.
func (e *episode) hasEnded(now mesh.Time) bool {
	hasEvidence := now < max(e.startTime.Add(lossMemory), slices.Max(e.evidenceEndTimes[:]))
	return !hasEvidence && e.sent.Level == wire.RepairNone && e.repeatCount == 0 && (now >= e.congestionEndTime || !e.monitor.CarriesFlows())
}

func (e *episode) addEvidence(evidence wire.RepairEvidence, endTime mesh.Time) {
	e.evidenceEndTimes[evidence] = max(e.evidenceEndTimes[evidence], endTime)
}

// applyCause takes what rate control now knows of the path.
func (e *episode) applyCause(now mesh.Time, cause ratecontrol.LossCause) {
	if cause.RandomLoss > 0 {
		e.randomLoss = min(cause.RandomLoss, max(e.quiet.getBound(2), e.groupLoss))
	}
	if cause.HasQueue {
		e.queueEndTime = now.Add(queueEchoDuration)
	}
	if cause.IsPoliced {
		e.randomLoss = 0
	}
	if cause.IsPoliced || max(cause.RandomLoss, e.groupLoss, e.quiet.getBound(-1)) > maxLoss {
		e.pauseGrant(now, congestionPause)
	} else if (cause.HasQueue || now < e.overflowEndTime) && !e.isLossKnown() {
		e.pauseGrant(now, queueEchoDuration)
	}
}

func (e *episode) pauseGrant(now mesh.Time, duration time.Duration) {
	e.congestionEndTime = max(e.congestionEndTime, now.Add(duration))
}

// isLossKnown reports whether the path has shown that it loses packets without a queue.
func (e *episode) isLossKnown() bool {
	return e.quiet.expectedCount >= minKnownCount && e.quiet.getBound(-0.5) >= onsetLoss
}

func (e *episode) addSample(now mesh.Time, sample *mesh.DataSample, cause ratecontrol.LossCause) {
	if e.applyCause(now, cause); now < e.queueEndTime {
		e.addQueuedSample(now, sample)
		return
	}
	lostCount := sample.LostCount
	if lostCount >= minBurstCount && lostCount > sample.ReceivedCount {
		e.burstEndTime, lostCount = now.Add(burstHoldDuration), 0
		e.addEvidence(wire.EvidenceMeasured, e.burstEndTime)
	}
	e.queued = lossCount{}
	e.quiet.addSample(sample, lostCount)
	e.onsetCount.addSample(sample, lostCount)
	if lostCount > 0 && e.onsetCount.getBound(-0.5) >= onsetLoss {
		e.addEvidence(wire.EvidenceMeasured, now.Add(holdDuration))
	} else if lostCount > 0 && e.onsetCount.getBound(0) >= onsetLoss {
		e.addEvidence(wire.EvidenceWeak, now.Add(weakHoldDuration))
	}
}

// addQueuedSample lets repair continue while a transfer fills a lossy line, for as long as the queue adds no loss.
func (e *episode) addQueuedSample(now mesh.Time, sample *mesh.DataSample) {
	switch e.queued.addSample(sample, sample.LostCount); {
	case sample.LostCount <= 0:
	case !e.isLossKnown(): // A thin path shows its queue late, so the earlier losses were probably the queue's too.
		e.quiet, e.randomLoss = lossCount{}, 0
		e.overflowEndTime = now.Add(overflowPause)
		e.pauseGrant(now, congestionPause)
	case e.queued.getBound(-1) > e.quiet.getBound(1):
		e.pauseGrant(now, congestionPause)
	case now >= e.congestionEndTime:
		e.addEvidence(wire.EvidenceWeak, now.Add(holdDuration))
	}
}

// describeGrant returns the grant that the loss calls for, before admission.
func (e *episode) describeGrant(now mesh.Time) wire.RepairGrant {
	if now < e.congestionEndTime || now >= slices.Max(e.evidenceEndTimes[:]) {
		return wire.RepairGrant{}
	}
	grant := wire.RepairGrant{Level: wire.RepairLight, IsBursty: now < e.burstEndTime, Loss: e.quiet.getBound(-1)}
	for evidence, endTime := range e.evidenceEndTimes {
		if now < endTime {
			grant.Evidence = wire.RepairEvidence(evidence)
		}
	}
	if grant.Evidence == wire.EvidenceMeasured {
		grant.Loss = e.quiet.getBound(0)
	}
	// The estimate has the loss of the worse direction, so it applies only as far as this one's own packets allow.
	grant.Loss = roundUpLoss(max(grant.Loss, min(e.groupLoss, e.quiet.getBound(1))))
	// The verdict may be that of other paths, whose full buffers can pass for random loss. So it applies only to a path that loses packets.
	switch isRandom := e.randomLoss > 0 && e.quiet.lostCount >= minOwnLostCount && e.quiet.getBound(-1) <= randomLossMargin*e.randomLoss; {
	case isRandom && now < e.queueEndTime:
		grant.Level = wire.RepairRetransmission
	case isRandom:
		grant.Level = wire.RepairFull
	}
	return grant
}

// sendGrant sends the grant of e if it differs from the previous one or renews it. A higher level needs room on the local uplink.
func (c *Controller) sendGrant(now mesh.Time, e *episode) {
	path, next := e.monitor.Path, e.describeGrant(now)
	if now.Sub(e.sendTime) >= grantLifetime {
		e.sent = wire.RepairGrant{}
	}
	if next.Level > e.sent.Level && !c.admitGrant(now, e, &next) {
		next.Level = e.sent.Level
	}
	switch isCongested := now < e.congestionEndTime; {
	case next.Level == wire.RepairNone && !isCongested: // The previous grant expires by itself.
		e.repeatCount = 0
		return
	case next.Level != e.sent.Level && isCongested, next.Evidence == wire.EvidenceMeasured && e.sent.Evidence != wire.EvidenceMeasured:
		e.repeatCount = changeRepeatCount
	case next.Level != e.sent.Level, next.Evidence > e.sent.Evidence, next.Loss > 2*e.sent.Loss:
	case e.repeatCount > 0 && now.Sub(e.sendTime) >= repeatInterval:
	case next.Level == wire.RepairNone && now < e.expiryTime && now.Sub(e.sendTime) >= withdrawalInterval: // It may have been lost or overtaken.
	case next.Level == wire.RepairNone, now.Sub(e.sendTime) < selectRenewalInterval(next):
		return
	}
	e.sent, e.sendTime, e.repeatCount = next, now, max(e.repeatCount-1, 0)
	if next.Level != wire.RepairNone {
		e.expiryTime = now.Add(grantLifetime)
	}
	c.buffer = next.Append(c.buffer[:0])
	c.options.Peers.Send(now, path, mesh.Routine, c.buffer)
}

// admitGrant reports whether grant would repair any of the flows of e, and the local uplink has room for that.
func (c *Controller) admitGrant(now mesh.Time, e *episode, grant *wire.RepairGrant) bool {
	if now < e.deferralEndTime && isSuspicion(grant) {
		return false
	}
	rates := c.options.MeasureRates(e.monitor.Path)
	if _, defersAll := listDeferredPriorities(&rates, grant); defersAll {
		e.deferralEndTime = now.Add(deferralDuration)
		return false
	}
	return c.options.ReserveRate(now, e.monitor.Path.Local, estimateAddedRate(rates, *grant))
}

func selectRenewalInterval(grant wire.RepairGrant) time.Duration {
	if grant.Loss >= 2*onsetLoss {
		return lossyRenewalInterval
	}
	return renewalInterval
}

// estimateAddedRate returns about the rate of the repair that grant admits for flows with rates. Few flows need parity.
func estimateAddedRate(rates Rates, grant wire.RepairGrant) units.Rate {
	const parityShare = 0.1
	share := 2 * grant.Loss
	if grant.Level == wire.RepairFull {
		share += parityShare
	}
	return max(units.Rate(share*float64(sumRates(rates[:]))), 1)
}
