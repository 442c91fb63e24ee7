package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	maxFlowPageSize = 1000
	// maxWaitersPerFlow limits the opens of one tuple that await the same decision.
	maxWaitersPerFlow = 1024
	// maxWaiterCount limits them for all flows together. Beyond it, each flow may still have one.
	maxWaiterCount = flow.DefaultMaxFlows
)

// flowService implements pathmeshv1connect.FlowServiceHandler.
type flowService struct {
	loop      *loop.Loop
	localSite mesh.SiteID
	dataPlane externalDataPlane
	copies    *CopyAccounting
	breakout  *breakoutcontrol.Controller // nil without the forwarder

	// Only the loop's goroutine accesses these fields.
	subscribers   []*flowSubscriber
	flowCount     int // at the end of the last wake-up
	dispatchCount uint64
	waiters       map[flow.ID][]func(flow.Event) // called with the event that ends a pending open
	waiterCount   int
	config        *config.Config // at the end of the last wake-up
}

// NewFlowService returns the Flow API of the gateway that coreLoop runs.
// A gateway that has the built-in forwarder, and so a breakout controller, accepts no counters of another data plane.
func NewFlowService(coreLoop *loop.Loop, localSite mesh.SiteID, breakout *breakoutcontrol.Controller, copies *CopyAccounting) Service {
	service := &flowService{loop: coreLoop, localSite: localSite, copies: copies, breakout: breakout, waiters: make(map[flow.ID][]func(flow.Event))}
	service.dataPlane.hasForwarder, service.dataPlane.wakeLoop = breakout != nil, coreLoop.Wake
	coreLoop.SubscribeFlush(service.dataPlane.updateAttachment)
	coreLoop.SubscribeFlowEvents(service.dispatchEvent)
	coreLoop.SubscribeFlush(service.flushSubscribers)
	return func(options ...connect.HandlerOption) (string, http.Handler) {
		route, handler := pathmeshv1connect.NewFlowServiceHandler(service, options...)
		return route, service.handleUpgrades(watchBlockedWrites(handler))
	}
}

func (s *flowService) OpenFlow(ctx context.Context, request *pathmeshv1.OpenFlowRequest) (*pathmeshv1.OpenFlowResponse, error) {
	var info flow.Info
	var active *config.Config
	var outcome chan flow.Event
	tuple := parseRequestTuple(request)
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) (err error) {
		active = g.Config()
		info, err = s.openFlow(now, g, nil, request, &tuple)
		if err == nil && info.Decision.Reason == mesh.ReasonPending {
			outcome = make(chan flow.Event, 1)
			s.addWaiter(info.ID, func(event flow.Event) { outcome <- event })
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if outcome != nil {
		switch event, err := s.awaitOutcome(ctx, info.ID, outcome); {
		case err != nil:
			return nil, err
		case event.Kind == flow.EventDecided:
			info = event.Info
		case event.Cause == flow.CauseSuperseded:
			return s.OpenFlow(ctx, request) // The tuple now finds the peer's flow.
		default:
			return nil, connect.NewError(connect.CodeAborted, fmt.Errorf("flow %d ended before its decision: %v", info.ID, event.Cause))
		}
	}
	return &pathmeshv1.OpenFlowResponse{Flow: encoder{active, s.localSite}.encodeFlow(&info)}, nil
}

// awaitOutcome waits for the end of a pending open. If the only caller cancels, it closes the flow, whose ID nobody knows.
func (s *flowService) awaitOutcome(ctx context.Context, id flow.ID, outcome <-chan flow.Event) (flow.Event, error) {
	select {
	case event := <-outcome:
		return event, nil
	case <-s.loop.Done():
		return flow.Event{}, newStoppedError()
	case <-ctx.Done():
		s.loop.Post(func(now mesh.Time, g *gateway.Gateway) {
			if len(s.waiters[id]) == 1 && s.findHolder(getClient(g.Flows().Find(id))) == nil {
				_ = g.Flows().Close(now, id) // A flow with a waiter exists.
			}
		})
		return flow.Event{}, ctx.Err()
	}
}

// openFlow executes an open. holder is nil for a unary call. If the flow is pending, the caller may add one waiter.
func (s *flowService) openFlow(
	now mesh.Time, g *gateway.Gateway, holder *flowSubscriber, message *pathmeshv1.OpenFlowRequest, tuple *parsedTuple,
) (flow.Info, error) {
	request, err := resolveOpenRequest(g, s.localSite, message, tuple)
	if err != nil && connect.CodeOf(err) == connect.CodeNotFound && g.ConfigPlane().State() == replication.StateCatchingUp {
		err = connect.NewError(connect.CodeUnavailable, fmt.Errorf("the gateway is catching up, and %w", errors.Unwrap(err)))
	}
	if err != nil {
		return flow.Info{}, err
	}
	request.Classify = newClassifier(s.localSite, message, request.Tuple)
	var client flow.ClientID
	if holder != nil {
		client, request.SupportsSecondPath = holder.client, holder.seesSecondPaths
	}
	if request.Lease, err = resolveLease(client, message.GetLeaseSeconds()); err != nil {
		return flow.Info{}, err
	}
	var previousClient flow.ClientID
	if holder != nil && len(s.subscribers) > 1 && message.GetTuple() != nil {
		previousClient = getClient(g.Flows().FindByKey(request.GetKey()))
	}
	info, err := g.Flows().Open(now, request)
	if err == nil && holder != nil && !info.Inbound {
		s.recordClaim(holder, info.ID, previousClient) // The answer has the current decision.
		s.recordLease(now, g.Flows(), holder, info.ID, message.GetLeaseSeconds())
	}
	if count := len(s.waiters[info.ID]); info.Decision.Reason == mesh.ReasonPending &&
		(count >= maxWaitersPerFlow || count > 0 && s.waiterCount >= maxWaiterCount) {
		err = connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%d opens already await the decision of flow %d", count, info.ID))
	}
	return info, convertTableError(err)
}

func (s *flowService) addWaiter(id flow.ID, waiter func(flow.Event)) {
	s.waiters[id], s.waiterCount = append(s.waiters[id], waiter), s.waiterCount+1
}

func (s *flowService) SetFlowRate(ctx context.Context, request *pathmeshv1.SetFlowRateRequest) (*pathmeshv1.SetFlowRateResponse, error) {
	id := flow.ID(request.GetId())
	var info flow.Info
	var active *config.Config
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		if err := setFlowRate(now, g.Flows(), 0, request); err != nil {
			return err
		}
		info, active = g.Flows().Find(id).Info(), g.Config()
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &pathmeshv1.SetFlowRateResponse{Flow: encoder{active, s.localSite}.encodeFlow(&info)}, nil
}

func setFlowRate(now mesh.Time, table *flow.Table, client flow.ClientID, request *pathmeshv1.SetFlowRateRequest) error {
	lease, err := resolveLease(client, request.GetLeaseSeconds())
	if err == nil {
		err = table.SetRate(now, flow.ID(request.GetId()), units.Rate(request.GetRateBps()))
	}
	if err == nil {
		err = table.Renew(now, flow.ID(request.GetId()), lease)
	}
	return convertTableError(err)
}

func (s *flowService) CloseFlow(ctx context.Context, request *pathmeshv1.CloseFlowRequest) (*pathmeshv1.CloseFlowResponse, error) {
	return &pathmeshv1.CloseFlowResponse{}, callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		return convertTableError(g.Flows().Close(now, flow.ID(request.GetId())))
	})
}

