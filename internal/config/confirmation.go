package config

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

const (
	minConfirmationTimeout = time.Second
	maxConfirmationTimeout = 24 * time.Hour
	// maxUnconfirmedCount bounds the work that every edit spends on the unconfirmed ones.
	maxUnconfirmedCount = 16
	// maxUnconfirmedSize bounds the encodings of all unconfirmed edits in bytes. A snapshot has room for it beside the policies.
	maxUnconfirmedSize = 1 << 20
)

// UnconfirmedEdit is a committed edit that the replicas revert unless an operator confirms it in time.
// It is part of the configuration, so it survives whatever a version survives. It is immutable.
type UnconfirmedEdit struct {
	Version  uint64         `json:"version"` // that the edit created
	ID       EditID         `json:"id"`
	Operator string         `json:"operator"`
	Timeout  units.Duration `json:"timeout"`
	// Undo holds the operations of the edit's Undo, less the fields that later edits changed.
	Undo []Operation `json:"undo,omitempty"`

	encoded []byte
}

func (u UnconfirmedEdit) seal() *UnconfirmedEdit {
	u.encoded = encodeJSON(u)
	return &u
}

// UnconfirmedEdits returns the edits that await confirmation, oldest first.
func (c *Config) UnconfirmedEdits() []*UnconfirmedEdit { return c.unconfirmed }

// settleEdit applies an operation of KindEdit, whose name is the version or the ID of an unconfirmed edit.
func (t *transaction) settleEdit(operation Operation) error {
	if operation.Action != ActionConfirm {
		return fmt.Errorf("unsupported action %.16q, expected confirm", operation.Action)
	}
	_, err := t.takeUnconfirmed(operation.Name)
	return err
}

func (t *transaction) takeUnconfirmed(name string) (*UnconfirmedEdit, error) {
	index := slices.IndexFunc(t.unconfirmed, func(edit *UnconfirmedEdit) bool { return strconv.FormatUint(edit.Version, 10) == name })
	if index < 0 {
		index = slices.IndexFunc(t.unconfirmed, func(edit *UnconfirmedEdit) bool { return string(edit.ID) == name })
	}
	if index < 0 {
		return nil, errors.New(
			"it does not await confirmation; 'pathmesh policy history' shows whether it was confirmed, reverted or overwritten",
		)
	}
	taken := t.unconfirmed[index]
	t.unconfirmed = slices.Concat(t.unconfirmed[:index], t.unconfirmed[index+1:])
	return taken, nil
}

// RevertUnconfirmed returns the version that follows c when the timeout of the unconfirmed edit with version expires,
// or the reason why the reverted configuration would be invalid.
func (c *Config) RevertUnconfirmed(version uint64) (*Config, error) {
	return c.expireEdit(version, func(expired *UnconfirmedEdit) []Operation { return c.PlanRevert(expired.Undo).Operations })
}

// applyExpiry ends the wait even if the revert is invalid, which only an edit that allowed that hazard can cause.
func (c *Config) applyExpiry(version uint64) (*Config, error) {
	if next, err := c.RevertUnconfirmed(version); err == nil {
		return next, nil
	}
	return c.expireEdit(version, func(*UnconfirmedEdit) []Operation { return nil })
}

func (c *Config) expireEdit(version uint64, listOperations func(*UnconfirmedEdit) []Operation) (*Config, error) {
	transaction := newTransaction(c)
	expired, err := transaction.takeUnconfirmed(strconv.FormatUint(version, 10))
	if err != nil {
		return nil, err
	}
	return transaction.run(&Edit{Operations: listOperations(expired)})
}

// trackUnconfirmed returns the unconfirmed edits of next, the version that edit creates.
func (t *transaction) trackUnconfirmed(edit *Edit, next *Config) ([]*UnconfirmedEdit, error) {
	var tracked []*UnconfirmedEdit
	for _, earlier := range t.unconfirmed {
		undo, isOverwritten := t.dropOverwrittenFields(earlier.Undo, next)
		if isOverwritten && edit.ConfirmWithin != 0 {
			// Reverting both could otherwise restore the unconfirmed value of the first.
			return nil, fmt.Errorf(
				"%w: the edit overwrites version %d, which is unconfirmed too; confirm or revert that first",
				ErrConflict,
				earlier.Version,
			)
		}
		if !isOverwritten {
			tracked = append(tracked, earlier)
		} else if len(undo) > 0 {
			reduced := *earlier
			reduced.Undo = undo
			tracked = append(tracked, reduced.seal())
		}
	}
	if edit.ConfirmWithin == 0 {
		return tracked, nil
	}
	added := UnconfirmedEdit{
		Version: next.Version, ID: edit.ID, Operator: edit.Operator, Timeout: edit.ConfirmWithin, Undo: NewUndo(t.base, next).Operations,
	}
	tracked = append(tracked, added.seal())
	return tracked, errors.Join(checkRevertible(edit, added.Undo, next), checkUnconfirmedLimits(tracked))
}

// dropOverwrittenFields returns undo without the fields that the transaction changed, and whether there were any.
func (t *transaction) dropOverwrittenFields(undo []Operation, next *Config) (kept []Operation, isOverwritten bool) {
	r := reverter{current: next, lookup: newTransaction(next)}
	for _, operation := range undo {
		isApplicable := true
		if t.changedEntries[operation.Key()] && operation.Action == ActionReorder {
			isOverwritten = true // PlanRevert compares the order, because it still needs the positions of deleted policies
		} else if t.changedEntries[operation.Key()] {
			operation, isApplicable = r.restrictOperation(operation)
		}
		if isApplicable {
			kept = append(kept, operation)
		}
	}
	return kept, isOverwritten || len(r.Omissions) > 0
}

// checkRevertible refuses a timeout for an edit that its expiry would not undo whole.
func checkRevertible(edit *Edit, undo []Operation, next *Config) error {
	if timeout := edit.ConfirmWithin.Duration(); timeout < minConfirmationTimeout || timeout > maxConfirmationTimeout {
		return fmt.Errorf("confirm_within is %v, expected %v to %v", timeout, minConfirmationTimeout, maxConfirmationTimeout)
	}
	for _, operation := range edit.Operations {
		if operation.Kind == KindOperator {
			return errors.New("confirm_within cannot be used to change an operator, because the revert could remove the last working key")
		}
		if !operation.Kind.HasUndo() {
			return fmt.Errorf(
				"confirm_within cannot be used, because the %s of %s %q cannot be undone",
				operation.Action,
				operation.Kind,
				operation.Name,
			)
		}
	}
	if omissions := next.PlanRevert(undo).Omissions; len(omissions) > 0 {
		return fmt.Errorf("confirm_within cannot be used, because the edit cannot be reverted: %.1024s", strings.Join(omissions, "; "))
	}
	return nil
}

func checkUnconfirmedLimits(edits []*UnconfirmedEdit) error {
	size := 0
	for _, edit := range edits {
		size += len(edit.encoded)
	}
	if len(edits) > maxUnconfirmedCount || size > maxUnconfirmedSize {
		return fmt.Errorf("%d unconfirmed edits of %d bytes exceed the maximum of %d edits or %d bytes",
			len(edits), size, maxUnconfirmedCount, maxUnconfirmedSize)
	}
	return nil
}
