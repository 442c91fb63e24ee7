package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// ErrConflict is wrapped by the error for an edit whose IfVersion or precondition does not hold.
var ErrConflict = errors.New("conflict")

// errVersionConflict begins the error for an edit whose IfVersion does not hold. Its text is the same in every release.
var errVersionConflict = fmt.Errorf("%w: the edit requires version", ErrConflict)

// IsVersionConflict reports whether reason, the text of a refusal, says that Edit.IfVersion was not the current version.
func IsVersionConflict(reason string) bool {
	return strings.HasPrefix(reason, errVersionConflict.Error())
}

// Apply verifies edit and returns the next version. It is a pure function of c and
// edit, so every replica and gateway reaches the same result or the same error.
// It does not detect a repeated edit ID.
//
// Its rules are part of the protocol: a committed edit must have the same result in every release.
// Package hazard holds the checks that precede a commit, and that may therefore change.
func (c *Config) Apply(edit *Edit) (*Config, error) {
	if edit.IsExpiry() {
		return c.applyExpiry(edit.expiredVersion)
	}
	if err := cmp.Or(c.VerifyEdit(edit), edit.refusal); err != nil {
		return nil, err
	}
	return c.applyOperations(edit)
}

// ApplyUnverified is Apply for an edit that is not committed, without the check of the operator's signature. It serves previews.
func (c *Config) ApplyUnverified(edit *Edit) (*Config, error) {
	if err := edit.CheckUplinkNameCount(); err != nil {
		return nil, err
	}
	return c.applyOperations(edit)
}

// CheckVersion returns an error unless ifVersion, a value of Edit.IfVersion, admits c.
func (c *Config) CheckVersion(ifVersion uint64) error {
	if ifVersion != 0 && ifVersion != c.Version {
		return fmt.Errorf("%w %d, and the current version is %d", errVersionConflict, ifVersion, c.Version)
	}
	return nil
}

func (c *Config) applyOperations(edit *Edit) (*Config, error) {
	if err := cmp.Or(c.CheckVersion(edit.IfVersion), c.CheckFieldLevels(edit)); err != nil {
		return nil, err
	}
	return newTransaction(c).run(edit)
}

// OperationError is the error of one operation of an edit.
type OperationError struct {
	Operation Operation
	Err       error
}

// Error truncates the values that it quotes, because the text travels back to the operator as the reason for a refusal.
func (e *OperationError) Error() string {
	if e.Operation.Action == ActionReorder {
		return fmt.Sprintf("%.16s order: %.1024v", e.Operation.Kind, e.Err)
	}
	return fmt.Sprintf("%.16s %.128q: %.1024v", e.Operation.Kind, e.Operation.Name, e.Err)
}

func (e *OperationError) Unwrap() error { return e.Err }

// transaction accumulates the operations of one edit.
type transaction struct {
	base      *Config
	policies  *policyBuilder
	inventory *inventoryBuilder // nil until an operation changes the inventory
	// changedEntries limits an edit to one operation per entry, which bounds the time to apply it.
	changedEntries map[EntryKey]bool
	unconfirmed    []*UnconfirmedEdit // those of base that no operation has settled
	featureLevel   FeatureLevel
	releases       []netip.Prefix
	formerPrefixes []netip.Prefix // of ActionGuard
}

func newTransaction(base *Config) *transaction {
	return &transaction{
		base: base, policies: newPolicyBuilder(base), changedEntries: map[EntryKey]bool{},
		unconfirmed: base.unconfirmed, featureLevel: base.FeatureLevel,
	}
}

func (t *transaction) run(edit *Edit) (*Config, error) {
	if err := t.spendTokens(edit); err != nil {
		return nil, err
	}
	for _, operation := range edit.Operations {
		if err := t.applyOperation(operation); err != nil {
			return nil, &OperationError{Operation: operation, Err: err}
		}
	}
	return t.commit(edit)
}

func (t *transaction) applyOperation(operation Operation) error {
	key := operation.Key()
	if t.changedEntries[key] {
		return errors.New("the edit has more than one operation for it")
	}
	t.changedEntries[key] = true
	if operation.Kind == KindEdit {
		return t.settleEdit(operation)
	}
	if operation.Kind == KindPrefix && operation.Action == ActionGuard {
		return t.guardPrefixes(operation)
	}
	if operation.Kind == KindPrefix {
		return t.releasePrefix(operation)
	}
	if operation.Kind == KindAddressSpace {
		if err := t.checkAddressSpaceOperation(operation); err != nil {
			return err
		}
	}
	if operation.Kind == KindTokens {
		return t.applyTokenOperation(operation)
	}
	if err := cmp.Or(t.checkSegmentLevel(operation), t.checkApplicationOperation(operation)); err != nil {
		return err
	}
	table := t.getTable(operation.Kind)
	if table == nil {
		return errors.New("unknown kind, expected policy, site, service, operator or carrier")
	}
	return table.applyOperation(operation)
}

// listFields returns the fields of the entry that operation changes, or nil if and only if it does not exist.
func (t *transaction) listFields(operation Operation) []fields.Field {
	if table := t.getTable(operation.Kind); table != nil {
		return table.listFields(operation.Name)
	}
	return nil
}

// operationTarget holds the entries of one Kind.
type operationTarget interface {
	applyOperation(operation Operation) error
	listFields(name string) []fields.Field
}

// getInventory returns the builder of the next inventory.
func (t *transaction) getInventory() *inventoryBuilder {
	if t.inventory == nil {
		t.inventory = newInventoryBuilder(t.base.inventory)
		t.inventory.featureLevel = t.base.FeatureLevel
	}
	return t.inventory
}

// getTable returns nil for an unknown kind.
func (t *transaction) getTable(kind Kind) operationTarget {
	if kind == KindMesh {
		return t.meshTable()
	}
	switch kind {
	case KindPolicy:
		return t.policies
	case KindSettings:
		return settingsTable{t}
	case KindSite:
		return t.getInventory().siteTable()
	case KindService:
		return t.getInventory().serviceTable()
	case KindSegment:
		return t.getInventory().segmentTable()
	case KindApplication:
		return t.getInventory().applicationTable()
	case KindOperator:
		return t.getInventory().operatorTable()
	case KindCarrier:
		return t.getInventory().carrierTable()
	case KindAddressSpace:
		return t.getInventory().addressSpaceTable()
	}
	return nil
}

func (t *transaction) commit(edit *Edit) (_ *Config, err error) {
	if err := t.checkLevelChange(edit); err != nil {
		return nil, err
	}
	next := &Config{
		Version: t.base.Version + 1, FeatureLevel: t.featureLevel, MeshID: t.base.MeshID,
		inventory: t.base.inventory, lastPolicyID: t.policies.lastID,
	}
	if next.Policies, err = policy.AssembleSet(t.policies.policies, t.base.Policies); err != nil {
		return nil, err
	}
	if t.inventory != nil {
		if next.inventory, err = t.inventory.build(); err == nil {
			err = cmp.Or(next.checkPlannedSiteLevel(), next.checkSharedPrefixes(t.base.inventory), t.trackRemovedPrefixes(next))
		}
	}
	if err == nil {
		err = cmp.Or(cmp.Or(next.checkPolicySegments(), next.bindApplications()), next.checkPolicyClusters())
	}
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok {
		err = fieldError.Err // the path refers to an inventory file, and the message names the entry
	}
	if err != nil {
		return nil, err
	}
	if next.unconfirmed, err = t.trackUnconfirmed(edit, next); err != nil {
		return nil, err
	}
	next.updateDigest()
	return next, nil
}
