package history

import (
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// Breakout is the source of the flows that leave directly by an uplink, which the routing core does not know.
type Breakout interface {
	// ListPathQualities returns one element for each uplink that is probed.
	ListPathQualities() []gateway.PathQuality
	// ScanActiveFlows visits a batch of the flows that have had a packet lately. The first and the last cursor are 0.
	ScanActiveFlows(cursor int, visit func(*flow.Info)) (nextCursor int)
}

// sampleBreakout takes one step, and reports whether it was the last of the round.
func (r *Recorder) sampleBreakout(now mesh.Time, g *gateway.Gateway) (isDone bool) {
	if r.options.Breakout == nil {
		return true
	}
	if r.cursor == 0 {
		for _, quality := range r.options.Breakout.ListPathQualities() {
			r.samplePath(now, &quality)
		}
	}
	r.cursor = r.options.Breakout.ScanActiveFlows(r.cursor, func(info *flow.Info) {
		r.sampleFlow(now, g, info, flow.ActivitySending, 0)
	})
	return r.cursor == 0
}
