package ratecontrol

import (
	"encoding/binary"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// messageGrant has the type, and then for each priority a limit in kbit/s of 4 bytes.
	messageGrant = wire.MessageCongestionReport + 1
	// grantLifetime is how long a sender obeys a grant that is not repeated.
	grantLifetime = 2 * time.Second
)

// grantor computes at the receiver the limits of one path, or of all paths of a congested risk group.
type grantor struct {
	limiter
	signals []signal
	demand  priorityRates // declared, of the current step
	shares  [mesh.PriorityCount]float64
}

func (g *grantor) addPath(congestion signal, demand *priorityRates) {
	g.signals = append(g.signals, congestion)
	for priority, rate := range demand {
		g.demand[priority] += rate
	}
}

// updateShares applies the mean signal of the paths, and starts the next step.
func (g *grantor) updateShares(now mesh.Time, elapsedTime time.Duration) {
	var mean signal
	for _, member := range g.signals {
		mean.queueDelay += member.queueDelay / time.Duration(len(g.signals))
		mean.growth += member.growth / float64(len(g.signals))
		mean.loss += member.loss / float64(len(g.signals))
	}
	admitted := g.demand
	for priority, limit := range g.published {
		if limit != 0 {
			admitted[priority] = min(admitted[priority], limit)
		}
	}
	g.adjustLimits(now, elapsedTime, mean, &g.demand, &admitted)
	for priority, limit := range g.published {
		g.shares[priority] = float64(limit) / float64(max(g.demand[priority], 1))
	}
	g.signals, g.demand = g.signals[:0], priorityRates{}
}

// grantRates runs the grantors, and sends each path its share of their limits.
func (c *Controller) grantRates(now mesh.Time, elapsedTime time.Duration) {
	for _, state := range c.paths {
		if !state.load.HasNonCriticalFlows {
			continue
		}
		congestion := state.observed.getSignal(now)
		state.grantor.addPath(congestion, &state.load.Rates)
		state.grantor.updateShares(now, elapsedTime)
		for _, group := range state.groups {
			if group.isInboundCongested {
				group.grantor.addPath(congestion, &state.load.Rates)
			}
		}
	}
	for _, group := range c.groups {
		group.grantor.updateShares(now, elapsedTime)
	}
	for _, state := range c.paths {
		c.sendGrant(now, state)
		if state.limiter.hasLimits() && now.Sub(state.grantTime) > grantLifetime {
			c.resetLimits(state)
		}
	}
}

func (c *Controller) sendGrant(now mesh.Time, state *pathState) {
	source := &state.grantor
	for _, group := range state.groups {
		if group.isInboundCongested {
			source = &group.grantor
		}
	}
	var limits mesh.RateLimits
	hasChanged := false
	for priority, share := range source.shares {
		if share < 1 {
			limits[priority] = units.Rate(share * float64(state.load.Rates[priority]))
		}
		hasChanged = hasChanged || math.Abs(float64(limits[priority]-state.granted[priority])) > 0.03*float64(state.granted[priority])
	}
	if !hasChanged && (limits == mesh.RateLimits{} || now.Sub(state.grantSendTime) < maxPeriod) {
		return
	}
	state.granted, state.grantSendTime = limits, now
	c.buffer = append(c.buffer[:0], byte(messageGrant))
	for _, limit := range limits {
		c.buffer = binary.BigEndian.AppendUint32(c.buffer, uint32((limit+units.Kbit-1)/units.Kbit))
	}
	c.options.Sender.Send(now, state.path, mesh.Routine, c.buffer)
}

func (c *Controller) handleGrant(now mesh.Time, state *pathState, message []byte) {
	reader := wire.NewReader(message[1:])
	var limits mesh.RateLimits
	for priority := range limits {
		if limit := units.Rate(reader.ReadUint32()) * units.Kbit; priority >= firstLimitedPriority {
			limits[priority] = limit
		}
	}
	if reader.Err() == nil {
		state.limiter.published, state.grantTime = limits, now
		c.dataPlane.SetRateLimits(state.path, limits)
	}
}
