package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// FeatureLevel numbers the sets of fields and rules that a configuration may use. The level is committed like any other
// field, and the validity of an edit depends on it and not on the release. So all releases that support a level agree.
//
// To add a field to a spec, an Edit or an Operation, raise MaxFeatureLevel and give the field the tag `level:"N"`. It must
// leave the snapshot unchanged while it is unset. Any other new rule of Apply must test Config.FeatureLevel.
type FeatureLevel uint8

// MaxFeatureLevel is the highest level that this release supports. A new mesh starts there.
const MaxFeatureLevel FeatureLevel = 5

// PreviousFeatureLevel is the highest level that the previous release supports.
const PreviousFeatureLevel FeatureLevel = 4

// KindMesh is the one entry, without a name, that holds the feature level.
const KindMesh Kind = "mesh"

// ErrUnsupportedLevel is wrapped by the error for an edit or a version that only a newer release can interpret.
// It says nothing about validity.
var ErrUnsupportedLevel = errors.New("upgrade required")

// meshSpec is the entry of KindMesh.
type meshSpec struct {
	Name         string       `json:"name"`
	FeatureLevel FeatureLevel `json:"feature_level"`
}

// specTypes holds the type whose fields the operations of each Kind change.
var specTypes = map[Kind]reflect.Type{
	KindPolicy: reflect.TypeFor[policy.Spec](), KindSite: reflect.TypeFor[SiteSpec](), KindService: reflect.TypeFor[ServiceSpec](),
	KindOperator: reflect.TypeFor[OperatorSpec](), KindCarrier: reflect.TypeFor[CarrierSpec](), KindMesh: reflect.TypeFor[meshSpec](),
	KindAddressSpace: reflect.TypeFor[AddressSpaceSpec](), KindSettings: reflect.TypeFor[Settings](),
	KindApplication: reflect.TypeFor[policy.ApplicationSpec](),
}

// CheckSupported returns an error that wraps ErrUnsupportedLevel if l exceeds MaxFeatureLevel.
func (l FeatureLevel) CheckSupported() error {
	if l > MaxFeatureLevel {
		return fmt.Errorf("%w: feature level %d is above the highest of this release, %d", ErrUnsupportedLevel, l, MaxFeatureLevel)
	}
	return nil
}

// NewLevelRaise returns the operation that sets the feature level.
func NewLevelRaise(level FeatureLevel) Operation {
	return Operation{Action: ActionUpdate, Kind: KindMesh, Changes: fields.Flatten(meshSpec{FeatureLevel: level})}
}

// GetRequestedLevel returns the highest feature level that e sets, or 0.
func (e *Edit) GetRequestedLevel() (level FeatureLevel) {
	for _, operation := range e.Operations {
		var spec meshSpec
		if operation.Kind == KindMesh && fields.Apply(&spec, operation.Changes) == nil {
			level = max(level, spec.FeatureLevel)
		}
	}
	return level
}

// CheckFieldLevels returns an error if edit uses a field of a higher feature level than that of c.
// An older release does not know that field.
func (c *Config) CheckFieldLevels(edit *Edit) error {
	path, level := fields.FindHighestLevel(edit)
	for index := range edit.Operations {
		operation := &edit.Operations[index]
		if name, required := fields.FindHighestLevel(operation); required > level {
			path, level = name, required
		}
		for _, change := range operation.Changes {
			if required := fields.GetLevel(specTypes[operation.Kind], change.Path); required > level {
				path, level = change.Path, required
			}
			// An older release does not know this value.
			if strings.EqualFold(strings.TrimSpace(change.Value), string(policy.ActionBreakout)) && strings.EqualFold(change.Path, "action") {
				path, level = change.String(), max(level, int(LevelSegments))
			}
		}
	}
	if level > int(c.FeatureLevel) {
		return fmt.Errorf("field %.128q %w", path, c.newLevelError(FeatureLevel(level)))
	}
	return nil
}

func (c *Config) newLevelError(required FeatureLevel) error {
	return fmt.Errorf("needs feature level %d, and the mesh is at level %d; see 'pathmesh feature-level'", required, c.FeatureLevel)
}

func (t *transaction) meshTable() entryTable[meshSpec] {
	return entryTable[meshSpec]{
		get: func(name string) (meshSpec, bool) {
			return meshSpec{Name: name, FeatureLevel: t.featureLevel}, name == ""
		},
		put: func(spec meshSpec) error {
			if spec.Name != "" {
				return errors.New("the entry of kind mesh has no name")
			}
			if spec.FeatureLevel < t.featureLevel {
				return fmt.Errorf("feature_level is %d, expected at least the current level, %d", spec.FeatureLevel, t.featureLevel)
			}
			t.featureLevel = spec.FeatureLevel
			return nil
		},
		delete: func(string) error { return errors.New("cannot be deleted") },
	}
}

func (t *transaction) checkLevelChange(edit *Edit) error {
	if t.featureLevel != t.base.FeatureLevel && edit.ConfirmWithin != 0 {
		return errors.New("confirm_within cannot be used to raise the feature level, which cannot be lowered again")
	}
	return t.featureLevel.CheckSupported()
}
