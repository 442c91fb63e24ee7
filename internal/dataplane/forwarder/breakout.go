package forwarder

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
)

// The kernel forwards the packets of Internet breakout itself, but holds each until its uplink's scheduler lets it leave.
// The methods in this file are safe for concurrent use.

// SetBreakoutQueue sets the queue that holds the packets of ScheduleBreakout for uplink. It must precede the first of those.
func (s *uplinkSet) SetBreakoutQueue(uplink mesh.UplinkIndex, queue *nfqueue.Queue) {
	s.uplinks[uplink].breakoutVerdicts.Store(queue.NewVerdicts())
}

// ScheduleBreakout reports whether the caller must accept a packet on scheduler.BreakoutPath at once. Otherwise the Forwarder gives its verdict.
func (s *uplinkSet) ScheduleBreakout(now mesh.Time, uplink mesh.UplinkIndex, label *scheduler.Label) (isAdmitted bool) {
	if isAdmitted = s.uplinks[uplink].admitPacket(now, label); !isAdmitted {
		s.uplinks[uplink].enqueuePacket(now, label, nil)
	}
	return isAdmitted
}

// HandleBreakoutDelay takes the time by which a round trip to the Internet that began at sendTime exceeded the shortest.
func (s *uplinkSet) HandleBreakoutDelay(now mesh.Time, uplink mesh.UplinkIndex, sendTime mesh.Time, delay time.Duration) {
	s.uplinks[uplink].handleRateAnswer(now, scheduler.BreakoutPath, scheduler.Answer{SendTime: sendTime, ArrivalTime: sendTime.Add(delay)})
}

// TakeReceivedSize returns the wire bytes of the mesh's data packets that have arrived by uplink since the last call.
func (s *uplinkSet) TakeReceivedSize(uplink mesh.UplinkIndex) int {
	return int(s.uplinks[uplink].receivedSize.Swap(0))
}

// HasCriticalPackets reports whether uplink has lately sent one, of the mesh or of breakout.
func (s *uplinkSet) HasCriticalPackets(now mesh.Time, uplink mesh.UplinkIndex) bool {
	s.uplinks[uplink].mutex.Lock()
	defer s.uplinks[uplink].mutex.Unlock()
	return s.uplinks[uplink].scheduler.HasCriticalPackets(now)
}

// takeBreakoutLocked moves the packets that the kernel holds out of the batch, and collects those that the scheduler has dropped.
func (w *queueSender) takeBreakoutLocked() {
	w.breakout, w.droppedIDs = w.breakout[:0], w.scheduler.TakeDroppedKernelIDs(w.droppedIDs[:0])
	w.probePaths = slices.DeleteFunc(w.probePaths, func(path mesh.Path) bool { return path == scheduler.BreakoutPath })
	w.batch = slices.DeleteFunc(w.batch, func(packet *scheduler.Packet) bool {
		if packet.IsBreakout() {
			w.breakout = append(w.breakout, packet)
		}
		return packet.IsBreakout()
	})
}

func (w *queueSender) sendBreakout() {
	if len(w.breakout)+len(w.droppedIDs) == 0 {
		return
	}
	verdicts := w.breakoutVerdicts.Load()
	for _, packet := range w.breakout {
		verdicts.AcceptPacket(packet.KernelID)
	}
	for _, id := range w.droppedIDs {
		verdicts.DropPacket(id)
	}
	verdicts.Flush()
}
