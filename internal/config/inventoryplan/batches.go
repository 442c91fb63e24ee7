package inventoryplan

import (
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

// maxBatchTextSize bounds the names, paths and values in one edit, in bytes. With its JSON syntax
// an edit then takes under 1 s per hop at 1 Mbit/s, so it commits within the timeout on a slow link.
const maxBatchTextSize = 64 << 10

// maxBatchOperationCount applies to removals, whose text is short. It lets a few batches be joined.
const maxBatchOperationCount = 1024

// SplitIntoEdits returns operations, which are valid together on current, as the batches of one or more edits that are each valid.
func SplitIntoEdits(current *config.Config, operations []config.Operation, allowed []config.Hazard) ([][]config.Operation, error) {
	batches, err := joinDependentBatches(current, splitIntoBatches(operations), allowed)
	if err != nil {
		return nil, fmt.Errorf("some of its changes are valid only together: %w", err)
	}
	return batches, nil
}

// joinDependentBatches joins each batch that the replicas would refuse with the following ones.
func joinDependentBatches(current *config.Config, batches [][]config.Operation, allowed []config.Hazard) ([][]config.Operation, error) {
	if len(batches) == 1 {
		return batches, nil
	}
	var joined [][]config.Operation
	edit := config.Edit{ID: config.NewEditID(), Allow: allowed}
	var refusal error
	for _, batch := range batches {
		edit.Operations = append(edit.Operations, config.OmitPreconditions(batch)...)
		if _, err := current.EncodePayload(edit); err != nil {
			return nil, errors.Join(err, refusal)
		}
		var next *config.Config
		if next, refusal = current.ApplyUnverified(&edit); refusal == nil {
			_, refusal = hazard.Review(current, next, &edit)
		}
		if refusal == nil {
			current, joined, edit.Operations = next, append(joined, edit.Operations), nil
		}
	}
	return joined, refusal
}

func splitIntoBatches(operations []config.Operation) [][]config.Operation {
	var batches [][]config.Operation
	start, textSize := 0, 0
	for index, operation := range operations {
		if textSize > maxBatchTextSize || index-start == maxBatchOperationCount {
			batches, start, textSize = append(batches, operations[start:index]), index, 0
		}
		textSize += len(operation.Name)
		for _, change := range operation.Changes {
			textSize += len(change.Path) + len(change.Value)
		}
	}
	return append(batches, operations[start:])
}
