package grant

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// measurementLag is the time from a flow's binding until a QueueMeter shows its packets.
	measurementLag = 150 * time.Millisecond
	// arrivalDelay is the time from a grant until the bindings of its flows have arrived. Load that has not by then is not expected.
	arrivalDelay = 350 * time.Millisecond
	// inputLifetime is how long the loads of the core and the queues of a shard apply. It exceeds the longest tick.
	inputLifetime = 300 * time.Millisecond
	// peakDuration spans the interval at which rate control tests a full link.
	peakDuration = 2000 * time.Millisecond
	// A queue that has grown by minPredictedGrowthMs is reported with the growth that newLoadShare of the gateway's load would add.
	minPredictedGrowthMs = 1.0
	newLoadShare         = 0.04
	// A demand may overdraw an uplink's room by overdraftShare of its window, which saves a second grant for the rest.
	overdraftShare = 0.25
)

// Load describes one local uplink.
type Load struct {
	// Rate is that of its flows in each direction, and Capacity what the inventory states, or 0.
	Rate, Capacity units.Rate
}

// GetUtilization returns the share of the capacity that the flows take, or 0 if that is unknown.
func (l Load) GetUtilization() float64 {
	if l.Capacity == 0 {
		return 0
	}
	return float64(l.Rate) / float64(l.Capacity)
}

// backlog holds, by priority, the uplinks for which demand waits.
type backlog [mesh.PriorityCount]mesh.UplinkSet

// Ramp decides how much more load each uplink of a gateway admits. The core and all shards share it. It calls nothing under its lock.
type Ramp struct {
	mutex   sync.Mutex
	shards  []shardInput
	ledgers [mesh.MaxUplinks]ledger
	// refusalTimes holds when copies of each priority last found no room on each uplink.
	refusalTimes [mesh.PriorityCount][mesh.MaxUplinks]mesh.Time

	// These are derived only while there is demand, after each change of an input.
	isCurrent  bool
	states     [mesh.MaxUplinks]uplinkState
	oldestTime mesh.Time
}

type shardInput struct {
	time    mesh.Time
	queues  [mesh.MaxUplinks]Queue
	backlog backlog
}

// ledger holds the loads and the grants of one uplink.
type ledger struct {
	history     history
	grantedSum  units.Rate
	requestTime mesh.Time // when a demand last named the uplink
}

// projectRate returns the load once the recent grants have been used.
func (l *ledger) projectRate(now mesh.Time) units.Rate {
	latest, settled := l.history.findSample(now), l.history.findSample(now.Add(-arrivalDelay))
	return l.grantedSum + max(latest.rate-latest.grantedSum, settled.rate-settled.grantedSum)
}

// NewRamp returns the Ramp of a gateway with shardCount shards. It admits nothing until SetLoads.
func NewRamp(shardCount int) *Ramp { return &Ramp{shards: make([]shardInput, shardCount)} }

// SetLoads must be called at every tick.
func (r *Ramp) SetLoads(now mesh.Time, loads *[mesh.MaxUplinks]Load) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isCurrent = false
	for uplink, load := range loads {
		sample := loadSample{time: now, rate: load.Rate, grantedSum: r.ledgers[uplink].grantedSum, queue: r.poolQueuesLocked(now, uplink)}
		r.ledgers[uplink].history.addSample(sample)
		r.states[uplink].capacity = load.Capacity
	}
}

func (r *Ramp) setQueues(now mesh.Time, shardIndex int, queues *[mesh.MaxUplinks]Queue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shards[shardIndex].time, r.shards[shardIndex].queues, r.isCurrent = now, *queues, false
}

func (r *Ramp) setBacklog(shardIndex int, waiting backlog) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.shards[shardIndex].backlog = waiting
}

func (r *Ramp) updateStatesLocked(now mesh.Time) {
	r.isCurrent, r.oldestTime = true, r.ledgers[0].history[0].time.Add(-maxReferenceAge)
	for uplink := range r.states {
		state, samples := &r.states[uplink], r.ledgers[uplink].history
		pooled := r.poolQueuesLocked(now, uplink)
		// A group that moves to its standby counts twice for a tick.
		state.measuredRate = min(samples.findMeasuredRate(now, &pooled), samples.findSample(now).rate)
		state.increase, state.slope = state.measuredRate-samples.findMinRate(), samples.estimateSlope()
		state.queueMs, r.oldestTime = pooled.GrowthMs, min(r.oldestTime, pooled.OldestTime)
	}
}

// poolQueuesLocked returns the mean growth of the queue of uplink over the shards, weighted by their samples.
func (r *Ramp) poolQueuesLocked(now mesh.Time, uplink int) Queue {
	pooled := Queue{OldestTime: now}
	for index := range r.shards {
		queue := &r.shards[index].queues[uplink]
		pooled.DelayMs += queue.DelayMs / float64(len(r.shards))
		pooled.Age += queue.Age / time.Duration(len(r.shards))
		if now.Sub(r.shards[index].time) < inputLifetime && queue.SampleCount > 0 {
			pooled.GrowthMs += queue.GrowthMs * float64(queue.SampleCount)
			pooled.SampleCount, pooled.OldestTime = pooled.SampleCount+queue.SampleCount, min(pooled.OldestTime, queue.OldestTime)
		}
	}
	pooled.GrowthMs /= float64(max(pooled.SampleCount, 1))
	return pooled
}

