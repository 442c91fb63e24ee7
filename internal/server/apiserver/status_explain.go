package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/units"
)

// explainSubject is a flow to explain.
type explainSubject struct {
	segment     mesh.SegmentID
	destination mesh.Destination
	address     netip.Addr // of the remote host; invalid without a tuple
	policy      *policy.Policy
	liveFlow    *flow.Flow // nil for a hypothetical flow
	isDenied    bool       // by policy
}

// ExplainFlow implements the status API.
func (s *StatusService) ExplainFlow(
	ctx context.Context, request *pathmeshv1.ExplainFlowRequest,
) (response *pathmeshv1.ExplainFlowResponse, err error) {
	var breakoutFlow *flow.Info
	if request.GetRequest() == nil {
		breakoutFlow = findBreakoutFlow(s.host.Breakout, flow.ID(request.GetFlowId()))
	}
	var forwardedKey *flow.TupleKey
	if breakoutFlow == nil {
		if forwardedKey, err = s.findForwardedKey(ctx, request); err != nil {
			return nil, err
		}
	}
	err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		if response = s.explainBreakout(g, request.GetRequest(), breakoutFlow); response != nil {
			return nil
		}
		subject, err := s.resolveExplainSubject(g, request, forwardedKey)
		if err != nil {
			return err
		}
		candidates := g.ExplainFlow(now, subject.destination, subject.policy)
		response = encoder{g.Config(), s.localSite}.encodeExplanation(now, subject, candidates)
		explainRoute(now, g, subject, response)
		if subject.liveFlow != nil {
			standby := g.FindStandby(now, subject.liveFlow.Info().Decision.Decision, subject.policy)
			for index, candidate := range response.Candidates {
				candidate.Standby = candidates[index].Path == standby
			}
			response.Flow.Copies = encodeCopyCounters(s.host.Copies.readFlowCounters(new(subject.liveFlow.Info())))
			response.Flow.Repair = describeRepair(g, new(subject.liveFlow.Info()))
		}
		return nil
	})
	if err == nil && response.Flow != nil {
		response.LastMove, err = s.recorder.findLastMove(response.Flow)
	}
	return response, err
}

// findForwardedKey returns the tuple of the forwarder's flow whose ID request has, or nil. That ID is a hash of the tuple,
// so it takes a scan, which yields the loop after each batch.
func (s *StatusService) findForwardedKey(ctx context.Context, request *pathmeshv1.ExplainFlowRequest) (key *flow.TupleKey, err error) {
	id := flow.ID(request.GetFlowId())
	for cursor, isDone := 0, id == 0; !isDone && err == nil; {
		err = callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) error {
			if isDone = g.Flows().Find(id) != nil; isDone {
				return nil
			}
			cursor = g.Flows().Scan(cursor, func(entry *flow.Flow) bool {
				if info := entry.Info(); info.ID == id && !info.Inbound {
					key = new(info.Tuple)
				}
				return key == nil
			})
			isDone = cursor == 0 || key != nil
			return nil
		})
	}
	return key, err
}

// resolveExplainSubject takes the result of findForwardedKey.
func (s *StatusService) resolveExplainSubject(
	g *gateway.Gateway, request *pathmeshv1.ExplainFlowRequest, forwardedKey *flow.TupleKey,
) (explainSubject, error) {
	liveFlow := g.Flows().Find(flow.ID(request.GetFlowId()))
	if forwardedKey != nil {
		liveFlow = g.Flows().FindByKey(*forwardedKey)
	}
	if request.GetRequest() != nil {
		described, err := resolveOpenRequest(g, s.localSite, request.GetRequest(), new(parseRequestTuple(request.GetRequest())))
		if err != nil {
			return explainSubject{}, err
		}
		if described.Destination.Site == s.localSite {
			return explainSubject{}, newInvalidArgumentf("the destination is this gateway's own site, expected a remote one")
		}
		liveFlow = g.Flows().FindByKey(described.GetKey())
		if liveFlow == nil {
			denial := g.Config().FindDenialInSegment(described.Segment, s.localSite, described.Policy.ID, described.Tuple)
			subject := explainSubject{destination: described.Destination, policy: cmp.Or(denial, described.Policy), isDenied: denial != nil}
			subject.segment, subject.address = described.Segment, described.Tuple.Destination.Addr()
			return subject, nil
		}
	}
	if liveFlow == nil {
		return explainSubject{}, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("this gateway owns no flow with ID %d; explain an inbound flow by its tuple or at its remote site", request.GetFlowId()))
	}
	if group := liveFlow.Group(); group != nil {
		address := liveFlow.Info().Tuple.FiveTuple().Destination.Addr()
		return explainSubject{segment: group.Segment, destination: group.Destination, address: address, policy: group.Policy, liveFlow: liveFlow}, nil
	}
	info, policies := liveFlow.Info(), g.Config().Policies
	if !info.Inbound {
		return explainSubject{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("flow %d is waiting for its first decision", info.ID))
	}
	destination := mesh.Destination{Site: info.Decision.Path.Site}
	return explainSubject{destination: destination, policy: cmp.Or(policies.ByID(info.Policy), policies.Default()), liveFlow: liveFlow}, nil
}

