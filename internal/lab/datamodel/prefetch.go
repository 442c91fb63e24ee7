package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh/prefetch"
)

// prefetchBatchSize streams fit into a core's own cache, beside the gateway's state of their paths.
const prefetchBatchSize = 128

// prefetchDueStreams prefetches what drawing reads of the streams that have a packet before endTime.
func (p *Plane) prefetchDueStreams(endTime time.Duration, streams []activeStream) {
	for _, active := range streams {
		if active.nextSendTime < endTime {
			prefetch.Value(&active.stream.inbound)
			prefetch.Value(&active.stream.path)
			prefetch.Value(&active.stream.expedited)
		}
	}
	network := p.options.Environment.Network
	for _, active := range streams {
		if s := active.stream; active.nextSendTime < endTime {
			prefetch.Slice(s.inbound.inFlight[:min(len(s.inbound.inFlight)+1, cap(s.inbound.inFlight))])
			prefetch.Value(&network.Topology().Site(s.path.Site).ClockDrift)
			network.PrefetchUplink(s.path.FirstLeg().Site, s.path.FirstLeg().Remote)
		}
	}
}

// prefetchCounters expects that a gateway which reads one path's counters at now reads most of the others too.
func (p *Plane) prefetchCounters(now time.Duration) {
	if now == p.prefetchTime || len(p.activeStreams) > prefetchBatchSize {
		return
	}
	p.prefetchTime = now
	for _, active := range p.activeStreams {
		prefetch.Value(active.stream)
	}
	for _, active := range p.activeStreams {
		prefetch.Slice(active.stream.inbound.inFlight)
		prefetch.Slice(active.stream.outbound.classes)
		prefetch.Value(active.stream.outbound.meter)
	}
}
