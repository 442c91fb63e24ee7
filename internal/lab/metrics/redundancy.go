package metrics

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// Redundancy is what the copies on second paths cost and gained.
type Redundancy struct {
	OverheadPercent float64 `json:"overhead_percent"` // the bytes of second copies over all other data bytes sent
	CopyGB          float64 `json:"copy_gb"`
	MeteredCopyGB   float64 `json:"metered_copy_gb"` // a part of Metrics.MeteredDataGB
	// SavedPacketCount is the expected number of packets that their first path lost and their second path delivered.
	SavedPacketCount int64 `json:"saved_packet_count"`
	// CriticalTimePercent is the share of the critical flows' time in which their sources sent copies.
	CriticalTimePercent float64 `json:"critical_time_percent"`
}

func (a *analysis) computeRedundancy(total dataVolume) Redundancy {
	var criticalTime, copyTime time.Duration
	for index := range a.flows {
		flow := &a.flows[index]
		if !flow.isCritical {
			continue
		}
		criticalTime += flow.counted.Length()
		for interval, state := range flow.States() {
			if state.Phase == history.PhaseRouted && state.Owner.Second.IsActive() {
				copyTime += interval.Intersect(a.window).Length()
			}
		}
	}
	return Redundancy{
		OverheadPercent:     roundToThousandths(computePercent(total.copies, total.sent)),
		CopyGB:              convertToGigabytes(total.copies),
		MeteredCopyGB:       convertToGigabytes(total.meteredCopies),
		SavedPacketCount:    int64(math.Round(total.savedPacketCount)),
		CriticalTimePercent: roundToThousandths(computePercent(copyTime, criticalTime)),
	}
}
