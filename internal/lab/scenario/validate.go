package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/policy"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/yamlfile"
)

// The limits on a scenario, which bound the memory and the time that its expansion and its run take.
const (
	maxSiteCount         = 1 << 16 // the size of the underlay's address plan
	maxRegionCount       = 256
	maxTrunkCount        = 2048 // regions times carriers
	maxMeanPeerCount     = 1000
	maxTrafficClassCount = 1000
	maxEventCount        = 10_000
	maxEditRepeatCount   = 100_000
	maxFlowCount         = 200_000_000 // expected, over the whole run
	maxZipfExponent      = 10
	maxStretch           = 100
	maxCoordinate        = 100_000
	maxScale             = 10_000
	maxDuration          = units.Duration(1000 * time.Hour)
	minDuration          = units.Duration(time.Millisecond)
)

// checkRange returns an error for the field at path unless low <= value <= high.
func checkRange[T cmp.Ordered](path string, value, low, high T) error {
	var zero T
	switch {
	case value >= low && value <= high:
		return nil
	case value == zero:
		return yamlfile.Errorf(path, "value is missing or zero, expected %v to %v", low, high)
	}
	return yamlfile.Errorf(path, "value %v is out of range, expected %v to %v", value, low, high)
}

// checkLength returns an error for the list at path unless low <= length <= high.
func checkLength(path string, length, low, high int) error {
	switch {
	case length >= low && length <= high:
		return nil
	case low == high:
		return yamlfile.Errorf(path, "list has %d elements, expected %d", length, low)
	}
	return yamlfile.Errorf(path, "list has %d elements, expected %d to %d", length, low, high)
}

// checkPresent returns an error for the field at path unless isPresent is true.
func checkPresent(path string, isPresent bool) error {
	if isPresent {
		return nil
	}
	return yamlfile.Errorf(path, "field is required")
}

// countTrue returns the number of true conditions.
func countTrue(conditions ...bool) int {
	count := 0
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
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
	for position, name := range names {
		var err error
		if indexes[position], err = n.findIndex(yamlfile.IndexPath(path, position), name); err != nil {
			return nil, err
		}
	}
	return indexes, nil
}

// parseEnum stores the member of values that equals text, ignoring letter case. Empty text means absent.
func parseEnum[T ~string](target *T, kind string, text []byte, values ...T) error {
	*target = T(strings.ToLower(string(text)))
	if len(text) > 0 && !slices.Contains(values, *target) {
		return fmt.Errorf("unknown %s %q, expected one of %v", kind, text, values)
	}
	return nil
}
