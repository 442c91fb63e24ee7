package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// The messages of the path group protocol. They need GroupVersion.
const (
	MessageGroupUpdate = MessageType(ProtocolPathGroup) + iota
	MessageGroupAck
)

// MaxGroupRecordSize bounds the encoded length of one GroupRecord.
const MaxGroupRecordSize = 88

const maxGroupQueueTime = 10 * time.Second

// GroupMessage is the header of an update, or of the acknowledgement of one. Records follow it.
//
//	type (1) | flags (1) | sequence | queue time in ms (acknowledgements only) | number of deferred records | their indexes | records
//
// Fields without a size are varints.
type GroupMessage struct {
	Type       MessageType
	Sequence   uint64       // of the update
	AckUrgency mesh.Urgency // updates only
	// QueueTime is how long the update waited for its receiver's core, up to maxGroupQueueTime. Acknowledgements only.
	QueueTime time.Duration
	// DeferredIndexes lists the records of the update that were not applied, and must be sent again. Acknowledgements only.
	DeferredIndexes []uint16
}

// IsRoutineGroupUpdate reports whether message is an update that its sender has not marked as urgent.
func IsRoutineGroupUpdate(message []byte) bool {
	return len(message) > 1 && MessageType(message[0]) == MessageGroupUpdate && mesh.Urgency(message[1]) == mesh.Routine
}

// GroupRecordKind is the operation of a GroupRecord. It determines the fields that are encoded.
type GroupRecordKind uint8

const (
	// RecordGroup has the Label and State of a group that the sender owns.
	RecordGroup GroupRecordKind = iota
	// RecordReturn has the Label and State of a group of the receiver, which may have lost it.
	RecordReturn
	// RecordClose has the Label of a group that the sender no longer has at the receiver.
	RecordClose
	// RecordJoin puts the flow with MemberID, Member and Key into the sender's group with Label.
	RecordJoin
	// RecordLeave ends the sender's flow with MemberID.
	RecordLeave
	// RecordDeny ends the receiver's flow with MemberID, because a policy of the sender denies it.
	RecordDeny
	// RecordQuery asks what the receiver knows of the connection with Key. The acknowledgement has the answer.
	RecordQuery
	// RecordAnswer has the Answer to a query, and the Label of the connection's group, or 0. A record of that group precedes it.
	RecordAnswer
)

// GroupRecord is one operation of a GroupMessage. A writer takes it as the sender sees it, and the parser returns it as the receiver does.
//
//	kind and field mask (1)
//	group, return: label - previous label (signed) | decision | class | policy
//	decision: epoch (1) | reason and flags (1) | version | path flags (1) | relay and uplink indexes (1) of each path
//	class:    segment | service
//	join:     label - previous label (signed) | ID - previous ID (signed) | rate | version - previous version (signed) | parent | key
//	key:      address size (1) | segment | protocol (1) | local and remote port (2 each) | local and remote address
//	answer:   label - previous label (signed) | query index | initiator and flags (1) | idle seconds (1) | cookie (8)
//
// A decision, class or policy that the mask omits equals that of the previous group. So the
// groups of policies that rank paths alike share one decision, and each further one takes about four bytes.
type GroupRecord struct {
	Kind     GroupRecordKind
	Label    mesh.GroupLabel
	State    GroupState
	MemberID uint64
	Member   GroupMember
	Key      mesh.ConnectionKey // optional in a join
	Answer   TupleAnswer
	// IsTableFull replaces the cause of a RecordDeny: the sender has no room for the flow.
	IsTableFull bool
}

// GroupState is all that the two ends of a group share. Each measures its rate.
type GroupState struct {
	GroupDecision
	Segment mesh.SegmentID
	Service mesh.ServiceID // 0 if the destination is a site
	Policy  uint32
}

// GroupDecision is the part of a GroupState that a move changes.
type GroupDecision struct {
	Paths         mesh.PathSet
	Version       uint64 // of the configuration; 0 in a mirror that has only seen packets
	Epoch         mesh.GroupEpoch
	Reason        mesh.Reason
	IsProvisional bool
	IsSuspended   bool // no packet may be sent, because the policy forbids the primary path
}

