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
//	echo, optional:          send time 3, hold time 3, packet count 3, lost count 2
//	uplink status, optional: drained set (high four bits) and down set 1, copy states (two bits each) 1
//	reports, optional:       count 1; each has kind (three bits), uplink (two) and span (three) 1, age 1, lower bound 1, mean 1
//	each withdrawal:         varint of the service ID times 4, plus the state: 1 draining, 2 unhealthy, 3 unroutable
//
// A standby is 1 followed by 0 for the same service. Wire version 2 uses a service's first entry, and so reads a drain.
type Probe struct {
	IsRequest      bool
	IsSuspicious   bool  // the sender misses packets of the receiver on the path
	InUse          bool  // the sender owns flows on the path
	Rate           uint8 // the probe rate that the sender needs from the receiver, 0 to 7
	SequenceNumber uint16
	SendTime       Timestamp
	NextInterval   time.Duration // upper bound of the time until the sender's next probe; 0 if none is scheduled
	Version        uint64        // the sender's configuration version
	Echo           Echo
	Uplinks        UplinkStatus
	Reports        []Report
	Withdrawals    []Withdrawal
}

// MaxWithdrawalCount keeps a probe within MaxMessageSize. A standby counts twice.
const MaxWithdrawalCount = 200

// Withdrawal is the state of a service that is not available at the sender. Service 0 stands for all that are not listed.
type Withdrawal struct {
	Service mesh.ServiceID
	State   mesh.ServiceState
}

// Echo acknowledges the newest probe that the sender received on the path.
type Echo struct {
	IsValid     bool
	LostCount   uint16        // of those packets, cumulative; it falls when a late packet arrives
	PacketCount uint32        // probes and data packets towards the sender, cumulative modulo PacketCountModulus
	SendTime    Timestamp     // of the acknowledged probe
	HoldTime    time.Duration // from the arrival of the acknowledged probe until this one was sent
}

// PacketCountModulus is the value at which Echo.PacketCount wraps.
const PacketCountModulus = 1 << 24

// UplinkStatus lists the sender's uplinks whose paths must be tested before they take flows, and those that must not take any.
type UplinkStatus struct {
	Down, Drained mesh.UplinkSet
	Copies        mesh.CopyStates
}

// Report is the sender's estimate of one of its risk groups. A group without a fault has none.
type Report struct {
	Kind        ReportKind
	Uplink      mesh.UplinkIndex
	Span        uint8         // the index of the period that the estimate covers, 0 to 7
	Age         time.Duration // of the oldest sample, when the probe was sent
	Lower, Mean float32       // in percent or milliseconds
}

// ReportKind is the group and the quantity of a Report.
type ReportKind uint8

// The first two kinds apply to every path over Report.Uplink, and the others to the path of the probe.
const (
	ReportUplinkLoss ReportKind = iota
	ReportTrunkLoss
	ReportRouteLoss
	ReportQueueDelay
	// In the next two, Mean is a scaled count of the group's packets, and Lower counts the lost ones.
	ReportUplinkCount
	ReportRouteCount
	// ReportDataSilence means that no data packet has arrived for Age, and ReportDataFailure that the path drops all of the sender's.
	ReportDataSilence
	ReportDataFailure
)

// MaxMagnitude is the largest value of Report.Lower and Report.Mean.
const MaxMagnitude = 254

