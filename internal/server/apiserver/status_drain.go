package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// SetUplinkDrained implements the status API.
func (s *StatusService) SetUplinkDrained(
	ctx context.Context, request *pathmeshv1.SetUplinkDrainedRequest,
) (*pathmeshv1.SetUplinkDrainedResponse, error) {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	status, err := s.GetStatus(ctx, &pathmeshv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	target, err := findDrainTarget(status.Uplinks, request)
	if err != nil || target.Drained == request.Drained {
		return &pathmeshv1.SetUplinkDrainedResponse{Uplink: target}, err
	}
	if err := s.host.Uplinks.SaveDrain(target.Name, request.Drained); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	target.Drained = request.Drained
	// What was saved must take effect even if the client has gone.
	err = callLoop(context.WithoutCancel(ctx), s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		s.recordDrain(now, g, target.Name, request.Drained)
		s.host.Uplinks.Reconcile(now, g)
		return nil
	})
	return &pathmeshv1.SetUplinkDrainedResponse{Uplink: target}, err
}

func findDrainTarget(uplinks []*pathmeshv1.UplinkStatus, request *pathmeshv1.SetUplinkDrainedRequest) (*pathmeshv1.UplinkStatus, error) {
	names := make([]string, len(uplinks))
	for index, status := range uplinks {
		names[index] = status.Name
	}
	index := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, request.Uplink) })
	if index < 0 {
		return nil, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("this site has no uplink named %.128q, expected one of: %s", request.Uplink, strings.Join(names, ", ")))
	}
	target := uplinks[index]
	isAlternative := func(other *pathmeshv1.UplinkStatus) bool {
		return other != target && other.State == "up" && !other.Drained
	}
	if request.Drained && !target.Drained && !request.Force && !slices.ContainsFunc(uplinks, isAlternative) {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			errors.New("no other uplink is up and undrained; the force option drains it anyway"))
	}
	return target, nil
}
