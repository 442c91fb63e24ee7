package gateway

import "pathmesh.example/pathmesh/internal/mesh"

// copyOverheadFactor adds the headers of a 200-byte packet to a flow's rate, for a data plane that is no mesh.CopyMeter.
const copyOverheadFactor = 1.31

// SetAcceptsCopies states whether the local data plane sends copies on a flow's second path and delivers only
// the first to arrive. A flow gets a second path only if the gateways at both ends accept copies.
func (g *Gateway) SetAcceptsCopies(acceptsCopies bool) {
	g.shards.Lock()
	defer g.shards.Unlock()
	g.acceptsCopies = acceptsCopies
	g.steering.SetAcceptsCopies(acceptsCopies && !g.tuning.DisableRedundancy)
}

// chargeBudget charges the copies and the control packets on metered uplinks since the previous tick. The shards must be locked.
func (g *Gateway) chargeBudget(now mesh.Time) {
	uplinks, hasUnmeteredUplink := g.prober.Site().Uplinks, false
	for index := range mesh.UplinkIndex(len(uplinks)) {
		isUsable := !uplinks[index].IsVacant() && !g.unusableUplinks.Contains(index)
		hasUnmeteredUplink = hasUnmeteredUplink || isUsable && !uplinks[index].Metered
	}
	controlBytes := g.shards.TakeControlBytes()
	for index := range mesh.UplinkIndex(len(uplinks)) {
		if !uplinks[index].Metered {
			continue
		}
		g.budget.Charge(index, g.takeCopyBytes(index))
		// A site that runs on a metered uplink cannot do without its control packets, and they would use up the bytes for the next fault.
		if hasUnmeteredUplink {
			g.budget.Charge(index, controlBytes[index])
		}
	}
	g.budget.Tick(now)
}

func (g *Gateway) takeCopyBytes(uplink mesh.UplinkIndex) int64 {
	if g.dataPlane.copyMeter != nil {
		return g.dataPlane.copyMeter.TakeCopyBytes(uplink)
	}
	const directionCount, bitsPerByte = 2, 8
	rate := g.flows.UplinkCopyRate(uplink) + g.shards.GetStandbyRate(uplink)
	return int64(directionCount * copyOverheadFactor * float64(rate) / bitsPerByte * g.tuning.TickInterval.Seconds())
}
