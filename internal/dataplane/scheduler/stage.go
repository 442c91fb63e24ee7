package scheduler

import (
	"pathmesh.example/pathmesh/internal/mesh"
)

// A priority with queued packets may send one byte for every minShareDivisor bytes of higher priorities.
// That carries several calls beside a flood, and seven starved priorities together still take under a third.
const minShareDivisor = 20

// stage is a queue for each priority in front of one bottleneck. The zero value delays nothing.
type stage struct {
	shaper     tokenBucket
	search     rateSearch
	limits     [mesh.PriorityCount]tokenBucket
	queues     [mesh.PriorityCount]fairQueue
	credits    [mesh.PriorityCount]int // of the minimum share, in bytes of higher priorities
	queuedSize int
}

// canBypass reports whether a packet of priority would leave at once.
func (s *stage) canBypass(now mesh.Time, priority uint8) bool {
	if s.queues[priority].size > 0 || !s.shaper.hasTokens(now) || !s.limits[priority].hasTokens(now) {
		return false
	}
	return s.queuedSize == 0 || s.findReadyPriority(now, 0) == mesh.PriorityCount
}

func (s *stage) countSent(label *Label) {
	s.shaper.takeTokens(label.WireSize)
	s.limits[label.Route.Priority].takeTokens(label.WireSize)
	s.search.countSent(label)
}

func (s *stage) pushPacket(now mesh.Time, packet *Packet) {
	s.queues[packet.Route.Priority].pushPacket(now, packet)
	s.queuedSize += packet.WireSize
}

func (s *stage) evictPacket(priority uint8) *Packet {
	packet := s.queues[priority].evictPacket()
	s.queuedSize -= packet.WireSize
	return packet
}

// getRate returns the bytes per second that priority can reach, or 0 if there is no limit.
func (s *stage) getRate(priority uint8) float64 {
	if limit := s.limits[priority].rate; limit != 0 && (s.shaper.rate == 0 || limit < s.shaper.rate) {
		return limit
	}
	return s.shaper.rate
}

// popPacket removes the next packet, or returns nil if none may leave now. If mustDrop is true, it must not be sent.
func (s *stage) popPacket(now mesh.Time) (packet *Packet, mustDrop bool) {
	highest := s.findReadyPriority(now, 0)
	if highest == mesh.PriorityCount {
		return nil, false
	}
	if !s.shaper.hasTokens(now) {
		s.search.hasBacklog = true
		return nil, false
	}
	selected := s.findReadyPriority(now, highest+1)
	for selected < mesh.PriorityCount && s.credits[selected] <= 0 {
		selected = s.findReadyPriority(now, selected+1)
	}
	if selected == mesh.PriorityCount {
		selected = highest // No lower priority is owed its minimum share.
	}
	packet, mustDrop = s.queues[selected].popPacket(now)
	s.queuedSize -= packet.WireSize
	if !mustDrop {
		s.updateCredits(now, packet, selected != highest)
		s.countSent(&packet.Label)
	}
	return packet, mustDrop
}

// findReadyPriority returns the first priority from start that is ready, or mesh.PriorityCount.
func (s *stage) findReadyPriority(now mesh.Time, start int) int {
	for start < mesh.PriorityCount && !s.isReady(now, start) {
		start++
	}
	return start
}

// isReady reports whether priority has a packet that only the shaper can delay.
func (s *stage) isReady(now mesh.Time, priority int) bool {
	return s.queues[priority].size > 0 && s.limits[priority].hasTokens(now)
}

func (s *stage) updateCredits(now mesh.Time, sent *Packet, usesCredit bool) {
	if usesCredit {
		s.credits[sent.Route.Priority] -= minShareDivisor * sent.WireSize
		return
	}
	for priority := int(sent.Route.Priority) + 1; priority < mesh.PriorityCount; priority++ {
		// An idle priority repays its debt, so that its next packet does not wait, but saves nothing for a burst.
		s.credits[priority] += sent.WireSize
		if !s.isReady(now, priority) {
			s.credits[priority] = min(s.credits[priority], 0)
		}
	}
}

// getReadyTime returns when popPacket can next return a packet, or neverReady if there is none.
func (s *stage) getReadyTime() mesh.Time {
	readyTime := neverReady
	for priority := range s.queues {
		if s.queues[priority].size > 0 {
			readyTime = min(readyTime, s.limits[priority].getReadyTime())
		}
	}
	return max(readyTime, s.shaper.getReadyTime())
}

func (s *stage) handleAnswer(now mesh.Time, path mesh.Path, answer Answer) {
	if s.shaper.rate != 0 {
		s.search.handleAnswer(now, path, answer)
		s.shaper.setRate(now, s.search.rate, burstDuration)
	}
}
