package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The messages of the flow protocol of wire version 3. Only package legacy uses this file.
const (
	MessageFlowUpdate = MessageType(ProtocolFlow) + iota
	MessageFlowAck
)

// MaxFlowRecordSize bounds the encoded length of one FlowRecord.
const MaxFlowRecordSize = 128

// FlowUpdate is the header of a message that carries the current state of some flows.
//
//	type (1) | ack urgency (1) | boot nonce (4) | sequence | sequence - floor | sequence - base | records
//
// Fields without a size are varints.
type FlowUpdate struct {
	AckUrgency mesh.Urgency
	BootNonce  uint32
	Sequence   uint64
	Floor      uint64 // the sender ignores acknowledgements of lower sequence numbers
	Base       uint64 // the sender transmits all of its flows at this sequence number or a higher one
}

// FlowRecordKind is the operation of a FlowRecord.
type FlowRecordKind uint8

const (
	// FlowBind creates or updates the binding of a flow that the sender owns.
	FlowBind FlowRecordKind = iota
	// FlowRestore returns a flow to the receiver, which owned it before it restarted.
	FlowRestore
	// FlowClose removes a binding. Only the record's ID is encoded.
	FlowClose
	// FlowDeny ends a flow of the receiver, whose binding a policy of the sender has removed. Only the record's ID is encoded.
	FlowDeny
)

// FlowRecord is the state of one flow, as the sender sees it.
//
//	kind and field mask (1) | ID - previous ID (signed)
//	decision: relay | four uplink indexes (1) | reason and flags (1) | version | site epoch (1), unless it is 0
//	          | relay and uplink indexes of the second path, if there is one
//	class:    policy | service
//	rate
//	dwell:    flags (1; the low five bits are ignored) | remaining time in units of FlowDwellUnit | an offer, like a decision
//	tuple:    protocol (1) | source and destination port (2 each) | source and destination address (4 or 16 each)
//	proof:    8 bytes, after a tuple with addresses of 16
//
// A decision, class, rate or dwell state that the mask omits equals that of the previous record.
// The first record's ID is relative to the boot nonce shifted left by 32 bits.
type FlowRecord struct {
	Kind     FlowRecordKind
	ID       uint64
	Decision FlowDecision
	Policy   uint32
	Service  mesh.ServiceID
	Rate     uint64 // bit/s
	Dwell    FlowDwell
	Tuple    FlowTuple // zero if the flow has none, or the receiver has acknowledged it
	// TupleProof is optional and needs a Tuple. Only the owner can compute it, and a restore record returns it unchanged.
	TupleProof uint64
}

// FlowDecision is the part of a FlowRecord that a move changes.
type FlowDecision struct {
	Version     uint64
	Path        mesh.Path       // Site is 0: the remote site is the receiver
	Second      mesh.SecondPath // likewise; zero unless HasSecond
	HasSecond   bool
	Reason      mesh.Reason
	Provisional bool
	SiteEpoch   uint8 // the number of moves to another site, modulo 256
}

// FlowDwell is the part of a FlowRecord that lets a restarted owner keep the dwell time.
type FlowDwell struct {
	RemainingTime time.Duration // a multiple of FlowDwellUnit
	IsUnconfirmed bool          // the last move may not have taken effect at the owner
	IsLongLived   bool          // the flow is a connection that must outlast a long silence after its restoration
	IsSuspended   bool          // no packet of the flow may be sent
	// The owner may commit Offer once the record is acknowledged. A restore record returns it unchanged.
	HasOffer bool
	Offer    FlowDecision
}

// FlowDwellUnit is the resolution of FlowDwell.RemainingTime.
const FlowDwellUnit = 100 * time.Millisecond

const (
	flowKindMask       = 0x03
	flowHasDecision    = 0x04
	flowHasClass       = 0x08
	flowHasRate        = 0x10
	flowTupleMask      = 0x60
	flowHasIPv6Tuple   = 0x20
	flowHasProvenTuple = 0x40
	flowHasIPv4Tuple   = 0x60
	flowHasDwell       = 0x80

	flowIsUnconfirmed = 0x20
	flowHasOffer      = 0x40
	flowIsLongLived   = 0x80
	flowIsSuspended   = 0x01 // likewise. With flowHasLegacyPath, the bit is part of an uplink index.
	flowHasLegacyPath = 0x10

	flowReasonMask    = 0x0f
	flowHasSecondPath = 0x10
	flowIsPaused      = 0x20
	flowIsProvisional = 0x40
	flowHasSiteEpoch  = 0x80
)

// FlowUpdateWriter encodes update messages into a buffer that it reuses. The zero value is ready for Reset.
type FlowUpdateWriter struct {
	message  []byte
	previous FlowRecord
}

