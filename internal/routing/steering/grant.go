package steering

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

// HandleGrant processes a wire.MessageGrant of site. The flows that wait for it on a failing path move in the next Advance.
func (s *Steering) HandleGrant(now mesh.Time, site mesh.SiteID, message []byte) {
	if !s.grants.HandleGrant(now, site, message) {
		return
	}
	s.hasNewInput = true
	for _, u := range s.failing {
		if u.path.Site == site {
			u.retryTime = now
		}
	}
}

// describeGrants completes the paths of a group that may have to leave its path.
func (s *Steering) describeGrants(now mesh.Time, described *selector.Group) {
	if described.Policy.IsCritical() || described.BreachTime == 0 && described.Paths[0].Liveness == selector.LivenessUp {
		return
	}
	s.setGrants(now, described.Paths)
	s.grantStandbyUplink(now, described)
	if described.Service != nil {
		s.setGrants(now, described.Service.OtherPaths)
	}
}

func (s *Steering) setGrants(now mesh.Time, states []selector.PathState) {
	for index := range states {
		if site := states[index].Path.Site; index > 0 && site == states[index-1].Path.Site {
			states[index].Grant = states[index-1].Grant
		} else {
			states[index].Grant = s.grants.GetGrant(now, site)
		}
	}
}

func (s *Steering) hashGroup(group *flow.Group) float64 {
	return grant.Hash(s.prober.Site().ID, uint64(group.Label))
}

// maxDriftDraws is the draw at which a group leaves for a lower cost with certainty, because all flows of a site may depend on it.
const maxDriftDraws = 25

// isInShare reports whether group is among those that plan moves now.
func (s *Steering) isInShare(plan *selector.Plan, group *flow.Group) bool {
	if plan.IsShareGranted {
		return s.hashGroup(group) < plan.Share
	}
	share := plan.Share
	if plan.Reason == mesh.ReasonLowerCost {
		share = max(share, 1/float64(max(1, maxDriftDraws-s.driftDrawCounts[group])))
		s.driftDrawCounts[group]++
	}
	return s.random.Float64() < share
}

// requestGrant asks for the admission of a group that plan has left on its path.
func (s *Steering) requestGrant(now mesh.Time, plan *selector.Plan, group *flow.Group) {
	demand, priority := plan.Demand, group.Policy.Priority
	if demand.Uplinks == 0 || group.IsDwelling(now) && !plan.OverridesDwell || s.awaitsStandby(now, group) ||
		!s.grants.IsRequestDue(now, demand.Path.Site, priority, demand.Uplinks) {
		return
	}
	added := wire.Demand{Uplinks: demand.Uplinks, Alternatives: demand.Alternatives}
	if grant.AddFlow(&added, group.Rate(), s.hashGroup(group)); added.FlowCount > 0 {
		s.grants.AddDemand(demand.Path, priority, added)
	}
}
