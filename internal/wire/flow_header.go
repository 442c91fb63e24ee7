package wire

import (
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// FlowHeaderSize is the length of a FlowHeader without optional fields.
	FlowHeaderSize = 8
	// MaxFlowHeaderSize is the length of a FlowHeader with all of them.
	MaxFlowHeaderSize = FlowHeaderSize + 5 + 8 + maxPathSetSize

	maxPathSetSize = 1 + 2*(binary.MaxVarintLen32+1)
)

// PacketRole states why a numbered packet was sent.
type PacketRole uint8

const (
	// RoleOriginal is the first transmission, on the primary path.
	RoleOriginal PacketRole = iota
	// RoleSecondCopy is the copy on the second path.
	RoleSecondCopy
	// RoleStandbyCopy is a copy on the standby.
	RoleStandbyCopy
	// RoleRetransmission repeats a lost packet, on any path of the group.
	RoleRetransmission
)

// FlowHeader precedes each inner IP packet from GroupVersion on. Its first bit is set, which
// distinguishes it from an IP packet and from the data plane's other payloads.
//
//	flags (1) | epoch (1) | segment (2) | label (4)
//	optional: role (1) and sequence number (4) | cookie (8) | paths, as in a GroupRecord
//
// AppendFlowHeader takes it as the sender sees it, and ParseFlowHeader returns it as the receiver does.
type FlowHeader struct {
	Label     mesh.GroupLabel // 0 for a packet without a group, such as a reset that a gateway sends
	Segment   mesh.SegmentID
	Epoch     mesh.GroupEpoch
	IsOwned   bool // the local site owns Label
	Initiator mesh.Initiator
	// NeedsCookie means that the sender lacks the cookie of a connection that the receiver's host opened.
	NeedsCookie bool

	// The receiver discards duplicates and repairs losses by Sequence. A packet without one has RoleOriginal.
	HasSequence bool
	Role        PacketRole
	Sequence    uint32

	// Cookie is 0 if absent. Only the initiator's gateway can compute it, so returning it proves who opened the connection.
	Cookie uint64
	// Paths is zero if absent. The owner sends it while the receiver may lack Epoch and the packet's own path does not show it.
	Paths mesh.PathSet
}

const (
	headerInitiatorMask = 0x03
	headerIsOwned       = 0x04
	headerNeedsCookie   = 0x08
	headerHasSequence   = 0x10
	headerHasCookie     = 0x20
	headerHasPaths      = 0x40
	headerMarker        = 0x80
)

// HasFlowHeader reports whether a decrypted payload starts with a FlowHeader. It reads only the first byte.
func HasFlowHeader(payload []byte) bool { return len(payload) > 0 && payload[0]&headerMarker != 0 }

// AppendFlowHeader appends the encoding of header to payload.
func AppendFlowHeader(payload []byte, header *FlowHeader) []byte {
	hasPaths := header.Paths.Primary.Site != 0
	flags := headerMarker | byte(header.Initiator) | encodeFlag(header.IsOwned, headerIsOwned) | encodeFlag(header.NeedsCookie, headerNeedsCookie) |
		encodeFlag(header.HasSequence, headerHasSequence) | encodeFlag(header.Cookie != 0, headerHasCookie) | encodeFlag(hasPaths, headerHasPaths)
	payload = binary.BigEndian.AppendUint16(append(payload, flags, byte(header.Epoch)), uint16(header.Segment))
	payload = binary.BigEndian.AppendUint32(payload, uint32(header.Label))
	if header.HasSequence {
		payload = binary.BigEndian.AppendUint32(append(payload, byte(header.Role)), header.Sequence)
	}
	if header.Cookie != 0 {
		payload = binary.BigEndian.AppendUint64(payload, header.Cookie)
	}
	if hasPaths {
		payload = appendPathSet(payload, header.Paths)
	}
	return payload
}

// ParseFlowHeader fills header from a payload of sender, and returns the inner packet. It allocates nothing.
func ParseFlowHeader(payload []byte, sender mesh.SiteID, header *FlowHeader) (packet []byte, ok bool) {
	if len(payload) < FlowHeaderSize || !HasFlowHeader(payload) || mesh.Initiator(payload[0]&headerInitiatorMask) > mesh.InitiatorRemote {
		return nil, false
	}
	flags := payload[0]
	*header = FlowHeader{
		Epoch: mesh.GroupEpoch(payload[1]), Segment: mesh.SegmentID(binary.BigEndian.Uint16(payload[2:])),
		Label: mesh.GroupLabel(binary.BigEndian.Uint32(payload[4:])), IsOwned: flags&headerIsOwned == 0,
		Initiator: mesh.Initiator(flags & headerInitiatorMask).Reverse(), NeedsCookie: flags&headerNeedsCookie != 0,
	}
	reader := NewReader(payload[FlowHeaderSize:])
	if header.HasSequence = flags&headerHasSequence != 0; header.HasSequence {
		header.Role, header.Sequence = PacketRole(reader.ReadUint8()), reader.ReadUint32()
	}
	if flags&headerHasCookie != 0 {
		header.Cookie = reader.ReadUint64()
	}
	if flags&headerHasPaths != 0 {
		header.Paths = readPathSet(&reader, sender)
	}
	return payload[FlowHeaderSize+reader.offset:], !reader.failed && header.Role <= RoleRetransmission
}

// encodeFlag returns flag if isSet, and otherwise 0.
func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

const (
	pathSetHasSecond = 0x01
	pathSetIsPaused  = 0x02
	pathSetFlagMask  = 0x03
)

// appendPathSet omits the remote site, which is the receiver.
func appendPathSet(data []byte, paths mesh.PathSet) []byte {
	hasSecond := paths.Second.Exists()
	flags := encodeFlag(hasSecond, pathSetHasSecond) | encodeFlag(paths.Second.IsPaused, pathSetIsPaused)
	data = appendFlowPath(append(data, flags), paths.Primary)
	if hasSecond {
		data = appendFlowPath(data, paths.Second.Path)
	}
	return data
}

// readPathSet returns the paths of sender as the receiver sees them.
func readPathSet(reader *Reader, sender mesh.SiteID) mesh.PathSet {
	flags := reader.ReadUint8()
	paths := mesh.PathSet{Primary: readFlowPath(reader).Reverse(sender)}
	if flags&pathSetHasSecond != 0 {
		paths.Second = mesh.SecondPath{Path: readFlowPath(reader).Reverse(sender), IsPaused: flags&pathSetIsPaused != 0}
	}
	reader.failed = reader.failed || flags > pathSetFlagMask || paths.Second.Path == paths.Primary
	return paths
}
