package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/mesh"
)

// pathStandbys is a call of mesh.StandbyCopier.SetStandbys.
type pathStandbys struct {
	path     mesh.Path
	standbys []mesh.Standby
}

// externalStandbyCopier is an externalDataPlane whose reporting stream has declared its support of standbys.
type externalStandbyCopier struct{ *externalDataPlane }

// SetStandbys implements mesh.StandbyCopier. It wakes the loop, because a shard's thread may call it between two ticks of the core.
func (d externalStandbyCopier) SetStandbys(path mesh.Path, standbys []mesh.Standby) {
	d.requestMutex.Lock()
	defer d.requestMutex.Unlock()
	if d.standbys = append(d.standbys, pathStandbys{path: path, standbys: standbys}); len(d.standbys) == 1 {
		d.wakeLoop()
	}
}

func (d *externalDataPlane) declareStandbySupport(subscriber *flowSubscriber) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	subscriber.supportsStandby = true
}

func (e encoder) encodeStandbys(changes []pathStandbys) (messages []*pathmeshv1.PathStandbys) {
	for _, change := range changes {
		message := &pathmeshv1.PathStandbys{Path: e.encodePath(change.path)}
		for _, standby := range change.standbys {
			message.Standbys = append(message.Standbys, &pathmeshv1.Standby{
				Path: e.encodePath(standby.Path), PolicyIds: standby.Policies, ResendBoottimeNs: int64(standby.ResendTime),
			})
		}
		messages = append(messages, message)
	}
	return messages
}
