package wire

import (
	"encoding/binary"
	"fmt"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MessageLegQuery asks a relay for its tunnels to a site.
	MessageLegQuery = MessageType(ProtocolLinkState) + iota
	// MessageLegReport answers a MessageLegQuery.
	MessageLegReport
)

const (
	maxLegCount          = mesh.MaxUplinks * mesh.MaxUplinks
	legQueryNeedsMetered = 0x80
	legQueryAcceptsOlder = 0x40
)

// LegMessage is a MessageLegQuery, which has no legs, or a MessageLegReport. Its layout, with sizes in bytes:
//
//	type 1, site 4
//	a query: forbidden transports and two flags 1, omitted if it is 0
//	each leg of a report: relay uplink (high four bits) and remote uplink 1, latency 2, jitter 1, loss 1
type LegMessage struct {
	Type MessageType
	Site mesh.SiteID
	Legs []Leg
	// ForbiddenTransports is the policy.TransportSet that the sender of a query cannot use.
	ForbiddenTransports uint8
	// NeedsMeteredLegs is set in a query if the unmetered legs have been of no use. An older relay ignores it.
	NeedsMeteredLegs bool
	// AcceptsOlderLegs is set in a query for flows that have a path, so the relay need not test the legs that it has measured.
	// An older relay ignores it.
	AcceptsOlderLegs bool
}

// Leg is a relay's measurement of one live tunnel to a site.
type Leg struct {
	RelayOut, Remote      mesh.UplinkIndex
	LatencyMs             uint16
	JitterMs, LossPercent float32
}

// Append appends the encoding of m to buffer.
func (m LegMessage) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(m.Type)), uint32(m.Site))
	if m.NeedsMeteredLegs {
		m.ForbiddenTransports |= legQueryNeedsMetered
	}
	if m.AcceptsOlderLegs {
		m.ForbiddenTransports |= legQueryAcceptsOlder
	}
	if m.ForbiddenTransports != 0 {
		buffer = append(buffer, m.ForbiddenTransports)
	}
	for _, leg := range m.Legs {
		buffer = append(buffer, byte(leg.RelayOut<<4|leg.Remote))
		buffer = binary.BigEndian.AppendUint16(buffer, leg.LatencyMs)
		buffer = append(buffer, encodeMagnitude(leg.JitterMs), encodeMagnitude(leg.LossPercent))
	}
	return buffer
}

// ParseLegMessage decodes a MessageLegQuery or a MessageLegReport.
func ParseLegMessage(message []byte) (LegMessage, error) {
	reader := NewReader(message)
	result := LegMessage{Type: MessageType(reader.ReadUint8()), Site: mesh.SiteID(reader.ReadUint32())}
	if result.Type == MessageLegQuery && reader.Len() == 1 {
		flags := reader.ReadUint8()
		result.ForbiddenTransports = flags &^ (legQueryNeedsMetered | legQueryAcceptsOlder)
		result.NeedsMeteredLegs, result.AcceptsOlderLegs = flags&legQueryNeedsMetered != 0, flags&legQueryAcceptsOlder != 0
	}
	for reader.Len() > 0 {
		if len(result.Legs) == maxLegCount {
			return LegMessage{}, fmt.Errorf("%w: leg report has more than %d legs", ErrMalformed, maxLegCount)
		}
		uplinks := mesh.UplinkIndex(reader.ReadUint8())
		result.Legs = append(result.Legs, Leg{
			RelayOut: uplinks >> 4, Remote: uplinks & 0x0f,
			LatencyMs: reader.ReadUint16(), JitterMs: reader.readMagnitude(), LossPercent: reader.readMagnitude(),
		})
	}
	return result, reader.Err()
}
