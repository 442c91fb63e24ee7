package steering

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// serviceCache holds the best path of each service and policy, because a service has the candidates
// of all its sites. Every tick, change of a path's state and configuration change must clear it.
type serviceCache map[serviceKey]serviceChoice

type serviceKey struct {
	service mesh.ServiceID
	policy  policy.ID
}

type serviceChoice struct {
	monitor                *probe.Monitor
	oldestTime, expiryTime mesh.Time
}

// storeDecision stores the target of plan, unless choosing it involved a random draw or a compromise.
func (c serviceCache) storeDecision(now mesh.Time, prober *probe.Prober, key serviceKey, plan *selector.Plan) {
	if key.service != 0 && plan.IsRepeatable {
		expiryTime := min(now.Add(prober.TickInterval()), plan.OldestTime.Add(estimator.WindowDuration))
		c[key] = serviceChoice{prober.MonitorPath(plan.Targets[0].Path), plan.OldestTime, expiryTime}
	}
}

func (c serviceCache) findDecision(now mesh.Time, prober *probe.Prober, key serviceKey) (decision mesh.Decision, ok bool) {
	if key.service == 0 {
		return mesh.Decision{}, false
	}
	choice := c[key]
	if now >= choice.expiryTime || !new(describeMonitor(now, prober, choice.monitor)).IsReady(now) {
		return mesh.Decision{}, false
	}
	return mesh.Decision{Path: choice.monitor.Path, Reason: mesh.ReasonWithinSLA, MeasurementAge: now.Sub(choice.oldestTime)}, true
}
