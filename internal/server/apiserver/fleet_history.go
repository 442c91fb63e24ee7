package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// siteHistoryLimit is the number of breaches that a site reports for one period.
const siteHistoryLimit = 50

// GetSiteHistory implements the fleet API.
func (s *FleetService) GetSiteHistory(ctx context.Context, request *pathmeshv1.GetSiteHistoryRequest) (*pathmeshv1.GetHistoryResponse, error) {
	period, err := parseHistoryPeriod(&pathmeshv1.GetHistoryRequest{StartTime: request.StartTime, EndTime: request.EndTime}, time.Now())
	if err != nil {
		return nil, err
	}
	reply, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func([]byte, error)) {
		id, err := findGatewayID(g.Config(), request.Site)
		if err != nil {
			complete(nil, err)
			return
		}
		g.Queries().FetchHistory(now, g.Config().Site(id), period.Start, period.End, func(reply []byte, err error) {
			if err != nil {
				err = connect.NewError(connect.CodeUnavailable, err)
			}
			complete(reply, err)
		})
	})
	if err != nil {
		return nil, err
	}
	response := &pathmeshv1.GetHistoryResponse{}
	if err := proto.Unmarshal(reply, response); err != nil {
		return nil, fmt.Errorf("site %s sent a malformed history: %w", request.Site, err)
	}
	if response.Period == nil {
		return nil, connect.NewError(connect.CodeUnavailable,
			errors.New("the site cannot read its history of that period; its disk or its clock may be wrong"))
	}
	return response, nil
}

// ServeSiteHistory answers the other sites' requests for the history, one at a time. It returns once ctx is done and the last has ended.
func (s *StatusService) ServeSiteHistory(ctx context.Context) error {
	slot := semaphore.NewWeighted(1)
	s.loop.Post(func(_ mesh.Time, g *gateway.Gateway) {
		g.Queries().SetHistoryHandler(func(start, end time.Time, reply func(mesh.Time, []byte)) bool {
			if !slot.TryAcquire(1) {
				return false
			}
			go func() {
				defer slot.Release(1)
				history := s.encodeSiteHistory(ctx, start, end)
				s.loop.Post(func(now mesh.Time, _ *gateway.Gateway) { reply(now, history) })
			}()
			return true
		})
	})
	<-ctx.Done()
	return slot.Acquire(context.WithoutCancel(ctx), 1)
}

// encodeSiteHistory returns the parts of the history that name no address, or nothing after an error.
func (s *StatusService) encodeSiteHistory(ctx context.Context, start, end time.Time) []byte {
	full, err := s.GetHistory(ctx, &pathmeshv1.GetHistoryRequest{
		StartTime: timestamppb.New(start), EndTime: timestamppb.New(end), Limit: siteHistoryLimit,
	})
	if err != nil {
		return nil
	}
	history := &pathmeshv1.GetHistoryResponse{Site: full.Site, Period: full.Period, Uplinks: full.Uplinks, Breaches: full.Breaches, Gaps: full.Gaps}
	history.PolicyTraffic = full.PolicyTraffic
	for _, breach := range history.Breaches {
		breach.Tuple, breach.FlowId = nil, 0
	}
	if slices.Contains(full.TruncatedLists, "breaches") {
		history.TruncatedLists = []string{"breaches"}
	}
	encoded, _ := proto.Marshal(history) // It fails only for invalid UTF-8, and then returns nothing.
	return encoded
}
