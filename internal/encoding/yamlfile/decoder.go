package yamlfile

import (
	"encoding"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The limits on alias expansion, by which a small file can describe a huge or cyclic value.
const (
	maxAliasDepth   = 16
	maxAliasedNodes = 500_000
)

// decoder stores YAML nodes in Go values and records the line of each field.
type decoder struct {
	source           *Source
	fieldsByType     map[reflect.Type]map[string][]int
	bareTags         map[position]bool
	aliasDepth       int
	aliasedNodeCount int
}

// resolveAlias calls visit with node or, if node is an alias, with its anchor.
func (d *decoder) resolveAlias(node *yaml.Node, path string, visit func(*yaml.Node) error) error {
	if node.Kind == yaml.AliasNode {
		d.aliasDepth++
		defer func() { d.aliasDepth-- }()
		node = node.Alias
	}
	if d.aliasDepth > 0 {
		d.aliasedNodeCount += len(node.Content)
	}
	if d.aliasDepth > maxAliasDepth || d.aliasedNodeCount > maxAliasedNodes {
		return Errorf(path, "aliases exceed the maximum of %d levels or %d values", maxAliasDepth, maxAliasedNodes)
	}
	if err := d.checkTag(node, path); err != nil {
		return err
	}
	return visit(node)
}

func (d *decoder) decodeNode(node *yaml.Node, target reflect.Value, path string) error {
	return d.resolveAlias(node, path, func(node *yaml.Node) error {
		if isNull(node) && node.Value == "" && target.Kind() == reflect.Slice {
			return d.decodeSequence(node, target, path) // a key whose elements are all commented out is an empty list, not an absent one
		}
		if isNull(node) && node.Value == "" && target.Kind() != reflect.Map {
			// It may be a forgotten value, or one that starts with "#". Taking the default would drop a limit or a rule silently.
			return Errorf(path, "value is blank; give a value, or omit the field for its default")
		}
		if isNull(node) {
			return nil
		}
		for target.Kind() == reflect.Pointer {
			target.Set(reflect.New(target.Type().Elem()))
			target = target.Elem()
		}
		switch expectedKind := getNodeKind(target); {
		case node.Kind == yaml.MappingNode && target.Kind() == reflect.Struct && len(d.getFields(target.Type())) > 0:
			return d.decodeMapping(node, target, path, map[string]bool{}) // even if the struct also has a text form
		case node.Kind != expectedKind:
			return Errorf(path, "found %s, expected %s", kindNames[node.Kind], kindNames[expectedKind])
		case node.Kind == yaml.ScalarNode:
			return PrefixPath(path, ParseScalar(node.Value, target))
		case node.Kind == yaml.SequenceNode:
			return d.decodeSequence(node, target, path)
		default:
			return d.decodeMapping(node, target, path, map[string]bool{})
		}
	})
}

var kindNames = map[yaml.Kind]string{yaml.ScalarNode: "a single value", yaml.SequenceNode: "a list", yaml.MappingNode: "a mapping"}

// getNodeKind returns the kind of node that target can store.
func getNodeKind(target reflect.Value) yaml.Kind {
	_, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	switch kind := target.Kind(); {
	case !isText && kind == reflect.Slice:
		return yaml.SequenceNode
	case !isText && (kind == reflect.Struct || kind == reflect.Map):
		return yaml.MappingNode
	}
	return yaml.ScalarNode
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

func (d *decoder) decodeSequence(node *yaml.Node, target reflect.Value, path string) error {
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		elementPath := IndexPath(path, index)
		d.source.lines[elementPath] = element.Line
		if isNull(element) {
			return Errorf(elementPath, "list element is empty")
		}
		if err := d.decodeNode(element, target.Index(index), elementPath); err != nil {
			return err
		}
	}
	return nil
}

// decodeMapping decodes the entries of node that are not in assignedKeys, and
// then the mappings that node merges with "<<", so that explicit keys take precedence.
func (d *decoder) decodeMapping(node *yaml.Node, target reflect.Value, path string, assignedKeys map[string]bool) error {
	var mergedNodes []*yaml.Node
	keyLines := map[string]int{}
	for entry := range slices.Chunk(node.Content, 2) {
		keyNode, valueNode := entry[0], entry[1]
		if keyNode.Kind != yaml.ScalarNode {
			return Errorf(path, "the key at line %d is not text", keyNode.Line)
		}
		if err := d.checkTag(keyNode, path); err != nil {
			return err
		}
		if keyNode.ShortTag() == "!!merge" {
			mergedNodes = append(mergedNodes, valueNode)
			continue
		}
		key := keyNode.Value
		if target.Kind() == reflect.Struct {
			key = strings.ToLower(key)
		}
		if assignedKeys[key] && keyLines[key] == 0 {
			continue
		}
		entryPath := joinPath(path, key)
		d.source.lines[entryPath] = keyNode.Line
		if keyLines[key] != 0 {
			return Errorf(entryPath, "duplicate key, first defined at line %d", keyLines[key])
		}
		keyLines[key], assignedKeys[key] = keyNode.Line, true
		if err := d.decodeEntry(key, valueNode, target, entryPath); err != nil {
			return err
		}
	}
	return d.mergeMappings(mergedNodes, target, path, assignedKeys)
}

func (d *decoder) mergeMappings(nodes []*yaml.Node, target reflect.Value, path string, assignedKeys map[string]bool) error {
	for _, node := range nodes {
		err := d.resolveAlias(node, path, func(node *yaml.Node) error {
			if node.Kind == yaml.SequenceNode {
				return d.mergeMappings(node.Content, target, path, assignedKeys)
			}
			if node.Kind != yaml.MappingNode {
				return Errorf(path, "the value of << is not a mapping")
			}
			return d.decodeMapping(node, target, path, assignedKeys)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// decodeEntry stores node under key in target, which is a struct or a map.
func (d *decoder) decodeEntry(key string, node *yaml.Node, target reflect.Value, path string) error {
	if target.Kind() == reflect.Struct {
		fields := d.getFields(target.Type())
		if fields[key] == nil {
			return Errorf(path, "unknown field, expected one of: %s", strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		field := target.FieldByIndex(fields[key])
		field.SetZero()
		return d.decodeNode(node, field, path)
	}
	mapKey, mapValue := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
	if err := ParseScalar(key, mapKey); err != nil {
		return PrefixPath(path, err)
	}
	if isNull(node) && node.Value != "" {
		return Errorf(path, "value is null; omit the key, or quote the text %q", node.Value)
	}
	if err := d.decodeNode(node, mapValue, path); err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	target.SetMapIndex(mapKey, mapValue)
	return nil
}

// getFields returns the index sequence of each tagged field of structType, by name.
func (d *decoder) getFields(structType reflect.Type) map[string][]int {
	if fields, ok := d.fieldsByType[structType]; ok {
		return fields
	}
	fields := map[string][]int{}
	for _, field := range reflect.VisibleFields(structType) {
		tag, ok := field.Tag.Lookup("yaml")
		if !ok {
			tag = field.Tag.Get("json")
		}
		if name, _, _ := strings.Cut(tag, ","); name != "" && name != "-" && field.IsExported() {
			fields[name] = field.Index
		}
	}
	if d.fieldsByType == nil {
		d.fieldsByType = map[reflect.Type]map[string][]int{}
	}
	d.fieldsByType[structType] = fields
	return fields
}
