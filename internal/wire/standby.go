package wire

import (
	"encoding/binary"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// MessageStandbyNotice carries a StandbyNotice. Only a peer of feature level 5 or more is sent one.
const MessageStandbyNotice = MessageGrant + 1

// silenceUnit lets one byte cover more than mesh.MaxResendDuration.
const silenceUnit = 4 * time.Millisecond

// TunnelSet is a set of the direct paths between two sites. The zero value is empty.
type TunnelSet uint16

func getTunnelBit(tunnel mesh.Path) TunnelSet {
	return 1 << (tunnel.Local*mesh.MaxUplinks + tunnel.Remote)
}

// Contains reports whether path is in s. A relayed one never is.
func (s TunnelSet) Contains(path mesh.Path) bool {
	return !path.IsRelayed() && s&getTunnelBit(path) != 0
}

// With returns s with tunnel.
func (s TunnelSet) With(tunnel mesh.Path) TunnelSet { return s | getTunnelBit(tunnel) }

// reverse returns s as the remote site sees it.
func (s TunnelSet) reverse() (reversed TunnelSet) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks * mesh.MaxUplinks) {
		if tunnel := (mesh.Path{Local: index / mesh.MaxUplinks, Remote: index % mesh.MaxUplinks}); s.Contains(tunnel) {
			reversed = reversed.With(tunnel.Reverse(0))
		}
	}
	return reversed
}

// PrioritySet is a set of traffic priorities. The zero value is empty.
type PrioritySet uint8

// Contains reports whether priority is in s.
func (s PrioritySet) Contains(priority int) bool { return s&(1<<priority) != 0 }

// With returns s with priority.
func (s PrioritySet) With(priority int) PrioritySet { return s | 1<<priority }

// StandbyNotice tells the other end of a path that it is suspect. It travels on another path. Its layout, with sizes in bytes:
//
//	type 1, flags 1, send time 3, silence 1, relay varint, uplink indexes 1, answered set 2, down set 2
//	waiting set 1, resent set 1, set of the priorities with a standby 1; for each of those: relay varint, uplink indexes 1
//
// Append takes it as the sender sees it, and ParseStandbyNotice returns it as the receiver does.
type StandbyNotice struct {
	Path     mesh.Path
	SendTime Timestamp
	// Silence is for how long Path has not delivered, up to a second.
	Silence time.Duration
	// IsShared means that the paths of other sites stopped too, and IsUplinkSilent that nothing arrives on the sender's uplink.
	IsShared, IsUplinkSilent bool
	// IsRefusal means that the sender's data plane has no standbys. It answers a notice, and gets no answer.
	IsRefusal bool
	// Answered holds the tunnels that have completed a round trip during the silence, and Down those whose test has timed out.
	Answered, Down TunnelSet

	// Only the end that chooses the standbys sets the remaining fields.
	StandbyChoice
}

// StandbyChoice holds the standbys of one path.
type StandbyChoice struct {
	// Standbys has a path for each priority whose flows are copied, and otherwise the zero Path.
	Standbys [mesh.PriorityCount]mesh.Path
	// Waiting priorities get a standby as soon as it has room. Resent priorities also send the packets of the silence again.
	Waiting, Resent PrioritySet
}

const (
	standbyIsShared = 1 << iota
	standbyIsUplinkSilent
	standbyIsRefusal
)

// Append appends the encoding of n to buffer.
func (n *StandbyNotice) Append(buffer []byte) []byte {
	flags := encodeFlag(n.IsShared, standbyIsShared) | encodeFlag(n.IsUplinkSilent, standbyIsUplinkSilent) | encodeFlag(n.IsRefusal, standbyIsRefusal)
	buffer = appendTimestamp(append(buffer, byte(MessageStandbyNotice), flags), n.SendTime)
	buffer = appendFlowPath(append(buffer, encodeDuration(max(n.Silence, 0), silenceUnit)), n.Path)
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, uint16(n.Answered)), uint16(n.Down))
	buffer = append(buffer, byte(n.Waiting), byte(n.Resent), 0)
	setIndex := len(buffer) - 1
	for priority, tunnel := range n.Standbys {
		if tunnel.Site != 0 {
			buffer[setIndex] |= 1 << priority
			buffer = appendFlowPath(buffer, tunnel)
		}
	}
	return buffer
}

// ParseStandbyNotice decodes a MessageStandbyNotice of sender.
func ParseStandbyNotice(message []byte, sender mesh.SiteID) (StandbyNotice, error) {
	reader := NewReader(message)
	reader.ReadUint8()
	flags := reader.ReadUint8()
	notice := StandbyNotice{
		IsShared: flags&standbyIsShared != 0, IsUplinkSilent: flags&standbyIsUplinkSilent != 0, IsRefusal: flags&standbyIsRefusal != 0,
		SendTime: reader.readTimestamp(), Silence: time.Duration(reader.ReadUint8()) * silenceUnit, Path: readFlowPath(&reader).Reverse(sender),
		Answered: TunnelSet(reader.ReadUint16()).reverse(), Down: TunnelSet(reader.ReadUint16()).reverse(),
	}
	notice.Waiting, notice.Resent = PrioritySet(reader.ReadUint8()), PrioritySet(reader.ReadUint8())
	copied := PrioritySet(reader.ReadUint8())
	for priority := range notice.Standbys {
		if copied.Contains(priority) {
			notice.Standbys[priority] = readFlowPath(&reader).Reverse(sender)
			reader.failed = reader.failed || notice.Standbys[priority] == notice.Path
		}
	}
	return notice, reader.Err()
}
