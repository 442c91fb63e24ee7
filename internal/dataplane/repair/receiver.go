package repair

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	receiverIdleTimeout = 2 * SenderIdleTimeout
	// maxInitialGap packets at the start of a stream count as lost. A higher first number means that the receiver had no room for the stream.
	maxInitialGap = 64
	// The limits of one stream, so that it cannot take the whole budget, and that a scan of its lists stays short.
	maxGapCount, maxHeldCount, maxMemberCount = 4096, 8192, 512
	// memberLifetime exceeds the wait for a parity packet.
	memberLifetime = 250 * time.Millisecond
	// minReorderTime covers the reordering among the sender's goroutines. The time that a stream has learned halves in each reorderMemory.
	minReorderTime = time.Millisecond
	reorderMemory  = 5 * time.Second
	// receiverSize is about the memory of a Receiver without stored packets.
	receiverSize = 6 << 10
)

// Tag is what the caller knows of a packet's arrival. It is 0 for a packet that parity has restored.
type Tag uint16

// Output takes what a Receiver produces. It must retain no argument, and may modify the payload of DeliverPayload.
type Output interface {
	DeliverPayload(payload []byte, tag Tag)
	SendRequest(payload []byte)
}

// Receiver is the receiving end of a stream. It delivers each payload at most once. It is not safe for concurrent use.
type Receiver struct {
	id       StreamID
	budget   *Budget
	counters *Counters

	nextSequence int64 // one more than the highest that is known to have been sent
	arrivals     duplicate.Filter
	arrivalTime  mesh.Time
	roundTrip    time.Duration
	requestCount uint8
	// reorderTime is for how long a gap waits before its first request. It follows the lateness of originals, as RFC 8985 does.
	reorderTime    time.Duration
	reorderEndTime mesh.Time

	gaps          sequenceList[gap]
	held, members sequenceList[storedPacket]
	deadline      mesh.Time // no gap, held packet or member is due earlier
	request       []byte
}

// gap is a packet that has not arrived.
type gap struct {
	detectionTime, requestTime mesh.Time // requestTime is that of the next request
	sentCount                  uint8
}

type storedPacket struct {
	body    []byte
	tag     Tag
	endTime mesh.Time
}

// sequenceList is in ascending order of sequence.
type sequenceList[T any] []numbered[T]

type numbered[T any] struct {
	sequence int64
	value    T
}

func (l sequenceList[T]) findIndex(sequence int64) (index int, isFound bool) {
	if len(l) == 0 || sequence > l[len(l)-1].sequence {
		return len(l), false
	}
	return slices.BinarySearchFunc(l, sequence, func(n numbered[T], sequence int64) int { return cmp.Compare(n.sequence, sequence) })
}

// NewReceiver returns the receiver of the stream of first, or nil if budget has no room for it. The caller must call Close.
func NewReceiver(now mesh.Time, first *Packet, budget *Budget, counters *Counters) *Receiver {
	if !budget.reserveEntry(receiverSize) {
		return nil
	}
	r := &Receiver{id: first.StreamID, budget: budget, counters: counters, arrivalTime: now, reorderTime: minReorderTime, deadline: mesh.Never}
	if first.sequence > maxInitialGap {
		r.nextSequence = int64(first.sequence)
	}
	return r
}

// Close returns the memory of r to its budget.
func (r *Receiver) Close() {
	for _, stored := range slices.Concat(r.held, r.members) {
		r.budget.releaseEntry(len(stored.value.body))
	}
	for range r.gaps {
		r.budget.releaseEntry(0)
	}
	r.gaps, r.held, r.members = nil, nil, nil
	r.budget.releaseEntry(receiverSize)
}

