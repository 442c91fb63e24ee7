package apiserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Services is the daemon's side of the services that the site serves.
type Services interface {
	Drains
	// GetServiceStatus reports false if the site does not serve service. It must be called on the loop's goroutine.
	GetServiceStatus(service mesh.ServiceID) (ServiceStatus, bool)
}

// ServiceStatus is the site's ability to serve one service.
type ServiceStatus struct {
	State     mesh.ServiceState
	Reason    string // empty if State is mesh.ServiceAvailable
	IsDrained bool
}

func (s *StatusService) encodeServices(active *config.Config) (messages []*pathmeshv1.ServiceStatus) {
	for service := range active.Services() {
		if status, isServed := s.host.Services.GetServiceStatus(service.ID); isServed {
			messages = append(messages, &pathmeshv1.ServiceStatus{
				Name: service.Name, State: status.State.String(), Reason: status.Reason,
				Drained: status.IsDrained, SiteCount: uint32(len(service.Sites)),
			})
		}
	}
	return messages
}

// SetServiceDrained implements the status API.
func (s *StatusService) SetServiceDrained(
	ctx context.Context, request *pathmeshv1.SetServiceDrainedRequest,
) (*pathmeshv1.SetServiceDrainedResponse, error) {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	status, err := s.GetStatus(ctx, &pathmeshv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	target, err := findServiceStatus(status.Services, request.Service)
	if err != nil || target.Drained == request.Drained {
		return &pathmeshv1.SetServiceDrainedResponse{Service: target}, err
	}
	if request.Drained && !request.Force && target.SiteCount == 1 {
		return nil, connect.NewError(connect.CodeFailedPrecondition,
			errors.New("no other site serves this service; the force option drains it anyway"))
	}
	if err := s.host.Services.SaveDrain(target.Name, request.Drained); err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	// What was saved must take effect even if the client has gone.
	err = callLoop(context.WithoutCancel(ctx), s.loop, func(now mesh.Time, g *gateway.Gateway) (err error) {
		s.host.Services.Reconcile(now, g)
		target, err = findServiceStatus(s.encodeServices(g.Config()), target.Name)
		return err
	})
	return &pathmeshv1.SetServiceDrainedResponse{Service: target}, err
}

func findServiceStatus(services []*pathmeshv1.ServiceStatus, name string) (*pathmeshv1.ServiceStatus, error) {
	index := slices.IndexFunc(services, func(service *pathmeshv1.ServiceStatus) bool { return strings.EqualFold(service.Name, name) })
	if index < 0 {
		return nil, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("this site does not serve a service named %.128q; 'pathmesh status' lists those that it serves", name))
	}
	return services[index], nil
}
