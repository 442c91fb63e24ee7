package apiserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/query/preview"
)

// recheckTimeout bounds the query for a newer version before a plan is reported as invalid.
const recheckTimeout = time.Second

// PlanEdit normally plans against this gateway's version without a round trip: the replicas validate the
// edit again, against the version that it lands on. That does not cover a plan that is never submitted,
// or one that must overwrite every later edit, so those need a quorum read.
func (s *configService) PlanEdit(ctx context.Context, request *pathmeshv1.PlanEditRequest) (*pathmeshv1.PlanEditResponse, error) {
	getBase := s.getConfig
	isNewest := request.GetRollbackVersion() != 0 || request.GetRevertVersion() != 0 || request.GetPolicyFile().GetForce()
	if isNewest {
		getBase = s.getNewestConfig
	}
	current, err := getBase(ctx)
	if err != nil {
		return nil, convertConfigError(err)
	}
	response, err := s.planAgainst(ctx, current.Config, request)
	switch {
	case isNewest || errors.Is(err, editplan.ErrHistoryUnavailable):
	case err != nil:
		recheckContext, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		if newest, recheckErr := s.getNewestConfig(recheckContext); recheckErr == nil && newest.Version > current.Version {
			response, err = s.planAgainst(ctx, newest.Config, request)
		}
	case len(response.Operations) == 0:
		var newest localConfig
		if newest, err = s.getNewestConfig(ctx); err == nil && newest.Version > current.Version {
			response, err = s.planAgainst(ctx, newest.Config, request)
		}
	}
	if err != nil {
		return nil, convertConfigError(err)
	}
	return response, nil
}

func (s *configService) planAgainst(
	ctx context.Context, current *config.Config, request *pathmeshv1.PlanEditRequest,
) (*pathmeshv1.PlanEditResponse, error) {
	operator, err := findSigner(current, request)
	if err != nil {
		return nil, err
	}
	plan, err := planChange(s.newHistory(ctx, current), request, operator)
	if err != nil {
		return nil, err
	}
	draft, err := editplan.DecodeDraft(request)
	if err != nil {
		return nil, err
	}
	draft.ID, draft.Operator, draft.Time = cmp.Or(config.EditID(request.Id), config.NewEditID()), operator, time.Now().Truncate(time.Second)
	draft.Source, draft.Operations = plan.Source, plan.Operations
	if plan.RequiresVersion {
		draft.IfVersion = cmp.Or(draft.IfVersion, current.Version)
	}
	response := &pathmeshv1.PlanEditResponse{
		Version: current.Version, RetainedOperations: editplan.EncodeOperations(plan.RetainedOperations), RetainedPolicies: plan.RetainedPolicies,
		Omissions: plan.Omissions,
	}
	if len(plan.Operations) > 0 {
		payload, err := plan.EncodePayload(current, &draft) // Its size limit also bounds the work of ApplyUnverified.
		if err != nil {
			return nil, err
		}
		if operator != "" {
			response.Id, response.Payload = string(draft.ID), payload
		}
	}
	next, err := current.ApplyUnverified(&draft)
	if err != nil {
		return nil, err
	}
	if err := hazard.CheckOutlastsReverts(current, next, plan.Requested); err != nil {
		return nil, err
	}
	findings, err := hazard.Review(current, next, &draft)
	if err != nil {
		return nil, err
	}
	response.Hazards = editplan.EncodeFindings(findings)
	response.Operations = editplan.EncodeOperations(current.AddPreviousValues(plan.Operations))
	if err := s.checkSegmentSupport(ctx, current, next); err != nil {
		return nil, err
	}
	if response.LaggingSites, err = s.findLaggingSites(ctx, current, next, request.PreviewFlows); err != nil {
		return nil, err
	}
	if request.PreviewFlows {
		response.FlowImpacts, _, err = s.previewFlows(ctx, next)
	}
	if request.PreviewFlows && err == nil && len(plan.Operations) > 0 {
		response.PreviewPayload, _ = preview.EncodePayload(current, plan.Operations) // fails only for its size
		response.MeshImpact, err = s.previewMesh(ctx, current, request, response.PreviewPayload)
	}
	return response, err
}

// findSigner returns the operator who will sign the edit. That is "" without a key, and for the dry run of a read-only operator.
func findSigner(current *config.Config, request *pathmeshv1.PlanEditRequest) (string, error) {
	if request.OperatorPublicKey == "" {
		return "", nil
	}
	var key config.PublicKey
	if err := key.UnmarshalText([]byte(request.OperatorPublicKey)); err != nil {
		return "", fmt.Errorf("operator_public_key: %w", err)
	}
	operator, err := current.FindOperator(key)
	if operator.ReadOnly && request.PreviewFlows {
		return "", nil
	}
	return operator.Name, err
}

func planChange(history *editplan.History, request *pathmeshv1.PlanEditRequest, operator string) (editplan.Plan, error) {
	switch change := request.Change.(type) {
	case *pathmeshv1.PlanEditRequest_OperationList:
		if err := config.CheckOperationLimit(len(change.OperationList.GetOperations())); err != nil {
			return editplan.Plan{}, err
		}
		if size := proto.Size(change.OperationList); size > config.MaxEditSize {
			return editplan.Plan{}, fmt.Errorf("operation_list size %d exceeds the maximum of %d bytes", size, config.MaxEditSize)
		}
		return editplan.Plan{Operations: editplan.DecodeOperations(change.OperationList.GetOperations())}, nil
	case *pathmeshv1.PlanEditRequest_RollbackVersion:
		return history.PlanRollback(change.RollbackVersion, request.PoliciesOnly)
	case *pathmeshv1.PlanEditRequest_RevertVersion:
		return history.PlanRevert(change.RevertVersion)
	case *pathmeshv1.PlanEditRequest_PolicyFile:
		file, err := editplan.ParseUploadedFile(cmp.Or(change.PolicyFile.GetName(), editplan.UnnamedFile), change.PolicyFile.GetContent())
		if err != nil {
			return editplan.Plan{}, err
		}
		return history.PlanApply(file, editplan.ApplyOptions{
			Operator: operator, IfVersion: request.IfVersion, Prune: change.PolicyFile.GetPrune(), Force: change.PolicyFile.GetForce(),
		})
	}
	return editplan.Plan{}, errors.New("one of operation_list, policy_file, rollback_version and revert_version is required")
}
