package forwarder

import (
	"crypto/subtle"
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A flow with redundancy and no second path follows every parityGroupSize packets with their exclusive or.
//
//	member: kind, group ID (4), index (1), data
//
// The data of a packet is its size (2) and the packet as a kindOriginal payload. The parity has the index parityGroupSize.
const (
	kindMember       = kindCopy + 1
	parityGroupSize  = 4
	memberHeaderSize = 6
	memberLengthSize = 2
	parityGroupCount = 256 // that one receiver tracks
)

// parityGroup is the exclusive or of the members that were sent or received so far.
type parityGroup struct {
	site        mesh.SiteID
	id          uint32
	memberCount int
	sum         []byte
}

func (g *parityGroup) addMember(data []byte) {
	g.sum = append(g.sum, make([]byte, max(len(data)-len(g.sum), 0))...)
	subtle.XORBytes(g.sum, g.sum, data)
	g.memberCount++
}

func (g *parityGroup) newMember(data []byte) []byte {
	header := append(binary.BigEndian.AppendUint32([]byte{byte(kindMember)}, g.id), byte(g.memberCount))
	return append(header, data...)
}

// sendWithParity schedules a packet of e, and the parity of the group that it completes.
func (t *transmitter) sendWithParity(e *entry, state *forwardingState, packet []byte) {
	sequence, peerBootNonce := t.forwarder.options.Codec.TakeSequence(state.path.Site)
	data := binary.BigEndian.AppendUint16(nil, uint16(duplicateHeaderSize+len(packet)))
	data = appendDuplicated(data, duplicateHeader{sequence: sequence}, packet)

	e.mutex.Lock()
	group := &e.ensureCopiesLocked().parity
	if group.memberCount%parityGroupSize == 0 {
		*group = parityGroup{id: uint32(sequence), sum: group.sum[:0]}
	}
	member := group.newMember(data)
	group.addMember(data)
	var parity []byte
	if group.memberCount == parityGroupSize {
		parity = group.newMember(group.sum)
	}
	e.mutex.Unlock()

	label := state.label.newPacketLabel(state.path, packet)
	label.Route.PeerBootNonce = peerBootNonce
	label.TrafficClass &^= 3 // not ECN-capable, because a mark would change a member
	t.schedulePayload(&label, member)
	if parity != nil && t.forwarder.reserveCopy(e, state.path, len(parity)) {
		label.Route.IsCopy, label.Route.Priority = true, max(label.Route.Priority, policy.LowestCriticalPriority+1)
		t.schedulePayload(&label, parity)
	}
}

// receiveMember takes a device buffer that holds a member. It reuses the parity's buffer for the packet that it restores.
func (w *ingress) receiveMember(path mesh.Path, buffer []byte) {
	member := buffer[deviceOffset:]
	if len(member) < memberHeaderSize+memberLengthSize {
		w.countDrop(DropMalformed)
		return
	}
	id := binary.BigEndian.Uint32(member[1:])
	group := &w.parityGroups[(id/parityGroupSize%8+8*uint32(path.Site))%parityGroupCount]
	if group.id != id || group.site != path.Site {
		*group = parityGroup{site: path.Site, id: id, sum: group.sum[:0]}
	}
	group.addMember(member[memberHeaderSize:])
	if member[memberHeaderSize-1] < parityGroupSize {
		w.receivePacket(path, buffer[memberHeaderSize+memberLengthSize:])
		return
	}
	size, restored := int(binary.BigEndian.Uint16(group.sum)), group.sum[memberLengthSize:]
	if group.memberCount == parityGroupSize && size <= len(restored) {
		w.receivePacket(path, append(buffer[:deviceOffset], restored[:size]...))
	}
}
