package gateway

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// attachedDataPlane is the data plane, and each optional interface that it implements. Every field may be nil.
type attachedDataPlane struct {
	counters      mesh.DataPlane
	rateLimiter   mesh.RateLimiter
	standbyCopier mesh.StandbyCopier
	lossRepairer  mesh.LossRepairer
	copyMeter     mesh.CopyMeter
}

// SetDataPlane makes the packets of a forwarder loss and liveness samples of their paths.
// If dataPlane is a mesh.RateLimiter, it also receives rate limits. The threads of the shards call it concurrently.
func (g *Gateway) SetDataPlane(dataPlane mesh.DataPlane) {
	attached := attachedDataPlane{counters: dataPlane}
	attached.rateLimiter, _ = dataPlane.(mesh.RateLimiter)
	attached.standbyCopier, _ = dataPlane.(mesh.StandbyCopier)
	attached.lossRepairer, _ = dataPlane.(mesh.LossRepairer)
	attached.copyMeter, _ = dataPlane.(mesh.CopyMeter)
	g.dataPlane = attached
	g.SetCountersStale(false)
	g.applyRateControl()
	g.applyStandby()
	g.applyRepair()
}

// SetCountersStale sets whether the data plane's counters stand still. The gateway then measures with its probes alone.
// Standbys, rate limits and repair continue, because a data plane is likeliest to be late during a failover, which needs them.
func (g *Gateway) SetCountersStale(isStale bool) {
	counters := g.dataPlane.counters
	if isStale {
		counters = nil
	}
	for probes := range g.shards.Probes {
		probes.SetDataPlane(counters)
	}
	g.capacities.SetDataPlane(counters)
}

// applyStandby gives the data plane the standbys if it is a mesh.StandbyCopier and the tuning has them, and otherwise ends them.
func (g *Gateway) applyStandby() {
	copier := g.dataPlane.standbyCopier
	if retainer, isRetainer := copier.(mesh.PacketRetainer); isRetainer {
		retainer.SetRetention(!g.tuning.DisableStandby)
	}
	if g.tuning.DisableStandby || g.isCatchingUp {
		copier = nil
	}
	g.shards.SetStandbyCopier(copier)
}

// applyRateControl lifts every limit, and starts rate control anew if it is enabled.
func (g *Gateway) applyRateControl() {
	limiter := g.dataPlane.rateLimiter
	if g.tuning.DisableRateControl {
		limiter = nil
	}
	for rates := range g.shards.RateControllers {
		rates.SetDataPlane(limiter)
	}
}

// GetRateLimits returns the limits that the data plane has for path.
func (g *Gateway) GetRateLimits(path mesh.Path) mesh.RateLimits { return g.shards.GetRateLimits(path) }

// FindStandby returns the tunnel that carries copies of the flows of flowPolicy with decision, or the zero Path.
func (g *Gateway) FindStandby(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Path {
	standby, _ := g.shards.FindStandby(now, decision.Path, flowPolicy.Priority)
	if decision.Second.IsActive() || !g.Config().PermitsPath(g.site, standby, flowPolicy) {
		return mesh.Path{}
	}
	return standby
}

// applyRepair lets the data plane repair loss if it is a mesh.LossRepairer and the tuning has repair, and otherwise ends that.
func (g *Gateway) applyRepair() {
	if g.tuning.DisableRepair {
		g.shards.SetLossRepairer(nil)
	} else {
		g.shards.SetLossRepairer(g.dataPlane.lossRepairer)
	}
}

// FindRepairMethod returns how the local site repairs the loss of the packets that it sends for the flows of the policy with id and decision.
func (g *Gateway) FindRepairMethod(decision mesh.Decision, id policy.ID) mesh.RepairMethod {
	if decision.Path.Site == 0 {
		return mesh.RepairMethod{}
	}
	return g.shards.GetRepairPlan(decision.Path).GetMethod(uint32(id), decision.Second.IsActive())
}
