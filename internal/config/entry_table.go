package config

import (
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/config/fields"
)

// entryTable gives operations uniform access to the entries of one Kind. See inventoryBuilder for the contract.
type entryTable[Spec any] struct {
	get    func(name string) (spec Spec, exists bool)
	put    func(spec Spec) error
	delete func(name string) error
	remove func(name string) error // deletes the entry without revoking its key; nil if it has none
}

func (b *inventoryBuilder) siteTable() entryTable[SiteSpec] {
	return entryTable[SiteSpec]{b.getSite, b.putSite, b.revokeSite, b.removeSite}
}

func (b *inventoryBuilder) serviceTable() entryTable[ServiceSpec] {
	return entryTable[ServiceSpec]{b.getService, b.putService, b.deleteService, nil}
}

func (b *inventoryBuilder) operatorTable() entryTable[OperatorSpec] {
	return entryTable[OperatorSpec]{b.getOperator, b.putOperator, b.revokeOperator, b.removeOperator}
}

func (b *inventoryBuilder) carrierTable() entryTable[CarrierSpec] {
	return entryTable[CarrierSpec]{b.getCarrier, b.putCarrier, b.deleteCarrier, nil}
}

func (t entryTable[Spec]) listFields(name string) []fields.Field {
	if spec, exists := t.get(name); exists {
		return listSpecFields(spec)
	}
	return nil
}

func (t entryTable[Spec]) applyOperation(operation Operation) error {
	spec, exists := t.get(operation.Name)
	switch action := operation.Action; {
	case action != ActionCreate && action != ActionUpdate && action != ActionSet && action != ActionDelete &&
		(action != ActionRemove || t.remove == nil):
		return fmt.Errorf("unsupported action %.16q, expected create, update, set or delete", action)
	case exists && action == ActionCreate:
		return errors.New("already exists")
	case !exists && (action == ActionUpdate || operation.IsDeletion()):
		return errors.New("does not exist")
	}
	if err := checkPreconditions(spec, operation); err != nil {
		return err
	}
	if operation.Action == ActionDelete {
		return t.delete(operation.Name)
	}
	if operation.Action == ActionRemove {
		return t.remove(operation.Name)
	}
	if err := fields.Apply(&spec, operation.Changes); err != nil {
		return err
	}
	return t.put(spec)
}

func checkPreconditions[Spec any](spec Spec, operation Operation) error {
	if operation.Preconditions == nil {
		return nil
	}
	current, preconditions := fields.Flatten(spec), operation.Preconditions
	if operation.IsDeletion() {
		preconditions = fields.Diff(current, preconditions)
	}
	currentIndex := fields.NewIndex(current)
	for _, expected := range preconditions {
		if actual := currentIndex.Get(expected.Path); actual != expected {
			return fmt.Errorf("%w with a concurrent edit: %s is %s, expected %s",
				ErrConflict, expected.Path, actual.FormatValue(), expected.FormatValue())
		}
	}
	return nil
}
