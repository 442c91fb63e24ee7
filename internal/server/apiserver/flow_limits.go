package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pathRateLimits is a call of mesh.RateLimiter.SetRateLimits.
type pathRateLimits struct {
	path   mesh.Path
	limits mesh.RateLimits
}

// ReadSentBytes implements mesh.RateMeter.
func (d *externalDataPlane) ReadSentBytes(path mesh.Path) mesh.SentBytes {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if reading := d.readings.Get(path); reading != nil {
		return reading.sentBytes
	}
	return mesh.SentBytes{}
}

// SetRateLimits implements mesh.RateLimiter.
func (d *externalDataPlane) SetRateLimits(path mesh.Path, limits mesh.RateLimits) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.requestMutex.Lock()
	defer d.requestMutex.Unlock()
	if d.reporter != nil {
		d.rateLimits = append(d.rateLimits, pathRateLimits{path: path, limits: limits})
	}
}

func (e encoder) encodeRateLimits(changes []pathRateLimits) []*pathmeshv1.PathRateLimits {
	var messages []*pathmeshv1.PathRateLimits
	for _, change := range changes {
		message := &pathmeshv1.PathRateLimits{Path: e.encodePath(change.path)}
		if change.limits != (mesh.RateLimits{}) {
			message.LimitsBps = make([]uint64, len(change.limits))
			for priority, limit := range change.limits {
				message.LimitsBps[priority] = uint64(limit)
			}
		}
		messages = append(messages, message)
	}
	return messages
}
