package grant

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// An uplink's window is the load that it admits beyond the one whose queue has been measured.

const (
	// The windows of all uplinks together begin at initialLoadShare of the gateway's load, at initialCapacityShare of
	// the highest stated capacity, or at minWindow. They then grow to growthFactor times the load that has arrived.
	initialLoadShare     = 0.08
	initialCapacityShare = 0.01
	minWindow            = units.Mbit
	growthFactor         = 1.0

	// A real queue may show nothing until its link is full, and is then overloaded by a window. So while no queue
	// has responded to its load, each uplink has only blindShare of its part of the initial window, or blindGrowth of its load.
	blindShare  = 0.7
	blindGrowth = 0.15

	// The lowest priority is admitted until the queue has grown by lowestToleranceMs, and each higher one by toleranceStepMs more.
	// Rate control holds the queue of a full link at about the first, so a higher priority can displace a lower one.
	lowestToleranceMs = 6.0
	toleranceStepMs   = 3.0
	minHeadroom       = 0.3
	// A window takes at most slopeGain of the load that would use up that tolerance, because a queue grows faster than linearly.
	// It has at least floorShare of the initial window, so that an uplink can refute a wrong slope.
	slopeGain  = 0.5
	floorShare = 0.15

	// Where queues grow with their load, the load that would add spareDelayMs at the bound of an uplink's slope is known to be spare.
	// So much is admitted at once, up to spareLoadShare of the gateway's load.
	spareDelayMs   = 1.0
	spareLoadShare = 0.25
)

// uplinkState is what the history and the queue of one uplink show.
type uplinkState struct {
	capacity units.Rate // as the inventory states it, or 0
	// measuredRate is the load that queueMs reflects, and increase its excess over the lowest of the history.
	measuredRate, increase units.Rate
	queueMs                float64
	slope                  slope
}

func getToleranceMs(priority int) float64 {
	return lowestToleranceMs + toleranceStepMs*float64(policy.LowestPriority-priority)
}

// getHeadroom returns the share of the tolerance of priority that the queue has left.
func (u *uplinkState) getHeadroom(priority int) float64 {
	return max(1-u.queueMs/getToleranceMs(priority), 0)
}

// findEffectivePriority returns the lowest priority, down from priority, for which one of usable has minHeadroom.
// A higher priority thus displaces others only if it has nowhere else to go.
func findEffectivePriority(uplinks *[mesh.MaxUplinks]uplinkState, usable mesh.UplinkSet, priority int) int {
	for effective := policy.LowestPriority; effective > priority; effective-- {
		for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
			if usable.Contains(index) && uplinks[index].getHeadroom(effective) >= minHeadroom {
				return effective
			}
		}
	}
	return priority
}

// computeWindows divides the gateway's window among the uplinks that senders ask for. usable are those of the present demand.
func computeWindows(uplinks *[mesh.MaxUplinks]uplinkState, requested, usable mesh.UplinkSet, priority int) (windows [mesh.MaxUplinks]units.Rate) {
	isInteractive := priority <= policy.LowestInteractivePriority
	priority = findEffectivePriority(uplinks, usable, priority)
	var totalRate, totalIncrease, maxCapacity, squareSum, requestedCount float64
	var weights [mesh.MaxUplinks]float64
	hasResponse := false
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		u := &uplinks[index]
		totalRate += float64(u.measuredRate)
		if requested.Contains(index) {
			totalIncrease += float64(u.increase)
			weights[index] = u.getHeadroom(priority) / u.slope.upperBound
			squareSum, requestedCount, maxCapacity = squareSum+weights[index]*weights[index], requestedCount+1, max(maxCapacity, float64(u.capacity))
			hasResponse = hasResponse || u.slope.isSignificant || u.queueMs > lowestToleranceMs/2
		}
	}
	initial := max(float64(minWindow), initialLoadShare*totalRate, initialCapacityShare*maxCapacity)
	for index, weight := range weights {
		if weight == 0 {
			continue
		}
		// The slope of a nearly full link rises faster than it can be measured, so the squares leave most of the load to a wider one.
		u, share := &uplinks[index], weight*weight/squareSum
		headroom, window := u.getHeadroom(priority), share*max(initial, growthFactor*totalIncrease)
		floor := headroom * floorShare * initial
		switch {
		case hasResponse:
			window = min(window, max(slopeGain*weight*getToleranceMs(priority), floor))
			// An uplink whose own queue has not responded may have one that shows nothing. Only interactive flows are worth that risk.
			if u.slope.isSignificant || isInteractive {
				window = max(window, min(spareDelayMs*weight, share*spareLoadShare*totalRate))
			}
		case requestedCount > 1:
			window = headroom * max(blindShare*initial/requestedCount, blindGrowth*float64(u.measuredRate))
		}
		if u.capacity > 0 {
			window = min(window, max(float64(u.capacity-u.measuredRate), floor))
		}
		windows[index] = units.Rate(window)
	}
	return windows
}
