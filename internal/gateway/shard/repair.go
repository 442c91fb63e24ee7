package shard

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/repair"
	"pathmesh.example/pathmesh/internal/units"
)

func (s *Shard) newRepairController() *repair.Controller {
	return repair.New(repair.Options{
		Config: s.set.options.Config, Probes: s.probes, Peers: s.transport, DescribeLoss: s.rates.DescribeLoss, ReserveRate: s.reserveRepairRate,
		MeasureRates: func(path mesh.Path) repair.Rates { return (*dispatcher)(s).MeasureLoad(path).Rates },
	})
}

// reserveRepairRate admits repair at the lowest priority, so that it never delays a failover. A branch has no ramp.
func (s *Shard) reserveRepairRate(now mesh.Time, uplink mesh.UplinkIndex, rate units.Rate) bool {
	return !s.issuesGrants || s.set.ramp.ReserveRepair(now, uplink, rate)
}

// SetLossRepairer calls repair.Controller.SetDataPlane in each shard.
func (s *Set) SetLossRepairer(repairer mesh.LossRepairer) {
	for shard := range s.lockEach {
		shard.repairs.SetDataPlane(repairer)
	}
}

// GetRepairPlan calls repair.Controller.GetPlan.
func (s *Set) GetRepairPlan(path mesh.Path) (plan *mesh.RepairPlan) {
	s.readShard(path.Site, func(shard *Shard) { plan = shard.repairs.GetPlan(path) })
	return plan
}

// CountRepairedPaths returns the number of paths on which the local site repairs loss.
func (s *Set) CountRepairedPaths() (count int) {
	for shard := range s.lockEach {
		count += shard.repairs.CountPlans()
	}
	return count
}
