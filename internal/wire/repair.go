package wire

import (
	"encoding/binary"
	"fmt"
	"math"
)

// MessageRepairGrant carries a RepairGrant. Only a peer of feature level 5 or more is sent one.
const MessageRepairGrant = MessageType(ProtocolRate) + 0x0f

// RepairLevel is how much repair a receiver admits.
type RepairLevel uint8

const (
	// RepairNone withdraws the previous grant.
	RepairNone RepairLevel = iota
	// RepairLight admits what is too small to matter if the loss turns out to be a policer's.
	RepairLight
	// RepairRetransmission admits retransmissions for all flows.
	RepairRetransmission
	// RepairFull admits parity for all flows too.
	RepairFull
)

// RepairEvidence is why a receiver grants repair. Most faults affect both directions, so the other end answers with a grant of its own.
type RepairEvidence uint8

const (
	// EvidenceWeak is one lost packet, or the other end's word. It spreads no further.
	EvidenceWeak RepairEvidence = iota
	// EvidenceShared is the loss of other paths with a link in common.
	EvidenceShared
	// EvidenceMeasured is the path's own loss.
	EvidenceMeasured
)

// RepairGrant describes the loss of the data packets on the path that carries it, and lets their sender repair it.
// Its layout, with sizes in bytes:
//
//	type 1, level 1, evidence 1, flags 1, loss 2
type RepairGrant struct {
	Level    RepairLevel
	Evidence RepairEvidence
	IsBursty bool    // most packets are lost in outages
	Loss     float64 // outside those, from 0 to 1
}

const repairIsBursty = 1

// Append appends the encoding of g to buffer.
func (g RepairGrant) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(MessageRepairGrant), byte(g.Level), byte(g.Evidence), encodeFlag(g.IsBursty, repairIsBursty))
	return binary.BigEndian.AppendUint16(buffer, uint16(math.Round(min(max(g.Loss, 0), 1)*math.MaxUint16)))
}

// ParseRepairGrant decodes a MessageRepairGrant.
func ParseRepairGrant(message []byte) (RepairGrant, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	grant := RepairGrant{
		Level: RepairLevel(reader.ReadUint8()), Evidence: RepairEvidence(reader.ReadUint8()),
		IsBursty: reader.ReadUint8()&repairIsBursty != 0, Loss: float64(reader.ReadUint16()) / math.MaxUint16,
	}
	if grant.Level > RepairFull || grant.Evidence > EvidenceMeasured {
		return RepairGrant{}, fmt.Errorf(
			"repair level is %d and evidence %d, expected at most %d and %d", grant.Level, grant.Evidence, RepairFull, EvidenceMeasured)
	}
	return grant, reader.Err()
}
