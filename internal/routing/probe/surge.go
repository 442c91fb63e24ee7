package probe

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A surge is a reading with surgeFactor times the recent packet rate, and at least minSurgePacketCount packets.
	// That is two initial windows of TCP, and more than chance adds to one reading of a sparse stream.
	surgeFactor         = 4
	minSurgePacketCount = 20
	// surgeBaseDuration is the time over which the recent packet rate is averaged.
	surgeBaseDuration = time.Second
)

// surgeDetector finds the readings in which the data of a path rose so steeply that it can overflow a buffer within
// one round trip, before any delay has shown the queue. Slow starts that coincide do that. The zero value has seen no packet.
type surgeDetector struct {
	packetRate float64 // per second. It serves timeouts and ranks no path, so it may remember old samples (P4).
}

// recordReading reports whether the packets of both directions between previous and current, which is later, are a surge.
func (s *surgeDetector) recordReading(previous, current *mesh.DataCounters) bool {
	duration := current.ReadTime.Sub(previous.ReadTime)
	packetCount := float64(current.Sent-previous.Sent) + float64(current.Received-previous.Received)
	packetRate := packetCount / duration.Seconds()
	isSurge := packetCount >= minSurgePacketCount && packetRate > surgeFactor*s.packetRate
	s.packetRate += (packetRate - s.packetRate) * min(1, float64(duration)/float64(surgeBaseDuration))
	return isSurge
}
