package gossip

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A version costs a hub a visit of all of its groups and a push to hundreds of sites, however few edits it adds. So after
// versionBurstCount versions a gateway applies one per minVersionInterval and skips the others, and edits cannot starve its routing.
const (
	minVersionInterval = 100 * time.Millisecond
	versionBurstCount  = 16
)

// versionPace is a token bucket. The zero value is full.
type versionPace struct {
	fullTime mesh.Time // when the bucket is full again
	isPaused bool      // it was empty at the latest call
}

func (p *versionPace) isEmpty(now mesh.Time) bool {
	return p.fullTime.Sub(now) > (versionBurstCount-1)*minVersionInterval
}

func (p *versionPace) recordVersion(now mesh.Time) {
	p.fullTime = max(p.fullTime, now).Add(minVersionInterval)
	p.isPaused = p.isEmpty(now)
}

// resume reports whether a pause has just ended.
func (p *versionPace) resume(now mesh.Time) bool {
	wasPaused := p.isPaused
	p.isPaused = wasPaused && p.isEmpty(now)
	return wasPaused && !p.isPaused
}
