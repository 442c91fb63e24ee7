package apiserver

import (
	"cmp"
	"context"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// defaultPingDuration covers hole punching, a handshake and several round trips over a satellite link.
	defaultPingDuration = 3 * time.Second
	// maxPingDuration is within the time limit of a remote call, and within the window of the measurements.
	maxPingDuration = 8 * time.Second
)

// QueryPaths implements the status API.
func (s *StatusService) QueryPaths(ctx context.Context, request *pathmeshv1.QueryPathsRequest) (*pathmeshv1.QueryPathsResponse, error) {
	duration := cmp.Or(time.Duration(request.DurationMs)*time.Millisecond, defaultPingDuration)
	if duration < gateway.PingInterval || duration > maxPingDuration {
		return nil, newInvalidArgumentf("the duration is %v, expected %v to %v", duration, gateway.PingInterval, maxPingDuration)
	}
	var ping *gateway.Ping
	response := &pathmeshv1.QueryPathsResponse{}
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		site, err := findGatewayID(g.Config(), request.Site)
		if err == nil && site == s.localSite {
			err = newInvalidArgumentf("%s is this gateway's own site, expected a remote one", request.Site)
		}
		if err == nil {
			ping, response.Site = g.NewPing(now, g.Config().Site(site)), g.Config().Site(site).Name
		}
		return err
	})
	for endTime := time.Now().Add(duration); err == nil && time.Now().Before(endTime); time.Sleep(gateway.PingInterval) {
		err = callLoop(ctx, s.loop, func(now mesh.Time, _ *gateway.Gateway) error {
			ping.SendRequests(now)
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	err = callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		for _, result := range ping.ListResults(now) {
			status := encoder{g.Config(), s.localSite}.encodePathStatus(&result.PathStatus)
			response.Paths = append(response.Paths, &pathmeshv1.QueriedPath{Status: status, Answered: result.HasAnswered})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}
