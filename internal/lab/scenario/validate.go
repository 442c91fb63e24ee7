package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

// MaxSiteCount is the limit on a scenario's sites. It is the size of the underlay's address plan.
const MaxSiteCount = 1 << 16

// The other limits on a scenario, which bound the memory and the time that its expansion and its run take.
const (
	maxRegionCount       = 256
	maxTrunkCount        = 2048 // regions times carriers
	maxPeeringCount      = 256
	maxCoreCount         = 8
	maxChangedSiteCount  = 500
	maxJitterTail        = 2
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

// parseEnum stores the member of values that equals text, ignoring letter case. Empty text means absent.
func parseEnum[T ~string](target *T, kind string, text []byte, values ...T) error {
	*target = T(strings.ToLower(string(text)))
	if len(text) > 0 && !slices.Contains(values, *target) {
		return fmt.Errorf("unknown %s %q, expected one of %v", kind, text, values)
	}
	return nil
}
