package apiserver

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/daemon/breakoutcontrol"
	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

const (
	// maxConfigRequestSize admits a policy file of the maximum size in base64.
	maxConfigRequestSize = editplan.MaxFileSize * 3 / 2
	// applyTimeout bounds the wait for a committed version to reach this gateway.
	applyTimeout        = time.Second
	versionPollInterval = 5 * time.Millisecond
)

// configService parses, merges and validates on the request's goroutine, so that a large edit never delays routing.
type configService struct {
	loop      *loop.Loop
	localSite mesh.SiteID
	breakout  *breakoutcontrol.Controller // may be nil
}

// NewConfigService returns the ConfigService of the gateway that coreLoop runs.
func NewConfigService(coreLoop *loop.Loop, localSite mesh.SiteID, breakout *breakoutcontrol.Controller) Service {
	return func(options ...connect.HandlerOption) (string, http.Handler) {
		service := &configService{loop: coreLoop, localSite: localSite, breakout: breakout}
		return pathmeshv1connect.NewConfigServiceHandler(service, append(options, connect.WithReadMaxBytes(maxConfigRequestSize))...)
	}
}

// localConfig is a version on which this gateway routes.
type localConfig struct {
	*config.Config
	isProvisional bool
}

// waitForVersion returns this gateway's configuration once it has reached version, or after applyTimeout.
// It fails while the gateway is catching up, because its disk may hold an older version than it has reported before.
func (s *configService) waitForVersion(ctx context.Context, version uint64) (localConfig, error) {
	for deadline := time.Now().Add(applyTimeout); ; time.Sleep(versionPollInterval) {
		var current localConfig
		var waitReason string
		err := callLoop(ctx, s.loop, func(_ mesh.Time, g *gateway.Gateway) error {
			waitReason = g.ConfigPlane().DescribeWait()
			if state := g.ConfigPlane().State(); state != replication.StateCatchingUp {
				current = localConfig{g.Config(), state == replication.StateProvisional}
			}
			return nil
		})
		isExpired := time.Now().After(deadline)
		if err != nil || (current.Config != nil && (current.Version >= version || isExpired)) {
			return current, err
		}
		if isExpired {
			return current, connect.NewError(connect.CodeUnavailable, errors.New("the gateway is not ready: "+waitReason))
		}
	}
}

func (s *configService) getConfig(ctx context.Context) (localConfig, error) {
	return s.waitForVersion(ctx, 0)
}

// convertConfigError gives err the status code that config.proto documents.
func convertConfigError(err error) error {
	_, hasCode := errors.AsType[*connect.Error](err)
	switch {
	case hasCode || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return err
	case errors.Is(err, config.ErrUnauthorized):
		return connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, config.ErrConflict):
		return connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, editplan.ErrHistoryUnavailable) || errors.Is(err, hazard.ErrHazardous):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewError(connect.CodeInvalidArgument, err)
}

func (s *configService) GetSnapshot(ctx context.Context, _ *pathmeshv1.GetSnapshotRequest) (*pathmeshv1.GetSnapshotResponse, error) {
	current, err := s.getConfig(ctx)
	if err != nil {
		return nil, err
	}
	return &pathmeshv1.GetSnapshotResponse{
		Version: current.Version, Snapshot: current.EncodeSnapshot(), Provisional: current.isProvisional,
	}, nil
}

func (s *configService) GetPolicies(ctx context.Context, request *pathmeshv1.GetPoliciesRequest) (*pathmeshv1.GetPoliciesResponse, error) {
	current, err := s.waitForVersion(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	document, err := s.newHistory(ctx, current.Config).ExportPolicies(cmp.Or(request.Version, current.Version), request.Names)
	if err != nil {
		return nil, convertConfigError(err)
	}
	encoded, err := yamlfile.Encode(document)
	if err != nil {
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	return &pathmeshv1.GetPoliciesResponse{Version: document.BaseVersion, PolicyFile: string(encoded), Provisional: current.isProvisional}, nil
}

func (s *configService) SubmitEdit(ctx context.Context, request *pathmeshv1.SubmitEditRequest) (*pathmeshv1.SubmitEditResponse, error) {
	edit, err := config.ParseEdit(request.Payload, request.Signature)
	if err != nil {
		return newRefusal(err), nil
	}
	result, err := awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.EditResult, error)) {
		submit := g.ConfigPlane().SubmitEdit
		if request.Retry {
			submit = g.ConfigPlane().RetryEdit
		}
		submit(now, edit, func(_ mesh.Time, result replication.EditResult) { complete(encodeEditResult(edit.ID, result), nil) })
	})
	if err != nil {
		return nil, err
	}
	if request.WaitForApply && result.Version != 0 {
		_, _ = s.waitForVersion(ctx, result.Version) // The outcome holds even if the wait fails.
	}
	return &pathmeshv1.SubmitEditResponse{Result: result}, nil
}

func newRefusal(reason error) *pathmeshv1.SubmitEditResponse {
	return &pathmeshv1.SubmitEditResponse{
		Result: &pathmeshv1.EditResult{Outcome: pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED, Reason: reason.Error()},
	}
}

func (s *configService) LookUpEdit(ctx context.Context, request *pathmeshv1.LookUpEditRequest) (*pathmeshv1.LookUpEditResponse, error) {
	id := config.EditID(request.Id)
	if err := id.Validate(); err != nil {
		return nil, convertConfigError(err)
	}
	return awaitResult(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway, complete func(*pathmeshv1.LookUpEditResponse, error)) {
		g.ConfigPlane().LookUpEdit(now, id, func(_ mesh.Time, result replication.EditResult) {
			complete(&pathmeshv1.LookUpEditResponse{Result: encodeEditResult(id, result)}, nil)
		})
	})
}

var editOutcomes = [...]pathmeshv1.EditOutcome{
	replication.OutcomeUnknown:      pathmeshv1.EditOutcome_EDIT_OUTCOME_UNKNOWN,
	replication.OutcomeAcknowledged: pathmeshv1.EditOutcome_EDIT_OUTCOME_ACKNOWLEDGED,
	replication.OutcomeRefused:      pathmeshv1.EditOutcome_EDIT_OUTCOME_REFUSED,
}

func encodeEditResult(id config.EditID, result replication.EditResult) *pathmeshv1.EditResult {
	return &pathmeshv1.EditResult{Id: string(id), Outcome: editOutcomes[result.Outcome], Version: result.Version, Reason: result.Reason}
}
