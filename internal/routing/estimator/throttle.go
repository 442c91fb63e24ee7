package estimator

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// throttleLifetime is how long a throttle counts after it was last observed. It covers the longest interval between two probes of a path with flows.
const throttleLifetime = 2 * time.Second

// Throttle describes the rate limits that have held flows below their rate within throttleLifetime, at either end of a path.
// Rate control drains a queue, so a full link would otherwise look idle to path selection.
type Throttle struct {
	// Priority is the highest that was throttled on the path itself, or 0 if none was. Critical priorities never are.
	Priority uint8
	// UplinkCount is the number of the path's two uplinks that a throttled path to the same site uses.
	UplinkCount uint8
}

// pathThrottle is the latest observation of one end of a path.
type pathThrottle struct {
	path       mesh.Path
	isReported bool // by the remote site
	priority   uint8
	time       mesh.Time
}

func (t pathThrottle) isExpired(now mesh.Time) bool { return now.Sub(t.time) >= throttleLifetime }

// RecordThrottle notes that a local limit holds priority, and maybe lower ones, below its rate on path.
func (e *Estimator) RecordThrottle(now mesh.Time, path mesh.Path, priority int) {
	e.storeThrottle(pathThrottle{path: path, priority: uint8(priority), time: now})
}

func (e *Estimator) storeThrottle(observed pathThrottle) {
	e.throttles[observed.path.Site] = append(slices.DeleteFunc(e.throttles[observed.path.Site], func(stored pathThrottle) bool {
		return stored.path == observed.path && stored.isReported == observed.isReported
	}), observed)
}

func (e *Estimator) expireThrottles(now mesh.Time) {
	for site, throttles := range e.throttles {
		if !slices.ContainsFunc(throttles, func(stored pathThrottle) bool { return !stored.isExpired(now) }) {
			delete(e.throttles, site)
		}
	}
}

// findLocalThrottle returns the zero value unless the local site has throttled the path within throttleLifetime.
func (p *Path) findLocalThrottle(now mesh.Time) pathThrottle {
	for _, stored := range p.estimator.throttles[p.path.Site] {
		if stored.path == p.path && !stored.isReported && !stored.isExpired(now) {
			return stored
		}
	}
	return pathThrottle{}
}

func (p *Path) inheritThrottles(now mesh.Time) {
	var localCount, remoteCount uint8
	e := &p.estimate
	for _, stored := range p.estimator.throttles[p.path.Site] {
		if stored.isExpired(now) {
			continue
		}
		if stored.path == p.path {
			e.Throttle.Priority = min(cmp.Or(e.Throttle.Priority, stored.priority), stored.priority)
		}
		if stored.path.Local == p.path.Local {
			localCount = 1
		}
		if stored.path.Remote == p.path.Remote {
			remoteCount = 1
		}
		e.OldestTime = min(e.OldestTime, stored.time)
	}
	e.Throttle.UplinkCount = localCount + remoteCount
}
