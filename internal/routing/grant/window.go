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

// computeWindows gives each uplink that senders ask for an equal start, and doubles its window while its queue has headroom.
func computeWindows(uplinks *[mesh.MaxUplinks]uplinkState, requested mesh.UplinkSet, priority int) (windows [mesh.MaxUplinks]units.Rate) {
	var totalRate, maxCapacity, requestedCount float64
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		totalRate += float64(uplinks[index].measuredRate)
		if requested.Contains(index) {
			requestedCount, maxCapacity = requestedCount+1, max(maxCapacity, float64(uplinks[index].capacity))
		}
	}
	initial := max(float64(minWindow), initialLoadShare*totalRate, initialCapacityShare*maxCapacity)
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if u := &uplinks[index]; requested.Contains(index) {
			windows[index] = units.Rate(u.getHeadroom(priority) * max(blindShare*initial/requestedCount, growthFactor*float64(u.increase)))
		}
	}
	return windows
}
