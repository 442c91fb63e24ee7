package player

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// flowDirection is the packets that a flow's source sends if index is 0, and those of its destination if index is 1.
type flowDirection struct {
	flow  *liveFlow
	index int
}

// setFlowPaths moves the load of flow to path, and that of its copies to copyPath. Each is zero for no path.
func (s *Site) setFlowPaths(flow *liveFlow, path, copyPath mesh.Path) {
	s.reportLoad(flow, -1)
	flow.path, flow.copyPath = path, copyPath
	if s.options.OnFlowPath != nil {
		s.options.OnFlowPath(flow.number, path)
	}
	s.reportLoad(flow, 1)
}

// reportLoad adds the present load of flow if sign is 1, and removes it if sign is -1.
func (s *Site) reportLoad(flow *liveFlow, sign units.Rate) {
	pattern := s.options.Scenario.GetPattern(flow.planned.Pattern)
	for _, path := range [...]mesh.Path{flow.path, flow.copyPath} {
		if path == (mesh.Path{}) {
			continue
		}
		load := shaping.FlowLoad{
			Source: s.options.Site, Path: path, Rate: sign * pattern.GetBurstRate(flow.planned.Rate), Elastic: flow.planned.Elastic,
			Priority: uint8(s.options.Genesis.Policies.ByName(flow.planned.Policy).Priority), IsExpedited: scenario.IsExpedited(pattern.DSCP),
		}
		for _, isPaused := range flow.isPaused {
			if !isPaused {
				s.options.OnFlowLoad(load)
			}
			load.Source, load.Path = path.Site, path.Reverse(s.options.Site)
		}
	}
}

// startPhases makes the load of an on/off flow, which has no path yet, follow its bursts.
func (s *Site) startPhases(now time.Duration, flow *liveFlow) {
	pattern := s.options.Scenario.GetPattern(flow.planned.Pattern)
	if pattern.Burst == 0 {
		return
	}
	for index := range flow.isPaused {
		phases := traffic.NewPhases(pattern, history.FlowID{Source: s.options.Site, Number: flow.number}, index == 1, now)
		flow.isPaused[index] = !phases.IsBurst
		s.phases.Add(flowDirection{flow, index}, phases)
	}
}

func (s *Site) applyPhase(direction flowDirection, phases *traffic.Phases) bool {
	flow := direction.flow
	s.reportLoad(flow, -1)
	flow.isPaused[direction.index] = !phases.IsBurst
	s.reportLoad(flow, 1)
	return s.flows[flow.number] != nil
}
