package announce

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// burstSize is the number of events that a pacer passes without delay after a pause. So an
// isolated change spreads at once, and only sustained changes wait to share a signature or a packet.
const burstSize = 3

// pacer is a token bucket in the form of the generic cell rate algorithm. The zero value is full.
type pacer struct{ allowedTime mesh.Time }

// recordEvent takes a token at now, which must not precede allowedTime. A token accrues in each interval.
func (p *pacer) recordEvent(now mesh.Time, interval time.Duration) {
	p.allowedTime = max(p.allowedTime, now.Add(-(burstSize-1)*interval)).Add(interval)
}
