package editplan

import (
	"fmt"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/hazard"
	"pathmesh.example/pathmesh/internal/units"
)

// EncodeOperations returns the API form of operations. Their preconditions supply the previous values.
func EncodeOperations(operations []config.Operation) []*pathmeshv1.Operation {
	messages := make([]*pathmeshv1.Operation, len(operations))
	for index, operation := range operations {
		message := &pathmeshv1.Operation{
			Action: string(operation.Action), Kind: string(operation.Kind), Name: operation.Name,
			Order: operation.Order, PreviousOrder: operation.PreviousOrder,
		}
		previous := fields.NewIndex(operation.Preconditions)
		for _, change := range operation.Changes {
			message.Changes = append(message.Changes, &pathmeshv1.FieldChange{
				Field: change.Path, Value: encodeValue(change), PreviousValue: encodeValue(previous.Get(change.Path)),
			})
		}
		messages[index] = message
	}
	return messages
}

func encodeValue(field fields.Field) *string {
	if field.Absent {
		return nil
	}
	return &field.Value
}

// DecodeOperations converts messages to unconditional operations. config.Config.Apply validates them.
func DecodeOperations(messages []*pathmeshv1.Operation) []config.Operation {
	operations := make([]config.Operation, len(messages))
	for index, message := range messages {
		operation := config.Operation{
			Action: config.Action(message.Action), Kind: config.Kind(message.Kind), Name: message.Name, Order: message.Order,
		}
		for _, change := range message.Changes {
			operation.Changes = append(operation.Changes, fields.Field{Path: change.Field, Value: change.GetValue(), Absent: change.Value == nil})
		}
		operations[index] = operation
	}
	return operations
}

// EncodeFindings returns the API form of findings.
func EncodeFindings(findings []hazard.Finding) (messages []*pathmeshv1.HazardFinding) {
	for _, finding := range findings {
		messages = append(messages, &pathmeshv1.HazardFinding{Hazard: string(finding.Hazard), Description: finding.Description})
	}
	return messages
}

// EncodeEntry returns the API form of entry.
func EncodeEntry(entry Entry) *pathmeshv1.HistoryEntry {
	edit := entry.Edit
	message := &pathmeshv1.HistoryEntry{
		Version: entry.Version, Id: string(edit.ID), Operator: edit.Operator,
		Message: edit.Message, Source: edit.Source, Operations: EncodeOperations(entry.ListOperations()),
	}
	if !edit.IsExpiry() {
		message.Time = edit.Time.Format(time.RFC3339)
	}
	if edit.ConfirmWithin != 0 {
		message.ConfirmWithin = edit.ConfirmWithin.String()
	}
	for _, hazard := range edit.Allow {
		message.Allow = append(message.Allow, string(hazard))
	}
	return message
}

// DecodeDraft returns an edit, without operations, with the conditions and options that request states.
func DecodeDraft(request *pathmeshv1.PlanEditRequest) (draft config.Edit, err error) {
	draft.IfVersion, draft.Message = request.GetIfVersion(), request.GetMessage()
	if draft.Allow, err = config.ParseHazards(request.GetAllow()); err != nil {
		return config.Edit{}, err
	}
	if text := request.GetConfirmWithin(); text != "" {
		draft.ConfirmWithin, err = units.ParseDuration(text)
		if err != nil || draft.ConfirmWithin == 0 {
			return config.Edit{}, fmt.Errorf("confirm_within is %.32q, expected a positive duration such as 5m", text)
		}
	}
	if proof := request.GetSuccessor(); proof != nil {
		draft.Successor = &config.PossessionProof{Signature: proof.Signature}
		if err := draft.Successor.PublicKey.UnmarshalText([]byte(proof.PublicKey)); err != nil {
			return config.Edit{}, fmt.Errorf("successor: %w", err)
		}
	}
	return draft, nil
}
