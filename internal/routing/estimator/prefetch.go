package estimator

import "pathmesh.example/pathmesh/internal/mesh/prefetch"

// PrefetchSamples prefetches what a new sample changes, at depth 0 or 1 from p.
func (p *Path) PrefetchSamples(depth prefetch.Depth) {
	p.series.prefetchNewest()
	if depth == 0 {
		prefetch.Value(&p.route.series)
	} else {
		p.route.series.prefetchNewest()
		p.groups.uplink.series.prefetchNewest()
		p.groups.trunk.series.prefetchNewest()
	}
}

// prefetchNewest prefetches the buckets that add is likely to merge into, and the next unused one.
func (s *series) prefetchNewest() {
	start, end := max(len(s.buckets)-2, 0), min(len(s.buckets)+1, cap(s.buckets))
	if prefetch.Slice(s.buckets[start:end]); s.delays != nil {
		prefetch.Slice(s.delays[start:end])
	}
}

// Prefetch prefetches the groups that Update reads.
func (e *Estimator) Prefetch(depth prefetch.Depth) {
	for index := range e.uplinks {
		groups := &e.uplinks[index]
		switch {
		case len(groups.routes) == 0:
		case depth == 0:
			prefetch.Value(groups)
			prefetch.Slice(groups.routes)
		case depth == 1:
			for _, existing := range groups.routes {
				prefetch.Value(existing)
			}
		}
	}
}
