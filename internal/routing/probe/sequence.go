package probe

import (
	"math/bits"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxSequenceGap is the longest run of missing probes that counts as loss. After a longer one the peer has recreated its monitor.
const maxSequenceGap = 31

// inboundState tracks the probes received on a path, and the loss counters that the echoes return to the peer.
type inboundState struct {
	arrivalTime    mesh.Time // of the newest probe; 0 if none
	sendTime       wire.Timestamp
	sequenceNumber uint16

	missing      uint64    // bit i is set if probe sequenceNumber-1-i has not arrived
	settling     uint64    // those of them that were missing when settleTime was set
	gapStartTime mesh.Time // the settling probes were due after it
	settleTime   mesh.Time // when they count as lost and not as reordered; mesh.Never if there are none
	// laterGapStartTime is the gapStartTime of the missing probes that are not settling.
	laterGapStartTime mesh.Time

	packetCount uint32 // of probes and data packets, cumulative
	lostCount   uint16
}

func newInboundState() inboundState { return inboundState{settleTime: mesh.Never} }

// recordProbe accounts for probe, and reports whether it is the newest so far.
// A gap before it is a candidate for loss only if countsGaps is true.
func (s *inboundState) recordProbe(arrivalTime mesh.Time, probe *wire.Probe, countsGaps bool) (isNewest bool) {
	isContinuous := s.arrivalTime != 0 && arrivalTime.Sub(s.arrivalTime) < estimator.WindowDuration
	if isContinuous && s.isNewerThan(probe) {
		s.missing &^= 1 << (s.sequenceNumber - 1 - probe.SequenceNumber)
		return false
	}
	if s.missing&^s.settling == 0 {
		s.laterGapStartTime = s.arrivalTime
	}
	if gap := probe.SequenceNumber - s.sequenceNumber - 1; isContinuous && countsGaps && gap <= maxSequenceGap {
		s.missing, s.settling = s.missing<<(gap+1)|(1<<gap-1), s.settling<<(gap+1)
	} else {
		s.discardGaps()
	}
	s.sequenceNumber, s.sendTime, s.arrivalTime = probe.SequenceNumber, probe.SendTime, arrivalTime
	return true
}

// isNewerThan orders by timestamp first, because a recreated monitor restarts its sequence numbers.
func (s *inboundState) isNewerThan(probe *wire.Probe) bool {
	if s.sendTime == probe.SendTime {
		return int16(s.sequenceNumber-probe.SequenceNumber) > 0
	}
	return s.sendTime.Sub(probe.SendTime) > 0
}

// startSettling starts the reorder time of the missing probes, unless that of earlier ones is running.
func (s *inboundState) startSettling(settleTime mesh.Time) {
	if s.missing != 0 && s.settleTime == mesh.Never {
		s.settling, s.settleTime, s.gapStartTime = s.missing, settleTime, s.laterGapStartTime
	}
}

// settleGaps returns the number of probes that have been missing for the reorder time. A run of
// them counts at most four times, because a test multiplies the probes that one short outage loses.
func (s *inboundState) settleGaps() (lostCount int) {
	lost := s.missing & s.settling
	s.missing, s.settling, s.settleTime = s.missing&^lost, 0, mesh.Never
	return bits.OnesCount64(lost &^ (lost >> 1 & (lost >> 2) & (lost >> 3) & (lost >> 4)))
}

func (s *inboundState) discardGaps() { s.missing, s.settling, s.settleTime = 0, 0, mesh.Never }

// buildEcho returns the echo of a probe that is sent at now.
func (s *inboundState) buildEcho(now mesh.Time) wire.Echo {
	holdTime := now.Sub(s.arrivalTime)
	if s.arrivalTime == 0 || holdTime >= estimator.WindowDuration {
		return wire.Echo{}
	}
	return wire.Echo{
		IsValid: true, SendTime: s.sendTime, HoldTime: max(holdTime, 0),
		PacketCount: s.packetCount % wire.PacketCountModulus, LostCount: s.lostCount,
	}
}

// outboundState holds what the newest valid echo on a path said. The zero value means that there has been none.
type outboundState struct {
	echo     wire.Echo
	sendTime wire.Timestamp // of the probe that carried it
	echoTime mesh.Time      // when the echoed probe was sent
	// The transit times of the echoed probe and of the echo. They include the offset between the two clocks.
	transitTimes [2]wire.Timestamp // by estimator.Direction
}

// subtractCounts returns the packets that echo adds to the previous one. ok is false if the peer's counters have restarted.
func (s *outboundState) subtractCounts(echo wire.Echo) (packetCount, lostCount int, ok bool) {
	packetCount, lostCount = int((echo.PacketCount-s.echo.PacketCount)%wire.PacketCountModulus), int(int16(echo.LostCount-s.echo.LostCount))
	return packetCount, lostCount, s.echo.IsValid && packetCount < wire.PacketCountModulus/2 && lostCount <= packetCount
}

// recordInboundLoss stores the outcome of inbound packets that were due after dueTime.
func (m *Monitor) recordInboundLoss(now, dueTime mesh.Time, packetCount, lostCount int) {
	m.inbound.packetCount += uint32(packetCount)
	m.inbound.lostCount += uint16(lostCount)
	m.samples.AddLoss(now, dueTime.Add(-m.roundTrip-m.jitterMargin), estimator.Inbound, packetCount, lostCount)
}

// getReorderTime returns for how long a missing packet may be only late.
// The end of a spike reorders packets, but its start has widened jitterMargin.
func (m *Monitor) getReorderTime() time.Duration { return schedulingMargin + 2*m.jitterMargin }

// isAfterLongOutage reports whether the packets that are now found missing were lost in an outage that the path's
// state already shows. Those of a short outage are a burst of loss, which is likely to recur.
func (m *Monitor) isAfterLongOutage(now mesh.Time) bool {
	const maxBurstDuration = failureSilence
	if m.state != StateAlive {
		return m.outageStartTime == 0 || now.Sub(m.outageStartTime) > maxBurstDuration
	}
	return m.outageEndTime.Sub(m.outageStartTime) > maxBurstDuration && now.Sub(m.outageEndTime) < maxBurstDuration
}
