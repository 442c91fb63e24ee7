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
		plan := &pathmeshv1.PlanEditResponse{Payload: configtest.SignEdit(t, base, "id", testCase.planned).Payload()}
		if _, err := operator.SignPlan(testCase.request, plan); (err == nil) != testCase.isSigned {
			t.Errorf("%s: error %v, expected a signature: %t", name, err, testCase.isSigned)
		}
	}
}
