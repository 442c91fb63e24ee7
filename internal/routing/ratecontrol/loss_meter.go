package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// lossMemory is the time constant of the mean loss.
	lossMemory = time.Second
	// minLossMemoryCount packets extend lossMemory on a thin path. Light random loss would otherwise seem to come and go.
	minLossMemoryCount = 500
	// Loss has ended once the mean loss predicts maxAvoidedLossCount losses where there were none. That is chance once in 400 times.
	maxAvoidedLossCount = 6
)

// lossMeter measures the recent loss of the inbound direction of a path. The zero value has seen no packet.
type lossMeter struct {
	loss                lossCount // decayed by lossMemory
	lossTime            mesh.Time // the end of the latest period with loss
	losslessPacketCount float64   // since lossTime
	lossyCount          int       // the consecutive periods with loss
}

// updateLoss adds latest. isRandom is true if the path is known to have random loss, whose pauses are no end.
func (m *lossMeter) updateLoss(latest period, isRandom bool) {
	retention := math.Exp(-min(latest.duration.Seconds()/lossMemory.Seconds(), latest.expectedCount/minLossMemoryCount))
	m.loss = lossCount{m.loss.expectedCount * retention, m.loss.lostCount * retention}
	m.loss.add(latest.lossCount)
	if latest.lostCount > 0 {
		m.lossyCount, m.losslessPacketCount, m.lossTime = m.lossyCount+1, 0, latest.endTime
	} else {
		m.lossyCount, m.losslessPacketCount = 0, m.losslessPacketCount+latest.expectedCount
	}
	if !isRandom && m.losslessPacketCount*m.loss.getBound(0) > maxAvoidedLossCount {
		m.loss.expectedCount, m.loss.lostCount = min(m.loss.expectedCount, m.losslessPacketCount), 0
	}
}
