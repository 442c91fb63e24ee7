package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// SenderIdleTimeout ends a stream at its sender. The receiver keeps it for longer, so a stream never outlasts its receiver's state.
	SenderIdleTimeout = 3 * time.Second
	// parityDelay lets the last member of a group leave before its parity, which another goroutine sends.
	parityDelay = time.Millisecond
	// expiryInterval is how long an expired packet may stay in the memory of a stream that has paused.
	expiryInterval = 250 * time.Millisecond
	// flowSlotCount flows of a stream are kept in order independently. Flows that share a slot also wait for each other's packets.
	flowSlotCount = 128
	// senderSize is about the memory of a Sender without stored packets.
	senderSize = 4 << 10
)

// Sender is the sending end of a stream. It is not safe for concurrent use.
type Sender struct {
	id       StreamID
	budget   *Budget
	counters *Counters

	nextSequence int64
	sendTime     mesh.Time // of the latest packet
	roundTrip    time.Duration
	// flowSequences holds, by flow hash, the low bits of one more than the number of the flow's latest packet that keeps its order.
	flowSequences [flowSlotCount]uint32

	retained   []retainedPacket // in order of sequence
	expiryTime mesh.Time        // when expirePackets last ran
	openGroup  parityGroup
	fullGroups []parityGroup

	// The strictest method of the recent packets determines the markers and the request count.
	markerInterval  recentValue[time.Duration]
	requestCount    recentValue[uint8]
	markerTime      mesh.Time // of the next marker
	sentMarkerCount int       // since the latest packet

	buffer []byte
}

type retainedPacket struct {
	sequence           int64
	expiryTime         mesh.Time
	retransmissionTime mesh.Time // of the latest retransmission, or 0
	requestCount       uint8
	copyCount          uint8
	body               []byte
}

// recentValue holds the strictest value among those that have not expired.
type recentValue[T any] struct {
	value      T
	expiryTime mesh.Time
}

func (r *recentValue[T]) update(now, expiryTime mesh.Time, value T, isAsStrict bool) {
	if isAsStrict || now >= r.expiryTime {
		r.value, r.expiryTime = value, expiryTime
	}
}

// NewSender returns nil if budget has no room for another stream. The caller must call Close.
func NewSender(now mesh.Time, id StreamID, budget *Budget, counters *Counters) *Sender {
	if !budget.reserveEntry(senderSize) {
		return nil
	}
	return &Sender{id: id, budget: budget, counters: counters, sendTime: now, markerTime: mesh.Never}
}

// Close returns the memory of s to its budget.
func (s *Sender) Close() {
	for len(s.retained) > 0 {
		s.dropOldestPacket()
	}
	for _, group := range s.fullGroups {
		s.budget.releaseEntry(len(group.body))
	}
	s.fullGroups = nil
	s.budget.releaseEntry(senderSize)
}

// AppendPacket appends the stream's packet for payload to buffer. flowID is a hash of its flow, and roundTrip that of the path.
func (s *Sender) AppendPacket(now mesh.Time, buffer, payload []byte, flowID uint64, method mesh.RepairMethod, roundTrip time.Duration) []byte {
	sequence, flowSequence := s.nextSequence, &s.flowSequences[flowID%flowSlotCount]
	s.nextSequence, s.sendTime, s.roundTrip = sequence+1, now, roundTrip
	header, holdTime := bodyHeader{isMember: method.ParityGroupSize > 0}, time.Duration(0)
	if distance := uint32(sequence) + 1 - *flowSequence; method.KeepsOrder && *flowSequence != 0 && distance <= maxDistance {
		header.distance, holdTime = uint16(distance), selectHoldTime(method, roundTrip)
	}
	if method.KeepsOrder {
		*flowSequence = uint32(sequence) + 1
	}
	if method.MaxDelay > 0 {
		s.requestCount.update(now, now.Add(method.MaxDelay), method.CopyCount, method.CopyCount >= s.requestCount.value)
		s.markerInterval.update(now, now.Add(mesh.RepairMarkerCount*method.MaxWait), method.MaxWait, method.MaxWait <= s.markerInterval.value)
	}
	if now < s.markerInterval.expiryTime {
		s.markerTime, s.sentMarkerCount = now.Add(s.markerInterval.value), 0
	}

	buffer = s.appendHeader(now, buffer, kindData, sequence, holdTime)
	bodyOffset := len(buffer)
	buffer = append(header.append(buffer), payload...)
	if method.MaxDelay > 0 {
		s.retainPacket(now, sequence, buffer[bodyOffset:], &method)
	}
	if header.isMember {
		s.addMember(now, sequence, buffer[bodyOffset:], &method, holdTime)
	}
	return buffer
}

// selectHoldTime allows for the parity and for two requests, but delays no packet by more than a retransmission may.
// Behind a growing queue the retransmissions come later than that. TCP then sees the loss, and slows down before the buffer is full.
func selectHoldTime(method mesh.RepairMethod, roundTrip time.Duration) time.Duration {
	if method.MaxDelay == 0 {
		return method.MaxWait + timeUnit
	}
	return min(method.MaxDelay, mesh.RepairHoldRoundCount*mesh.GetRepairRetryInterval(roundTrip)+timeUnit)
}

func (s *Sender) appendHeader(now mesh.Time, buffer []byte, kind byte, sequence int64, holdTime time.Duration) []byte {
	header := Packet{kind: kind, StreamID: s.id, sequence: uint32(sequence), roundTrip: s.roundTrip, holdTime: holdTime}
	if now < s.requestCount.expiryTime {
		header.requestCount = s.requestCount.value
	}
	return header.appendHeader(buffer)
}

