package repair

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// Markers follow each packet that no other follows soon, so they nearly double the bytes of a thin stream. On an uplink with many
// paths, the ordinary loss of one nearly always makes the others suspect. So a thin stream gets repair only for a measured loss.
//
// The critical flows of a path are one stream and the others another. Below these rates, their packets are further apart than their markers.
const minDenseCriticalRate, minDenseRate = 30 * units.Kbit, 15 * units.Kbit

// deferralDuration is how long the receiver remembers that a path has only thin streams, because summing its flows for each sample is slow.
const deferralDuration = time.Second

// isSuspicion reports whether neither the path nor its risk groups have shown a loss that needs repair.
func isSuspicion(grant *wire.RepairGrant) bool {
	return grant.Evidence != wire.EvidenceMeasured && grant.Loss < onsetLoss
}

// listDeferredPriorities returns the priorities of the thin streams among rates, if grant rests on a suspicion alone.
// isComplete means that there are some, and no dense stream.
func listDeferredPriorities(rates *Rates, grant *wire.RepairGrant) (deferred wire.PrioritySet, isComplete bool) {
	if !isSuspicion(grant) {
		return 0, false
	}
	hasDenseStream := false
	for _, stream := range [...]struct {
		start, end int
		minRate    units.Rate
	}{{0, policy.LowestCriticalPriority + 1, minDenseCriticalRate}, {policy.LowestCriticalPriority + 1, len(rates), minDenseRate}} {
		rate := sumRates(rates[stream.start:stream.end])
		hasDenseStream = hasDenseStream || rate >= stream.minRate
		for priority := stream.start; priority < stream.end && rate > 0 && rate < stream.minRate; priority++ {
			deferred = deferred.With(priority)
		}
	}
	return deferred, deferred != 0 && !hasDenseStream
}

func sumRates(rates []units.Rate) (total units.Rate) {
	for _, rate := range rates {
		total += rate
	}
	return total
}
