package config

import (
	"fmt"
	"slices"
	"strings"
)

// Hazard is a kind of harm that a valid edit can do. Package hazard detects them.
// An edit that causes one is refused unless Edit.Allow lists it.
type Hazard string

// The hazards. docs/guide/editing.md defines them.
const (
	HazardStrandedSites        Hazard = "stranded-sites"
	HazardAddressTakeover      Hazard = "address-takeover"
	HazardRemovedPrefixes      Hazard = "removed-prefixes"
	HazardCoveredEndpoints     Hazard = "covered-endpoints"
	HazardSharedEndpoints      Hazard = "shared-endpoints"
	HazardUnreachableEndpoints Hazard = "unreachable-endpoints"
	HazardReplicaEndpoints     Hazard = "replica-endpoints" // accepted for existing scripts; no edit is reported with it
	HazardShadowedPolicies     Hazard = "shadowed-policies"
	HazardBypassedDenials      Hazard = "bypassed-denials"
	HazardUnknownScope         Hazard = "unknown-scope"
	HazardSimilarNames         Hazard = "similar-names"
	HazardBlockedRevert        Hazard = "blocked-revert"
	// HazardAll, in Edit.Allow, stands for every hazard.
	HazardAll Hazard = "all"
)

// Hazards lists the values that Edit.Allow may hold.
var Hazards = []Hazard{
	HazardStrandedSites, HazardAddressTakeover, HazardCoveredEndpoints, HazardSharedEndpoints, HazardUnreachableEndpoints,
	HazardReplicaEndpoints, HazardShadowedPolicies, HazardBypassedDenials, HazardUnknownScope, HazardSimilarNames,
	HazardBlockedRevert, HazardRemovedPrefixes, HazardAll,
}

// ParseHazards converts an operator's input, ignoring case. The list in a committed edit is
// never validated, so that a later release may add a hazard.
func ParseHazards(names []string) (hazards []Hazard, err error) {
	for _, name := range names {
		hazard := Hazard(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(Hazards, hazard) {
			return nil, fmt.Errorf("unknown hazard %.64q to allow, expected one of %q", name, Hazards)
		}
		hazards = append(hazards, hazard)
	}
	return hazards, nil
}

// IsAllowedBy reports whether allowed, a value of Edit.Allow, covers h.
func (h Hazard) IsAllowedBy(allowed []Hazard) bool {
	return slices.Contains(allowed, h) || slices.Contains(allowed, HazardAll)
}