func (s *flowService) ListFlows(ctx context.Context, request *pathmeshv1.ListFlowsRequest) (*pathmeshv1.ListFlowsResponse, error) {
	pageSize := int(min(cmp.Or(request.GetPageSize(), maxFlowPageSize), maxFlowPageSize))
	response := &pathmeshv1.ListFlowsResponse{}
	var page []flow.Info
	var copies []mesh.CopyCounters // by the index in page
	var repairs []string           // likewise
	var active *config.Config
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		active = g.Config()
		filter, err := resolveFlowFilter(active, request)
		if err != nil {
			return err
		}
		response.BoottimeNs = int64(now)
		cursor := request.GetPageToken()
		for range maxBatchesPerPage {
			cursor = scanAllFlows(g, s.breakout, cursor, func(info *flow.Info) bool {
				if filter.matches(info) {
					page, copies = append(page, *info), append(copies, s.copies.readFlowCounters(info))
					repairs = append(repairs, describeRepair(g, info))
				}
				return len(page) < pageSize
			})
			if cursor == 0 || len(page) >= pageSize {
				break
			}
		}
		response.NextPageToken = cursor
		return nil
	})
	for index := range page {
		message := encoder{active, s.localSite}.encodeFlow(&page[index])
		message.Copies, message.Repair = encodeCopyCounters(copies[index]), repairs[index]
		response.Flows = append(response.Flows, message)
	}
	return response, err
}

// maxBatchesPerPage lets one page hold all flows of a small gateway, of the Flow API, the forwarder and breakout.
const maxBatchesPerPage = 5

// flowFilter selects flows. A zero field matches every flow.
type flowFilter struct {
	policy  *policy.Policy
	site    mesh.SiteID
	segment *mesh.SegmentID
}

func resolveFlowFilter(active *config.Config, request *pathmeshv1.ListFlowsRequest) (filter flowFilter, err error) {
	if request.GetPolicy() != "" {
		filter.policy, err = findPolicy(active, request.GetPolicy())
	}
	if request.GetSite() != "" && err == nil {
		filter.site, err = findSiteID(active, request.GetSite())
	}
	if request.GetSegment() != "" && err == nil {
		filter.segment = new(mesh.SegmentID)
		*filter.segment, err = findSegmentID(active, request.GetSegment())
	}
	return filter, err
}

func (f flowFilter) matches(info *flow.Info) bool {
	return (f.policy == nil || f.policy.ID == info.Policy) && (f.site == 0 || f.site == info.Decision.Path.Site) &&
		(f.segment == nil || *f.segment == info.Segment)
}
