package apiserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/query"
	"pathmesh.example/pathmesh/internal/query/remote"
)

// remoteService passes the calls of local clients to other gateways, which alone decide whether to accept them.
type remoteService struct{ loop *loop.Loop }

// NewRemoteService returns the remote API of the gateway that coreLoop runs.
func NewRemoteService(coreLoop *loop.Loop) Service {
	return func(options ...connect.HandlerOption) (string, http.Handler) {
		return pathmeshv1connect.NewRemoteServiceHandler(remoteService{coreLoop}, options...)
	}
}

// askSite is awaitResult for a query to the site with name.
func askSite[T any](
	ctx context.Context, coreLoop *loop.Loop, name string, start func(mesh.Time, *query.Service, mesh.SiteID, func(T, error)),
) (T, error) {
	return awaitResult(ctx, coreLoop, func(now mesh.Time, g *gateway.Gateway, complete func(T, error)) {
		site, err := findGatewayID(g.Config(), name)
		if err != nil {
			complete(*new(T), err)
			return
		}
		start(now, g.Queries(), site, func(value T, err error) { complete(value, convertQueryError(name, err)) })
	})
}

// findGatewayID is findSiteID for a site that must answer.
func findGatewayID(active *config.Config, name string) (mesh.SiteID, error) {
	id, err := findSiteID(active, name)
	if err == nil && active.Site(id).IsPlanned() {
		err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("site %s is planned, and has no gateway yet", active.Site(id).Name))
	}
	return id, err
}

func convertQueryError(site string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, query.ErrNoAnswer) {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("site %s: %w; 'pathmesh fleet' shows which sites are reachable", site, err))
	}
	refusal, isRefusal := errors.AsType[*query.RefusalError](err)
	if !isRefusal {
		return connect.NewError(connect.CodeInternal, fmt.Errorf("site %s sent a malformed response: %w", site, err))
	}
	code := connect.CodeInvalidArgument
	switch refusal.Code {
	case query.RefusedOverLimit:
		code = connect.CodeResourceExhausted
	case query.RefusedUnauthorized:
		code = connect.CodePermissionDenied
	}
	return connect.NewError(code, fmt.Errorf("site %s refused the request: %w", site, err))
}

func (s remoteService) CreateChallenge(
	ctx context.Context, request *pathmeshv1.CreateChallengeRequest,
) (*pathmeshv1.CreateChallengeResponse, error) {
	challenge, err := askSite(ctx, s.loop, request.Site,
		func(now mesh.Time, queries *query.Service, site mesh.SiteID, complete func([]byte, error)) {
			queries.RequestChallenge(now, site, complete)
		})
	return &pathmeshv1.CreateChallengeResponse{Challenge: challenge}, err
}

func (s remoteService) CallGateway(
	ctx context.Context, request *pathmeshv1.CallGatewayRequest,
) (*pathmeshv1.CallGatewayResponse, error) {
	call := &remote.Call{
		Site: request.Site, Procedure: request.Procedure, Request: request.Request,
		Challenge: request.Challenge, Signature: request.Signature,
	}
	if err := call.Operator.UnmarshalText([]byte(request.OperatorPublicKey)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("operator_public_key: %w", err))
	}
	if len(call.Request) > remote.MaxRequestSize {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("request size is %d bytes, expected at most %d", len(call.Request), remote.MaxRequestSize))
	}
	response, err := askSite(ctx, s.loop, call.Site,
		func(now mesh.Time, queries *query.Service, site mesh.SiteID, complete func(remote.Response, error)) {
			queries.SendCall(now, site, call, complete)
		})
	switch {
	case errors.Is(err, query.ErrNoAnswer) && remote.GetAccess(call.Procedure) == remote.AccessWrite:
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("site %s did not answer, and may have made the change; repeating it is safe", call.Site))
	case err != nil:
		return nil, err
	case response.ErrorCode != 0:
		return nil, connect.NewError(connect.Code(response.ErrorCode), fmt.Errorf("site %s: %s", call.Site, response.ErrorMessage))
	}
	return &pathmeshv1.CallGatewayResponse{Response: response.Message}, nil
}
