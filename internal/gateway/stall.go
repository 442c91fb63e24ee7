package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// stallThreshold is by how much a wake-up must be late to count as a stall.
	stallThreshold = 50 * time.Millisecond
	// backlogThreshold is how long an urgent datagram must wait to show a stall. To a peer, that is a failure (P5).
	backlogThreshold = 100 * time.Millisecond
)

// detectStall tells the prober if the gateway has not run for longer than a tick explains, so that it blames no path.
func (g *Gateway) detectStall(now mesh.Time) {
	g.prober.HandleLateWakeup(now, now.Sub(g.nextTickTime))
	if idleTime := now.Sub(g.lastRunTime); idleTime > g.tickInterval+stallThreshold {
		g.prober.HandleStall(now, idleTime)
		g.reportStall(now, idleTime, StallCauseLateWakeup)
	}
	g.lastRunTime = now
}

// detectBacklog reports the stalls that detectStall misses: the gateway was busy, or the stall was shorter than a tick.
func (g *Gateway) detectBacklog(now mesh.Time, datagram *mesh.Datagram) {
	if waitTime := now.Sub(datagram.ArrivalTime); waitTime > backlogThreshold && datagram.ArrivalTime >= g.stallEndTime &&
		wire.IsUrgent(datagram.Payload) {
		g.reportStall(now, waitTime, StallCauseBacklog)
	}
}

func (g *Gateway) reportStall(now mesh.Time, duration time.Duration, cause StallCause) {
	g.stallEndTime = now
	g.emitEvent(Event{Kind: EventStall, Time: now, Duration: duration, StallCause: cause})
}
