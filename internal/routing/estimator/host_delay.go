package estimator

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A host that is short of CPU time sends and receives late, which lengthens the round trips on all of its uplinks alike.
// A hub is so just after a failure, when it must find the uplinks that have room. A queue is on one uplink or on one trunk.

const (
	// A queueGroup shows the host's delay if its newest hostDelaySlotCount slots have minHostDelaySampleCount round trips.
	hostDelaySlotCount      = 6
	minHostDelaySampleCount = 3
	// minHostDelayGroupCount groups span two uplinks, and are more than the two trunks that a failover can fill.
	minHostDelayGroupCount = 3
	// After a pause of over maxUpdateInterval, the samples behind the earlier delays may have left the window (P4).
	maxUpdateInterval = WindowDuration - maxReportedAge
)

// hostDelay holds the growth of the round trips that all queueGroups shared, at each of the last slotCount updates.
type hostDelay struct {
	delaysMs   [slotCount]float64
	index      int
	updateTime mesh.Time
}

// update must precede that of the groups of uplinks. It returns the highest growth that their estimates may include.
func (h *hostDelay) update(now mesh.Time, uplinks []uplinkGroups) (delayMs float64) {
	if now.Sub(h.updateTime) > maxUpdateInterval {
		clear(h.delaysMs[:])
	}
	h.updateTime = now
	groupCount := 0
	for index := range uplinks {
		for _, group := range [...]*queueGroup{&uplinks[index].trunkQueue, &uplinks[index].localQueue} {
			if medianMs, isKnown := group.computeRecentMedian(now); isKnown {
				if groupCount++; groupCount == 1 || medianMs < delayMs {
					delayMs = medianMs
				}
			}
		}
	}
	if groupCount < minHostDelayGroupCount {
		delayMs = 0
	}
	h.index = (h.index + 1) % slotCount
	h.delaysMs[h.index] = delayMs
	return slices.Max(h.delaysMs[:])
}

func (g *queueGroup) computeRecentMedian(now mesh.Time) (medianMs float64, isKnown bool) {
	var total histogram
	for age := range hostDelaySlotCount {
		if index := (g.slotIndex + slotCount - age) % slotCount; g.slotTimes[index] != 0 && now.Sub(g.slotTimes[index]) < WindowDuration {
			total.addCounts(&g.slots[index])
		}
	}
	return total.boundMedian(0), total.countSamples() >= minHostDelaySampleCount
}

// SetHasManyPeers sets whether the local site is a hub. Only a hub discounts its host's delay, because all lines of a branch may be full at once.
func (e *Estimator) SetHasManyPeers(hasManyPeers bool) { e.hasManyPeers = hasManyPeers }