// Reset starts a message with header.
func (w *FlowUpdateWriter) Reset(header FlowUpdate) {
	w.message = append(w.message[:0], byte(MessageFlowUpdate), byte(header.AckUrgency))
	w.message = binary.BigEndian.AppendUint32(w.message, header.BootNonce)
	w.message = binary.AppendUvarint(w.message, header.Sequence)
	w.message = binary.AppendUvarint(w.message, header.Sequence-header.Floor)
	w.message = binary.AppendUvarint(w.message, header.Sequence-header.Base)
	w.previous = FlowRecord{ID: uint64(header.BootNonce) << 32}
}

// Bytes returns the message, which is valid until the next Reset.
func (w *FlowUpdateWriter) Bytes() []byte { return w.message }

// AppendRecord adds record to the message.
func (w *FlowUpdateWriter) AppendRecord(record *FlowRecord) {
	maskOffset, mask, previous := len(w.message), byte(record.Kind), &w.previous
	w.message = binary.AppendVarint(append(w.message, mask), int64(record.ID-previous.ID))
	previous.ID = record.ID
	if record.Kind >= FlowClose {
		return
	}
	if record.Decision != previous.Decision {
		mask, previous.Decision = mask|flowHasDecision, record.Decision
		w.message = appendFlowDecision(w.message, record.Decision)
	}
	if record.Policy != previous.Policy || record.Service != previous.Service {
		mask, previous.Policy, previous.Service = mask|flowHasClass, record.Policy, record.Service
		w.message = binary.AppendUvarint(binary.AppendUvarint(w.message, uint64(record.Policy)), uint64(record.Service))
	}
	if record.Rate != previous.Rate {
		mask, previous.Rate = mask|flowHasRate, record.Rate
		w.message = binary.AppendUvarint(w.message, record.Rate)
	}
	if record.Dwell != previous.Dwell {
		mask, previous.Dwell = mask|flowHasDwell, record.Dwell
		w.message = appendFlowDwell(w.message, record.Dwell)
	}
	if record.Tuple != (FlowTuple{}) {
		mask |= w.appendTuple(&record.Tuple, record.TupleProof)
	}
	w.message[maskOffset] = mask
}

// appendTuple returns the bits of the field mask that describe tuple.
func (w *FlowUpdateWriter) appendTuple(tuple *FlowTuple, proof uint64) byte {
	mask, start := byte(flowHasIPv6Tuple), 0
	if proof == 0 && netip.AddrFrom16(tuple.Source).Is4In6() && netip.AddrFrom16(tuple.Destination).Is4In6() {
		mask, start = flowHasIPv4Tuple, ipv4MappedPrefixLength
	}
	w.message = binary.BigEndian.AppendUint16(append(w.message, tuple.Protocol), tuple.SourcePort)
	w.message = binary.BigEndian.AppendUint16(w.message, tuple.DestinationPort)
	w.message = append(append(w.message, tuple.Source[start:]...), tuple.Destination[start:]...)
	if proof != 0 {
		mask, w.message = flowHasProvenTuple, binary.BigEndian.AppendUint64(w.message, proof)
	}
	return mask
}

func appendFlowDecision(message []byte, decision FlowDecision) []byte {
	reason := byte(decision.Reason)
	if decision.HasSecond {
		reason |= flowHasSecondPath
	}
	if decision.Second.IsPaused {
		reason |= flowIsPaused
	}
	if decision.Provisional {
		reason |= flowIsProvisional
	}
	if decision.SiteEpoch != 0 {
		reason |= flowHasSiteEpoch
	}
	message = append(appendFlowPath(message, decision.Path), reason)
	message = binary.AppendUvarint(message, decision.Version)
	if decision.SiteEpoch != 0 {
		message = append(message, decision.SiteEpoch)
	}
	if decision.HasSecond {
		message = appendFlowPath(message, decision.Second.Path)
	}
	return message
}

func appendFlowDwell(message []byte, dwell FlowDwell) []byte {
	var flags byte
	if dwell.IsUnconfirmed {
		flags |= flowIsUnconfirmed
	}
	if dwell.HasOffer {
		flags |= flowHasOffer
	}
	if dwell.IsSuspended {
		flags |= flowIsSuspended
	}
	if dwell.IsLongLived {
		flags |= flowIsLongLived
	}
	message = binary.AppendUvarint(append(message, flags), uint64(dwell.RemainingTime/FlowDwellUnit))
	if dwell.HasOffer {
		message = appendFlowDecision(message, dwell.Offer)
	}
	return message
}

// ParseFlowUpdate decodes an update message and appends its records to records.
func ParseFlowUpdate(message []byte, records []FlowRecord) (FlowUpdate, []FlowRecord, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	header := FlowUpdate{AckUrgency: mesh.Urgency(readBoundedUvarint(&reader, uint64(mesh.Urgent)))}
	header.BootNonce = reader.ReadUint32()
	header.Sequence = reader.ReadUvarint()
	header.Floor = header.Sequence - readBoundedUvarint(&reader, header.Sequence)
	header.Base = header.Sequence - readBoundedUvarint(&reader, header.Sequence)
	previous := FlowRecord{ID: uint64(header.BootNonce) << 32}
	for reader.Len() > 0 {
		records = append(records, readFlowRecord(&reader, &previous))
	}
	return header, records, reader.Err()
}

