package forwarder

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// These admit a packet of the largest device MTU, 9,000 bytes, on a path of pmtu.MinSize.
	maxFragmentedSize = 9216
	maxFragmentCount  = 32
	// The fragments of a packet are sent back to back, so only a lost or reordered one keeps it incomplete.
	maxIncompleteCount = 512
	reassemblyTimeout  = time.Second
)

// reassembler joins the fragments that arrive at one socket. It is not safe for concurrent use.
type reassembler struct {
	incomplete map[reassemblyKey]*reassembly
	ring       [maxIncompleteCount]reassembly // in order of the first fragment's arrival
	firstIndex int
	usedCount  int
	lostCount  uint64 // packets that were discarded incomplete
}

type reassemblyKey struct {
	path   mesh.Path
	header fragmentHeader
}

type reassembly struct {
	key         reassemblyKey
	startTime   mesh.Time
	missingMask uint32 // by fragment index; 0 once the packet is complete
	packet      []byte
}

// addFragment returns the packet that payload completes, valid until the next call, or nil. ok is false if payload is malformed.
func (r *reassembler) addFragment(now mesh.Time, path mesh.Path, payload []byte) (packet []byte, ok bool) {
	header, index, data, ok := parseFragment(payload)
	if !ok {
		return nil, false
	}
	key := reassemblyKey{path: path, header: header}
	current := r.incomplete[key]
	if current == nil {
		current = r.startReassembly(now, key)
	}
	copy(current.packet[min(index*len(data), header.packetSize):], data)
	current.missingMask &^= 1 << index
	if current.missingMask != 0 {
		return nil, true
	}
	delete(r.incomplete, key)
	// Releasing the newest slot at once keeps fragments that arrive in order within one buffer, and evicts nothing.
	if current == r.getSlot(r.usedCount-1) {
		r.usedCount--
	}
	return current.packet, true
}

func (r *reassembler) getSlot(offset int) *reassembly {
	return &r.ring[(r.firstIndex+offset)%len(r.ring)]
}

func (r *reassembler) startReassembly(now mesh.Time, key reassemblyKey) *reassembly {
	if r.usedCount == len(r.ring) {
		r.releaseOldest()
	}
	slot, size := r.getSlot(r.usedCount), key.header.packetSize
	r.usedCount++
	*slot = reassembly{key: key, startTime: now, missingMask: 1<<key.header.count - 1, packet: slices.Grow(slot.packet[:0], size)[:size]}
	if r.incomplete == nil {
		r.incomplete = make(map[reassemblyKey]*reassembly)
	}
	r.incomplete[key] = slot
	return slot
}

func (r *reassembler) releaseOldest() {
	if oldest := r.getSlot(0); oldest.missingMask != 0 {
		delete(r.incomplete, oldest.key)
		r.lostCount++
	}
	r.firstIndex = (r.firstIndex + 1) % len(r.ring)
	r.usedCount--
}

// expirePackets returns the number of packets that were discarded incomplete since the previous call.
func (r *reassembler) expirePackets(now mesh.Time) (lostCount uint64) {
	for r.usedCount > 0 && now.Sub(r.getSlot(0).startTime) >= reassemblyTimeout {
		r.releaseOldest()
	}
	lostCount, r.lostCount = r.lostCount, 0
	return lostCount
}
