package yamlfile

import (
	"errors"
	"fmt"
	"strings"
)

// FieldError is an error in one field of a document.
type FieldError struct {
	Path string // such as "policies[2].sla.latency"
	Err  error
}

func (e *FieldError) Error() string {
	if e.Path == "" {
		return e.Err.Error()
	}
	return e.Path + ": " + e.Err.Error()
}

func (e *FieldError) Unwrap() error { return e.Err }

// Errorf returns a *FieldError for the field at path.
func Errorf(path, format string, arguments ...any) error {
	return &FieldError{Path: path, Err: fmt.Errorf(format, arguments...)}
}

// PrefixPath returns err as a *FieldError whose path starts with prefix. It returns nil if err is nil.
func PrefixPath(prefix string, err error) error {
	if err == nil {
		return nil
	}
	if fieldError, ok := errors.AsType[*FieldError](err); ok {
		return &FieldError{Path: joinPath(prefix, fieldError.Path), Err: fieldError.Err}
	}
	return &FieldError{Path: prefix, Err: err}
}

// IndexPath returns the path of the element at index of the list at path.
func IndexPath(path string, index int) string { return fmt.Sprintf("%s[%d]", path, index) }

func joinPath(parent, child string) string {
	if parent == "" || child == "" || child[0] == '[' {
		return parent + child
	}
	return parent + "." + child
}

// Source maps the field paths of a decoded file to line numbers.
type Source struct {
	name  string
	lines map[string]int
}

// Has reports whether the file contains the field at path.
func (s *Source) Has(path string) bool { return s.lines[path] != 0 }

// Locate prefixes err with the file name and, if err is a *FieldError, with the line
// of its field or of the nearest enclosing field. It returns nil if err is nil.
func (s *Source) Locate(err error) error {
	if err == nil {
		return nil
	}
	fieldError, ok := errors.AsType[*FieldError](err)
	if !ok {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	path := fieldError.Path
	for path != "" && !s.Has(path) {
		path = path[:max(strings.LastIndexAny(path, ".["), 0)]
	}
	return fmt.Errorf("%s:%d: %w", s.name, max(s.lines[path], 1), err)
}
