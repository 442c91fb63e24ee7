package policy

// Redundancy states when the flows of a policy send copies of their packets on a second path.
type Redundancy uint8

const (
	// RedundancyNone keeps each flow on one path.
	RedundancyNone Redundancy = iota
	// RedundancyAuto sends copies on an unmetered second path, and on a metered one only while the first is in doubt.
	RedundancyAuto
	// RedundancyAlways sends copies on any second path that the policy permits.
	RedundancyAlways
)

// getDefaultRedundancy returns the redundancy of a policy with priority that does not set the field.
func getDefaultRedundancy(priority int) Redundancy {
	if priority <= LowestCriticalPriority {
		return RedundancyAuto
	}
	return RedundancyNone
}
