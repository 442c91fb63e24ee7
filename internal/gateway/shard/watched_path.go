package shard

import (
	"pathmesh.example/pathmesh/internal/mesh"
)

// SelectWatchedPath probes site until endTime, and returns a live path to it if one is known.
func (s *Set) SelectWatchedPath(now, endTime mesh.Time, site mesh.SiteID) (mesh.Path, bool) {
	s.Lock()
	defer s.Unlock()
	probes := s.findShard(site).probes
	probes.ActivatePeer(now, site, endTime)
	path, _, ok := probes.SelectControlPath(now, site, 0)
	return path, ok
}
