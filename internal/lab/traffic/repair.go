package traffic

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/units"
)

// GetSteadyInterval returns the time between the packets of a flow that never pauses, and 0 for any other.
func GetSteadyInterval(rate units.Rate, elastic bool, pattern scenario.Pattern) time.Duration {
	if pattern.Burst != 0 || pattern.IsTransaction || rate <= 0 {
		return 0
	}
	return max(time.Duration(float64(time.Second)/GetPacketRate(rate, elastic)), 1)
}
