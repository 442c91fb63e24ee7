package probe

import "time"

// SetIntervals replaces Options.TickInterval and Options.IdleProbeInterval. Each applies from a path's next probe.
func (p *Shard) SetIntervals(tickInterval, idleProbeInterval time.Duration) {
	p.options.TickInterval, p.options.IdleProbeInterval = tickInterval, idleProbeInterval
}
