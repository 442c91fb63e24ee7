package runner

import (
	"sync"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
)

// From maxInlineUpdateCount, queued updates are left to the next step, whose lateness is recorded.
const maxInlineUpdateCount = 1000

// planeAccess serializes the calls of one site's plane. A hub's step can take a second, and the gateway's
// events must be recorded meanwhile: the checker allows for a late step, but takes a late record for the gateway's.
type planeAccess struct {
	mutex sync.Mutex // held during each call

	queueMutex sync.Mutex
	updates    []func(*datamodel.Plane) // waiting for mutex
}

// usePlane calls use with the plane of s, after all earlier updates. The caller must not hold s.mutex.
func (d *modelledDataPlane) usePlane(s *site, use func(*datamodel.Plane)) {
	if d == nil {
		return
	}
	s.planeAccess.mutex.Lock()
	defer s.planeAccess.mutex.Unlock()
	d.applyUpdates(s, use)
}

// updatePlane is usePlane without waiting. If the plane is in use, its next user calls update, at the latest in the next step.
func (d *modelledDataPlane) updatePlane(s *site, update func(*datamodel.Plane)) {
	if d == nil {
		return
	}
	access := &s.planeAccess
	access.queueMutex.Lock()
	if len(access.updates) >= maxInlineUpdateCount || !access.mutex.TryLock() {
		access.updates = append(access.updates, update)
		access.queueMutex.Unlock()
		return
	}
	access.queueMutex.Unlock()
	defer access.mutex.Unlock()
	d.applyUpdates(s, update)
}

// applyUpdates calls the queued updates, and then last.
func (d *modelledDataPlane) applyUpdates(s *site, last func(*datamodel.Plane)) {
	access := &s.planeAccess
	access.queueMutex.Lock()
	updates := access.updates
	access.updates = nil
	access.queueMutex.Unlock()
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, update := range updates {
		update(s.dataPlane)
	}
	last(s.dataPlane)
}
