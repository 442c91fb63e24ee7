package repair

import (
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Standbys holds the arguments of mesh.StandbyCopier.SetStandbys. It is safe for concurrent use. The zero value has none.
type Standbys struct {
	pathCount atomic.Int64 // spares the packets of a healthy day the lock

	mutex   sync.RWMutex
	byPath  map[mesh.Path][]mesh.Standby
	resends Resends
}

// Resends holds the changes of standbys that ask for packets to be sent again, by suspect path.
type Resends map[mesh.Path]resend

type resend struct{ previous, next []mesh.Standby }

// SetStandbys replaces the standbys of path, and reports whether TakeResends should follow.
func (s *Standbys) SetStandbys(path mesh.Path, standbys []mesh.Standby) (needsResend bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPath == nil {
		s.byPath, s.resends = map[mesh.Path][]mesh.Standby{}, Resends{}
	}
	change, isPending := s.resends[path]
	if !isPending {
		change.previous = s.byPath[path]
	}
	change.next, s.byPath[path] = standbys, standbys
	if len(standbys) == 0 {
		delete(s.byPath, path)
	}
	s.pathCount.Store(int64(len(s.byPath)))
	delete(s.resends, path)
	if needsResend = slices.ContainsFunc(standbys, func(standby mesh.Standby) bool { return standby.ResendTime != 0 }); needsResend {
		s.resends[path] = change
	}
	return needsResend
}

// FindStandby returns the tunnel that carries a copy of the packets of the policy with policyID on path, or the zero Path.
func (s *Standbys) FindStandby(path mesh.Path, policyID uint32) mesh.Path {
	if s.pathCount.Load() == 0 {
		return mesh.Path{}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return mesh.FindStandby(s.byPath[path], policyID).Path
}

// TakeResends returns the changes since the previous call.
func (s *Standbys) TakeResends() (resends Resends) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.resends) > 0 {
		resends, s.resends = s.resends, Resends{}
	}
	return resends
}

// SelectTunnel returns the standby on which to resend a packet of the policy with policyID that took path at sendTime, or the zero Path.
func (r Resends) SelectTunnel(path mesh.Path, policyID uint32, sendTime mesh.Time) mesh.Path {
	change := r[path]
	standby := mesh.FindStandby(change.next, policyID)
	if standby.ResendTime == 0 || sendTime < standby.ResendTime || standby.Path == mesh.FindStandby(change.previous, policyID).Path {
		return mesh.Path{}
	}
	return standby.Path
}
