package config

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// secondReleaseFields holds the fields that release 0.2 added without a feature level.
var secondReleaseFields = map[Kind][]string{KindPolicy: {"action", "sites", "regions"}, KindService: {"failover_delay"}}

// CheckFirstReleaseRules returns an error if e uses something that release 0.1 refused, and that later ones accept at level 1.
func (e *Edit) CheckFirstReleaseRules() error {
	for _, operation := range e.Operations {
		switch {
		case operation.Kind == KindMesh || operation.Action == ActionRemove:
			return &OperationError{Operation: operation, Err: errors.New("unknown kind or action")}
		case operation.Action == ActionDelete || operation.Action == ActionReorder:
			continue // their changes are ignored
		}
		for _, change := range operation.Changes {
			if slices.ContainsFunc(secondReleaseFields[operation.Kind], func(name string) bool { return strings.EqualFold(name, change.Path) }) {
				return &OperationError{Operation: operation, Err: fmt.Errorf("unknown field %q", change.Path)}
			}
		}
	}
	return nil
}