// GetPeakGrowth returns the highest growth of the queue of uplink in the last peakDuration, and the time of its oldest sample.
// A link that rate control holds at its capacity keeps filling and draining, so its present queue understates how full it is.
// The growth includes the prediction for newLoadShare.
func (r *Ramp) GetPeakGrowth(now mesh.Time, uplink int) (growthMs float64, oldestTime mesh.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	samples, oldestTime := r.ledgers[uplink].history, now
	for _, sample := range samples[samples.findIndex(now.Add(-peakDuration)):] {
		if sample.queue.GrowthMs > growthMs {
			growthMs, oldestTime = sample.queue.GrowthMs, sample.queue.OldestTime
		}
	}
	// Of two queues that have grown alike, the steeper has less room for the flows that begin next.
	if growthMs > minPredictedGrowthMs {
		if !r.isCurrent {
			r.updateStatesLocked(now)
		}
		var totalRate units.Rate
		for _, state := range r.states {
			totalRate += state.measuredRate
		}
		if fitted := r.states[uplink].slope; fitted.isSignificant {
			growthMs, oldestTime = growthMs+fitted.upperBound*newLoadShare*float64(totalRate), min(oldestTime, r.oldestTime)
		}
	}
	return growthMs, oldestTime
}

// reservation is the part of a demand that one uplink admits. The zero value is a refusal.
type reservation struct {
	uplink     mesh.UplinkIndex
	fraction   float64
	oldestTime mesh.Time // of the samples behind it
}

// reserve books as much of demand as possible on the uplink with the most room. It leaves an uplink to any higher priority that waits for it.
func (r *Ramp) reserve(now mesh.Time, priority int, demand wire.Demand) reservation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reserveLocked(now, priority, demand, r.recordRequestLocked(now, demand.Uplinks|demand.Alternatives))
}

// ReserveRepair admits rate more of repair on uplink, at the lowest priority. Repair is needed on the lossy uplink that flows are
// leaving, so unlike a demand it gives that uplink no part of the window for their moves.
func (r *Ramp) ReserveRepair(now mesh.Time, uplink mesh.UplinkIndex, rate units.Rate) bool {
	uplinks := mesh.UplinkSet(0).With(uplink, true)
	if r.isClaimedByCopies(now, policy.LowestPriority, uplinks) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reserveLocked(now, policy.LowestPriority, wire.Demand{Uplinks: uplinks, Rate: rate, FlowCount: 1}, uplinks).fraction > 0
}

// reserveLocked divides the gateway's window among requested.
func (r *Ramp) reserveLocked(now mesh.Time, priority int, demand wire.Demand, requested mesh.UplinkSet) (result reservation) {
	if samples := r.ledgers[0].history; len(samples) == 0 || now.Sub(samples[len(samples)-1].time) >= inputLifetime {
		return result
	}
	if !r.isCurrent {
		r.updateStatesLocked(now)
	}
	windows := computeWindows(&r.states, requested, demand.Uplinks, priority)
	available := demand.Uplinks &^ r.findClaimedUplinksLocked(now, priority)
	var maxRoom units.Rate
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		room := r.states[index].measuredRate + windows[index] - r.ledgers[index].projectRate(now)
		if available.Contains(index) && windows[index] > 0 && room > maxRoom {
			result.uplink, maxRoom = index, room
		}
	}
	if maxRoom == 0 {
		return result
	}
	// No window may be too small for one flow, however fast.
	limit := max(maxRoom+units.Rate(overdraftShare*float64(windows[result.uplink])), demand.Rate/units.Rate(max(demand.FlowCount, 1)))
	result.fraction, result.oldestTime = 1, r.oldestTime
	if demand.Rate > limit {
		result.fraction = float64(limit) / float64(demand.Rate)
	}
	r.ledgers[result.uplink].grantedSum += min(demand.Rate, limit)
	return result
}

// recordRequestLocked returns the uplinks that any recent demand has named. A sender that has only one must not get the window of all.
func (r *Ramp) recordRequestLocked(now mesh.Time, named mesh.UplinkSet) (requested mesh.UplinkSet) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if named.Contains(index) {
			r.ledgers[index].requestTime = now
		}
		requested = requested.With(index, r.ledgers[index].requestTime != 0 && now.Sub(r.ledgers[index].requestTime) < inputLifetime)
	}
	return requested
}

// findClaimedUplinksLocked returns the uplinks for which a higher priority than priority waits in any shard.
func (r *Ramp) findClaimedUplinksLocked(now mesh.Time, priority int) (claimed mesh.UplinkSet) {
	for index := range r.shards {
		if shard := &r.shards[index]; now.Sub(shard.time) < inputLifetime {
			for _, uplinks := range shard.backlog[:priority] {
				claimed |= uplinks
			}
		}
	}
	return claimed
}
