package runner

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	// maxInlineUpdateCount updates may delay the recording of a gateway's events. More are left to the next step.
	maxInlineUpdateCount = 64
	// maxCatchUpDuration bounds the time that a step spends on queued updates. A hub's failover can queue seconds of them,
	// and its counters must be reported meanwhile.
	maxCatchUpDuration = 60 * time.Millisecond
)

// planeUpdate is a change of a site's plane.
type planeUpdate = func(*datamodel.Plane)

// planeAccess serializes the calls of one site's plane. A hub's step can take a second, and the gateway's
// events must be recorded meanwhile: the checker allows for a late step, but takes a late record for the gateway's.
type planeAccess struct {
	mutex sync.Mutex // held during each call

	queueMutex sync.Mutex
	queue      []queuedUpdates // waiting for mutex
}

type queuedUpdates struct {
	updates   []planeUpdate
	queueTime time.Time
}

// takeUpdates removes the oldest entry of the queue, unless it is empty or was queued after maxQueueTime.
func (a *planeAccess) takeUpdates(maxQueueTime time.Time) (updates []planeUpdate) {
	a.queueMutex.Lock()
	defer a.queueMutex.Unlock()
	if len(a.queue) == 0 || a.queue[0].queueTime.After(maxQueueTime) {
		return nil
	}
	updates, a.queue[0], a.queue = a.queue[0].updates, queuedUpdates{}, a.queue[1:]
	return updates
}

// measureBacklog returns for how long the oldest queued update has waited, or 0.
func (a *planeAccess) measureBacklog() time.Duration {
	a.queueMutex.Lock()
	defer a.queueMutex.Unlock()
	if len(a.queue) == 0 {
		return 0
	}
	return time.Since(a.queue[0].queueTime)
}

// usePlane calls use with the plane of s, after all earlier updates. The caller must not hold s.mutex.
func (d *modelledDataPlane) usePlane(s *site, use planeUpdate) {
	d.usePlaneWithin(s, scenario.Forever, use)
}

// usePlaneWithin is usePlane after only those earlier updates that it can begin within timeout.
func (d *modelledDataPlane) usePlaneWithin(s *site, timeout time.Duration, use planeUpdate) {
	if d == nil {
		return
	}
	s.planeAccess.mutex.Lock()
	defer s.planeAccess.mutex.Unlock()
	for startTime := time.Now(); time.Since(startTime) < timeout; {
		updates := s.planeAccess.takeUpdates(startTime)
		if updates == nil {
			break
		}
		d.applyUpdates(s, updates...)
	}
	d.applyUpdates(s, use)
}

// updatePlane applies updates in order, without waiting. If they are many, or the plane is in use or has a backlog, a step applies them.
func (d *modelledDataPlane) updatePlane(s *site, updates ...planeUpdate) {
	if d == nil || len(updates) == 0 {
		return
	}
	access := &s.planeAccess
	access.queueMutex.Lock()
	if len(updates) > maxInlineUpdateCount || len(access.queue) > 0 || !access.mutex.TryLock() {
		access.queue = append(access.queue, queuedUpdates{updates: updates, queueTime: time.Now()})
		access.queueMutex.Unlock()
		return
	}
	access.queueMutex.Unlock()
	defer access.mutex.Unlock()
	d.applyUpdates(s, updates...)
}

// applyUpdates requires s.planeAccess.mutex.
func (d *modelledDataPlane) applyUpdates(s *site, updates ...planeUpdate) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, update := range updates {
		update(s.dataPlane)
	}
	s.dataPlane.FlushSchedules()
}
