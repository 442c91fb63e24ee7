package settings

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// DSCPRule sets the outer DSCP of the forwarder's packets on the uplinks of one carrier.
type DSCPRule struct {
	Carrier    string       `yaml:"carrier"`
	Priorities []int        `yaml:"priorities"` // nil for all
	Value      *policy.DSCP `yaml:"value"`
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
	return nil
}
