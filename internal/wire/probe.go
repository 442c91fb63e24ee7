package wire

import (
	"encoding/binary"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MessageProbe is a scheduled probe, or the reply to a MessageProbeRequest.
	MessageProbe = MessageType(ProtocolProbe) + iota
	// MessageProbeRequest is a probe that the receiver answers immediately.
	MessageProbeRequest
	// MessageSilenceQuery asks whether a path, other than the one that carries the query, has been silent.
	MessageSilenceQuery
	// MessageSilenceConfirmation repeats a MessageSilenceQuery if the answer is yes.
	MessageSilenceConfirmation
)

// Timestamp is the low 24 bits of a clock reading in units of 16.384 µs. It wraps after 275 s.
type Timestamp uint32

const (
	timestampShift = 14
	timestampMask  = 1<<24 - 1

	// TimestampResolution is the unit of a Timestamp.
	TimestampResolution time.Duration = 1 << timestampShift

	probeIntervalUnit = 10 * time.Millisecond
	reportAgeUnit     = 50 * time.Millisecond
)

// NewTimestamp truncates t.
func NewTimestamp(t mesh.Time) Timestamp { return Timestamp(t>>timestampShift) & timestampMask }

// Sub returns t - other. The result is correct if its magnitude is below 137 s.
func (t Timestamp) Sub(other Timestamp) time.Duration {
	return time.Duration(int32(t-other)<<8>>8) * TimestampResolution
}

// Expand returns the latest clock reading that is not after now and truncates to t.
func (t Timestamp) Expand(now mesh.Time) mesh.Time {
	return (now>>timestampShift - mesh.Time((NewTimestamp(now)-t)&timestampMask)) << timestampShift
}

// Probe measures one path in both directions. Its layout, with sizes in bytes:
//
//	type 1, flags 1, sequence number 2, send time 3, next interval 1, version varint
//	echo, optional:          send time 3, hold time 3, received count 1, lost count 1
//	uplink status, optional: drained set (high four bits) and down set 1
//	report, optional:        age 1, loss 2, trunk loss 2, queue delay 1
//	data counters, optional: sent 4, received 4, expected 4
//	each withdrawal:         varint of the service ID times 4, plus the state
type Probe struct {
	IsRequest      bool
	InUse          bool  // the sender owns flows on the path
	Rate           uint8 // the probe rate that the sender needs from the receiver, 0 to 7
	SequenceNumber uint16
	SendTime       Timestamp
	NextInterval   time.Duration // upper bound of the time until the sender's next probe; 0 if none is scheduled
	Version        uint64        // the sender's configuration version
	Echo           Echo
	Uplinks        UplinkStatus
	Report         Report
	Data           mesh.DataCounters // of the sender's forwarder
	Withdrawals    []Withdrawal
}

// MaxWithdrawalCount keeps a probe within MaxMessageSize.
const MaxWithdrawalCount = 200

// Withdrawal is the state of a service that is not available at the sender. Service 0 stands for all that are not listed.
type Withdrawal struct {
	Service mesh.ServiceID
	State   mesh.ServiceState
}

// Echo acknowledges the newest probe that the sender received on the path.
type Echo struct {
	IsValid       bool
	ReceivedCount uint8         // probes received, cumulative modulo 256
	LostCount     uint8         // probes lost, cumulative modulo 256
	SendTime      Timestamp     // of the acknowledged probe
	HoldTime      time.Duration // from the arrival of the acknowledged probe until this one was sent
}

// UplinkStatus lists the sender's uplinks that must not take flows.
type UplinkStatus struct {
	Down, Drained mesh.UplinkSet
}

// Report is what the sender's pooled measurements show about the links that the path shares with other paths.
// The zero value reports no problem and is not transmitted.
type Report struct {
	Age          time.Duration // of the oldest sample, when the probe was sent; positive
	Loss         LossEstimate  // of the links that the path crosses
	TrunkLoss    LossEstimate  // of the trunk that both ends share, on a path that does not cross it
	QueueDelayMs float32       // growth of the round-trip time on the links that the path crosses
}

// LossEstimate is a loss rate with its lower confidence bound.
type LossEstimate struct {
	Percent, MinPercent float32
}

const (
	probeRateMask  = 0x07
	probeFlagInUse = 1 << (iota + 2)
	probeFlagEcho
	probeFlagUplinks
	probeFlagReport
	probeFlagData
)

