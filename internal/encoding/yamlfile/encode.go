package yamlfile

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// Encode returns value, whose fields are named by json tags, as YAML that Decode reads.
func Encode[T any](value T) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	root, err := readJSONNode(decoder)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	encoder := yaml.NewEncoder(&output)
	encoder.SetIndent(2)
	err = encoder.Encode(root)
	return output.Bytes(), err
}

// readJSONNode converts the next JSON value, and keeps the order of its keys. A list of scalars takes one line.
// The YAML parser cannot do this, because it rejects some characters that a JSON string contains unescaped.
func readJSONNode(decoder *json.Decoder) (*yaml.Node, error) {
	token, err := decoder.Token()
	if err != nil {
		return nil, err
	}
	node := &yaml.Node{Kind: yaml.ScalarNode}
	switch token := token.(type) {
	case string:
		node.Tag, node.Value = "!!str", token
		if token == "<<" || strings.ContainsFunc(token, func(r rune) bool { return !unicode.IsPrint(r) }) {
			node.Style = yaml.DoubleQuotedStyle // the only style that represents every string exactly
		}
	case json.Number:
		node.Value = token.String()
	case json.Delim:
		err = readJSONChildren(decoder, node, token == '[')
	default:
		err = node.Encode(token)
	}
	return node, err
}

func readJSONChildren(decoder *json.Decoder, parent *yaml.Node, isList bool) error {
	for decoder.More() {
		child, err := readJSONNode(decoder)
		if err != nil {
			return err
		}
		parent.Content = append(parent.Content, child)
	}
	parent.Kind = yaml.MappingNode
	if isList {
		parent.Kind = yaml.SequenceNode
	}
	if isList && !slices.ContainsFunc(parent.Content, func(child *yaml.Node) bool { return child.Kind != yaml.ScalarNode }) {
		parent.Style = yaml.FlowStyle
	}
	_, err := decoder.Token()
	return err
}
