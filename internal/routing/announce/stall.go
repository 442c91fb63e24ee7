package announce

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A neighbor can answer probes and still deliver no routes. These are the three signs of that, upon which the topology adds a link.
const (
	// stallTimeout covers several retransmissions.
	stallTimeout = 2 * time.Second
	// minProgressFragmentCount in a stallTimeout is about 20 kbit/s.
	minProgressFragmentCount = 4
	// maxLagDuration bounds the effect of a summary, which is unsigned, and whose announcement the neighbor may drop.
	maxLagDuration = 15 * time.Second
)

// isStalled reports whether the neighbor leaves messages unanswered, as one behind an overloaded trunk does although some probes pass.
func (l *link) isStalled(now mesh.Time) bool {
	return l.waitTime != 0 && now.Sub(l.waitTime) >= stallTimeout
}

// download is the progress of the neighbor's long messages. It is the zero value while none is incomplete.
type download struct {
	progressTime  mesh.Time
	fragmentCount int // that had arrived at progressTime
}

// isDownloadStalled reports whether a long message of the neighbor hardly arrives, as behind a lossy trunk that another neighbor may avoid.
// A long transfer on a slow line keeps making progress, and a second neighbor would only halve its rate.
func (s *Speaker) isDownloadStalled(now mesh.Time, l *link) bool {
	d, count := &l.download, s.options.Network.CountArrivedFragments(l.site)
	if count == 0 {
		*d = download{}
		return false
	}
	if d.progressTime == 0 || count >= d.fragmentCount+minProgressFragmentCount {
		d.progressTime, d.fragmentCount = now, count
	}
	d.fragmentCount = min(d.fragmentCount, count) // A message has ended.
	return now.Sub(d.progressTime) >= stallTimeout
}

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
