package config

import (
	"errors"
	"fmt"

	"pathmesh.example/pathmesh/internal/fields"
	"pathmesh.example/pathmesh/internal/policy"
	"pathmesh.example/pathmesh/internal/yamlfile"
)

// ErrConflict is wrapped by the error for an edit whose IfVersion or precondition does not hold.
var ErrConflict = errors.New("conflict")

// Apply verifies edit and returns the next version. It is a pure function of c and
// edit, so every replica and gateway reaches the same result or the same error.
// It does not detect a repeated edit ID.
func (c *Config) Apply(edit *Edit) (*Config, error) {
	if err := c.VerifyEdit(edit); err != nil {
		return nil, err
	}
	return c.ApplyUnverified(edit)
}

// ApplyUnverified is Apply without the check of the operator's signature. It serves previews,
// and callers that authenticate the result by comparing its Digest with a signed one.
func (c *Config) ApplyUnverified(edit *Edit) (*Config, error) {
	if edit.IfVersion != 0 && edit.IfVersion != c.Version {
		return nil, fmt.Errorf("%w: the edit requires version %d, and the current version is %d", ErrConflict, edit.IfVersion, c.Version)
	}
	transaction := transaction{base: c, policies: newPolicyBuilder(c), changedEntries: map[entryKey]bool{}}
	for _, operation := range edit.Operations {
		if err := transaction.applyOperation(operation); err != nil {
			return nil, fmt.Errorf("%s: %w", operation.describeTarget(), err)
		}
	}
	return transaction.commit()
}

func (o Operation) describeTarget() string {
	if o.Action == ActionReorder {
		return fmt.Sprintf("%.16s order", o.Kind)
	}
	return fmt.Sprintf("%.16s %.128q", o.Kind, o.Name)
}

// transaction accumulates the operations of one edit.
type transaction struct {
	base      *Config
	policies  *policyBuilder
	inventory *inventoryBuilder // nil until an operation changes the inventory
	// changedEntries limits an edit to one operation per entry, which bounds the time to apply it.
	changedEntries map[entryKey]bool
}

type entryKey struct {
	kind Kind
	name string
}

func (t *transaction) applyOperation(operation Operation) error {
	key := entryKey{operation.Kind, foldName(operation.Name)}
	if t.changedEntries[key] {
		return errors.New("the edit has more than one operation for it")
	}
	t.changedEntries[key] = true
	if operation.Kind != KindPolicy && t.inventory == nil {
		t.inventory = newInventoryBuilder(t.base.inventory)
	}
	switch operation.Kind {
	case KindPolicy:
		return t.policies.applyOperation(operation)
	case KindSite:
		return t.inventory.siteTable().applyOperation(operation)
	case KindService:
		return t.inventory.serviceTable().applyOperation(operation)
	case KindOperator:
		return t.inventory.operatorTable().applyOperation(operation)
	case KindCarrier:
		return t.inventory.carrierTable().applyOperation(operation)
	}
	return errors.New("unknown kind, expected policy, site, service, operator or carrier")
}

func (t *transaction) commit() (_ *Config, err error) {
	next := &Config{Version: t.base.Version + 1, MeshID: t.base.MeshID, inventory: t.base.inventory, lastPolicyID: t.policies.lastID}
	if next.Policies, err = policy.AssembleSet(t.policies.policies, t.base.Policies); err != nil {
		return nil, err
	}
	if t.inventory != nil {
		next.inventory, err = t.inventory.build()
	}
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		err = fieldError.Err // the path refers to an inventory file, and the message names the entry
	}
	if err != nil {
		return nil, err
	}
	next.updateDigest()
	return next, nil
}

// entryTable gives operations uniform access to the entries of one Kind. See inventoryBuilder for the contract.
type entryTable[Spec any] struct {
	get    func(name string) (spec Spec, exists bool)
	put    func(spec Spec) error
	delete func(name string) error
}

func (b *inventoryBuilder) siteTable() entryTable[SiteSpec] {
	return entryTable[SiteSpec]{b.getSite, b.putSite, b.deleteSite}
}

func (b *inventoryBuilder) serviceTable() entryTable[ServiceSpec] {
	return entryTable[ServiceSpec]{b.getService, b.putService, b.deleteService}
}

func (b *inventoryBuilder) operatorTable() entryTable[OperatorSpec] {
	return entryTable[OperatorSpec]{b.getOperator, b.putOperator, b.deleteOperator}
}

func (b *inventoryBuilder) carrierTable() entryTable[CarrierSpec] {
	return entryTable[CarrierSpec]{b.getCarrier, b.putCarrier, b.deleteCarrier}
}

func (t entryTable[Spec]) applyOperation(operation Operation) error {
	spec, exists := t.get(operation.Name)
	switch action := operation.Action; {
	case action != ActionCreate && action != ActionUpdate && action != ActionSet && action != ActionDelete:
		return fmt.Errorf("unsupported action %.16q, expected create, update, set or delete", action)
	case exists && action == ActionCreate:
		return errors.New("already exists")
	case !exists && (action == ActionUpdate || action == ActionDelete):
		return errors.New("does not exist")
	}
	if err := checkPreconditions(spec, operation); err != nil {
		return err
	}
	if operation.Action == ActionDelete {
		return t.delete(operation.Name)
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
	if operation.Action == ActionDelete {
		preconditions = fields.Diff(current, preconditions)
	}
	currentIndex := fields.NewIndex(current)
	for _, expected := range preconditions {
		if actual := currentIndex.Get(expected.Path); actual != expected {
			return fmt.Errorf("%w with a concurrent edit: %s is %s, expected %s", ErrConflict, expected.Path, actual.FormatValue(), expected.FormatValue())
		}
	}
	return nil
}