// GroupMember describes a flow that joins by a record instead of a packet.
type GroupMember struct {
	Rate units.Rate
	// Version is the one that placed the flow. The group's own may be older, because an edit that changes no placement opens no group.
	Version uint64
	// Parent is the group from which the flow is splitting off, or 0.
	Parent mesh.GroupLabel
	// IsForwarded means that the flow is a connection of the built-in forwarder, which has a record only because it split off.
	IsForwarded bool
}

// TupleAnswer is what a site knows of a connection.
type TupleAnswer struct {
	QueryIndex uint16 // of the query among the records of its update
	IsKnown    bool
	// HasLostState means that the site may have forgotten the connection. It matters only without IsKnown.
	HasLostState bool
	// HasNoOrphans means that the site holds no flow of an earlier process of the local site, so that no member needs a further query.
	HasNoOrphans bool
	IsOwned      bool // the local site owns the record's Label
	Initiator    mesh.Initiator
	IdleSeconds  uint8  // since the connection's last packet; the maximum stands for any longer time
	Cookie       uint64 // 0 if the site has none
}

const (
	recordKindMask = 0x07

	groupHasDecision = 0x08
	groupHasClass    = 0x10
	groupHasPolicy   = 0x20

	joinHasKey      = 0x08
	joinHasParent   = 0x10
	joinIsForwarded = 0x20

	denyIsTableFull = 0x08

	decisionReasonMask    = 0x1f
	decisionIsProvisional = 0x20
	decisionIsSuspended   = 0x40

	answerIsKnown      = 0x04
	answerHasLostState = 0x08
	answerIsOwned      = 0x10
	answerHasNoOrphans = 0x20

	// maxRecordRate keeps the sum of the rates of millions of records from overflowing.
	maxRecordRate = uint64(units.Tbit)
)

// groupCodecState holds the fields that the next record may inherit.
type groupCodecState struct {
	label         mesh.GroupLabel
	memberID      uint64
	memberVersion uint64
	state         GroupState
}

// GroupWriter encodes messages into a buffer that it reuses. The zero value is ready for Reset.
type GroupWriter struct {
	message  []byte
	previous groupCodecState
}

// Reset starts a message with header.
func (w *GroupWriter) Reset(header GroupMessage) {
	w.message = binary.AppendUvarint(append(w.message[:0], byte(header.Type), byte(header.AckUrgency)), header.Sequence)
	if header.Type == MessageGroupAck {
		w.message = binary.AppendUvarint(w.message, uint64(min(max(header.QueueTime, 0), maxGroupQueueTime).Milliseconds()))
	}
	w.message = binary.AppendUvarint(w.message, uint64(len(header.DeferredIndexes)))
	for _, index := range header.DeferredIndexes {
		w.message = binary.AppendUvarint(w.message, uint64(index))
	}
	w.previous = groupCodecState{}
}

// Bytes returns the message, which is valid until the next Reset.
func (w *GroupWriter) Bytes() []byte { return w.message }

// AppendRecord adds record to the message.
func (w *GroupWriter) AppendRecord(record *GroupRecord) {
	w.message = w.previous.appendRecord(w.message, record)
}

// AppendGroupRecord appends the encoding of a record that inherits nothing to data.
func AppendGroupRecord(data []byte, record *GroupRecord) []byte {
	return new(groupCodecState).appendRecord(data, record)
}

// ReadGroupRecord decodes the result of AppendGroupRecord at sender.
func ReadGroupRecord(reader *Reader, sender mesh.SiteID) GroupRecord {
	return new(groupCodecState).readRecord(reader, sender)
}

func (k GroupRecordKind) hasLabel() bool { return k <= RecordJoin || k == RecordAnswer }

func (k GroupRecordKind) hasMemberID() bool { return k >= RecordJoin && k <= RecordDeny }

