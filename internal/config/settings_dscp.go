package config

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// DSCPRule sets the outer DSCP of the forwarder's packets on the uplinks of one carrier.
// A file states it as a mapping. In an edit it is "CARRIER=VALUE", or "CARRIER=VALUE:0+1" with priorities.
type DSCPRule struct {
	Carrier    string       `json:"carrier"`
	Priorities []int        `json:"priorities,omitempty"` // nil for all
	Value      *policy.DSCP `json:"value"`
}

func (r DSCPRule) validate() error {
	switch {
	case r.Carrier == "":
		return yamlfile.Errorf("carrier", "required")
	case r.Value == nil:
		return yamlfile.Errorf("value", "required, such as ef, af31 or cs0")
	case r.Priorities != nil && len(r.Priorities) == 0:
		return yamlfile.Errorf("priorities", "an empty list matches nothing; omit it to match every priority")
	}
	for _, priority := range r.Priorities {
		if priority < 0 || priority > policy.LowestPriority {
			return yamlfile.Errorf("priorities", "%d is out of range, expected 0 to %d", priority, policy.LowestPriority)
		}
	}
	return yamlfile.PrefixPath("carrier", policy.ValidateName(r.Carrier))
}

// String returns the form of a valid rule in an edit.
func (r DSCPRule) String() string {
	text, separator := fmt.Sprintf("%s=%v", r.Carrier, r.Value), ":"
	for _, priority := range r.Priorities {
		text, separator = text+separator+strconv.Itoa(priority), "+"
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (r DSCPRule) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// MarshalJSON returns the form in a file.
func (r DSCPRule) MarshalJSON() ([]byte, error) {
	type mapping DSCPRule
	return json.Marshal(mapping(r))
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *DSCPRule) UnmarshalText(text []byte) error {
	carrier, rest, hasValue := strings.Cut(string(text), "=")
	value, priorities, hasPriorities := strings.Cut(rest, ":")
	*r = DSCPRule{Carrier: strings.TrimSpace(carrier), Value: new(policy.DSCP)}
	formatErr := fmt.Errorf("invalid rule %.80q, expected CARRIER=VALUE or CARRIER=VALUE:PRIORITY+PRIORITY, such as mpls=ef:0+1", text)
	if !hasValue {
		return formatErr
	}
	if hasPriorities {
		for element := range strings.SplitSeq(priorities, "+") {
			priority, err := strconv.Atoi(strings.TrimSpace(element))
			if err != nil {
				return formatErr
			}
			r.Priorities = append(r.Priorities, priority)
		}
	}
	return r.Value.UnmarshalText([]byte(strings.TrimSpace(value)))
}
