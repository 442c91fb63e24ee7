package gateway

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// applyRepair lets the data plane repair loss if it is a mesh.LossRepairer and the tuning has repair, and otherwise ends that.
func (g *Gateway) applyRepair() {
	if g.tuning.DisableRepair {
		g.shards.SetLossRepairer(nil)
	} else {
		g.shards.SetLossRepairer(g.lossRepairer)
	}
}

// FindRepairMethod returns how the local site repairs the loss of the packets that it sends for the flows of the policy with id and decision.
func (g *Gateway) FindRepairMethod(decision mesh.Decision, id policy.ID) mesh.RepairMethod {
	if decision.Path.Site == 0 {
		return mesh.RepairMethod{}
	}
	return g.shards.GetRepairPlan(decision.Path).GetMethod(uint32(id), decision.Second.IsActive())
}
