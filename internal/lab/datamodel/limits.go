package datamodel

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// classDemand is what the flows of one path and priority offer.
type classDemand struct {
	demand
	bitRates shaping.Demand
	priority uint8
}

// SetRateLimits makes the site obey its gateway's limits on path.
func (p *Plane) SetRateLimits(now time.Duration, path mesh.Path, limits mesh.RateLimits) {
	s := p.ensureStream(path)
	s.outbound.limits = nil
	if limits != (mesh.RateLimits{}) {
		s.outbound.limits = &limits
	}
	p.limitSequence++
	p.options.OnLimitChange(shaping.LimitChange{Source: p.options.Site, Path: path, Limits: limits, Sequence: p.limitSequence})
	p.updateSchedule(now, s, 0)
}

// addClassDemand adds to the demand of one priority, and deletes the class once it offers nothing.
func (o *outboundStream) addClassDemand(flow Traffic, flowCount, packetRate int64) {
	index := slices.IndexFunc(o.classes, func(class classDemand) bool { return class.priority == flow.Priority })
	if index < 0 {
		index, o.classes = len(o.classes), append(o.classes, classDemand{priority: flow.Priority})
	}
	class := &o.classes[index]
	class.add(flow.Elastic, flowCount, packetRate)
	class.bitRates.Add(flow.Rate*units.Rate(flowCount), flow.Elastic)
	if *class == (classDemand{priority: flow.Priority}) {
		o.classes = slices.Delete(o.classes, index, index+1)
	}
}

// byteMeter counts the bytes of an outbound stream.
type byteMeter struct {
	bytes    mesh.SentBytes
	readTime time.Duration
}

// ReadSentBytes returns the bytes of the non-critical flows that the site has sent on path.
// It counts the time since the previous call at the present rates.
func (p *Plane) ReadSentBytes(now time.Duration, path mesh.Path) mesh.SentBytes {
	s := p.lastReadStream
	if s == nil || s.path != path {
		s = p.streams.Get(path)
	}
	if s == nil {
		return mesh.SentBytes{}
	}
	outbound := &s.outbound
	for _, class := range outbound.classes {
		if class.priority <= policy.LowestCriticalPriority {
			continue
		}
		if outbound.meter == nil {
			outbound.meter = &byteMeter{readTime: now}
		}
		admitted := outbound.admitClass(class)
		rate := float64(admitted.Inelastic)
		if admitted.Elastic > 0 {
			rate += float64(admitted.Elastic) * p.options.Environment.Network.GetElasticShare(p.options.Site, path)
		}
		outbound.meter.bytes[class.priority] += uint64(math.Ceil(rate / 8 * max(now-outbound.meter.readTime, 0).Seconds()))
	}
	if outbound.meter == nil {
		return mesh.SentBytes{}
	}
	outbound.meter.readTime = now
	return outbound.meter.bytes
}

func (o *outboundStream) admitClass(class classDemand) shaping.Demand {
	if o.limits == nil {
		return class.bitRates
	}
	return class.bitRates.Admit(o.limits[class.priority])
}

// sumAdmittedDemand returns what the path's flows send within its limits.
func (o *outboundStream) sumAdmittedDemand() (total demand) {
	for _, class := range o.classes {
		admitted := o.admitClass(class)
		total.inelasticRate += scalePacketRate(class.inelasticRate, admitted.Inelastic, class.bitRates.Inelastic)
		total.elasticRate += scalePacketRate(class.elasticRate, admitted.Elastic, class.bitRates.Elastic)
		total.flowCount += class.flowCount
		total.elasticFlowCount += class.elasticFlowCount
	}
	return total
}

func scalePacketRate(packetRate int64, admitted, offered units.Rate) int64 {
	if admitted == offered {
		return packetRate
	}
	return int64(float64(packetRate) * float64(admitted) / float64(offered))
}
