package steering

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// markReplacedPaths finds the paths in use on which next gives the index of a removed uplink to that of another carrier.
// They count as removed for the time of a failover, so that their flows leave and are not carried over to the new uplink.
func (s *Steering) markReplacedPaths(now mesh.Time, next *config.Config) {
	if next.SharesInventory(s.config) || !s.isEnabled { // While catching up, the restored flows may be newer than both versions.
		return
	}
	isReplaced := func(site mesh.SiteID, index mesh.UplinkIndex) bool {
		before, after := s.config.Site(site).Uplink(index), next.Site(site).Uplink(index)
		return before != nil && after != nil && before.Name != after.Name && before.Carrier != after.Carrier
	}
	for _, u := range s.pathsInUse {
		if isReplaced(s.prober.Site().ID, u.path.Local) || isReplaced(u.path.Site, u.path.Remote) ||
			isReplaced(u.path.Relay, u.path.RelayIn) || isReplaced(u.path.Relay, u.path.RelayOut) {
			s.replacedPaths[u.path] = now.Add(mesh.MaxFailoverTime)
			if u.monitor != nil && !u.monitor.IsRemoved() {
				s.prober.SetFlowRate(now, u.monitor, probe.RateNone)
			}
		}
	}
}

func (s *Steering) isReplaced(path mesh.Path) bool {
	return len(s.replacedPaths) > 0 && s.replacedPaths[path] != 0
}

// getMonitor returns the monitor of path, or nil if it has been removed or replaced.
func (s *Steering) getMonitor(path mesh.Path) *probe.Monitor {
	if s.isReplaced(path) {
		return nil
	}
	return s.prober.MonitorPath(path)
}

func (s *Steering) expireReplacedPaths(now mesh.Time) {
	for path, expiryTime := range s.replacedPaths {
		if now < expiryTime {
			continue
		}
		delete(s.replacedPaths, path)
		if u := s.inUseByPath[path]; u != nil {
			s.attachMonitor(now, u)
		}
	}
}
