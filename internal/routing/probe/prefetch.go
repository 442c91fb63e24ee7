package probe

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
)

// PrefetchArrival prefetches what a probe that arrives on path reads at depth.
func (p *Shard) PrefetchArrival(path mesh.Path, depth prefetch.Depth) {
	peer := p.peersByID.Get(path.Site)
	if depth == 0 {
		prefetch.Value(peer)
	} else if monitor := peer.findMonitor(path); monitor != nil {
		monitor.Prefetch(depth - 1)
	}
}

// Prefetch prefetches the state of the path at depth.
func (m *Monitor) Prefetch(depth prefetch.Depth) {
	switch depth {
	case 0:
		prefetch.Value(m)
	case 1:
		prefetch.Value(m.Peer)
		prefetch.Value(m.samples)
		prefetch.Value(m.data)
	default:
		m.samples.PrefetchSamples(depth - 2)
	}
}

// prefetchBatch prefetches the state of the paths that ContinueTick visits next, in this and in the other layers.
func (p *Shard) prefetchBatch(now mesh.Time) {
	batch := make([]*Monitor, 0, maxTickBatchSize)
	for index := p.tickCursor; index < len(p.workTimes) && len(batch) < maxTickBatchSize; index++ {
		if now >= p.workTimes[index] {
			batch = append(batch, p.monitors[index])
			p.monitors[index].Prefetch(0)
		}
	}
	for depth := range prefetch.DepthCount {
		p.estimator.Prefetch(depth)
		for _, monitor := range batch {
			if depth+1 < prefetch.DepthCount {
				monitor.Prefetch(depth + 1)
			}
			if p.options.Prefetch != nil {
				p.options.Prefetch(monitor.Path, Work{SendsProbe: now >= monitor.nextSendTime, ReadsData: monitor.data != nil}, depth)
			}
		}
	}
}

// Work is what a tick is about to do on one path.
type Work struct{ SendsProbe, ReadsData bool }