func (c *groupCodecState) appendRecord(data []byte, record *GroupRecord) []byte {
	maskOffset := len(data)
	data = append(data, byte(record.Kind))
	if record.Kind.hasLabel() {
		data, c.label = binary.AppendVarint(data, int64(int32(record.Label-c.label))), record.Label
	}
	if record.Kind.hasMemberID() {
		data, c.memberID = binary.AppendVarint(data, int64(record.MemberID-c.memberID)), record.MemberID
	}
	var mask byte
	switch record.Kind {
	case RecordGroup, RecordReturn:
		data, mask = c.appendState(data, &record.State)
	case RecordJoin:
		data, mask = c.appendJoin(data, record)
	case RecordDeny:
		mask = encodeFlag(record.IsTableFull, denyIsTableFull)
	case RecordQuery:
		data = appendConnectionKey(data, &record.Key)
	case RecordAnswer:
		answer := &record.Answer
		flags := byte(answer.Initiator) | encodeFlag(answer.IsKnown, answerIsKnown) | encodeFlag(answer.HasNoOrphans, answerHasNoOrphans) |
			encodeFlag(answer.HasLostState, answerHasLostState) | encodeFlag(answer.IsOwned, answerIsOwned)
		data = binary.BigEndian.AppendUint64(append(binary.AppendUvarint(data, uint64(answer.QueryIndex)), flags, answer.IdleSeconds), answer.Cookie)
	}
	data[maskOffset] |= mask
	return data
}

func (c *groupCodecState) appendState(data []byte, state *GroupState) (_ []byte, mask byte) {
	if state.GroupDecision != c.state.GroupDecision {
		flags := byte(state.Reason) | encodeFlag(state.IsProvisional, decisionIsProvisional) | encodeFlag(state.IsSuspended, decisionIsSuspended)
		data, mask = appendPathSet(binary.AppendUvarint(append(data, byte(state.Epoch), flags), state.Version), state.Paths), groupHasDecision
	}
	if state.Segment != c.state.Segment || state.Service != c.state.Service {
		data, mask = binary.AppendUvarint(binary.AppendUvarint(data, uint64(state.Segment)), uint64(state.Service)), mask|groupHasClass
	}
	if state.Policy != c.state.Policy {
		data, mask = binary.AppendUvarint(data, uint64(state.Policy)), mask|groupHasPolicy
	}
	c.state = *state
	return data, mask
}

func (c *groupCodecState) appendJoin(data []byte, record *GroupRecord) (_ []byte, mask byte) {
	data, mask = binary.AppendUvarint(data, min(uint64(record.Member.Rate), maxRecordRate)), encodeFlag(record.Member.IsForwarded, joinIsForwarded)
	data, c.memberVersion = binary.AppendVarint(data, int64(record.Member.Version-c.memberVersion)), record.Member.Version
	if record.Member.Parent != 0 {
		data, mask = binary.BigEndian.AppendUint32(data, uint32(record.Member.Parent)), mask|joinHasParent
	}
	if !record.Key.IsZero() {
		data, mask = appendConnectionKey(data, &record.Key), mask|joinHasKey
	}
	return data, mask
}

func appendConnectionKey(data []byte, key *mesh.ConnectionKey) []byte {
	start := 0
	if netip.AddrFrom16(key.LocalAddress).Is4In6() && netip.AddrFrom16(key.RemoteAddress).Is4In6() {
		start = ipv4MappedPrefixLength
	}
	data = binary.AppendUvarint(append(data, byte(len(key.LocalAddress)-start)), uint64(key.Segment))
	data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(data, key.Protocol), key.LocalPort), key.RemotePort)
	return append(append(data, key.LocalAddress[start:]...), key.RemoteAddress[start:]...)
}

// ParseGroupMessage decodes a message of sender, and appends its records to records.
func ParseGroupMessage(message []byte, sender mesh.SiteID, records []GroupRecord) (GroupMessage, []GroupRecord, error) {
	reader := NewReader(message)
	header := GroupMessage{Type: MessageType(reader.ReadUint8()), AckUrgency: mesh.Urgency(readBoundedUvarint(&reader, uint64(mesh.Urgent)))}
	if header.Sequence = reader.ReadUvarint(); header.Type == MessageGroupAck {
		header.QueueTime = time.Duration(readBoundedUvarint(&reader, uint64(maxGroupQueueTime.Milliseconds()))) * time.Millisecond
	}
	for range readBoundedUvarint(&reader, uint64(reader.Len())) {
		header.DeferredIndexes = append(header.DeferredIndexes, uint16(readBoundedUvarint(&reader, math.MaxUint16)))
	}
	reader.failed = reader.failed || header.Type != MessageGroupUpdate && header.Type != MessageGroupAck
	for previous := (groupCodecState{}); reader.Len() > 0; {
		records = append(records, previous.readRecord(&reader, sender))
	}
	if err := reader.Err(); err != nil {
		return GroupMessage{}, records[:0], fmt.Errorf("path group message: %w", err)
	}
	return header, records, nil
}

