package client

import (
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/editplan"
)

func TestSignPlanSignsOnlyRequestedOperations(t *testing.T) {
	base, operator := configtest.New(t, 5), Operator{key: configtest.OperatorKey()}
	requested := configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "web", "priority=1")
	list := &pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_OperationList{
		OperationList: &pathmeshv1.OperationList{Operations: editplan.EncodeOperations([]config.Operation{requested})},
	}}
	rollback := &pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_RollbackVersion{RollbackVersion: 1}}
	for name, testCase := range map[string]struct {
		request  *pathmeshv1.PlanEditRequest
		planned  config.Operation
		isSigned bool
	}{
		"requested operation":          {list, requested, true},
		"other value":                  {list, configtest.NewOperation(t, config.ActionSet, config.KindPolicy, "web", "priority=2"), false},
		"rollback of a policy":         {rollback, requested, true},
		"rollback with a new operator": {rollback, configtest.NewOperation(t, config.ActionCreate, config.KindOperator, "bob"), false},
	} {
		plan := newPlanResponse(t, base, config.Edit{ID: "id", Operations: []config.Operation{testCase.planned}})
		if _, err := operator.SignPlan(testCase.request, plan); (err == nil) != testCase.isSigned {
			t.Errorf("%s: error %v, expected a signature: %t", name, err, testCase.isSigned)
		}
	}
}

func newPlanResponse(t *testing.T, base *config.Config, draft config.Edit) *pathmeshv1.PlanEditResponse {
	t.Helper()
	payload, err := base.EncodePayload(draft)
	if err != nil {
		t.Fatal(err)
	}
	return &pathmeshv1.PlanEditResponse{Id: string(draft.ID), Operations: editplan.EncodeOperations(draft.Operations), Payload: payload}
}

func TestSignPlanRefusesAnAlteredRevert(t *testing.T) {
	base, operator := configtest.New(t, 5), Operator{key: configtest.OperatorKey()}
	request := &pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_RevertVersion{RevertVersion: 2}, Id: "id", IfVersion: 2}
	revert := configtest.ParseOperations(t, "update policy web priority=1")
	faithful := newPlanResponse(t, base, config.Edit{ID: "id", IfVersion: 2, Operations: revert})
	if _, err := operator.SignPlan(request, faithful); err != nil {
		t.Fatal(err)
	}
	unlisted := newPlanResponse(t, base, config.Edit{ID: "id", IfVersion: 2, Operations: configtest.ParseOperations(t, "remove site site-6")})
	unlisted.Operations = faithful.Operations
	for name, plan := range map[string]*pathmeshv1.PlanEditResponse{
		"unlisted operation": unlisted,
		"other ID":           newPlanResponse(t, base, config.Edit{ID: "other", IfVersion: 2, Operations: revert}),
		"no if_version":      newPlanResponse(t, base, config.Edit{ID: "id", Operations: revert}),
		"other message":      newPlanResponse(t, base, config.Edit{ID: "id", IfVersion: 2, Message: "other", Operations: revert}),
		"removed operator": newPlanResponse(t, base,
			config.Edit{ID: "id", IfVersion: 2, Operations: configtest.ParseOperations(t, "remove operator bob")}),
	} {
		if _, err := operator.SignPlan(request, plan); err == nil {
			t.Errorf("%s: the plan was signed", name)
		}
	}
}
