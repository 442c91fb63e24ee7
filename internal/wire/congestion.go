package wire

import (
	"encoding/binary"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// MessageCongestionReport carries a CongestionReport.
const MessageCongestionReport = MessageType(ProtocolRate)

const (
	queueDelayUnit = 100 * time.Microsecond
	// probeSendTimeOffset is the number of bytes before the send time in the layout of Probe.
	probeSendTimeOffset = 4

	congestionFlagEndsLimits   = 1
	congestionFlagUnresponsive = 2
	experimentIDShift          = 2

	// MaxExperimentID is the highest CongestionReport.ExperimentID. The next is 1.
	MaxExperimentID = math.MaxUint8 >> experimentIDShift
)

// CongestionReport describes the data packets that arrived on the path that carries it. Its layout, with sizes in bytes:
//
//	type 1, experiment ID (high six bits) and flags 1, period 2, queue delay 2, previous queue delay 2, loss 2
//	yield ranks, optional: four bits for each priority, 4
type CongestionReport struct {
	// ExperimentID is equal in the reports that one verdict covers.
	ExperimentID uint8
	// IsUnresponsive is the verdict that lower rates reduced neither the delay nor the loss, so the experiment's cuts are of no use.
	IsUnresponsive bool
	// EndsLimits extends that to all limits of the path, because no other congestion preceded the experiment.
	EndsLimits bool
	Period     time.Duration // that the measurement covers
	// QueueDelay is the one-way delay above the path's baseline in this period, and PreviousQueueDelay in the one before.
	QueueDelay, PreviousQueueDelay time.Duration
	Loss                           float64 // above the path's baseline, 0 to 1
	// YieldRanks compares the flows of the path with the others that meet the congestion. Feature level 4 neither sends nor reads them.
	YieldRanks YieldRanks
}

// YieldRanks is indexed by priority.
type YieldRanks [mesh.PriorityCount]YieldRank

// YieldRank tells what share of a congested link's load yields before the flows of one priority on one path. The zero value means
// that they yield in any case.
type YieldRank uint8

const (
	yieldRankBits = 4
	// yieldRankStepCount steps lead from a preceding share of 0 to one of 1.
	yieldRankStepCount = 12
	// YieldRankExempt means that the flows are too small to matter. Its preceding share exceeds 1.
	YieldRankExempt YieldRank = 1<<yieldRankBits - 1
)

// NewYieldRank rounds precedingShare, which must be from 0 to 1.
func NewYieldRank(precedingShare float64) YieldRank {
	return 1 + YieldRank(math.Round(precedingShare*yieldRankStepCount))
}

// PrecedingShare is negative for the zero value.
func (r YieldRank) PrecedingShare() float64 { return (float64(r) - 1) / yieldRankStepCount }

// Append appends the encoding of r to buffer. Durations saturate at about 6.5 s.
func (r CongestionReport) Append(buffer []byte) []byte {
	flags := r.ExperimentID << experimentIDShift
	if r.IsUnresponsive {
		flags |= congestionFlagUnresponsive
	}
	if r.EndsLimits {
		flags |= congestionFlagEndsLimits
	}
	buffer = append(buffer, byte(MessageCongestionReport), flags)
	for _, duration := range [...]time.Duration{r.Period, r.QueueDelay, r.PreviousQueueDelay} {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(max(duration/queueDelayUnit, 0), math.MaxUint16)))
	}
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(math.Round(min(max(r.Loss, 0), 1)*math.MaxUint16)))
	for priority := 0; priority < mesh.PriorityCount && r.YieldRanks != (YieldRanks{}); priority += 2 {
		buffer = append(buffer, byte(r.YieldRanks[priority]<<yieldRankBits|r.YieldRanks[priority+1]))
	}
	return buffer
}

// ParseCongestionReport decodes a MessageCongestionReport.
func ParseCongestionReport(message []byte) (CongestionReport, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	flags := reader.ReadUint8()
	report := CongestionReport{
		ExperimentID:   flags >> experimentIDShift,
		IsUnresponsive: flags&congestionFlagUnresponsive != 0,
		EndsLimits:     flags&congestionFlagEndsLimits != 0,
	}
	for _, duration := range [...]*time.Duration{&report.Period, &report.QueueDelay, &report.PreviousQueueDelay} {
		*duration = time.Duration(reader.ReadUint16()) * queueDelayUnit
	}
	report.Loss = float64(reader.ReadUint16()) / math.MaxUint16
	for priority, hasRanks := 0, reader.Len() > 0; priority < mesh.PriorityCount && hasRanks; priority += 2 {
		pair := YieldRank(reader.ReadUint8())
		report.YieldRanks[priority], report.YieldRanks[priority+1] = pair>>yieldRankBits, pair&YieldRankExempt
	}
	return report, reader.Err()
}

// ReadProbeSendTime returns the SendTime of an encoded Probe. ok is false for any other message.
func ReadProbeSendTime(message []byte) (sendTime Timestamp, ok bool) {
	reader := NewReader(message)
	header := reader.ReadBytes(probeSendTimeOffset)
	sendTime = reader.readTimestamp()
	return sendTime, reader.Err() == nil && (MessageType(header[0]) == MessageProbe || MessageType(header[0]) == MessageProbeRequest)
}
