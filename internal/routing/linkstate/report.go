package linkstate

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// findings are the pooled results that concern one path: a wire.Report with local times.
type findings struct {
	loss, trunkLoss lossAssessment
	queue           queueAssessment
}

// collectFindings returns the valid assessments of the local pools that contain the path.
func (s *pathState) collectFindings(now mesh.Time) findings {
	if !s.database.hasFindings || s.corridor == nil {
		return findings{}
	}
	result := findings{loss: selectWorse(now, s.corridor.assessment, lossAssessment{})}
	if s.monitor.CrossesTrunk() {
		result.loss = selectWorse(now, result.loss, selectWorse(now, s.uplink.trunk.assessment, s.uplink.reportedTrunkLoss))
	} else if trunkLoss := s.uplink.trunk.assessment; trunkLoss.isValid(now) && result.loss.Percent < trunkLoss.Percent/3 {
		// The paths that skip the trunk are much cleaner, so the loss is not on the local uplink.
		result.trunkLoss = trunkLoss
	}
	if queue := s.getQueuePool().assessment; queue.isValid(now) {
		result.queue = queue
	}
	if s.uplink.loadDelayMs > result.queue.delayMs {
		result.queue = queueAssessment{s.uplink.loadDelayMs, now}
	}
	return result
}

// getOldestTime returns the time of the oldest sample in the valid findings, or now.
func (f *findings) getOldestTime(now mesh.Time) mesh.Time {
	oldestTime := now
	for _, loss := range [...]lossAssessment{f.loss, f.trunkLoss} {
		if loss.isValid(now) {
			oldestTime = min(oldestTime, loss.oldestTime)
		}
	}
	if f.queue.isValid(now) {
		oldestTime = min(oldestTime, f.queue.oldestTime)
	}
	return oldestTime
}

// BuildReport implements probe.PathObserver.
func (s *pathState) BuildReport(now mesh.Time) wire.Report {
	if s.sent = s.collectFindings(now); s.sent == (findings{}) {
		return wire.Report{}
	}
	return wire.Report{
		Age:          max(now.Sub(s.sent.getOldestTime(now)), time.Millisecond),
		Loss:         s.sent.loss.LossEstimate,
		TrunkLoss:    s.sent.trunkLoss.LossEstimate,
		QueueDelayMs: s.sent.queue.delayMs,
	}
}

// ObserveReport implements probe.PathObserver.
func (s *pathState) ObserveReport(minSendTime mesh.Time, report wire.Report) {
	if s.corridor == nil {
		return
	}
	oldestTime := minSendTime.Add(-report.Age)
	s.received = findings{loss: lossAssessment{report.Loss, oldestTime}, queue: queueAssessment{report.QueueDelayMs, oldestTime}}
	// Only a relay is believed about the trunk, because that finding lowers the rank of paths that do not touch it.
	if s.isPooled && s.monitor.Peer.IsRelay && !s.monitor.CrossesTrunk() {
		s.uplink.reportedTrunkLoss = lossAssessment{report.TrunkLoss, oldestTime}
	}
}

// hasMaterialChange reports whether the peer should get the current findings before the next scheduled probe.
func (s *pathState) hasMaterialChange(now mesh.Time) bool {
	current := s.collectFindings(now)
	hasGrown := func(value, previous, margin float32) bool { return value > 1.4*previous+margin }
	return hasGrown(current.loss.MinPercent, s.sent.loss.MinPercent, 0.2) ||
		hasGrown(current.trunkLoss.MinPercent, s.sent.trunkLoss.MinPercent, 0.2) ||
		hasGrown(current.queue.delayMs, s.sent.queue.delayMs, 0.6)
}
