package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/units"
)

// addPolicies validates the file's policies and appends the filler policies.
func (s *Scenario) addPolicies() error {
	if _, err := policy.NewSet(s.file.Policies); err != nil {
		return err
	}
	s.Policies = slices.Clone(s.file.Policies)
	for number := 1; number <= s.file.FillerPolicyCount; number++ {
		s.Policies = append(s.Policies, drawFillerPolicy("filler-"+strconv.Itoa(number), s.NewRandom("filler policy", number)))
	}
	policies, err := policy.NewSet(s.Policies)
	if err != nil {
		return &yamlfile.FieldError{Path: "filler_policy_count", Err: err}
	}
	s.PolicySet = policies
	for index, spec := range s.Policies {
		s.Policies[index].Name = policies.ByName(spec.Name).Name // the default policy's name is always in lower case
	}
	return nil
}

// drawFillerPolicy draws priority 2 to 7, a latency limit of 150 to 400 ms, a loss limit
// of 1% to 5%, and cost weights that are uniform around those of the default cost.
func drawFillerPolicy(name string, random *rand.Rand) policy.Spec {
	return policy.Spec{
		Name:     name,
		Priority: new(drawInteger(random, 2, 7)),
		SLA: &policy.SLASpec{
			Latency: new(units.Duration(time.Duration(drawInteger(random, 150, 400)) * time.Millisecond)),
			Loss:    new(units.Percent(drawInteger(random, 10, 50)) / 10),
		},
		Cost: fmt.Sprintf("latency_ms + %.1f * latency_stddev_ms + %.1f * jitter_ms + %d * loss_percent + %d * metered_count",
			3*random.Float64(), 2*random.Float64(), drawInteger(random, 10, 90), drawInteger(random, 100, 300)),
	}
}

// checkPolicyName returns an error unless the field at path names a policy.
func (s *Scenario) checkPolicyName(path, name string) error {
	if name != "" && s.PolicySet.ByName(name) == nil {
		return yamlfile.Errorf(path, "unknown policy %q", name)
	}
	return checkPresent(path, name != "")
}
