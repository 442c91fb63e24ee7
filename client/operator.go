package client

import (
	"errors"
	"slices"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
)

// Operator signs edits with an operator's private key, which it never sends to a gateway.
type Operator struct {
	key config.PrivateKey
}

// LoadOperator reads a key file that pathmesh keygen wrote.
func LoadOperator(keyPath string) (*Operator, error) {
	key, err := config.ReadKeyFile(keyPath)
	if err != nil {
		return nil, err
	}
	return &Operator{key: key}, nil
}

// PublicKey returns the value for PlanEditRequest.OperatorPublicKey.
func (o *Operator) PublicKey() string { return o.key.Public().String() }

// SignPlan returns the submission of plan, which a gateway returned for request. So that a compromised
// gateway cannot obtain a signature that adds a key, it refuses a payload whose operations differ from
// the requested list, or that changes anything but policies for a policy file or a rollback.
func (o *Operator) SignPlan(request *pathmeshv1.PlanEditRequest, plan *pathmeshv1.PlanEditResponse) (*pathmeshv1.SubmitEditRequest, error) {
	edit, err := config.SignPayload(o.key, plan.GetPayload())
	if err != nil {
		return nil, err
	}
	isRequested := !slices.ContainsFunc(edit.Operations, func(operation config.Operation) bool { return operation.Kind != config.KindPolicy })
	if list := request.GetOperationList(); list != nil {
		requested := config.Edit{IfVersion: request.GetIfVersion(), Operations: editplan.DecodeOperations(list.GetOperations())}
		isRequested = edit.ContentDigest() == requested.ContentDigest()
	}
	if !isRequested {
		return nil, errors.New("the gateway's plan contains operations that were not requested, so it was not signed")
	}
	return &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature()}, nil
}
