package apiserver

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/fleet"
	"pathmesh.example/pathmesh/internal/server/fleetview"
)

// FleetService implements the fleet API. The fleet page calls it directly.
type FleetService struct {
	loop      *loop.Loop
	localSite mesh.SiteID
}

// NewFleetService returns the service of the gateway that coreLoop runs.
func NewFleetService(coreLoop *loop.Loop, localSite mesh.SiteID) *FleetService {
	return &FleetService{loop: coreLoop, localSite: localSite}
}

// NewHandler is the Service function of s.
func (s *FleetService) NewHandler(options ...connect.HandlerOption) (string, http.Handler) {
	return pathmeshv1connect.NewFleetServiceHandler(s, options...)
}

// GetFleet implements the fleet API. It looks for faults and encodes the result outside the loop.
func (s *FleetService) GetFleet(ctx context.Context, _ *pathmeshv1.GetFleetRequest) (*pathmeshv1.GetFleetResponse, error) {
	result, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*query.Fleet, error)) {
		g.Queries().CollectFleet(now, func(result *query.Fleet) { complete(result, nil) })
	})
	if err != nil {
		return nil, err
	}
	if result.Refusal != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("a hub refused the fleet query: %w; try again", result.Refusal))
	}
	return fleetview.Encode(s.localSite, result), nil
}

// GetSiteHealth implements the fleet API.
func (s *FleetService) GetSiteHealth(ctx context.Context, request *pathmeshv1.GetSiteHealthRequest) (*pathmeshv1.SiteHealth, error) {
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.SiteHealth, error)) {
		active := g.Config()
		id, err := findGatewayID(active, request.Site)
		if err != nil {
			complete(nil, err)
			return
		}
		g.Queries().FetchReport(now, active.Site(id), func(report *fleet.Report, err error) {
			if err != nil {
				complete(nil, connect.NewError(connect.CodeUnavailable, err))
				return
			}
			complete(fleetview.EncodeSiteHealth(active, active.Site(id), report), nil)
		})
	})
}
