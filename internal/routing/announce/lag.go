package announce

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxLagDuration bounds the effect of a summary, which is unsigned, and whose announcement the neighbor may drop.
const maxLagDuration = 15 * time.Second

// lag holds the oldest requests that no neighbor has served. It outlasts the links,
// because a branch behind an overloaded trunk alternates between two relays that each answer only at times.
type lag struct {
	requests  []request
	startTime mesh.Time
}

func (s *Speaker) recordRequests(now mesh.Time, requests []request) {
	if len(requests) > 0 && !s.hasOpenRequests(now) {
		s.topology.lag = lag{requests, now}
	}
}

func (s *Speaker) hasOpenRequests(now mesh.Time) bool {
	isOpen := func(needed request) bool { return s.database.getSequence(needed.origin) == needed.sequence }
	return now.Sub(s.topology.lag.startTime) < maxLagDuration && slices.ContainsFunc(s.topology.lag.requests, isOpen)
}

// isLagging reports whether the gateway has known of a newer announcement for stallTimeout, and no long message is arriving.
func (s *Speaker) isLagging(now mesh.Time) bool {
	isDownloading := func(l *link) bool { return l.download.fragmentCount >= minProgressFragmentCount }
	return now.Sub(s.topology.lag.startTime) >= stallTimeout && s.hasOpenRequests(now) && !slices.ContainsFunc(s.links, isDownloading)
}
