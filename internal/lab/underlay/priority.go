package underlay

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// AddExpeditedLoad is AddFlowLoad for inelastic flows that use the links' priority queues.
func (d *Dynamics) AddExpeditedLoad(source mesh.SiteID, path mesh.Path, rate units.Rate) {
	d.AddFlowLoad(source, path, rate, false)
	var buffer [2 * maxTunnelLinks]LinkID
	for _, id := range d.network.AppendPathLinks(buffer[:0], source, path) {
		d.queues[id].expeditedLoad += rate
	}
}

// advancePriorityQueue divides state, that of one queue for all packets, between a link's two queues. Expedited
// packets meet only each other. The link is as busy as with one queue, so the other packets take the remaining drops.
func (d *Dynamics) advancePriorityQueue(state *LinkState, elapsedTime time.Duration) {
	queue, buffer := &d.queues[state.Link], d.network.Queue(state.Link).Buffer
	utilization := float64(queue.expeditedLoad) / float64(d.Capacity(state.Link))
	queue.expeditedBacklog = min(max(queue.expeditedBacklog+time.Duration((utilization-1)*float64(elapsedTime)), 0), buffer)
	if utilization > 1 && queue.expeditedBacklog == buffer {
		state.ExpeditedLoss = 1 - 1/utilization
	}
	if buffer > 0 {
		state.ExpeditedDelay = queue.expeditedBacklog + d.computeWaitingTime(utilization)
	}
	state.ExpeditedDelay += queue.addedDelay
	if otherLoad := state.Load - queue.expeditedLoad; otherLoad > 0 {
		droppedLoad := state.OverflowLoss*float64(state.Load) - state.ExpeditedLoss*float64(queue.expeditedLoad)
		state.OverflowLoss = min(max(droppedLoad/float64(otherLoad), 0), 1)
	}
}

// computeWaitingTime returns the delay of a queue without a backlog.
func (d *Dynamics) computeWaitingTime(utilization float64) time.Duration {
	utilization = min(utilization, 1)
	return time.Duration(math.Round(float64(d.network.topology.QueueDelay) * utilization / (1.1 - utilization)))
}

// GetExpeditedEffect returns the delay and the loss that a link in state adds to expedited packets.
func (n *Network) GetExpeditedEffect(state *LinkState) (delay time.Duration, loss float64) {
	if n.Queue(state.Link).HasPriorityQueue {
		return state.ExpeditedDelay, state.ExpeditedLoss
	}
	return state.QueueDelay, state.OverflowLoss
}
