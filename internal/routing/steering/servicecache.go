package steering

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// The best path of each service and policy is cached, because a service has the candidates
// of all its sites. Every tick, change of a path's state and configuration change clears the cache.
type serviceKey struct {
	service mesh.ServiceID
	policy  policy.ID
}

type serviceChoice struct {
	monitor                *probe.Monitor
	oldestTime, expiryTime mesh.Time
}

// cacheDecision stores the target of plan, unless choosing it involved a random draw or a compromise.
func (s *Steering) cacheDecision(now mesh.Time, key serviceKey, plan *selector.Plan) {
	if key.service != 0 && plan.IsRepeatable {
		expiryTime := min(now.Add(s.prober.TickInterval()), plan.OldestTime.Add(estimator.WindowDuration))
		s.services[key] = serviceChoice{s.prober.MonitorPath(plan.Targets[0].Path), plan.OldestTime, expiryTime}
	}
}

func (s *Steering) findCachedDecision(now mesh.Time, key serviceKey) (decision mesh.Decision, ok bool) {
	if key.service == 0 {
		return mesh.Decision{}, false
	}
	choice := s.services[key]
	if now >= choice.expiryTime || !new(s.describeMonitor(now, choice.monitor)).IsReady(now) {
		return mesh.Decision{}, false
	}
	return mesh.Decision{Path: choice.monitor.Path, Reason: mesh.ReasonWithinSLA, MeasurementAge: now.Sub(choice.oldestTime)}, true
}