// HandlePacket takes a packet of the stream, which it may modify and does not retain. It delivers the payloads that are now ready.
// If isDirect is true, the caller must deliver packet.Payload() itself, and nothing else was ready.
func (r *Receiver) HandlePacket(now mesh.Time, packet *Packet, tag Tag, output Output) (isDirect bool) {
	r.arrivalTime, r.roundTrip, r.requestCount = now, packet.roundTrip, packet.requestCount
	sequence := extendSequence(packet.sequence, r.nextSequence)
	switch packet.kind {
	case kindData, kindRetransmission:
		r.recordGaps(now, sequence)
		return r.acceptBody(now, sequence, packet.body, packet, tag, output)
	case kindParity:
		r.recordGaps(now, sequence+1)
		if member, body := restoreMember(packet, sequence, r.findMember); body != nil {
			r.acceptBody(now, member, body, packet, 0, output)
		}
	default:
		r.recordGaps(now, sequence+1)
	}
	return false
}

// recordGaps notes that all packets before endSequence have been sent.
func (r *Receiver) recordGaps(now mesh.Time, endSequence int64) {
	for sequence := max(r.nextSequence, endSequence-int64(maxGapCount-len(r.gaps))); sequence < endSequence && r.budget.reserveEntry(0); sequence++ {
		r.gaps = append(r.gaps, numbered[gap]{sequence, gap{detectionTime: now, requestTime: now.Add(r.reorderTime)}})
		r.deadline = min(r.deadline, now.Add(r.reorderTime))
	}
	r.nextSequence = max(r.nextSequence, endSequence)
}

func (r *Receiver) findMember(sequence int64) []byte {
	if index, isFound := r.members.findIndex(sequence); isFound {
		return r.members[index].value.body
	}
	return nil
}

// acceptBody takes the body of the packet with sequence, which source has brought or restored.
func (r *Receiver) acceptBody(now mesh.Time, sequence int64, body []byte, source *Packet, tag Tag, output Output) (isDirect bool) {
	r.nextSequence = max(r.nextSequence, sequence+1)
	if !r.arrivals.AcceptSequence(duplicate.Sequence(sequence)) {
		return false
	}
	closesGap, header := r.closeGap(now, sequence, source.kind), parseBodyHeader(body)
	if header.isMember {
		if len(r.members) == maxMemberCount {
			r.dropOldestMember()
		}
		r.storePacket(&r.members, sequence, storedPacket{body: body, endTime: now.Add(memberLifetime)})
	}
	endTime := r.findHoldEndTime(now, sequence, header.distance, source.holdTime)
	isHeld := now < endTime && len(r.held) < maxHeldCount && r.storePacket(&r.held, sequence, storedPacket{body, tag, endTime})
	releasesOthers := closesGap && len(r.held) > 0
	if !isHeld && !releasesOthers && source.IsOriginal() {
		return true
	}
	if !isHeld {
		output.DeliverPayload(body[bodyHeaderSize:], tag)
	}
	if releasesOthers {
		r.releasePackets(now, output)
	}
	return false
}

// closeGap reports whether the packet with sequence was missing, and counts what has restored it.
func (r *Receiver) closeGap(now mesh.Time, sequence int64, kind byte) bool {
	index, isFound := r.gaps.findIndex(sequence)
	switch {
	case !isFound:
		return false
	case kind == kindParity:
		r.counters.parityPackets.Add(1)
	case kind == kindRetransmission:
		r.counters.retransmittedPackets.Add(1)
	default:
		if lateness := min(now.Sub(r.gaps[index].value.detectionTime)*5/4, r.roundTrip/2); lateness > r.reorderTime {
			r.reorderTime, r.reorderEndTime = lateness, now.Add(reorderMemory)
		}
	}
	r.gaps = slices.Delete(r.gaps, index, index+1)
	r.budget.releaseEntry(0)
	return true
}

// findHoldEndTime returns until when the packet with sequence waits for the previous one of its flow, or 0.
func (r *Receiver) findHoldEndTime(now mesh.Time, sequence int64, distance uint16, holdTime time.Duration) mesh.Time {
	if distance == 0 {
		return 0
	}
	if index, isMissing := r.gaps.findIndex(sequence - int64(distance)); isMissing {
		return r.gaps[index].value.detectionTime.Add(holdTime)
	}
	if _, isHeld := r.held.findIndex(sequence - int64(distance)); isHeld {
		return now.Add(holdTime)
	}
	return 0
}

