package apiserver

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/buildinfo"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/daemon/readiness"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/server/fleetview"
	"pathmesh.example/pathmesh/internal/server/history"
)

// Host is the daemon's state outside the core.
type Host struct {
	Uplinks  Uplinks
	Services Services
	Problems *readiness.Tracker
	History  *history.Store
	Traffic  *history.TrafficMeter // may be nil
	Copies   *CopyAccounting
	Settings Settings                    // may be nil
	Breakout *breakoutcontrol.Controller // may be nil
}

// Drains stores and applies an operator's drains.
type Drains interface {
	// SaveDrain stores whether name is drained. It blocks, and calls must be serialized.
	SaveDrain(name string, isDrained bool) error
	// Reconcile is a loop.Task that applies the saved drains.
	Reconcile(now mesh.Time, g *gateway.Gateway)
}

// Uplinks is the daemon's side of the local uplinks.
type Uplinks interface {
	Drains
	// ReadSocketState must be called on the loop's goroutine.
	ReadSocketState(index mesh.UplinkIndex) SocketState
}

// SocketState is the state of one uplink's UDP port.
type SocketState struct {
	uplink.Binding
	uplink.Counters
	Err error // why the port is unbound
}

// StatusService implements the status API. The web page and the metrics call it directly.
type StatusService struct {
	loop       *loop.Loop
	localSite  mesh.SiteID
	host       Host
	mtus       PathMTUs // nil without a forwarder
	recorder   *eventRecorder
	history    *history.Recorder // used only on the loop's goroutine
	startTime  time.Time
	drainMutex sync.Mutex
}

// NewStatusService returns a service that records the events of coreLoop and writes them to logger.
func NewStatusService(coreLoop *loop.Loop, localSite mesh.SiteID, active *config.Config, host Host, logger *slog.Logger) *StatusService {
	s := &StatusService{loop: coreLoop, localSite: localSite, host: host, recorder: newEventRecorder(coreLoop, localSite, active, logger)}
	s.startHistory(active)
	return s
}

// NewHandler is the Service function of s.
func (s *StatusService) NewHandler(options ...connect.HandlerOption) (string, http.Handler) {
	return pathmeshv1connect.NewStatusServiceHandler(s, options...)
}

// GetStatus implements the status API.
func (s *StatusService) GetStatus(ctx context.Context, _ *pathmeshv1.GetStatusRequest) (response *pathmeshv1.GetStatusResponse, err error) {
	err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		response = s.encodeStatus(now, g)
		return nil
	})
	return response, err
}

func (s *StatusService) encodeStatus(now mesh.Time, g *gateway.Gateway) *pathmeshv1.GetStatusResponse {
	status, active, plane := g.GetStatus(now), g.Config(), g.ConfigPlane()
	response := &pathmeshv1.GetStatusResponse{
		Site: status.Site.Name, SiteId: uint32(s.localSite), Region: status.Site.Region,
		Relay: status.Site.Relay, Replica: active.IsReplica(s.localSite), Leader: plane.IsLeader(),
		SoftwareVersion: buildinfo.Version(), UptimeSeconds: status.Uptime.Seconds(), Strategy: status.Strategy.String(),
		PeerCount: uint32(status.PeerCount), ReachablePeerCount: uint32(status.ReachablePeerCount),
		OwnedFlowCount: uint32(g.Flows().OwnedCount()), InboundFlowCount: uint32(g.Flows().InboundCount()),
		ConfigState: plane.State().String(), Counters: s.recorder.encodeCounters(), Services: s.encodeServices(active),
		Redundancy: s.host.Copies.encodeStatus(g),
		Health:     fleetview.EncodeSiteHealth(active, status.Site, new(g.Queries().BuildLocalReport(now))),
	}
	if status.Site.ClusterID() != 0 {
		for _, id := range active.ListGateways(s.localSite) {
			response.ClusterGateways = append(response.ClusterGateways, active.Site(id).Name)
		}
	}
	response.ReleaseWarning = g.Transport().DescribeVersionMismatch(now)
	if err := plane.CheckUpgrade(); err != nil {
		response.ReleaseWarning = err.Error()
	}
	if plane.State() == replication.StateConfirmed {
		response.Version = active.Version
	}
	for index := range mesh.UplinkIndex(len(status.Uplinks)) {
		if entry := status.Site.Uplink(index); entry != nil {
			message := encodeUplink(entry, status.Uplinks[index], s.host.Uplinks.ReadSocketState(index))
			message.FlowCount = uint32(g.Flows().UplinkFlowCount(index))
			message.Quality = encodeSample(s.history.GetUplinkSample(index)).Quality
			response.Uplinks = append(response.Uplinks, message)
		}
	}
	s.addHistoryStatus(response)
	response.Settings = encodeSettings(s.host.Settings)
	var messages []string
	for _, problem := range s.listProblems(now, g, status) {
		messages = append(messages, problem.Message)
		response.NotReadyCauses = append(response.NotReadyCauses, string(problem.Cause))
	}
	response.NotReadyReason = strings.Join(messages, ". Also: ")
	return response
}

// listProblems adds the core's present state to the problems that the daemon tracks.
func (s *StatusService) listProblems(now mesh.Time, g *gateway.Gateway, status gateway.Status) []readiness.Problem {
	problems := s.host.Problems.ListProblems()
	for _, coreProblem := range g.ListCoreProblems(now, &status) {
		problem := readiness.Problem{Cause: readiness.Cause(coreProblem.Cause), Message: coreProblem.Message}
		if problem.Cause == readiness.CauseRevoked {
			return []readiness.Problem{problem}
		}
		problems = append(problems, problem)
	}
	return problems
}

func encodeUplink(entry *config.Uplink, status gateway.UplinkStatus, socket SocketState) *pathmeshv1.UplinkStatus {
	message := &pathmeshv1.UplinkStatus{
		Name: entry.Name, Carrier: entry.Carrier, Transport: entry.Transport.String(), Metered: entry.Metered,
		State: "up", Drained: status.IsDrained, Relaying: status.IsRelaying, Interface: socket.Interface,
		CapacityBps: uint64(entry.Capacity), FlowRateBps: uint64(status.Rate),
		PathCount: uint32(status.PathCount), LivePathCount: uint32(status.LivePathCount),
		Received: &pathmeshv1.PacketCounters{Packets: socket.ReceivedPackets, Bytes: socket.ReceivedBytes, Drops: socket.ReceiveDrops},
		Sent:     &pathmeshv1.PacketCounters{Packets: socket.SentPackets, Bytes: socket.SentBytes, Drops: socket.SendDrops},
	}
	if socket.Address.IsValid() {
		message.Listen = socket.Address.String()
	}
	if socket.Err != nil {
		message.State, message.Error = "absent", socket.Err.Error()
	} else if status.IsUnusable() {
		message.State = "down"
	}
	return message
}

// ListEvents implements the status API.
func (s *StatusService) ListEvents(ctx context.Context, request *pathmeshv1.ListEventsRequest) (*pathmeshv1.ListEventsResponse, error) {
	if request.Previous {
		return s.listPreviousEvents(ctx, request)
	}
	if !request.Wait {
		events, err := s.recorder.log.ListAfter(request.AfterSequence)
		return &pathmeshv1.ListEventsResponse{Events: events}, err
	}
	events, err := s.recorder.log.WaitAfter(ctx, request.AfterSequence)
	return &pathmeshv1.ListEventsResponse{Events: events}, err
}
