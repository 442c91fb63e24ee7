package datamodel

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// retainedShare of mesh.MaxRepairMemory holds the bytes of packets, and the rest their entries.
	retainedShare = 0.6
	// repairLoadResolution is the relative change of a path's repair load that is passed to the link model.
	repairLoadResolution = 0.1
	// With Options.DrawsOncePerStep, about maxSampledFlowCount flows stand for those of their path,
	// and the paths take turns so that each adaptRepairLoads updates about maxAdaptedPathCount.
	maxSampledFlowCount = 8
	maxAdaptedPathCount = 1000
)

// repairState is the part of a Plane that repairs loss.
type repairState struct {
	repairedStreams  []*stream  // a superset of the default classes with a plan or a load
	repairedRate     units.Rate // of the flows whose packets are retained
	repairChangeTime time.Duration
	adaptationCount  int // of the calls of adaptRepairLoads
}

// pathRepair is the repair of the packets that the site sends on one path.
type pathRepair struct {
	plan     *mesh.RepairPlan
	load     units.Rate // as the link model has it
	isListed bool       // in repairState.repairedStreams
}

// flowRepair is the repair of the packets of one flowEnd. The zero value has none.
type flowRepair struct {
	method        mesh.RepairMethod
	retryInterval time.Duration
}

// SetRepairPlan makes the site obey mesh.LossRepairer.SetRepairPlan.
func (p *Plane) SetRepairPlan(now time.Duration, path mesh.Path, plan *mesh.RepairPlan) {
	s := p.ensureStream(path)
	if s.outbound.repair.plan = plan; !s.outbound.repair.isListed {
		s.outbound.repair.isListed, p.repairedStreams = true, append(p.repairedStreams, s)
	}
	for _, id := range s.outbound.flowIDs {
		flow := p.flows[id]
		p.rebindRepair(now, id, &flow)
		p.flows[id] = flow
	}
	p.updateRepairLoad(s)
}

// rebindRepair gives next the method that its path has. next replaces the flow with id, and is zero if that has ended.
func (p *Plane) rebindRepair(now time.Duration, id history.FlowID, next *flowEnd) {
	if len(p.repairedStreams) == 0 {
		return
	}
	previous := p.flows[id]
	if previous.repair.method.MaxDelay > 0 {
		p.repairedRate -= previous.Rate
	}
	next.repair = flowRepair{}
	if s := p.streams.Get(next.path); s != nil {
		if method := s.outbound.repair.plan.GetMethod(uint32(next.Policy), next.copyPath != (mesh.Path{})); !method.IsZero() {
			next.repair = flowRepair{method, mesh.GetRepairRetryInterval(s.outbound.repair.plan.RoundTrip)}
		}
	}
	if method := &next.repair.method; method.MaxDelay > 0 {
		p.repairedRate += next.Rate
		retention := retainedShare * mesh.MaxRepairMemory * 8 / float64(max(p.repairedRate, 1))
		method.MaxDelay = max(time.Duration(min(method.MaxDelay.Seconds(), retention)*float64(time.Second)), 1)
	}
	if next.repair == previous.repair && (next.path == previous.path || next.repair.method.IsZero()) {
		return
	}
	p.repairChangeTime = max(p.repairChangeTime, now)
	change := history.RepairChange{Time: p.repairChangeTime, FlowID: id, Method: next.repair.method, RetryInterval: next.repair.retryInterval}
	if !change.Method.IsZero() {
		change.Path, change.OtherPacketRate = next.path, math.Floor(p.streams.Get(next.path).getOtherPacketRate(next))
	}
	p.options.OnRepairChange(change)
}

// getOtherPacketRate returns the packets per second of the other flows that share the repair stream of flow. s is its path's default class.
func (s *stream) getOtherPacketRate(flow *flowEnd) float64 {
	if scenario.IsExpedited(flow.Pattern.DSCP) && s.expedited != nil {
		s = s.expedited
	}
	rate := -traffic.GetPacketRate(flow.Rate, flow.Elastic)
	for _, class := range s.outbound.classes {
		if (class.priority <= policy.LowestCriticalPriority) == (flow.Priority <= policy.LowestCriticalPriority) {
			rate += float64(class.inelasticRate+class.elasticRate) / demandRateScale
		}
	}
	return max(rate, 0)
}

// endRepairs ends all plans, because the gateway's process has stopped.
func (p *Plane) endRepairs(now time.Duration) {
	for _, s := range p.repairedStreams {
		p.SetRepairPlan(now, s.path, nil)
	}
}

// adaptRepairLoads lets the load of retransmissions follow the true loss of their paths.
func (p *Plane) adaptRepairLoads() {
	p.adaptationCount++
	index, stride := p.adaptationCount, p.selectStride(len(p.repairedStreams), maxAdaptedPathCount)
	p.repairedStreams = slices.DeleteFunc(p.repairedStreams, func(s *stream) bool {
		if index++; index%stride == 0 && (len(s.outbound.flowIDs) > 0 || s.outbound.repair.load != 0) {
			p.updateRepairLoad(s)
		}
		s.outbound.repair.isListed = s.outbound.repair.plan != nil
		return !s.outbound.repair.isListed
	})
}

// selectStride returns the distance between the samples of count items: 1, unless Options.DrawsOncePerStep limits them to maxCount.
func (p *Plane) selectStride(count, maxCount int) int {
	if !p.options.DrawsOncePerStep {
		return 1
	}
	return max((count+maxCount-1)/maxCount, 1)
}

// updateRepairLoad passes the rate of the repair on s to the link model. As in the forwarder, no rate limit applies to it.
func (p *Plane) updateRepairLoad(s *stream) {
	state, load := &s.outbound.repair, units.Rate(0)
	if state.plan != nil && p.state == history.ProcessRunning {
		network, site := p.options.Environment.Network, p.options.Site
		quality := network.MeasurePath(site, s.path, underlay.CurrentQueues)
		repaired := underlay.RepairedFlow{
			Bursts: network.MeasureBursts(site, s.path), ReverseBursts: network.MeasureBursts(s.path.Site, s.path.Reverse(site)),
			LatencyLimit: scenario.Forever,
		}
		ids := s.outbound.flowIDs
		for index, stride := 0, p.selectStride(len(ids), maxSampledFlowCount); index < len(ids); index += stride {
			if flow := p.flows[ids[index]]; !flow.repair.method.IsZero() && !flow.isPaused {
				rate := float64(flow.Pattern.GetBurstRate(flow.Rate)) * float64(min(stride, len(ids)-index))
				if flow.Elastic {
					rate *= network.GetElasticShare(site, s.path)
				}
				repaired.Method, repaired.RetryInterval = flow.repair.method, flow.repair.retryInterval
				repaired.PacketInterval = traffic.GetSteadyInterval(flow.Rate, flow.Elastic, flow.Pattern)
				repaired.OtherPacketRate = s.getOtherPacketRate(&flow)
				repaired.PacketSize = traffic.GetPacketSize(flow.Rate, flow.Elastic)
				load += units.Rate(rate * repaired.Evaluate(quality).Overhead)
			}
		}
	}
	if math.Abs(float64(load-state.load)) > repairLoadResolution*float64(state.load) {
		p.options.OnStandbyLoad(shaping.FlowLoad{Source: p.options.Site, Path: s.path, Rate: load - state.load, Priority: policy.LowestCriticalPriority})
		state.load = load
	}
}
