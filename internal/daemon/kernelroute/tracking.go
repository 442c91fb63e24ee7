package kernelroute

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Tracking lists where the kernel may have masqueraded connections. A gateway that is catching up lets none of them pass, but keeps
// tracking them: their replies would otherwise reach the host itself, which would reset them.
type Tracking struct {
	BreakoutSegments []mesh.SegmentID `json:"breakout_segments,omitempty"`
	// HasBreakoutDenials keeps kernelfilter.BreakoutSpec.HasDenials.
	HasBreakoutDenials bool `json:"has_breakout_denials,omitempty"`
	// SharedPrefixes holds the prefixes of the site's shared services by the segments of their clients.
	SharedPrefixes map[mesh.SegmentID][]netip.Prefix `json:"shared_prefixes,omitempty"`
}

// describeTracking must follow buildPlan.
func (p *segmentPlanner) describeTracking() Tracking {
	tracking := Tracking{BreakoutSegments: p.filter.Breakout.Segments, HasBreakoutDenials: p.filter.Breakout.HasDenials}
	for _, segment := range p.segments {
		for prefix, isImported := range segment.Imported {
			if tracking.SharedPrefixes == nil {
				tracking.SharedPrefixes = make(map[mesh.SegmentID][]netip.Prefix)
			}
			if isImported {
				tracking.SharedPrefixes[segment.ID] = config.SortPrefixes(append(tracking.SharedPrefixes[segment.ID], prefix))
			}
		}
	}
	return tracking
}

// retainTracking plans the rules that track the connections of tracking, without an uplink or a service that they could reach.
func (p *segmentPlanner) retainTracking(tracking Tracking) {
	p.filter.Breakout.HasDenials = tracking.HasBreakoutDenials
	for _, id := range tracking.BreakoutSegments {
		if id == mesh.DefaultSegment || p.findSegment(id) != nil {
			p.filter.Breakout.Segments = append(p.filter.Breakout.Segments, id)
		}
	}
	for id, prefixes := range tracking.SharedPrefixes {
		p.filter.Exports = []kernelfilter.Export{{}}
		if segment := p.findSegment(id); segment != nil {
			segment.Imported = make(map[netip.Prefix]bool)
			for _, prefix := range prefixes {
				segment.Imported[prefix] = true
			}
		}
	}
}