func (e encoder) encodeExplanation(now mesh.Time, subject explainSubject, candidates []steering.Candidate) *pathmeshv1.ExplainFlowResponse {
	sla := subject.policy.SLA
	response := &pathmeshv1.ExplainFlowResponse{
		Policy: subject.policy.Name, Priority: uint32(subject.policy.Priority), Redundancy: subject.policy.Redundancy.String(),
		LatencyLimitMs:   encodeOptional(units.ToMilliseconds(sla.Latency), sla.Latency != policy.NoDurationLimit),
		JitterLimitMs:    encodeOptional(units.ToMilliseconds(sla.Jitter), sla.Jitter != policy.NoDurationLimit),
		LossLimitPercent: encodeOptional(sla.LossPercent, sla.LossPercent != policy.NoLossLimit),
	}
	if service := e.config.Service(subject.destination.Service); service != nil {
		response.Destination = service.Name
	} else if site := e.config.Site(subject.destination.Site); site != nil {
		response.Destination = site.Name
	}
	if subject.isDenied {
		return &pathmeshv1.ExplainFlowResponse{Policy: response.Policy, Destination: response.Destination, Denied: true}
	}
	var info flow.Info
	if subject.liveFlow != nil {
		info = subject.liveFlow.Info()
		response.Flow, response.DecisionAgeSeconds = e.encodeFlow(&info), now.Sub(info.Decision.Time).Seconds()
		// The dwell has no end time until the peer acknowledges the move.
		response.DwellRemainingSeconds = min(max(subject.liveFlow.DwellEnd().Sub(now), 0), mesh.MinDwellTime).Seconds()
	}
	for _, candidate := range candidates {
		response.Candidates = append(response.Candidates, &pathmeshv1.Candidate{
			Status:    e.encodePathStatus(&candidate.PathStatus),
			Exclusion: describeExclusion(&candidate), SlaBreaches: listSLABreaches(sla, &candidate),
			Cost: encodeOptional(candidate.Cost, isScored(&candidate)), Current: candidate.Path == info.Decision.Path,
			Second: candidate.Path == info.Decision.Second.Path,
		})
	}
	return response
}

func encodeOptional(value float64, isPresent bool) *float64 {
	if !isPresent {
		return nil
	}
	return &value
}

// isScored is false for a path that stopped answering, whose samples predate that verdict.
func isScored(candidate *steering.Candidate) bool {
	return candidate.SampleCount > 0 && candidate.State == probe.StateAlive
}

func describeExclusion(candidate *steering.Candidate) string {
	switch {
	case !candidate.IsPermitted:
		return "not permitted by the policy"
	case candidate.State >= probe.StateDown:
		return "not answering"
	case candidate.IsWithdrawn:
		return "withdrawn from the service"
	case candidate.IsDrained:
		return "drained"
	case !candidate.IsReady:
		return "needs a probe first"
	}
	return ""
}

func listSLABreaches(sla policy.SLA, candidate *steering.Candidate) (breaches []string) {
	checkLimit := func(name string, metrics policy.Metrics) {
		if isScored(candidate) && !sla.IsMetBy(&metrics) {
			breaches = append(breaches, name)
		}
	}
	checkLimit("latency", policy.Metrics{LatencyMs: candidate.Metrics.LatencyMs})
	checkLimit("jitter", policy.Metrics{JitterMs: candidate.Metrics.JitterMs})
	checkLimit("loss", policy.Metrics{LossPercent: candidate.Metrics.LossPercent})
	return breaches
}
