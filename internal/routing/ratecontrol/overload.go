package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A link that is overloaded by a few percent loses packets of all of its flows, and their estimates remember that for a whole window.
// If all of them left, they would overload the next link. So path selection is told as soon as the loss has responded.

// overloadMemory is for how long after its last loss an overload counts as ended. It is within the age that P4 permits.
const overloadMemory = mesh.MaxMeasurementAge - time.Second

// overloadWatch follows the reports of loss in both directions of a path. The zero value has seen none.
type overloadWatch struct {
	lossTime    mesh.Time // of the latest report with loss
	overdueTime mesh.Time // when the next would have been sent or received
	// expiryTime is the latest value passed to Options.OnOverloadEnd.
	expiryTime mesh.Time
}

func (w *overloadWatch) addReport(now mesh.Time, report *wire.CongestionReport) {
	if report.Loss > 0 {
		w.lossTime, w.overdueTime = now, now.Add(report.Period+controlInterval/2)
	}
}

// announceOverloadEnd calls Options.OnOverloadEnd if its value has changed. Reports also end when an experiment finds the loss to be random.
func (c *Controller) announceOverloadEnd(now mesh.Time, state *pathState) {
	watch, verdictTime := &state.overload, max(state.limiter.verdictTime, state.detector.rejected.time)
	isRandom := verdictTime != 0 && now.Sub(verdictTime) < mesh.MaxMeasurementAge // An older verdict must not decide a path (P4).
	var expiryTime mesh.Time
	if watch.lossTime != 0 && now > watch.overdueTime && !isRandom {
		expiryTime = watch.lossTime.Add(overloadMemory)
	}
	if expiryTime != watch.expiryTime && c.options.OnOverloadEnd != nil {
		watch.expiryTime = expiryTime
		c.options.OnOverloadEnd(state.path, expiryTime)
	}
}