// storePacket adds a copy of packet to list, and reports whether the budget had room.
func (r *Receiver) storePacket(list *sequenceList[storedPacket], sequence int64, packet storedPacket) bool {
	if !r.budget.reserveEntry(len(packet.body)) {
		return false
	}
	index, _ := list.findIndex(sequence)
	packet.body, r.deadline = bytes.Clone(packet.body), min(r.deadline, packet.endTime)
	*list = slices.Insert(*list, index, numbered[storedPacket]{sequence, packet})
	return true
}

func (r *Receiver) dropOldestMember() {
	r.budget.releaseEntry(len(r.members[0].value.body))
	r.members[0] = numbered[storedPacket]{}
	r.members = releaseEmpty(r.members[1:])
}

// releasePackets delivers the held packets whose predecessors have been delivered, or whose time has run out.
// It returns the earliest end time among the others.
func (r *Receiver) releasePackets(now mesh.Time, output Output) (deadline mesh.Time) {
	kept, deadline := r.held[:0], mesh.Never
	for _, next := range r.held {
		previous := next.sequence - int64(parseBodyHeader(next.value.body).distance)
		isWaiting := len(kept) > 0 && kept[len(kept)-1].sequence == previous
		if !isWaiting {
			_, isHeld := kept.findIndex(previous)
			_, isMissing := r.gaps.findIndex(previous)
			isWaiting = isHeld || isMissing
		}
		if isWaiting && now < next.value.endTime {
			kept, deadline = append(kept, next), min(deadline, next.value.endTime)
			continue
		}
		r.budget.releaseEntry(len(next.value.body))
		output.DeliverPayload(next.value.body[bodyHeaderSize:], next.value.tag)
	}
	clear(r.held[len(kept):])
	r.held = releaseEmpty(kept)
	return deadline
}

// Advance sends the requests that are due, and delivers the packets whose hold has ended.
func (r *Receiver) Advance(now mesh.Time, output Output) {
	if now >= r.reorderEndTime {
		r.reorderTime, r.reorderEndTime = max(r.reorderTime/2, minReorderTime), now.Add(reorderMemory)
	}
	if now < r.deadline {
		return
	}
	for len(r.members) > 0 && now >= r.members[0].value.endTime {
		r.dropOldestMember()
	}
	r.deadline = r.requestGaps(now, output)
	r.deadline = min(r.deadline, r.releasePackets(now, output))
	if len(r.members) > 0 {
		r.deadline = min(r.deadline, r.members[0].value.endTime.Add(memberLifetime))
	}
}

// requestGaps sends the due requests, abandons the gaps whose last request has timed out, and returns the time of the next of either.
func (r *Receiver) requestGaps(now mesh.Time, output Output) (deadline mesh.Time) {
	kept, deadline := r.gaps[:0], mesh.Never
	for _, next := range r.gaps {
		if missing := &next.value; now >= missing.requestTime {
			if missing.sentCount == mesh.MaxRepairRequestCount {
				r.counters.lostPackets.Add(1)
				r.budget.releaseEntry(0)
				continue
			}
			missing.sentCount, missing.requestTime = missing.sentCount+1, now.Add(mesh.GetRepairRetryInterval(r.roundTrip))
			if r.request = appendRequested(r.request, r.id, uint32(next.sequence)); len(r.request) == maxRequestSize {
				r.flushRequest(output)
			}
		}
		kept, deadline = append(kept, next), min(deadline, next.value.requestTime)
	}
	r.gaps = releaseEmpty(kept)
	r.flushRequest(output)
	return deadline
}

func (r *Receiver) flushRequest(output Output) {
	for count := r.requestCount; count > 0 && len(r.request) > 0; count-- {
		output.SendRequest(r.request)
	}
	r.request = r.request[:0]
}

// NextDeadline returns the latest time for the next call of Advance, or for Close once IsIdle.
func (r *Receiver) NextDeadline() mesh.Time {
	return min(r.deadline, r.arrivalTime.Add(receiverIdleTimeout))
}

// IsIdle reports whether the stream has ended.
func (r *Receiver) IsIdle(now mesh.Time) bool { return now.Sub(r.arrivalTime) >= receiverIdleTimeout }
