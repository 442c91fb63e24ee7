package probe

import (
	"math/bits"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxSequenceGap is the longest run of missing probes that counts as loss.
// A longer one is an outage, or the peer has recreated its monitor.
const maxSequenceGap = 31

// inboundState tracks the probes received on a path.
type inboundState struct {
	settleTime     mesh.Time // when the probes in missing count as lost and not as reordered; mesh.Never if none
	arrivalTime    mesh.Time // of the newest probe; 0 if none
	missing        uint64    // bit i is set if probe sequenceNumber-1-i has not arrived
	sendTime       wire.Timestamp
	sequenceNumber uint16
	receivedCount  uint8
	lostCount      uint8
}

func newInboundState() inboundState { return inboundState{settleTime: mesh.Never} }

// recordProbe accounts for probe, and reports whether it is the newest so far.
// A gap before it is a candidate for loss only if countsGaps is true.
func (s *inboundState) recordProbe(arrivalTime mesh.Time, probe *wire.Probe, countsGaps bool) (isNewest bool) {
	s.receivedCount++
	isContinuous := s.arrivalTime != 0 && arrivalTime.Sub(s.arrivalTime) < WindowDuration
	if isContinuous && s.isNewerThan(probe) {
		s.missing &^= 1 << (s.sequenceNumber - 1 - probe.SequenceNumber)
		return false
	}
	if gap := probe.SequenceNumber - s.sequenceNumber - 1; isContinuous && countsGaps && gap <= maxSequenceGap {
		s.missing = s.missing<<(gap+1) | (1<<gap - 1)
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

// settleGaps counts the missing probes as lost. A run of them counts at most four
// times, because a check multiplies the probes that one short outage loses.
func (s *inboundState) settleGaps() LossCount {
	lostCount := bits.OnesCount64(s.missing &^ (s.missing >> 1 & (s.missing >> 2) & (s.missing >> 3) & (s.missing >> 4)))
	s.lostCount += uint8(lostCount)
	s.discardGaps()
	return LossCount{Sent: uint32(lostCount), Lost: uint32(lostCount)}
}

func (s *inboundState) discardGaps() { s.missing, s.settleTime = 0, mesh.Never }

// buildEcho returns the echo of a probe that is sent at now.
func (s *inboundState) buildEcho(now mesh.Time) wire.Echo {
	holdTime := now.Sub(s.arrivalTime)
	if s.arrivalTime == 0 || holdTime >= WindowDuration {
		return wire.Echo{}
	}
	return wire.Echo{IsValid: true, SendTime: s.sendTime, HoldTime: max(holdTime, 0), ReceivedCount: s.receivedCount, LostCount: s.lostCount}
}

// outboundState tracks what the peer has reported about the probes sent on a path.
type outboundState struct {
	rate          Rate // announced by the latest probe sent
	hasCounts     bool
	receivedCount uint8
	lostCount     uint8
}

// recordEcho returns the outcomes that echo adds to the previous one.
func (s *outboundState) recordEcho(echo wire.Echo) LossCount {
	received, lost := uint32(echo.ReceivedCount-s.receivedCount), uint32(echo.LostCount-s.lostCount)
	isContinuous := s.hasCounts && received <= maxSequenceGap && lost <= maxSequenceGap
	s.hasCounts, s.receivedCount, s.lostCount = true, echo.ReceivedCount, echo.LostCount
	if !isContinuous {
		return LossCount{}
	}
	return LossCount{Sent: received + lost, Lost: lost}
}
