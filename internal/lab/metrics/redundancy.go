package metrics

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// Redundancy is what the copies on second paths and standbys, parity and retransmissions cost and gained.
type Redundancy struct {
	OverheadPercent float64 `json:"overhead_percent"` // their bytes over all other data bytes sent
	CopyGB          float64 `json:"copy_gb"`
	MeteredCopyGB   float64 `json:"metered_copy_gb"` // a part of Metrics.MeteredDataGB
	// SavedPacketCount is the expected number of packets that their first path lost and a copy or repair delivered.
	SavedPacketCount int64 `json:"saved_packet_count"`
	// MeteredGBPerMonth is the control traffic, probes included, plus the copies of the mean metered uplink.
	MeteredGBPerMonth float64 `json:"metered_gb_per_month"`
	// CriticalTimePercent is the share of the critical flows' time in which their sources sent copies.
	CriticalTimePercent float64 `json:"critical_time_percent"`
}

func (a *analysis) computeRedundancy(total dataVolume) Redundancy {
	var criticalTime, copyTime time.Duration
	for index := range a.flows {
		flow := &a.flows[index]
		if !flow.isCritical() {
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
		MeteredGBPerMonth:   a.computeMonthlyMeteredOverhead(total.meteredCopies),
		CriticalTimePercent: roundToThousandths(computePercent(copyTime, criticalTime)),
	}
}

// computeMonthlyMeteredOverhead returns Redundancy.MeteredGBPerMonth. copyByteCount is the copies on all metered uplinks.
func (a *analysis) computeMonthlyMeteredOverhead(copyByteCount float64) float64 {
	byteCount, uplinkCount := copyByteCount, 0
	for _, site := range a.Topology.Sites {
		for uplinkIndex, uplink := range site.Uplinks {
			if uplink.Metered {
				byteCount += float64(a.countControlBytes(a.History.Site(site.ID).Traffic, uplinkIndex))
				uplinkCount++
			}
		}
	}
	byteRate := byteCount / float64(max(uplinkCount, 1)) / a.window.Length().Seconds()
	return roundToThousandths(byteRate * month.Seconds() / bytesPerGigabyte)
}

func (a *analysis) countControlBytes(samples []history.TrafficSample, uplinkIndex int) (byteCount int64) {
	for index := 1; index < len(samples); index++ {
		if a.isIntervalCounted(history.Interval{Start: samples[index-1].Time, End: samples[index].Time}) {
			byteCount += samples[index].UplinkBytes[uplinkIndex] - samples[index-1].UplinkBytes[uplinkIndex]
		}
	}
	return byteCount
}