// retainPacket displaces the stream's own oldest packets if the budget is spent. So all streams then retain theirs for a shorter time.
func (s *Sender) retainPacket(now mesh.Time, sequence int64, body []byte, method *mesh.RepairMethod) {
	s.expirePackets(now)
	for !s.budget.reserveEntry(len(body)) {
		if len(s.retained) == 0 {
			return
		}
		s.dropOldestPacket()
	}
	s.retained = append(s.retained, retainedPacket{
		sequence: sequence, expiryTime: now.Add(method.MaxDelay), copyCount: method.CopyCount, body: bytes.Clone(body),
	})
}

func (s *Sender) expirePackets(now mesh.Time) {
	for s.expiryTime = now; len(s.retained) > 0 && now > s.retained[0].expiryTime; {
		s.dropOldestPacket()
	}
}

func (s *Sender) dropOldestPacket() {
	s.budget.releaseEntry(len(s.retained[0].body))
	s.retained[0] = retainedPacket{}
	s.retained = releaseEmpty(s.retained[1:])
}

func (s *Sender) addMember(now mesh.Time, sequence int64, body []byte, method *mesh.RepairMethod, holdTime time.Duration) {
	if s.openGroup.memberMask != 0 && !s.openGroup.canInclude(sequence, method) {
		s.closeGroup(now)
	}
	if endTime := now.Add(holdTime); holdTime > 0 {
		s.openGroup.holdEndTime = min(cmp.Or(s.openGroup.holdEndTime, endTime), endTime)
	}
	if s.openGroup.addMember(now, sequence, body, method); s.openGroup.isFull() {
		s.closeGroup(now)
	}
}

func (s *Sender) closeGroup(now mesh.Time) {
	if s.budget.reserveEntry(len(s.openGroup.body)) {
		s.openGroup.dueTime = min(s.openGroup.dueTime, now.Add(parityDelay))
		s.fullGroups = append(s.fullGroups, s.openGroup)
	}
	s.openGroup = parityGroup{}
}

// HandleRequest passes the retransmissions that request asks for to send, which must not retain them.
// A packet is retransmitted at most mesh.MaxRepairRequestCount times, whatever the receiver asks.
func (s *Sender) HandleRequest(now mesh.Time, request Request, send func(payload []byte)) {
	for gap := range slices.Chunk(request.gaps, gapSize) {
		first := extendSequence(binary.BigEndian.Uint32(gap), s.nextSequence)
		index, _ := slices.BinarySearchFunc(s.retained, first, func(p retainedPacket, sequence int64) int { return cmp.Compare(p.sequence, sequence) })
		for ; index < len(s.retained) && s.retained[index].sequence < first+int64(gap[4]); index++ {
			packet := &s.retained[index]
			isRepeated := packet.retransmissionTime != 0 && now.Sub(packet.retransmissionTime) <= s.roundTrip/2 // a copy of the previous request
			if now > packet.expiryTime || isRepeated || packet.requestCount == mesh.MaxRepairRequestCount {
				continue
			}
			packet.retransmissionTime, packet.requestCount = now, packet.requestCount+1
			holdTime := min(packet.expiryTime.Sub(now), mesh.GetRepairRetryInterval(s.roundTrip)+timeUnit)
			s.buffer = append(s.appendHeader(now, s.buffer[:0], kindRetransmission, packet.sequence, holdTime), packet.body...)
			s.sendBuffer(packet.copyCount, send)
		}
	}
}

func (s *Sender) sendBuffer(copyCount uint8, send func(payload []byte)) {
	for range copyCount {
		s.counters.sentPackets.Add(1)
		s.counters.sentBytes.Add(uint64(len(s.buffer)))
		send(s.buffer)
	}
}

// Advance passes the parity packets and the marker that are due to send, which must not retain them.
func (s *Sender) Advance(now mesh.Time, send func(payload []byte)) {
	s.expirePackets(now)
	if s.openGroup.memberMask != 0 && now >= s.openGroup.dueTime {
		s.closeGroup(now)
	}
	isAnnounced := false // the latest packet is, by its parity
	for ; len(s.fullGroups) > 0 && now >= s.fullGroups[0].dueTime; s.fullGroups = s.fullGroups[1:] {
		group := &s.fullGroups[0]
		s.buffer = group.appendParity(s.appendHeader(now, s.buffer[:0], kindParity, group.lastSequence, group.holdEndTime.Sub(now)))
		s.sendBuffer(group.copyCount, send)
		s.budget.releaseEntry(len(group.body))
		isAnnounced, group.body = group.lastSequence == s.nextSequence-1, nil
	}
	if now < s.markerTime {
		return
	}
	if !isAnnounced {
		s.buffer = s.appendHeader(now, s.buffer[:0], kindMarker, s.nextSequence-1, 0)
		s.sendBuffer(1, send)
	}
	if s.markerTime, s.sentMarkerCount = now.Add(s.markerInterval.value), s.sentMarkerCount+1; s.sentMarkerCount == mesh.RepairMarkerCount {
		s.markerTime = mesh.Never
	}
}

// NextDeadline returns the latest time for the next call of Advance, or for Close once IsIdle.
func (s *Sender) NextDeadline() mesh.Time {
	deadline := min(s.markerTime, s.sendTime.Add(SenderIdleTimeout))
	if len(s.retained) > 0 {
		deadline = min(deadline, max(s.retained[0].expiryTime, s.expiryTime).Add(expiryInterval))
	}
	if s.openGroup.memberMask != 0 {
		deadline = min(deadline, s.openGroup.dueTime)
	}
	if len(s.fullGroups) > 0 {
		deadline = min(deadline, s.fullGroups[0].dueTime)
	}
	return deadline
}

// IsIdle reports whether the stream has ended.
func (s *Sender) IsIdle(now mesh.Time) bool { return now.Sub(s.sendTime) >= SenderIdleTimeout }
