package apiserver

import (
	"cmp"
	"net/netip"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// The routing core does not know the flows that break out. This file adds them to the listing, the explanation and the dry run.

// firstBreakoutCursor is added to the cursors of those flows in a page token. It exceeds every cursor of flow.Table.Scan.
const firstBreakoutCursor = 1 << 31

// scanAllFlows is flow.Table.Scan, followed by the flows of controller, which may be nil.
func scanAllFlows(g *gateway.Gateway, controller *breakoutcontrol.Controller, cursor uint32, visit func(*flow.Info) bool) uint32 {
	if cursor < firstBreakoutCursor {
		var info flow.Info
		cursor = uint32(g.Flows().Scan(int(cursor), func(entry *flow.Flow) bool {
			info = entry.Info()
			return visit(&info)
		}))
		if cursor == 0 && controller != nil && controller.GetStatus().Config != nil {
			return firstBreakoutCursor
		}
		return cursor
	}
	if controller != nil {
		if next := controller.ScanFlows(int(cursor-firstBreakoutCursor), visit); next != 0 {
			return firstBreakoutCursor + uint32(next)
		}
	}
	return 0
}

// findBreakoutFlow returns the flow with id, or nil. It reads all of them, so it must not run on the loop's goroutine.
func findBreakoutFlow(controller *breakoutcontrol.Controller, id flow.ID) (found *flow.Info) {
	controller.VisitFlows(func(info *flow.Info) {
		if info.ID == id {
			found = new(*info)
		}
	})
	return found
}

// explainBreakout returns nil unless the flow of request breaks out, or its policy has no other way for it.
// live is the flow with the request's ID, if that breaks out.
func (s *StatusService) explainBreakout(g *gateway.Gateway, request *pathmeshv1.OpenFlowRequest, live *flow.Info) *pathmeshv1.ExplainFlowResponse {
	controller, active := s.host.Breakout, g.Config()
	var selected *policy.Policy
	var destination netip.Addr
	if live == nil {
		tuple := parseRequestTuple(request)
		routes, err := findSegmentRoutes(g, s.localSite, request.GetSegment())
		destination = tuple.value.Destination.Addr()
		if controller == nil || err != nil || tuple.err != nil || request.GetSite() != "" || request.GetService() != "" ||
			!controller.GetStatus().MayBreakOut(routes.Segment, destination) {
			return nil
		}
		key := flow.NewTupleKey(tuple.value).InSegment(routes.Segment)
		if selected, err = resolvePolicy(routes, s.localSite, request, tuple.value); err != nil || g.Flows().FindByKey(key) != nil {
			return nil
		}
		live = controller.FindFlow(key)
	}
	if live != nil {
		selected, destination = active.ResolvePolicy(s.localSite, live.Policy), live.Tuple.FiveTuple().Destination.Addr()
	} else if !selected.BreaksOut() && !selected.Denies {
		return nil
	}

	names, family := encoder{active, s.localSite}, breakout.GetFamily(destination)
	response := names.encodeExplanation(0, explainSubject{policy: selected, isDenied: selected.Denies}, nil)
	if response.Destination = pathmeshv1.InternetSiteName; response.Denied {
		return response
	}
	response.Redundancy = "none"
	path := controller.GetStatus().Selection.Decide(selected, family).Path
	if live != nil {
		path, response.Flow, response.DecisionAgeSeconds = live.Decision.Path, names.encodeFlow(live), clock.Read().Sub(live.Decision.Time).Seconds()
	}
	for _, candidate := range controller.ListCandidates(selected, family) {
		message := names.encodeBreakoutCandidate(selected, &candidate)
		message.Current = mesh.NewBreakoutPath(candidate.Uplink) == path
		response.Candidates = append(response.Candidates, message)
	}
	return response
}

func (e encoder) encodeBreakoutCandidate(selected *policy.Policy, uplink *breakout.Candidate) *pathmeshv1.Candidate {
	candidate := steering.Candidate{IsPermitted: uplink.IsPermitted, IsReady: true}
	candidate.Path, candidate.State = mesh.NewBreakoutPath(uplink.Uplink), probe.StateDown
	if uplink.IsAlive {
		candidate.State, candidate.Metrics = probe.StateAlive, uplink.Metrics
		candidate.SampleCount, candidate.MeasurementAge = uplink.SampleCount, uplink.Age
	}
	message := &pathmeshv1.Candidate{
		Status: e.encodePathStatus(&candidate.PathStatus), Exclusion: describeExclusion(&candidate),
		SlaBreaches: listSLABreaches(selected.SLA, &candidate), Cost: encodeOptional(uplink.Cost, uplink.IsAlive),
	}
	if !uplink.IsPermitted || !uplink.HasRoute {
		message.Status.State = probe.StateUnknown.String()
	}
	if uplink.IsPermitted && !uplink.HasRoute {
		message.Exclusion = "no default route"
	}
	return message
}

// countEndedBreakout adds the flows that break out and that next would end. No edit moves such a flow.
func (s *configService) countEndedBreakout(active, next *config.Config, ended *endedFlows) {
	site := cmp.Or(next.Site(s.localSite), new(config.Site))
	policies := next.Policies.ListBreakoutPolicies(site.Origin())
	s.breakout.VisitFlows(func(info *flow.Info) {
		path, tuple := info.Decision.Path, info.Tuple.FiveTuple()
		appliesInSegment := func(entry *policy.Policy) bool { return entry.AppliesInSegment(next.SegmentName(info.Segment)) }
		if denial := next.FindDenialInSegment(info.Segment, s.localSite, policy.DefaultID, tuple); denial != nil {
			ended.denied[impactKey{denial.Name, path}]++
			ended.counts.Denied++
		} else if site.Uplink(path.Local) == nil || !site.ListsSegment(info.Segment) || !slices.ContainsFunc(policies, appliesInSegment) {
			ended.unrouted[impactKey{active.ResolvePolicy(s.localSite, info.Policy).Name, path}]++
			ended.counts.Cut++
		}
	})
}
