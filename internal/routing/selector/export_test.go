package selector

import "pathmesh.example/pathmesh/internal/mesh"

// FailOver returns the part of Step's plan that concerns the other paths to the site of group.
func (p *Planner) FailOver(now mesh.Time, group *Group) *Plan {
	plan := p.startPlan()
	p.planFailover(now, group, group.listAlternatives(), plan)
	return plan
}
