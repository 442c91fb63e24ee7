package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Only a peer of feature level 5 or more is sent these messages.
const (
	// MessageGrantRequest carries a GrantRequest.
	MessageGrantRequest = MessageCongestionReport + 1 + iota
	// MessageGrant carries a Grant.
	MessageGrant
)

// GrantLevel is a position in the order of admission: a priority in the high byte, and a share of it, in 256ths, in the low byte.
// It admits every higher priority, and that share of its own. The zero value admits nothing.
type GrantLevel uint16

// GrantLevelsPerPriority is the difference between the levels at which two adjacent priorities begin.
const GrantLevelsPerPriority = 256

// GrantRequest asks a site to admit more load. Its layout, with sizes in bytes:
//
//	type 1, send time 3
//	each demand: priority (high four bits) and uplink set 1, alternatives 1, lowest hash 1, rate in kbit/s varint, flow count varint
type GrantRequest struct {
	SendTime Timestamp
	Demands  [mesh.PriorityCount]Demand
}

// Demand is the load of one priority that waits for a grant. The zero value is none.
type Demand struct {
	// Uplinks are those of the receiver that could take it now. Alternatives also has those whose paths are still being measured.
	Uplinks, Alternatives mesh.UplinkSet
	// LowestHash is the lowest among its flows, in 256ths. Those below have left with an earlier grant.
	LowestHash uint8
	Rate       units.Rate
	FlowCount  uint32
}

// Append appends the encoding of r to buffer. It rounds rates up to whole kbit/s.
func (r *GrantRequest) Append(buffer []byte) []byte {
	buffer = appendTimestamp(append(buffer, byte(MessageGrantRequest)), r.SendTime)
	for priority, demand := range r.Demands {
		if demand.Uplinks != 0 {
			buffer = append(buffer, byte(priority)<<mesh.MaxUplinks|byte(demand.Uplinks), byte(demand.Alternatives), demand.LowestHash)
			buffer = binary.AppendUvarint(buffer, uint64((demand.Rate+units.Kbit-1)/units.Kbit))
			buffer = binary.AppendUvarint(buffer, uint64(demand.FlowCount))
		}
	}
	return buffer
}

// ParseGrantRequest decodes a MessageGrantRequest. Rates saturate at 1 Tbit/s.
func ParseGrantRequest(message []byte) (GrantRequest, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	request := GrantRequest{SendTime: reader.readTimestamp()}
	for reader.Len() > 0 {
		header, alternatives, lowestHash := reader.ReadUint8(), mesh.UplinkSet(reader.ReadUint8())&mesh.AllUplinks, reader.ReadUint8()
		priority, kbitCount := header>>mesh.MaxUplinks, min(reader.ReadUvarint(), uint64(units.Tbit/units.Kbit))
		flowCount := uint32(min(reader.ReadUvarint(), math.MaxUint32))
		if priority >= mesh.PriorityCount {
			return GrantRequest{}, fmt.Errorf("%w: priority %d, expected at most %d", ErrMalformed, priority, mesh.PriorityCount-1)
		}
		if uplinks := mesh.UplinkSet(header) & mesh.AllUplinks; uplinks != 0 {
			request.Demands[priority] = Demand{
				Uplinks: uplinks, Alternatives: alternatives, LowestHash: lowestHash, Rate: units.Rate(kbitCount) * units.Kbit, FlowCount: flowCount,
			}
		}
	}
	return request, reader.Err()
}

// Grant answers a GrantRequest. Its layout, with sizes in bytes:
//
//	type 1, request time 3, hold time 1, age 1, uplink 1, level 2
type Grant struct {
	// RequestTime is the SendTime of the request, and HoldTime is at most the time from its arrival until the grant was sent.
	RequestTime Timestamp
	HoldTime    time.Duration
	// Age is at least that of the oldest sample behind the grant, when it was sent.
	Age time.Duration
	// Level is what the sender of the grant admits on its Uplink. It is 0 if the request has to wait.
	Uplink mesh.UplinkIndex
	Level  GrantLevel
}

// Append appends the encoding of g to buffer.
func (g Grant) Append(buffer []byte) []byte {
	buffer = appendTimestamp(append(buffer, byte(MessageGrant)), g.RequestTime)
	holdCount := byte(min(g.HoldTime/probeIntervalUnit, math.MaxUint8))
	buffer = append(buffer, holdCount, encodeDuration(g.Age, reportAgeUnit), byte(g.Uplink))
	return binary.BigEndian.AppendUint16(buffer, uint16(g.Level))
}

// ParseGrant decodes a MessageGrant.
func ParseGrant(message []byte) (Grant, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	grant := Grant{
		RequestTime: reader.readTimestamp(), HoldTime: time.Duration(reader.ReadUint8()) * probeIntervalUnit,
		Age: time.Duration(reader.ReadUint8()) * reportAgeUnit, Uplink: mesh.UplinkIndex(reader.ReadUint8()), Level: GrantLevel(reader.ReadUint16()),
	}
	if grant.Uplink >= mesh.MaxUplinks {
		return Grant{}, fmt.Errorf("%w: uplink index %d, expected at most %d", ErrMalformed, grant.Uplink, mesh.MaxUplinks-1)
	}
	return grant, reader.Err()
}
