package runner

import (
	"encoding/hex"
	"fmt"
	"math"
	"net/netip"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/units"
)

// An open's request ID is its flow number plus 1.
const (
	ignoredRequestID  = 0 // of the commands whose errors do not matter
	countersRequestID = math.MaxUint64
)

var flowEventKinds = map[pathmeshv1.FlowEventKind]history.FlowEventKind{
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_DECIDED:  history.FlowPlaced,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_MOVED:    history.FlowMoved,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_CLOSED:   history.FlowRemoved,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_RESTORED: history.FlowBound,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_BOUND:    history.FlowBound,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_REBOUND:  history.FlowBound,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_UNBOUND:  history.FlowRemoved,
	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING: history.FlowBound,

	pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_SECOND_PATH_CHANGED: history.FlowSecondPathChanged,
}

// playerClient implements player.Client. The player calls it with site.mutex held.
type playerClient struct{ site *site }

func (p playerClient) OpenFlow(request player.OpenRequest) {
	tuple := request.Tuple
	if p.site.cluster.packets != nil {
		tuple = p.site.addPacketFlow(request)
	}
	open := &pathmeshv1.OpenFlowRequest{
		Tuple:   &pathmeshv1.FiveTuple{Protocol: tuple.Protocol.String(), Source: tuple.Source.String(), Destination: tuple.Destination.String()},
		Policy:  request.Policy,
		RateBps: uint64(request.Rate),
	}
	if topology := p.site.cluster.scenario.Topology; request.Destination.Site != 0 {
		open.Site = topology.Site(request.Destination.Site).Name
	} else {
		open.Service = topology.Service(request.Destination.Service).Name
	}
	p.site.session.queueCommandLocked(client.NewOpenCommand(uint64(request.Number)+1, open))
}

func (p playerClient) CloseFlow(gatewayFlowID uint64) {
	p.site.session.queueCommandLocked(client.NewCloseCommand(ignoredRequestID, gatewayFlowID))
}

func (p playerClient) ClaimFlow(gatewayFlowID uint64, rate units.Rate) {
	p.site.session.queueCommandLocked(client.NewSetRateCommand(ignoredRequestID, gatewayFlowID, uint64(rate)))
}

func (s *session) handleResponse(response *pathmeshv1.StreamFlowsResponse) error {
	site, c := s.site, s.site.cluster
	site.mutex.Lock()
	defer site.mutex.Unlock()
	if err := s.ctx.Err(); err != nil {
		return err
	}
	for _, applied := range response.Versions {
		site.version = applied.Version
		site.recorder.RecordVersion(history.AppliedVersion{
			Time: c.group.Now(), Version: applied.Version, Digest: hex.EncodeToString(applied.Digest),
		})
	}
	if len(response.Events) > 0 && site.state == history.ProcessRunning {
		s.observeNotificationLagLocked(mesh.Time(response.Events[0].BoottimeNs))
	}
	updates := make([]planeUpdate, 0, len(response.Events))
	for _, event := range response.Events {
		if s.firstEventTime == 0 {
			s.firstEventTime = event.BoottimeNs
		}
		if repeatsDecision(event, s.firstEventTime) {
			continue
		}
		update, err := site.handleFlowEventLocked(event)
		if err != nil {
			return err
		}
		if update != nil {
			updates = append(updates, update)
		}
	}
	c.dataModel.updatePlane(site, site.appendPathRequests(updates, response)...)
	for _, failure := range response.Errors {
		if failure.RequestId == countersRequestID {
			return fmt.Errorf("report the data plane's counters (an older gateway needs --data-plane none): %s", failure.Message)
		}
		if failure.RequestId != ignoredRequestID {
			site.flows.Refused++
			id := history.FlowID{Source: site.spec.ID, Number: uint32(failure.RequestId - 1)}
			site.player.HandleFlowEvent(history.FlowEvent{Time: c.Now(), FlowID: id, Kind: history.FlowRefused}, 0)
			wakeup.Send(site.deadlineChanged)
		}
	}
	return nil
}

// repeatsDecision reports whether event restates a decision that the stream has reported, as after an edit of the flow's priority.
// The history would record that as a restoration.
func repeatsDecision(event *pathmeshv1.FlowEvent, firstEventTime int64) bool {
	return event.Kind == pathmeshv1.FlowEventKind_FLOW_EVENT_KIND_EXISTING && event.BoottimeNs > firstEventTime &&
		event.Flow.GetDecision().GetBoottimeNs() >= firstEventTime
}

