package client

import (
	"bytes"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/query/remote"
)

// NewRemote returns a client of the gateway of site, which it reaches through the gateway that listens on socketPath.
// operator signs each call. The site accepts the unary methods that read, and those that drain unless operator is read-only.
func NewRemote(socketPath, site string, operator *Operator) *Client {
	local := New(socketPath)
	gatewayClient := newClient(&remoteTransport{
		service: pathmeshv1connect.NewRemoteServiceClient(local.httpClient, baseURL, newClientOptions()),
		site:    site, operator: operator, limiter: rate.NewLimiter(remote.MaxCallRate, remote.MaxCallRate),
	})
	gatewayClient.httpClient = local.httpClient
	return gatewayClient
}

func newLocalOnlyError(procedure string) error {
	return connect.NewError(connect.CodePermissionDenied, remote.NewLocalOnlyError(procedure))
}

// remoteTransport implements connect.HTTPClient with signed calls to one site. It needs no knowledge of the methods.
type remoteTransport struct {
	service  pathmeshv1connect.RemoteServiceClient
	site     string
	operator *Operator
	limiter  *rate.Limiter // keeps a long listing of pages within the site's limit
}

func (t *remoteTransport) Do(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	ctx, call := request.Context(), remote.Call{Site: t.site, Procedure: request.URL.Path}
	// The site checks this too, but the body of a stream cannot be read to its end here.
	if remote.GetAccess(call.Procedure) == remote.AccessLocal {
		return nil, newLocalOnlyError(call.Procedure)
	}
	var err error
	if call.Request, err = io.ReadAll(request.Body); err != nil {
		return nil, err
	}
	if err := t.limiter.Wait(ctx); err != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	challenge, err := t.service.CreateChallenge(ctx, &pathmeshv1.CreateChallengeRequest{Site: t.site})
	if err != nil {
		return nil, err
	}
	call.Challenge = challenge.Challenge
	call.Sign(t.operator.key)
	result, err := t.service.CallGateway(ctx, &pathmeshv1.CallGatewayRequest{
		Site: call.Site, Procedure: call.Procedure, Request: call.Request, Challenge: call.Challenge,
		OperatorPublicKey: call.Operator.String(), Signature: call.Signature,
	})
	if err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {request.Header.Get("Content-Type")}},
		Body: io.NopCloser(bytes.NewReader(result.Response)), Request: request,
	}, nil
}
