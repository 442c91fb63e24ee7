package editplan

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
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
		operation := config.Operation{Action: config.Action(message.Action), Kind: config.Kind(message.Kind), Name: message.Name, Order: message.Order}
		for _, change := range message.Changes {
			operation.Changes = append(operation.Changes, fields.Field{Path: change.Field, Value: change.GetValue(), Absent: change.Value == nil})
		}
		operations[index] = operation
	}
	return operations
}
