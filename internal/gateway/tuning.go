package gateway

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// Tuning is the part of Options that may change while the gateway runs. Its fields are described there.
type Tuning struct {
	TickInterval, IdleProbeInterval                                                     time.Duration
	DisableRateControl, DisableGrants, DisableRedundancy, DisableStandby, DisableRepair bool
	MeteredCopyBytesPerDay                                                              int64
}

func (o *Options) getTuning() Tuning {
	return Tuning{
		o.TickInterval, o.IdleProbeInterval, o.DisableRateControl, o.DisableGrants, o.DisableRedundancy, o.DisableStandby, o.DisableRepair,
		o.MeteredCopyBytesPerDay,
	}
}

// resolve returns t with its defaults, and without the features that strategy lacks.
func (t Tuning) resolve(strategy selector.Strategy) Tuning {
	t.TickInterval = cmp.Or(t.TickInterval, DefaultTickInterval)
	t.MeteredCopyBytesPerDay = cmp.Or(t.MeteredCopyBytesPerDay, DefaultMeteredCopyBytesPerDay)
	if strategy != selector.StrategyDefault {
		t.DisableRateControl, t.DisableGrants, t.DisableRedundancy, t.DisableStandby, t.DisableRepair = true, true, true, true, true
	}
	// Only rate control can tell a line's loss from that of congestion.
	t.DisableRepair = t.DisableRepair || t.DisableRateControl
	return t
}

// SetTuning replaces the tuning. It moves no flow, and keeps every measurement.
func (g *Gateway) SetTuning(now mesh.Time, next Tuning) {
	previous := g.tuning
	if g.tuning = next.resolve(g.strategy); g.tuning == previous {
		return
	}
	g.shards.Lock()
	defer g.shards.Unlock()
	g.shards.SetTuning(now, g.tuning.TickInterval, g.tuning.IdleProbeInterval, !g.tuning.DisableGrants)
	g.budget.SetBytesPerDay(g.tuning.MeteredCopyBytesPerDay)
	g.SetAcceptsCopies(g.acceptsCopies)
	if g.tuning.DisableRateControl != previous.DisableRateControl {
		g.applyRateControl()
	}
	if g.tuning.DisableStandby != previous.DisableStandby {
		g.applyStandby()
	}
	if g.tuning.DisableRepair != previous.DisableRepair {
		g.applyRepair()
	}
	if g.tuning.DisableGrants != previous.DisableGrants || g.tuning.TickInterval != previous.TickInterval {
		g.steering.SetGrantHolder(g.newGrantHolder())
	}
}

// newGrantHolder returns nil if grants are disabled.
func (g *Gateway) newGrantHolder() *grant.Holder {
	if g.tuning.DisableGrants {
		return nil
	}
	return grant.NewHolder(g.transport, g.Config(), g.tuning.TickInterval)
}
