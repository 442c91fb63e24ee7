package transport

import (
	"bytes"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// reassemblyTimeout discards an incomplete message. Its sender has abandoned it by then.
	reassemblyTimeout = 2 * progressTimeout
	// The declared sizes of incomplete messages are bounded for each peer and in total.
	// A fragment beyond a bound is dropped, and its sender repeats it.
	maxPeerReassemblySize  = MaxReliableMessageSize + MaxReliableMessageSize/4
	maxTotalReassemblySize = 2 * MaxReliableMessageSize
)

// reassembly is an inbound reliable message of several fragments.
type reassembly struct {
	id              uint64
	size            int
	data            []byte // grows as fragments arrive
	contiguousCount int
	hasArrived      [maxWindow]bool // by index modulo maxWindow, for the fragments from contiguousCount
	path            mesh.Path       // of the last fragment
	receiveTime     mesh.Time
	isAckDue        bool
}

func (t *Transport) handleFragment(now mesh.Time, p *peer, from *arrival, message []byte) error {
	fragment, err := wire.ParseFragment(message)
	if err != nil {
		return err
	}
	if fragment.MessageSize > MaxReliableMessageSize {
		return fmt.Errorf("%w: message size %d, expected at most %d", wire.ErrMalformed, fragment.MessageSize, MaxReliableMessageSize)
	}
	deliveredIDs, complete := &t.ensureTransfers(p).deliveredIDs, fragment.Data
	isInProgress := p.transfers.findReassembly(fragment.MessageID, int(fragment.MessageSize)) != nil
	if isInProgress || fragment.MessageSize > wire.FragmentSize && !deliveredIDs.contains(fragment.MessageID) {
		complete = t.reassembleMessage(now, p, from.path, fragment)
		if complete == nil {
			return nil
		}
	}
	// The sender has nothing left to send, so the final acknowledgement need not wake it.
	ack := wire.FragmentAck{MessageID: fragment.MessageID, ContiguousCount: uint64(countFragments(int(fragment.MessageSize)))}
	t.Send(now, from.path, mesh.Routine, wire.AppendFragmentAck(t.messageBuffer[:0], ack))
	if deliveredIDs.acceptCounter(fragment.MessageID) || isInProgress {
		t.handler.HandleMessage(now, from.time, from.path, complete)
	}
	return nil
}

// reassembleMessage stores fragment and returns the message if it is now complete.
func (t *Transport) reassembleMessage(now mesh.Time, p *peer, path mesh.Path, fragment wire.Fragment) []byte {
	r := t.ensureReassembly(p, fragment.MessageID, int(fragment.MessageSize))
	if r == nil {
		t.counters.Rejected[RejectRateLimited]++
		return nil
	}
	r.path, r.receiveTime = path, now
	r.storeFragment(int(fragment.Index), fragment.Data)
	if r.contiguousCount == countFragments(r.size) {
		t.removeReassemblies(p, func(other *reassembly) bool { return other == r })
		return r.data
	}
	// One acknowledgement in Advance covers all fragments of this wake-up.
	if !r.isAckDue {
		r.isAckDue = true
		t.reliable.dueAcks = append(t.reliable.dueAcks, r)
		t.reliable.deadline = now
	}
	return nil
}

func (p *peerTransfers) findReassembly(id uint64, size int) *reassembly {
	for _, r := range p.inbound {
		if r.id == id && r.size == size {
			return r
		}
	}
	return nil
}

// ensureReassembly returns nil if a new reassembly would exceed a bound.
func (t *Transport) ensureReassembly(p *peer, id uint64, size int) *reassembly {
	if r := p.transfers.findReassembly(id, size); r != nil {
		return r
	}
	peerSize := size
	for _, r := range p.transfers.inbound {
		peerSize += r.size
	}
	if len(p.transfers.inbound) >= maxMessageIDSpan || peerSize > maxPeerReassemblySize ||
		t.reliable.reassemblySize+size > maxTotalReassemblySize {
		return nil
	}
	created := &reassembly{id: id, size: size}
	p.transfers.inbound = append(p.transfers.inbound, created)
	t.reliable.reassemblySize += size
	return created
}

// storeFragment ignores a fragment outside the sender's largest window.
func (r *reassembly) storeFragment(index int, data []byte) {
	if index < r.contiguousCount || index >= r.contiguousCount+maxWindow {
		return
	}
	offset := index * wire.FragmentSize
	if missingLength := offset + len(data) - len(r.data); missingLength > 0 {
		r.data = append(r.data, make([]byte, missingLength)...)
	}
	copy(r.data[offset:], data)
	r.hasArrived[index%maxWindow] = true
	for ; r.hasArrived[r.contiguousCount%maxWindow]; r.contiguousCount++ {
		r.hasArrived[r.contiguousCount%maxWindow] = false
	}
}

func (t *Transport) sendDueAcks(now mesh.Time) {
	for _, r := range t.reliable.dueAcks {
		if !r.isAckDue {
			continue
		}
		r.isAckDue = false
		var bitmap [maxWindow / 8]byte
		for offset := range maxWindow {
			if r.hasArrived[(r.contiguousCount+offset)%maxWindow] {
				bitmap[offset/8] |= 1 << (offset % 8)
			}
		}
		ack := wire.FragmentAck{MessageID: r.id, ContiguousCount: uint64(r.contiguousCount), Bitmap: bytes.TrimRight(bitmap[:], "\x00")}
		t.Send(now, r.path, mesh.Urgent, wire.AppendFragmentAck(t.messageBuffer[:0], ack))
	}
	t.reliable.dueAcks = nil
}

func (t *Transport) expireReassemblies(now mesh.Time, p *peer) {
	if p.transfers != nil {
		t.removeReassemblies(p, func(r *reassembly) bool { return now.Sub(r.receiveTime) >= reassemblyTimeout })
	}
}

func (t *Transport) removeReassemblies(p *peer, matches func(*reassembly) bool) {
	p.transfers.inbound = slices.DeleteFunc(p.transfers.inbound, func(r *reassembly) bool {
		if !matches(r) {
			return false
		}
		t.reliable.reassemblySize -= r.size
		r.isAckDue = false
		return true
	})
}

// CountArrivedFragments returns how far the incomplete messages from site have arrived. It is 0 only if there are none.
func (t *Transport) CountArrivedFragments(site mesh.SiteID) (count int) {
	if p := t.peers.Get(site); p != nil && p.transfers != nil {
		for _, r := range p.transfers.inbound {
			count += max(r.contiguousCount, 1)
		}
	}
	return count
}
