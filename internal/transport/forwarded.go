package transport

import (
	"cmp"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// minMapCapacity is the number of entries for which the runtime allocates even the smallest map.
const minMapCapacity = 8

// forwardedSet holds the latest delivery that a relay has sent to one peer on each relayed path. The zero value is empty.
type forwardedSet struct {
	messages     map[[2]mesh.Path]*forwardedMessage // by inbound and outbound leg
	peakLength   int                                // the maximum len(messages) since the map was allocated
	messageCount uint64
}

type forwardedMessage struct {
	outboundLeg    mesh.Path
	message        []byte
	sendTime       mesh.Time
	sequenceNumber uint64 // gives takeMessages a deterministic order
}

func (s *forwardedSet) recordMessage(now mesh.Time, inboundLeg, outboundLeg mesh.Path, message []byte) {
	legs := [2]mesh.Path{inboundLeg, outboundLeg}
	latest := s.messages[legs]
	if latest == nil {
		if s.messages == nil {
			s.messages = make(map[[2]mesh.Path]*forwardedMessage)
		}
		latest = &forwardedMessage{outboundLeg: outboundLeg}
		s.messages[legs] = latest
	}
	s.messageCount++
	latest.message, latest.sendTime, latest.sequenceNumber = append(latest.message[:0], message...), now, s.messageCount
}

// takeMessages empties s and returns its messages, oldest first.
func (s *forwardedSet) takeMessages() []*forwardedMessage {
	messages := slices.SortedFunc(maps.Values(s.messages), func(a, b *forwardedMessage) int {
		return cmp.Compare(a.sequenceNumber, b.sequenceNumber)
	})
	s.messages, s.peakLength = nil, 0
	return messages
}

func (s *forwardedSet) expireMessages(now mesh.Time) {
	s.peakLength = max(s.peakLength, len(s.messages))
	maps.DeleteFunc(s.messages, func(_ [2]mesh.Path, latest *forwardedMessage) bool {
		return !isRecent(now, latest.sendTime, livenessWindow)
	})
	// A map keeps its peak capacity, and so does its clone.
	if s.peakLength > max(2*len(s.messages), minMapCapacity) {
		s.messages, s.peakLength = maps.Collect(maps.All(s.messages)), len(s.messages)
	}
}
