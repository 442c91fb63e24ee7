package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"

	"go.yaml.in/yaml/v3"
)

// Source returns a self-contained scenario file, with "extends" resolved and the
// seed of s, from which Parse with the same scale expands an equal Scenario.
func (s *Scenario) Source() []byte {
	data, err := encodeFile(s.file)
	if err != nil {
		panic(fmt.Sprintf("encode the validated scenario %q: %v", s.Name, err))
	}
	return data
}

// encodeFile writes file as YAML with one line for each element of a top-level list of mappings.
// It converts from JSON, because the field names are in json tags.
func encodeFile(file *fileSpec) ([]byte, error) {
	data, err := json.Marshal(file)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	root := document.Content[0]
	unquoteScalars(root)
	root.Style = 0
	for _, value := range root.Content {
		if value.Kind == yaml.SequenceNode && len(value.Content) > 0 && value.Content[0].Kind == yaml.MappingNode {
			value.Style = 0
		}
	}
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	if err := encoder.Encode(root); err != nil {
		return nil, err
	}
	err = encoder.Close()
	return output.Bytes(), err
}

// unquoteScalars lets the encoder choose which scalars under node need quotes.
func unquoteScalars(node *yaml.Node) {
	node.Style &^= yaml.DoubleQuotedStyle
	for _, child := range node.Content {
		unquoteScalars(child)
	}
}
