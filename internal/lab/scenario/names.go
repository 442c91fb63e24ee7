package scenario

import (
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// nameIndexes resolves the names that a file defines.
type nameIndexes struct {
	regions, networks, carriers, profiles, sites, services, conduits nameIndex
}

// nameIndex numbers the names of one kind of object in order of definition.
// As in the inventory, letter case is ignored.
type nameIndex struct {
	kind    string
	indexes map[string]int
}

func newNameIndex(kind string) nameIndex { return nameIndex{kind: kind, indexes: map[string]int{}} }

// addName defines the name in the field at path.
func (n nameIndex) addName(path, name string) error {
	if n.getIndex(name) >= 0 {
		return yamlfile.Errorf(path, "%s %q is already defined", n.kind, name)
	}
	n.indexes[strings.ToLower(name)] = len(n.indexes)
	return yamlfile.PrefixPath(path, policy.ValidateName(name))
}

// getIndex returns the index of name, or -1 if it is not defined.
func (n nameIndex) getIndex(name string) int {
	if index, exists := n.indexes[strings.ToLower(name)]; exists {
		return index
	}
	return -1
}

// findIndex resolves the name in the field at path.
func (n nameIndex) findIndex(path, name string) (int, error) {
	index := n.getIndex(name)
	if index < 0 && name != "" {
		return 0, yamlfile.Errorf(path, "unknown %s %q", n.kind, name)
	}
	return index, checkPresent(path, name != "")
}

// checkOptionalName returns an error unless the name in the field at path is empty or defined.
func (n nameIndex) checkOptionalName(path, name string) error {
	if name == "" {
		return nil
	}
	_, err := n.findIndex(path, name)
	return err
}

// findIndexes resolves the list of names at path.
func (n nameIndex) findIndexes(path string, names []string) ([]int, error) {
	indexes := make([]int, len(names))
	for listIndex, name := range names {
		var err error
		if indexes[listIndex], err = n.findIndex(yamlfile.IndexPath(path, listIndex), name); err != nil {
			return nil, err
		}
	}
	return indexes, nil
}
