package ratecontrol

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/mesh/prefetch"
)

// PrefetchSample prefetches what HandleDataSample reads for path at depth.
func (c *Controller) PrefetchSample(path mesh.Path, depth prefetch.Depth) {
	if depth > 1 {
		return
	}
	switch state := c.pathsByKey.Get(path); {
	case state == nil:
	case depth == 0:
		prefetch.Value(&state.groups)
		prefetch.Value(&state.load)
		prefetch.Value(&state.isListed)
		prefetch.Value(&state.detector)
		prefetch.Value(&state.sent)
	default:
		prefetch.Slice(state.groups)
		prefetch.Value(c.probeFloors.Get(path))
	}
}

// PrefetchProbe prefetches what HandleProbe reads for path.
func (c *Controller) PrefetchProbe(path mesh.Path) { prefetch.Value(c.probeFloors.Get(path)) }
