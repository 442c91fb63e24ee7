package steering

import "pathmesh.example/pathmesh/internal/mesh/prefetch"

// maxPrefetchedPathCount paths fit into a core's own cache.
const maxPrefetchedPathCount = 256

// prefetchPathsInUse prefetches what a tick reads of each path.
func (s *Steering) prefetchPathsInUse() {
	paths := s.pathsInUse[:min(len(s.pathsInUse), maxPrefetchedPathCount)]
	for _, u := range paths {
		prefetch.Value(u)
	}
	for depth := range prefetch.Depth(2) {
		for _, u := range paths {
			if u.monitor != nil {
				u.monitor.Prefetch(depth)
			}
			u.prefetchGroups(depth)
		}
	}
}

func (u *pathInUse) prefetchGroups(depth prefetch.Depth) {
	if depth == 0 {
		prefetch.Slice(u.everyTickGroups)
		return
	}
	for _, group := range u.everyTickGroups {
		prefetch.Value(group)
	}
}
