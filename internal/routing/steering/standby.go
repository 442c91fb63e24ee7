package steering

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

// Standbys knows the tunnels that carry copies of the flows on suspect paths.
type Standbys interface {
	// FindStandby returns the standby of the flows of priority on path, or the zero Path. isWaiting means that they get one once it has room.
	FindStandby(now mesh.Time, path mesh.Path, priority int) (standby mesh.Path, isWaiting bool)
}

// grantStandbyUplink lets the flows of described move to the remote uplink that carries their copies, which adds no load there.
// That is the present state and no measurement, so it has no age (P4).
func (s *Steering) grantStandbyUplink(now mesh.Time, described *selector.Group) {
	standby, _ := s.standbys.FindStandby(now, described.Paths[0].Path, described.Policy.Priority)
	if standby.Site == 0 || described.Paths[0].Grant.State != grant.StateWaiting {
		return
	}
	for index := range described.Paths {
		described.Paths[index].Grant = grant.Grant{
			State: grant.StateGranted, Uplink: standby.Remote, Level: mesh.PriorityCount * wire.GrantLevelsPerPriority, OldestTime: now,
		}
	}
}

// awaitsStandby reports whether the remote site already counts the load of group among what waits. A request would count it twice.
func (s *Steering) awaitsStandby(now mesh.Time, group *flow.Group) bool {
	_, isWaiting := s.standbys.FindStandby(now, group.Path, group.Policy.Priority)
	return isWaiting
}
