package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh/prefetch"
)

// maxPrefetchedStreamCount streams fit into a core's own cache, beside the gateway's state of their paths.
const maxPrefetchedStreamCount = 128

// prefetchStreams expects that a gateway which reads one path's counters at now reads most of the others too.
func (p *Plane) prefetchStreams(now time.Duration) {
	if now == p.prefetchTime || len(p.activeStreams) > maxPrefetchedStreamCount {
		return
	}
	p.prefetchTime = now
	for _, active := range p.activeStreams {
		prefetch.Value(active.stream)
	}
	for _, active := range p.activeStreams {
		s := active.stream
		prefetch.Slice(s.inbound.inFlight)
		prefetch.Slice(s.outbound.classes)
		prefetch.Value(s.outbound.meter)
		p.options.Environment.Network.PrefetchUplink(s.path.FirstLeg().Site, s.path.FirstLeg().Remote)
	}
}
