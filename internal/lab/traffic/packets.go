package traffic

import (
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

const (
	// packetInterval is the usual packetization of voice and other real-time streams.
	packetInterval = 20 * time.Millisecond
	// minPacketSize is a transaction message or a compressed voice frame, with its headers.
	minPacketSize = 160
	// MaxPacketSize fills a 1,500-byte MTU after encapsulation.
	MaxPacketSize = 1400
)

// GetPacketSize returns the size in bytes of a flow's IP packets. An elastic flow sends full packets.
// Any other flow sends one per packetInterval, as far as the size limits allow.
func GetPacketSize(rate units.Rate, elastic bool) int {
	if elastic {
		return MaxPacketSize
	}
	return int(min(max(float64(rate)/8*packetInterval.Seconds(), minPacketSize), MaxPacketSize))
}

// GetPacketRate returns the packets per second that a flow offers in each direction.
func GetPacketRate(rate units.Rate, elastic bool) float64 {
	return float64(rate) / 8 / float64(GetPacketSize(rate, elastic))
}