const (
	probeRateMask  = 0x07
	probeFlagInUse = 1 << (iota + 2)
	probeFlagEcho
	probeFlagUplinks
	probeFlagReports
	probeFlagSuspicious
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
	if p.IsSuspicious {
		buffer[flagsIndex] |= probeFlagSuspicious
	}
	if p.Echo.IsValid {
		buffer[flagsIndex] |= probeFlagEcho
		buffer = appendTimestamp(buffer, p.Echo.SendTime)
		buffer = appendTimestamp(buffer, Timestamp(p.Echo.HoldTime/TimestampResolution))
		buffer = append(buffer, byte(p.Echo.PacketCount>>16), byte(p.Echo.PacketCount>>8), byte(p.Echo.PacketCount))
		buffer = binary.BigEndian.AppendUint16(buffer, p.Echo.LostCount)
	}
	if p.Uplinks != (UplinkStatus{}) {
		buffer[flagsIndex] |= probeFlagUplinks
		buffer = append(buffer, byte(p.Uplinks.Drained<<mesh.MaxUplinks|p.Uplinks.Down))
		copies := p.Uplinks.Copies
		buffer = append(buffer, byte(copies[0]|copies[1]<<2|copies[2]<<4|copies[3]<<6))
	}
	if len(p.Reports) > 0 {
		buffer[flagsIndex] |= probeFlagReports
		buffer = append(buffer, byte(len(p.Reports)))
	}
	for _, report := range p.Reports {
		buffer = append(buffer, byte(report.Kind)<<5|byte(report.Uplink)<<3|report.Span, encodeDuration(report.Age, reportAgeUnit),
			encodeMagnitude(report.Lower), encodeMagnitude(report.Mean))
	}
	for _, withdrawal := range p.Withdrawals {
		code := uint64(withdrawal.Service)<<2 | uint64(withdrawal.State-mesh.ServiceStandby)
		if withdrawal.State == mesh.ServiceStandby {
			buffer = binary.AppendUvarint(buffer, code+1)
		}
		buffer = binary.AppendUvarint(buffer, code)
	}
	return buffer
}

// ParseProbe decodes a MessageProbe or a MessageProbeRequest.
func ParseProbe(message []byte) (Probe, error) {
	reader := NewReader(message)
	messageType, flags := MessageType(reader.ReadUint8()), reader.ReadUint8()
	probe := Probe{
		IsRequest:      messageType == MessageProbeRequest,
		IsSuspicious:   flags&probeFlagSuspicious != 0,
		InUse:          flags&probeFlagInUse != 0,
		Rate:           flags & probeRateMask,
		SequenceNumber: reader.ReadUint16(),
		SendTime:       reader.readTimestamp(),
		NextInterval:   time.Duration(reader.ReadUint8()) * probeIntervalUnit,
		Version:        reader.ReadUvarint(),
	}
	if flags&probeFlagEcho != 0 {
		probe.Echo = Echo{
			IsValid:     true,
			SendTime:    reader.readTimestamp(),
			HoldTime:    time.Duration(reader.readTimestamp()) * TimestampResolution,
			PacketCount: uint32(reader.readUint(3)),
			LostCount:   reader.ReadUint16(),
		}
	}
	if flags&probeFlagUplinks != 0 {
		sets := mesh.UplinkSet(reader.ReadUint8())
		probe.Uplinks = UplinkStatus{Down: sets & mesh.AllUplinks, Drained: sets >> mesh.MaxUplinks}
		copies := mesh.CopyState(reader.ReadUint8())
		probe.Uplinks.Copies = mesh.CopyStates{copies & 3, copies >> 2 & 3, copies >> 4 & 3, copies >> 6}
	}
	if flags&probeFlagReports != 0 {
		for range min(int(reader.ReadUint8()), reader.Len()+1) {
			header := reader.ReadUint8()
			probe.Reports = append(probe.Reports, Report{
				Kind: ReportKind(header >> 5), Uplink: mesh.UplinkIndex(header >> 3 & 3), Span: header & 7,
				Age: time.Duration(reader.ReadUint8()) * reportAgeUnit, Lower: reader.readMagnitude(), Mean: reader.readMagnitude(),
			})
		}
	}
	for count := 0; reader.Len() > 0 && count < MaxWithdrawalCount; count++ {
		probe.Withdrawals = appendWithdrawal(probe.Withdrawals, reader.ReadUvarint())
	}
	return probe, reader.Err()
}

// appendWithdrawal decodes one entry. A standby replaces the drain that precedes it.
func appendWithdrawal(withdrawals []Withdrawal, code uint64) []Withdrawal {
	next, last := Withdrawal{mesh.ServiceID(code >> 2), mesh.ServiceStandby + mesh.ServiceState(code&3)}, len(withdrawals)-1
	if next.State != mesh.ServiceStandby {
		return append(withdrawals, next)
	}
	if last >= 0 && withdrawals[last] == (Withdrawal{next.Service, mesh.ServiceDraining}) {
		withdrawals[last] = next
	}
	return withdrawals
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