// Append appends the encoding of p to buffer.
func (p *Probe) Append(buffer []byte) []byte {
	messageType := MessageProbe
	if p.IsRequest {
		messageType = MessageProbeRequest
	}
	flagsIndex := len(buffer) + 1
	buffer = append(buffer, byte(messageType), p.Rate&probeRateMask)
	buffer = binary.BigEndian.AppendUint16(buffer, p.SequenceNumber)
	buffer = appendTimestamp(buffer, p.SendTime)
	buffer = append(buffer, encodeDuration(p.NextInterval, probeIntervalUnit))
	buffer = binary.AppendUvarint(buffer, p.Version)
	if p.InUse {
		buffer[flagsIndex] |= probeFlagInUse
	}
	if p.Echo.IsValid {
		buffer[flagsIndex] |= probeFlagEcho
		buffer = appendTimestamp(buffer, p.Echo.SendTime)
		buffer = appendTimestamp(buffer, Timestamp(p.Echo.HoldTime/TimestampResolution))
		buffer = append(buffer, p.Echo.ReceivedCount, p.Echo.LostCount)
	}
	if p.Uplinks != (UplinkStatus{}) {
		buffer[flagsIndex] |= probeFlagUplinks
		buffer = append(buffer, byte(p.Uplinks.Drained<<mesh.MaxUplinks|p.Uplinks.Down))
	}
	if report := &p.Report; report.Age > 0 {
		buffer[flagsIndex] |= probeFlagReport
		buffer = append(buffer, encodeDuration(report.Age, reportAgeUnit),
			encodeMagnitude(report.Loss.Percent), encodeMagnitude(report.Loss.MinPercent),
			encodeMagnitude(report.TrunkLoss.Percent), encodeMagnitude(report.TrunkLoss.MinPercent),
			encodeMagnitude(report.QueueDelayMs))
	}
	if p.Data != (mesh.DataCounters{}) {
		buffer[flagsIndex] |= probeFlagData
		for _, counter := range [...]uint32{p.Data.Sent, p.Data.Received, p.Data.Expected} {
			buffer = binary.BigEndian.AppendUint32(buffer, counter)
		}
	}
	for _, withdrawal := range p.Withdrawals {
		buffer = binary.AppendUvarint(buffer, uint64(withdrawal.Service)<<2|uint64(withdrawal.State))
	}
	return buffer
}

// ParseProbe decodes a MessageProbe or a MessageProbeRequest.
func ParseProbe(message []byte) (Probe, error) {
	reader := NewReader(message)
	messageType, flags := MessageType(reader.ReadUint8()), reader.ReadUint8()
	probe := Probe{
		IsRequest:      messageType == MessageProbeRequest,
		InUse:          flags&probeFlagInUse != 0,
		Rate:           flags & probeRateMask,
		SequenceNumber: reader.ReadUint16(),
		SendTime:       reader.readTimestamp(),
		NextInterval:   time.Duration(reader.ReadUint8()) * probeIntervalUnit,
		Version:        reader.ReadUvarint(),
	}
	if flags&probeFlagEcho != 0 {
		probe.Echo = Echo{
			IsValid:       true,
			SendTime:      reader.readTimestamp(),
			HoldTime:      time.Duration(reader.readTimestamp()) * TimestampResolution,
			ReceivedCount: reader.ReadUint8(),
			LostCount:     reader.ReadUint8(),
		}
	}
	if flags&probeFlagUplinks != 0 {
		sets := mesh.UplinkSet(reader.ReadUint8())
		probe.Uplinks = UplinkStatus{Down: sets & mesh.AllUplinks, Drained: sets >> mesh.MaxUplinks}
	}
	if flags&probeFlagReport != 0 {
		probe.Report = Report{
			Age:          time.Duration(max(reader.ReadUint8(), 1)) * reportAgeUnit,
			Loss:         LossEstimate{reader.readMagnitude(), reader.readMagnitude()},
			TrunkLoss:    LossEstimate{reader.readMagnitude(), reader.readMagnitude()},
			QueueDelayMs: reader.readMagnitude(),
		}
	}
	if flags&probeFlagData != 0 {
		probe.Data = mesh.DataCounters{Sent: reader.ReadUint32(), Received: reader.ReadUint32(), Expected: reader.ReadUint32()}
	}
	for reader.Len() > 0 && len(probe.Withdrawals) < MaxWithdrawalCount {
		value := reader.ReadUvarint()
		probe.Withdrawals = append(probe.Withdrawals, Withdrawal{mesh.ServiceID(value >> 2), mesh.ServiceState(value & 3)})
	}
	return probe, reader.Err()
}

func appendTimestamp(buffer []byte, timestamp Timestamp) []byte {
	return append(buffer, byte(timestamp>>16), byte(timestamp>>8), byte(timestamp))
}

func (r *Reader) readTimestamp() Timestamp { return Timestamp(r.readUint(3)) }

// encodeDuration rounds duration up to a multiple of unit, and saturates at 255 units.
func encodeDuration(duration, unit time.Duration) byte {
	return byte(min((duration+unit-1)/unit, math.MaxUint8))
}

// encodeMagnitude maps a value from 0 to 254 to one byte, 16 * sqrt(value), so that small values keep their precision.
func encodeMagnitude(value float32) byte {
	return byte(min(math.Round(16*math.Sqrt(float64(value))), math.MaxUint8))
}

func (r *Reader) readMagnitude() float32 {
	root := float32(r.ReadUint8()) / 16
	return root * root
}
