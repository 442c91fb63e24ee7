package client

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/query/preview"
)

// Operator signs edits and remote calls with an operator's private key, which it never sends to a gateway.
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

// ProvePossession returns the value for PlanEditRequest.Successor with which signer may give up its own key in favor of o's.
func (o *Operator) ProvePossession(signer *Operator) *pathmeshv1.PossessionProof {
	proof := config.ProvePossession(o.key, signer.key.Public())
	return &pathmeshv1.PossessionProof{PublicKey: proof.PublicKey.String(), Signature: proof.Signature}
}

// SignPlan returns the submission of plan, which a gateway returned for request. So that a compromised gateway cannot
// obtain a signature that adds or revokes a key, it refuses a payload whose operations differ from the requested
// list, that changes anything but policies for a policy file, or that touches a key for a rollback or a revert.
// It also refuses one whose ID, message, required version, hazards or timeout differ from request, or whose operations
// differ from plan.Operations. The replicas accept the removal of a site only if request allows "stranded-sites";
// check plan.Operations before signing such a rollback or revert.
func (o *Operator) SignPlan(request *pathmeshv1.PlanEditRequest, plan *pathmeshv1.PlanEditResponse) (*pathmeshv1.SubmitEditRequest, error) {
	requested, err := editplan.DecodeDraft(request)
	if err != nil {
		return nil, err
	}
	edit, err := config.SignPayload(o.key, plan.GetPayload())
	if err != nil {
		return nil, err
	}
	isRequested := !slices.ContainsFunc(edit.Operations, func(operation config.Operation) bool { return !canDerive(request, operation) })
	if list := request.GetOperationList(); list != nil {
		requested.Operations = editplan.DecodeOperations(list.GetOperations())
		isRequested = edit.ContentDigest() == requested.ContentDigest()
	}
	signed := config.Edit{Operations: config.OmitPreconditions(edit.Operations)}
	listed := config.Edit{Operations: editplan.DecodeOperations(plan.GetOperations())}
	if !isRequested || signed.ContentDigest() != listed.ContentDigest() {
		return nil, errors.New("the gateway's plan contains operations that were not requested, so it was not signed")
	}
	requested.ID = config.EditID(cmp.Or(request.GetId(), plan.GetId()))
	if !hasRequestedOptions(edit, &requested) {
		return nil, errors.New("the gateway's plan has another id, message, if_version, allow or confirm_within than requested, so it was not signed")
	}
	return &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature()}, nil
}

// hasRequestedOptions lets the gateway add an IfVersion, which can only refuse the edit.
func hasRequestedOptions(edit, requested *config.Edit) bool {
	return edit.ID == requested.ID && edit.Message == requested.Message && edit.IfVersion == cmp.Or(requested.IfVersion, edit.IfVersion) &&
		slices.Equal(edit.Allow, requested.Allow) && edit.ConfirmWithin == requested.ConfirmWithin
}

// SignPreview returns the value for PlanEditRequest.PreviewSignature. It lets sites count their flows, and authorizes no edit.
func (o *Operator) SignPreview(plan *pathmeshv1.PlanEditResponse) []byte {
	return preview.SignPayload(o.key, plan.GetPreviewPayload())
}

// canDerive reports whether operation can result from the policy file, the rollback or the revert in request.
func canDerive(request *pathmeshv1.PlanEditRequest, operation config.Operation) bool {
	restoresInventory := request.GetRevertVersion() != 0 || request.GetRollbackVersion() != 0 && !request.GetPoliciesOnly()
	switch operation.Kind {
	case config.KindPolicy:
		return true
	case config.KindSegment, config.KindApplication, config.KindService, config.KindSettings,
		config.KindAddressSpace: // The leader refuses a smaller guarded space unless the signed edit allows that hazard.
		return restoresInventory
	case config.KindSite:
		isKey := func(change fields.Field) bool { return strings.EqualFold(change.Path, "public_key") }
		return restoresInventory && operation.Action != config.ActionDelete && !slices.ContainsFunc(operation.Changes, isKey)
	}
	return false
}
