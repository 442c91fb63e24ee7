package scheduler

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// BreakoutPath is the path of the packets that cross the uplink unencrypted. The kernel holds those, so they have a Label.KernelID
// instead of a payload. No probe can be sent on it: the answers to the echo requests of Internet breakout take their place.
var BreakoutPath = mesh.NewBreakoutPath(0)

// IsBreakout reports whether the kernel holds the packet.
func (l *Label) IsBreakout() bool { return l.Route.Path.Site == mesh.InternetSite }

// TakeDroppedKernelIDs appends the Label.KernelID of each packet on BreakoutPath that was dropped since the last call.
func (s *Scheduler) TakeDroppedKernelIDs(ids []uint32) []uint32 {
	ids, s.droppedKernelIDs = append(ids, s.droppedKernelIDs...), s.droppedKernelIDs[:0]
	return ids
}

// HasCriticalPackets reports whether the uplink has lately sent one.
func (s *Scheduler) HasCriticalPackets(now mesh.Time) bool {
	return s.criticalTime != 0 && now.Sub(s.criticalTime) < shapingDuration
}

// SetEarlySignals makes the Scheduler of an uplink's downloads drop from the non-critical flows at a far shorter queue.
func (s *Scheduler) SetEarlySignals(isEarly bool) {
	for priority := policy.LowestCriticalPriority + 1; priority < mesh.PriorityCount; priority++ {
		s.uplink.queues[priority].signalsEarly = isEarly
	}
}
