// Package fields treats a struct as a flat list of named text values, which is
// the granularity at which edits change, compare and merge the configuration.
//
// A path joins json tag names with dots. The entries of a map and the elements
// of a list of structs are addressed by key or name, as in "labels.owner" and
// "uplinks.lte.capacity". Any other list is one comma-separated value.
package fields

import (
	"fmt"
	"slices"
	"strings"
)

// Field is the state of one field: a value, or absent. Its text form is "path=value" or "!path".
type Field struct {
	Path   string
	Value  string
	Absent bool
}

func (f Field) String() string {
	if f.Absent {
		return "!" + f.Path
	}
	return f.Path + "=" + f.Value
}

// IsEmptyRecord reports whether f assigns "{}" to a top-level field.
func (f Field) IsEmptyRecord() bool { return f.Value == emptyStruct && !strings.Contains(f.Path, ".") }

// FormatValue returns the quoted value of f, or "unset", for use in messages.
func (f Field) FormatValue() string {
	if f.Absent {
		return "unset"
	}
	return fmt.Sprintf("%q", f.Value)
}

// MarshalText implements encoding.TextMarshaler.
func (f Field) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Field) UnmarshalText(text []byte) error {
	path, value, hasValue := strings.Cut(string(text), "=")
	path, isAbsent := strings.CutPrefix(path, "!")
	if path == "" || hasValue == isAbsent {
		return fmt.Errorf("invalid field %q, expected FIELD=VALUE", text)
	}
	*f = Field{Path: path, Value: value, Absent: isAbsent}
	return nil
}

// CheckAssignments returns an error if changes assign two values to one field, of which Apply would keep only the last.
func CheckAssignments(changes []Field) error {
	valuesByPath := make(map[string]string)
	for _, change := range changes {
		path := strings.ToLower(change.Path)
		if name, key, _ := strings.Cut(change.Path, "."); strings.EqualFold(name, "labels") {
			path = "labels." + key // Unlike the names of fields and uplinks, a label's key is case-sensitive.
		}
		value, isAssigned := valuesByPath[path]
		switch {
		case change.Absent:
		case isAssigned && value != change.Value:
			return fmt.Errorf("field %q has two values, %q and %q, expected one; separate the elements of a list with commas",
				change.Path, value, change.Value)
		default:
			valuesByPath[path] = change.Value
		}
	}
	return nil
}

// Index maps paths to the fields that are present.
type Index map[string]Field

// NewIndex indexes the result of Flatten.
func NewIndex(list []Field) Index {
	index := make(Index, len(list))
	for _, field := range list {
		index[field.Path] = field
	}
	return index
}

// Get returns the state of the field at path.
func (i Index) Get(path string) Field {
	if field, ok := i[path]; ok {
		return field
	}
	return Field{Path: path, Absent: true}
}

// Diff returns the changes that turn previous into next: first removals, then assignments.
func Diff(previous, next []Field) []Field {
	var changes []Field
	previousIndex, nextIndex := NewIndex(previous), NewIndex(next)
	for _, field := range previous {
		if state := nextIndex.Get(field.Path); state.Absent {
			changes = append(changes, state)
		}
	}
	for _, field := range next {
		if previousIndex.Get(field.Path) != field {
			changes = append(changes, field)
		}
	}
	return changes
}

// Merge returns list after changes, which Diff returned. The result is not nil.
func Merge(list, changes []Field) []Field {
	changed := NewIndex(changes)
	merged := make([]Field, 0, len(list)+len(changes))
	for _, field := range list {
		if _, isChanged := changed[field.Path]; !isChanged {
			merged = append(merged, field)
		}
	}
	for _, change := range changes {
		if !change.Absent {
			merged = append(merged, change)
		}
	}
	return merged
}

// HasPath reports whether list has the field at path, or one within it. It ignores case.
func HasPath(list []Field, path string) bool {
	prefix := strings.ToLower(path) + "."
	return slices.ContainsFunc(list, func(field Field) bool { return strings.HasPrefix(strings.ToLower(field.Path)+".", prefix) })
}