// handleFlowEventLocked records event, and returns the change of the site's plane. That is nil for the flow of another client.
func (s *site) handleFlowEventLocked(event *pathmeshv1.FlowEvent) (planeUpdate, error) {
	tuple := decodeEndpoints(event.GetFlow().GetTuple())
	id, isLabFlow := s.decodeFlowID(tuple, event)
	if !isLabFlow {
		return nil, nil
	}
	record := history.FlowEvent{Time: s.cluster.Now(), FlowID: id, Kind: flowEventKinds[event.Kind]}
	if decision := event.Flow.GetDecision(); record.Kind != history.FlowRemoved {
		if err := record.Reason.UnmarshalText([]byte(decision.GetReason())); err != nil {
			return nil, err
		}
		record.Path, record.Version, record.Provisional = decodePath(decision.Path), decision.Version, decision.Provisional
		record.Second = mesh.SecondPath{Path: decodePath(decision.SecondPath), IsPaused: decision.SecondPathPaused}
		record.MeasurementAge = time.Duration(decision.MeasurementAgeNs)
	}
	switch {
	case record.Kind == history.FlowPlaced && record.Path == mesh.Path{}:
		record.Kind = history.FlowRefused
		s.flows.Refused++
	case event.Restored:
		record.Kind = history.FlowBound
	case record.Kind == history.FlowPlaced:
		s.flows.Placed++
	case record.Kind == history.FlowMoved:
		s.flows.Moved++
		if onFlowMove := s.cluster.options.OnFlowMove; onFlowMove != nil {
			onFlowMove(record.Time, s.spec, event)
		}
	}
	sent := datamodel.Traffic{
		Rate: units.Rate(event.Flow.RateBps), Elastic: event.Flow.Tuple.Protocol == player.ElasticProtocol.String(),
		Policy: policy.ID(event.Flow.PolicyId), Priority: s.player.GetPriority(policy.ID(event.Flow.PolicyId)),
		Pattern: s.cluster.scenario.GetPattern(player.DecodePattern(tuple)),
	}
	deadline := s.player.NextDeadline()
	s.player.HandleFlowEvent(record, event.Flow.Id)
	if id.Source == s.spec.ID && s.player.NextDeadline() < deadline {
		wakeup.Send(s.deadlineChanged)
	}
	return func(plane *datamodel.Plane) { plane.HandleFlowEvent(record, sent) }, nil
}

func (s *site) decodeFlowID(tuple policy.FiveTuple, event *pathmeshv1.FlowEvent) (history.FlowID, bool) {
	if !tuple.Source.IsValid() || !tuple.Destination.IsValid() {
		return history.FlowID{}, false
	}
	if s.cluster.packets != nil {
		return s.decodePacketFlowID(tuple.Source, tuple.Destination, event)
	}
	return player.DecodeTuple(tuple)
}

// decodeEndpoints returns tuple without its protocol. An endpoint that is missing is invalid.
func decodeEndpoints(tuple *pathmeshv1.FiveTuple) policy.FiveTuple {
	source, _ := netip.ParseAddrPort(tuple.GetSource())
	destination, _ := netip.ParseAddrPort(tuple.GetDestination())
	return policy.FiveTuple{Source: source, Destination: destination}
}

func encodePath(path mesh.Path) *pathmeshv1.Path {
	return &pathmeshv1.Path{
		SiteId: uint32(path.Site), RelayId: uint32(path.Relay),
		LocalUplinkIndex: uint32(path.Local), RemoteUplinkIndex: uint32(path.Remote),
		RelayInUplinkIndex: uint32(path.RelayIn), RelayOutUplinkIndex: uint32(path.RelayOut),
	}
}

// decodePath returns the zero Path for nil.
func decodePath(path *pathmeshv1.Path) mesh.Path {
	return mesh.Path{
		Site: mesh.SiteID(path.GetSiteId()), Relay: mesh.SiteID(path.GetRelayId()),
		Local: mesh.UplinkIndex(path.GetLocalUplinkIndex()), Remote: mesh.UplinkIndex(path.GetRemoteUplinkIndex()),
		RelayIn: mesh.UplinkIndex(path.GetRelayInUplinkIndex()), RelayOut: mesh.UplinkIndex(path.GetRelayOutUplinkIndex()),
	}
}