// readFlowRecord updates the fields of previous that the next record may inherit.
func readFlowRecord(reader *Reader, previous *FlowRecord) FlowRecord {
	mask, zigzagDelta := reader.ReadUint8(), reader.ReadUvarint()
	previous.ID += zigzagDelta>>1 ^ -(zigzagDelta & 1)
	kind := FlowRecordKind(mask & flowKindMask)
	if kind >= FlowClose {
		reader.failed = reader.failed || mask != byte(kind)
		return FlowRecord{Kind: kind, ID: previous.ID}
	}
	if mask&flowHasDecision != 0 {
		previous.Decision = readFlowDecision(reader)
	}
	if mask&flowHasClass != 0 {
		previous.Policy = uint32(readBoundedUvarint(reader, math.MaxUint32))
		previous.Service = mesh.ServiceID(readBoundedUvarint(reader, math.MaxUint32))
	}
	if mask&flowHasRate != 0 {
		previous.Rate = reader.ReadUvarint()
	}
	if mask&flowHasDwell != 0 {
		previous.Dwell = readFlowDwell(reader)
	}
	record := *previous
	record.Kind = kind
	if mask&flowTupleMask != 0 {
		record.Tuple = readFlowTuple(reader, mask&flowTupleMask == flowHasIPv4Tuple)
	}
	if mask&flowTupleMask == flowHasProvenTuple {
		record.TupleProof = reader.ReadUint64()
		reader.failed = reader.failed || record.Tuple == FlowTuple{}
	}
	return record
}

func readFlowDecision(reader *Reader) FlowDecision {
	path, reason := readFlowPath(reader), reader.ReadUint8()
	decision := FlowDecision{
		Path:        path,
		HasSecond:   reason&flowHasSecondPath != 0,
		Reason:      mesh.Reason(reason & flowReasonMask),
		Provisional: reason&flowIsProvisional != 0,
		Version:     reader.ReadUvarint(),
	}
	if reason&flowHasSiteEpoch != 0 {
		decision.SiteEpoch = reader.ReadUint8()
	}
	if decision.HasSecond {
		decision.Second = mesh.SecondPath{Path: readFlowPath(reader), IsPaused: reason&flowIsPaused != 0}
	}
	return decision
}

func readFlowDwell(reader *Reader) FlowDwell {
	flags := reader.ReadUint8()
	dwell := FlowDwell{
		RemainingTime: time.Duration(readBoundedUvarint(reader, math.MaxUint16)) * FlowDwellUnit,
		IsUnconfirmed: flags&flowIsUnconfirmed != 0, IsLongLived: flags&flowIsLongLived != 0,
		IsSuspended: flags&(flowIsSuspended|flowHasLegacyPath) == flowIsSuspended,
	}
	if flags&flowHasOffer != 0 {
		dwell.HasOffer, dwell.Offer = true, readFlowDecision(reader)
	}
	return dwell
}

// FlowAck acknowledges one update message.
//
//	type (1) | restore pending (1) | boot nonce (4) | sequence | indexes of refused and denied records
type FlowAck struct {
	IsRestoring    bool // the sender has flows of the receiver's previous boot that it has not delivered yet
	BootNonce      uint32
	Sequence       uint64
	RefusedRecords []int // indexes of the bindings that exceeded the table limit
	DeniedRecords  []int // indexes of the bindings that a policy of the sender denies
}

// deniedRecordOffset is added to the encoded index of a denied record.
const deniedRecordOffset = 1 << 16

// AppendFlowAck appends the encoding of ack to message.
func AppendFlowAck(message []byte, ack FlowAck) []byte {
	var restoreFlag byte
	if ack.IsRestoring {
		restoreFlag = 1
	}
	message = binary.BigEndian.AppendUint32(append(message, byte(MessageFlowAck), restoreFlag), ack.BootNonce)
	message = binary.AppendUvarint(message, ack.Sequence)
	for _, index := range ack.RefusedRecords {
		message = binary.AppendUvarint(message, uint64(index))
	}
	for _, index := range ack.DeniedRecords {
		message = binary.AppendUvarint(message, uint64(index+deniedRecordOffset))
	}
	return message
}

// ParseFlowAck decodes an acknowledgement.
func ParseFlowAck(message []byte) (FlowAck, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	ack := FlowAck{IsRestoring: readBoundedUvarint(&reader, 1) == 1, BootNonce: reader.ReadUint32(), Sequence: reader.ReadUvarint()}
	for reader.Len() > 0 {
		if index := int(readBoundedUvarint(&reader, 2*deniedRecordOffset-1)); index < deniedRecordOffset {
			ack.RefusedRecords = append(ack.RefusedRecords, index)
		} else {
			ack.DeniedRecords = append(ack.DeniedRecords, index-deniedRecordOffset)
		}
	}
	if err := reader.Err(); err != nil {
		return FlowAck{}, fmt.Errorf("flow acknowledgement: %w", err)
	}
	return ack, nil
}
