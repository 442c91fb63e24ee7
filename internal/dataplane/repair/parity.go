package repair

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"pathmesh.example/pathmesh/internal/mesh"
)

// parityGroup is the XOR of some packets of a stream. It obeys the strictest method among them. The zero value is empty.
type parityGroup struct {
	lastSequence int64
	memberMask   uint32
	sizeParity   uint16
	body         []byte

	maxSize, copyCount uint8
	dueTime            mesh.Time
	holdEndTime        mesh.Time // the earliest among the members that wait for another packet, or 0
}

// canInclude reports whether the packet with sequence and method may join g, which must not be empty.
func (g *parityGroup) canInclude(sequence int64, method *mesh.RepairMethod) bool {
	return sequence-g.lastSequence <= int64(bits.LeadingZeros32(g.memberMask)) && bits.OnesCount32(g.memberMask) < int(method.ParityGroupSize)
}

func (g *parityGroup) isFull() bool { return bits.OnesCount32(g.memberMask) >= int(g.maxSize) }

func (g *parityGroup) addMember(now mesh.Time, sequence int64, body []byte, method *mesh.RepairMethod) {
	if g.memberMask == 0 {
		g.lastSequence, g.maxSize, g.dueTime = sequence, mesh.MaxParityGroupSize, mesh.Never
	}
	g.memberMask, g.lastSequence = g.memberMask<<(sequence-g.lastSequence)|1, sequence
	g.maxSize, g.copyCount = min(g.maxSize, method.ParityGroupSize), max(g.copyCount, method.CopyCount)
	g.dueTime = min(g.dueTime, now.Add(method.MaxWait))
	g.body = append(g.body, make([]byte, max(len(body)-len(g.body), 0))...)
	g.sizeParity ^= uint16(len(body))
	subtle.XORBytes(g.body, g.body, body)
}

// appendParity appends what follows the header of a parity packet.
func (g *parityGroup) appendParity(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(buffer, g.memberMask), g.sizeParity), g.body...)
}

// restoreMember returns the only member of parity that findBody lacks. body is nil if there is no such member. It overwrites parity.body.
// lastSequence is the extended sequence number of parity.
func restoreMember(parity *Packet, lastSequence int64, findBody func(sequence int64) []byte) (sequence int64, body []byte) {
	size, missingCount := parity.sizeParity, 0
	for mask := parity.memberMask; mask != 0; mask &= mask - 1 {
		member := lastSequence - int64(bits.TrailingZeros32(mask))
		if found := findBody(member); found == nil {
			sequence, missingCount = member, missingCount+1
		} else {
			size ^= uint16(len(found))
			subtle.XORBytes(parity.body, parity.body, found)
		}
	}
	if missingCount != 1 || size <= bodyHeaderSize || int(size) > len(parity.body) {
		return 0, nil
	}
	return sequence, parity.body[:size]
}
