package policy

import (
	"fmt"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Action states whether a policy carries its flows. The zero value is absent, and allows them.
type Action string

// The actions.
const (
	ActionAllow Action = "allow"
	ActionDeny  Action = "deny"
	// ActionBreakout allows flows, and sends those to addresses outside the mesh directly by an uplink.
	ActionBreakout Action = "breakout"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Action) UnmarshalText(text []byte) error {
	action := Action(strings.ToLower(string(text)))
	if action != ActionAllow && action != ActionDeny && action != ActionBreakout {
		return fmt.Errorf("unknown action %.64q, expected allow, deny or breakout", text)
	}
	*a = action
	return nil
}

func (s *Spec) validateAction() error {
	if s.Action == "" {
		return nil
	}
	if err := new(Action).UnmarshalText([]byte(s.Action)); err != nil {
		return yamlfile.PrefixPath("action", err)
	}
	if s.Action == ActionDeny && s.Match != nil && s.Match.DSCP != nil {
		return yamlfile.Errorf("match.dscp", "a policy with action deny cannot match dscp, which any host can change; match addresses or ports")
	}
	return nil
}

// HasDenials reports whether any policy of s denies.
func (s *Set) HasDenials() bool { return s.hasDenials }

// FindDenial returns the policy that denies the flow that origin opens with tuple, or nil. It does not allocate.
// It skips the policies that match on DSCP, so that a host cannot mark its packets past a denial.
func (s *Set) FindDenial(origin Origin, tuple FiveTuple) *Policy {
	if !s.hasDenials {
		return nil
	}
	if first := s.policies[s.classifier.findFirstMatch(&origin, &tuple, rowWithoutDSCP, &noApplications)]; first.Denies {
		return first
	}
	return nil
}
