package apiserver

import (
	"fmt"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pathRateLimits is a call of mesh.RateLimiter.SetRateLimits.
type pathRateLimits struct {
	path   mesh.Path
	limits mesh.RateLimits
}

// addSentBytes adds the sent_bytes field of one path.
func (r *countersReading) addSentBytes(path mesh.Path, counts []uint64) error {
	if len(counts) > mesh.PriorityCount {
		return fmt.Errorf("%d elements, expected at most one for each of %d priorities", len(counts), mesh.PriorityCount)
	}
	if len(counts) == 0 {
		return nil
	}
	if r.sentBytes == nil {
		r.sentBytes = make(map[mesh.Path]mesh.SentBytes, len(r.paths))
	}
	var sentBytes mesh.SentBytes
	copy(sentBytes[:], counts)
	r.sentBytes[path] = sentBytes
	return nil
}

// ReadSentBytes implements mesh.RateMeter.
func (d *externalDataPlane) ReadSentBytes(path mesh.Path) mesh.SentBytes {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.sentBytes[path]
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
