package duplicate

import (
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxFlowRate leaves room for the peaks of a flow whose mean is within mesh.MaxCopiedRate.
	MaxFlowRate = 2 * mesh.MaxCopiedRate
	// MaxBurstSize admits a key frame or a transaction. It is also what a large transfer duplicates before it is recognized.
	MaxBurstSize = 128 << 10
)

// Policer withholds the copies of a large transfer, before the routing core learns its rate. The zero value is an idle flow.
//
// Refused packets fill its leaky bucket too. A flow above MaxFlowRate so gets no copies instead of
// some, which on a faster second path would overtake the other packets and look like loss to TCP.
type Policer struct {
	level      float64 // bytes
	updateTime mesh.Time
}

// AdmitPacket counts a packet of size bytes and reports whether it may be duplicated.
func (p *Policer) AdmitPacket(now mesh.Time, size int) bool {
	drainedSize := now.Sub(p.updateTime).Seconds() * float64(MaxFlowRate) / 8
	p.level, p.updateTime = min(max(p.level-drainedSize, 0)+float64(size), 2*MaxBurstSize), now
	return p.level <= MaxBurstSize
}
