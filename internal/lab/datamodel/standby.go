package datamodel

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// maxRetainedRate is what one goroutine of the real forwarder retains for a resend. A modelled site that sends more resends nothing.
const maxRetainedRate = 55 * units.Mbit

// SetStandbys makes the site obey mesh.StandbyCopier.SetStandbys. gatewayTime is the reading of the gateway's clock at now.
// It returns the load of the packets that are sent again, which the caller adds to the links.
func (p *Plane) SetStandbys(now time.Duration, gatewayTime mesh.Time, path mesh.Path, standbys []mesh.Standby) (load []underlay.LinkBytes) {
	outbound := &p.ensureStream(path).outbound
	outbound.standbys = standbys
	for _, id := range outbound.flowIDs {
		flow := p.flows[id]
		standby := flow.selectStandby(standbys)
		if standby.Path == flow.standbyPath {
			continue
		}
		var resendDuration time.Duration
		if standby.ResendTime != 0 && p.flowRate <= maxRetainedRate {
			resendDuration = max(min(gatewayTime.Sub(standby.ResendTime), mesh.MaxResendDuration, now-flow.pathTime), 0)
			byteCount := int64(float64(flow.Rate) / 8 * resendDuration.Seconds())
			for _, link := range p.options.Environment.Network.AppendPathLinks(nil, p.options.Site, standby.Path) {
				load = append(load, underlay.LinkBytes{Link: link, ByteCount: byteCount})
			}
		}
		flow.standbyPath = standby.Path
		p.recordStandbyChange(history.StandbyChange{Time: now, FlowID: id, Path: standby.Path, ResendDuration: resendDuration})
		p.storeFlow(now, id, flow)
	}
	return load
}

// selectStandby returns the zero value if none of standbys applies to f.
func (f *flowEnd) selectStandby(standbys []mesh.Standby) mesh.Standby {
	if f.copyPath != (mesh.Path{}) {
		return mesh.Standby{}
	}
	return mesh.FindStandby(standbys, uint32(f.Policy))
}

// rebindStandby gives next the standby that its path has. next replaces the flow with id, and is zero if that has ended.
func (p *Plane) rebindStandby(now time.Duration, id history.FlowID, next *flowEnd) {
	previous := p.flows[id]
	next.pathTime = previous.pathTime
	if previous.path != next.path && previous.path != (mesh.Path{}) {
		outbound := &p.streams.Get(previous.path).outbound
		index := slices.Index(outbound.flowIDs, id)
		outbound.flowIDs = slices.Delete(outbound.flowIDs, index, index+1)
	}
	if next.path != (mesh.Path{}) {
		outbound := &p.ensureStream(next.path).outbound
		if previous.path != next.path {
			outbound.flowIDs, next.pathTime = append(outbound.flowIDs, id), now
		}
		next.standbyPath = next.selectStandby(outbound.standbys).Path
	}
	if next.standbyPath != previous.standbyPath {
		p.recordStandbyChange(history.StandbyChange{Time: now, FlowID: id, Path: next.standbyPath})
	}
}

// recordStandbyChange keeps the records in order. In real time, a flow event may be read before an earlier change of the standbys is applied.
func (p *Plane) recordStandbyChange(change history.StandbyChange) {
	p.standbyChangeTime = max(p.standbyChangeTime, change.Time)
	change.Time = p.standbyChangeTime
	p.options.OnStandbyChange(change)
}

// endStandbys ends all copies, because the gateway's process has stopped.
func (p *Plane) endStandbys(now time.Duration) {
	for _, s := range p.orderedStreams {
		if len(s.outbound.standbys) > 0 {
			p.SetStandbys(now, 0, s.path, nil)
		}
		s.outbound.flowIDs = nil
	}
}

// addStandbyLoad adds the copies of flow to the links if sign is 1, and removes them if it is -1. The flow's player reports all other load.
func (p *Plane) addStandbyLoad(flow *flowEnd, sign units.Rate) {
	if flow.standbyPath != (mesh.Path{}) && !flow.isPaused {
		p.options.OnStandbyLoad(shaping.FlowLoad{
			Source: p.options.Site, Path: flow.standbyPath, Rate: sign * flow.Pattern.GetBurstRate(flow.Rate),
			Elastic: flow.Elastic, Priority: flow.Priority, IsExpedited: scenario.IsExpedited(flow.Pattern.DSCP),
		})
	}
}
