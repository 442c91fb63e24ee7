package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// serviceChoiceLifetime is within the margin between probe.WindowDuration and mesh.MaxMeasurementAge.
const serviceChoiceLifetime = 50 * time.Millisecond

// serviceCache holds the best path of each service and policy, because a service has the
// candidates of all its sites. Every tick, verdict and configuration change clears it.
type serviceCache map[serviceKey]serviceChoice

type serviceKey struct {
	service mesh.ServiceID
	policy  policy.ID
}

type serviceChoice struct {
	monitor                *probe.Monitor
	oldestTime, expiryTime mesh.Time
}

// storeChoice caches the best path of ranked, unless choosing it involves a random draw or a compromise.
func (c serviceCache) storeChoice(now mesh.Time, key serviceKey, ranked *ranking) {
	if best := &ranked.candidates[0]; key.service != 0 && best.tier == tierWithinSLA && best.estimate.QueueDelayMs == 0 && !ranked.hasUnproven {
		c[key] = serviceChoice{best.monitor, ranked.oldestTime, now.Add(serviceChoiceLifetime)}
	}
}

func (s *Selector) findCachedDecision(now mesh.Time, key serviceKey) (decision mesh.Decision, ok bool) {
	if key.service == 0 {
		return mesh.Decision{}, false
	}
	choice := s.services[key]
	if now >= choice.expiryTime || !s.isUsable(now, choice.monitor, 0) {
		return mesh.Decision{}, false
	}
	return mesh.Decision{Path: choice.monitor.Path, Reason: mesh.ReasonWithinSLA, MeasurementAge: now.Sub(choice.oldestTime)}, true
}
