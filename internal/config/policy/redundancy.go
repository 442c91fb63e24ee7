package policy

import (
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Redundancy states when the flows of a policy send copies of their packets on a second path.
type Redundancy uint8

const (
	// RedundancyNone keeps each flow on one path.
	RedundancyNone Redundancy = iota
	// RedundancyAuto sends copies on an unmetered second path, and on a metered one only while the first is at risk.
	RedundancyAuto
	// RedundancyAlways sends copies on any second path that the policy permits.
	RedundancyAlways
)

var redundancyNames = []string{RedundancyNone: "none", RedundancyAuto: "auto", RedundancyAlways: "always"}

func (r Redundancy) String() string {
	if int(r) >= len(redundancyNames) {
		return fmt.Sprintf("redundancy(%d)", uint8(r))
	}
	return redundancyNames[r]
}

// MarshalText implements encoding.TextMarshaler.
func (r Redundancy) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Redundancy) UnmarshalText(text []byte) error {
	index := slices.Index(redundancyNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("unknown redundancy %.64q, expected none, auto or always", text)
	}
	*r = Redundancy(index)
	return nil
}

// resolveRedundancy returns the redundancy that s sets, or else the default for its priority.
func (s *Spec) resolveRedundancy() (Redundancy, error) {
	if s.Redundancy == nil {
		return getDefaultRedundancy(yamlfile.GetOrDefault(s.Priority, DefaultPriority)), nil
	}
	if *s.Redundancy > RedundancyAlways {
		return 0, yamlfile.Errorf("redundancy", "unknown value %d, expected none, auto or always", *s.Redundancy)
	}
	return *s.Redundancy, nil
}

// getDefaultRedundancy returns the redundancy of a policy with priority that does not set the field.
func getDefaultRedundancy(priority int) Redundancy {
	if priority <= LowestCriticalPriority {
		return RedundancyAuto
	}
	return RedundancyNone
}
