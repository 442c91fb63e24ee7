// Package yamlfile decodes YAML files strictly. Every error names the file, the line and the field.
//
// Struct fields are named by their yaml tag, or else by their json tag; an
// embedded struct without a name is inlined. A scalar is converted by its
// target's type, through encoding.TextUnmarshaler where implemented, so a label
// "1.10" or a region "no" stays text. Validation that follows decoding returns
// a *FieldError, and Source.Locate adds the file and the line.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"

	"go.yaml.in/yaml/v3"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
)

// MaxFileSize is the maximum size of a file in bytes. An inventory of 30,000 sites takes about 12 MB.
const MaxFileSize = 32 << 20

// Load reads the file at path and decodes it as Decode does.
func Load[T any](path string, target *T) (*Source, error) {
	data, err := limitedfile.Read(path, MaxFileSize)
	if err != nil {
		return nil, err
	}
	return Decode(path, data, target)
}

// Decode decodes the single YAML document in data into the struct target. name
// labels errors. Each top-level key replaces its field of target entirely, and
// the other fields keep their values.
func Decode[T any](name string, data []byte, target *T) (*Source, error) {
	source := &Source{name: name, lines: map[string]int{}}
	text, err := prepareText(data)
	if err != nil {
		return nil, source.Locate(err)
	}
	root, err := parseDocument(text)
	if err == nil {
		err = (&decoder{source: source, bareTags: findBareTags(text)}).decodeNode(root, reflect.ValueOf(target).Elem(), "")
	}
	if err != nil {
		return nil, source.Locate(err)
	}
	return source, nil
}

// parseDocument returns the root of the only non-empty document in data.
func parseDocument(data []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for parser := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := parser.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("file is empty")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, addSyntaxHint(err, data)
		case isNull(document.Content[0]):
			continue
		case root != nil:
			return nil, fmt.Errorf("a second YAML document starts at line %d, expected one", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// GetOrDefault returns the value of an optional field, or defaultValue if the file omits the field.
func GetOrDefault[T any](field *T, defaultValue T) T {
	if field == nil {
		return defaultValue
	}
	return *field
}
