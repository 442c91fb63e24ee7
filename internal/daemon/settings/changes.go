package settings

import (
	"reflect"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Baseline is the contents of a settings file at one time.
type Baseline struct {
	path string
	spec fileSpec
}

// ReadBaseline reads the settings file at path, and does not validate its values.
func ReadBaseline(path string) (*Baseline, error) {
	baseline := &Baseline{path: path}
	_, err := yamlfile.Load(path, &baseline.spec)
	return baseline, err
}

// Reload returns the present settings of the file, and the names of the top-level fields that differ from b.
func (b *Baseline) Reload() (current *Settings, changedFields []string, err error) {
	next, err := ReadBaseline(b.path)
	if err != nil {
		return nil, nil, err
	}
	for field, value := range reflect.ValueOf(b.spec).Fields() {
		if !reflect.DeepEqual(value.Interface(), reflect.ValueOf(next.spec).FieldByIndex(field.Index).Interface()) {
			changedFields = append(changedFields, field.Tag.Get("yaml"))
		}
	}
	current, err = Load(b.path)
	return current, changedFields, err
}