func readSignedVarint(reader *Reader) uint64 {
	zigzag := reader.ReadUvarint()
	return zigzag>>1 ^ -(zigzag & 1)
}

func (c *groupCodecState) readRecord(reader *Reader, sender mesh.SiteID) GroupRecord {
	mask := reader.ReadUint8()
	record, isValid := GroupRecord{Kind: GroupRecordKind(mask & recordKindMask)}, true
	if record.Kind.hasLabel() {
		c.label += mesh.GroupLabel(readSignedVarint(reader))
		record.Label, isValid = c.label, c.label != 0 || record.Kind == RecordAnswer
	}
	if record.Kind.hasMemberID() {
		c.memberID += readSignedVarint(reader)
		record.MemberID, isValid = c.memberID, isValid && c.memberID != 0
	}
	switch record.Kind {
	case RecordGroup, RecordReturn:
		c.readState(reader, mask, sender)
		record.State, isValid = c.state, isValid && c.state.Paths.Primary.Site != 0
	case RecordJoin:
		record.Member = GroupMember{Rate: units.Rate(readBoundedUvarint(reader, maxRecordRate)), IsForwarded: mask&joinIsForwarded != 0}
		c.memberVersion += readSignedVarint(reader)
		record.Member.Version = c.memberVersion
		if mask&joinHasParent != 0 {
			record.Member.Parent = mesh.GroupLabel(reader.ReadUint32())
		}
		if mask&joinHasKey != 0 {
			record.Key = readConnectionKey(reader)
		}
	case RecordDeny:
		record.IsTableFull = mask&denyIsTableFull != 0
	case RecordQuery:
		record.Key = readConnectionKey(reader)
	case RecordAnswer:
		record.Answer = readTupleAnswer(reader)
	}
	reader.failed = reader.failed || !isValid
	return record
}

func (c *groupCodecState) readState(reader *Reader, mask byte, sender mesh.SiteID) {
	if mask&groupHasDecision != 0 {
		epoch, flags := mesh.GroupEpoch(reader.ReadUint8()), reader.ReadUint8()
		c.state.GroupDecision = GroupDecision{
			Epoch: epoch, Reason: mesh.Reason(flags & decisionReasonMask), Version: reader.ReadUvarint(), Paths: readPathSet(reader, sender),
			IsProvisional: flags&decisionIsProvisional != 0, IsSuspended: flags&decisionIsSuspended != 0,
		}
	}
	if mask&groupHasClass != 0 {
		c.state.Segment = mesh.SegmentID(readBoundedUvarint(reader, math.MaxUint16))
		c.state.Service = mesh.ServiceID(readBoundedUvarint(reader, math.MaxUint32))
	}
	if mask&groupHasPolicy != 0 {
		c.state.Policy = uint32(readBoundedUvarint(reader, math.MaxUint32))
	}
}

// readConnectionKey returns the key as the receiver sees it.
func readConnectionKey(reader *Reader) mesh.ConnectionKey {
	const ipv4Size, ipv6Size = 4, 16
	addressSize, segment := reader.ReadUint8(), mesh.SegmentID(readBoundedUvarint(reader, math.MaxUint16))
	reader.failed = reader.failed || addressSize != ipv4Size && addressSize != ipv6Size
	tuple := readFlowTuple(reader, addressSize == ipv4Size)
	return mesh.ConnectionKey{
		LocalAddress: tuple.Destination, LocalPort: tuple.DestinationPort, RemoteAddress: tuple.Source, RemotePort: tuple.SourcePort,
		Segment: segment, Protocol: tuple.Protocol,
	}
}

func readTupleAnswer(reader *Reader) TupleAnswer {
	index, flags := uint16(readBoundedUvarint(reader, math.MaxUint16)), reader.ReadUint8()
	initiator := mesh.Initiator(flags & headerInitiatorMask)
	if initiator > mesh.InitiatorRemote {
		reader.failed = true
		return TupleAnswer{}
	}
	return TupleAnswer{
		QueryIndex: index, IsKnown: flags&answerIsKnown != 0, HasLostState: flags&answerHasLostState != 0, HasNoOrphans: flags&answerHasNoOrphans != 0,
		IsOwned: flags&answerIsOwned == 0, Initiator: initiator.Reverse(), IdleSeconds: reader.ReadUint8(), Cookie: reader.ReadUint64(),
	}
}
