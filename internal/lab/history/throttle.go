package history

import (
	"cmp"
	"fmt"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// TrafficClass identifies the flows that share a rate limit: those with one priority in one direction of a path.
type TrafficClass struct {
	Source   mesh.SiteID `json:"source"` // the sender, whichever site owns the flows
	Path     mesh.Path   `json:"path"`   // as Source sees it
	Priority uint8       `json:"priority"`
}

// Withheld holds the fractions of their rates that a rate limit keeps flows from sending.
type Withheld struct {
	Inelastic float64 `json:"inelastic_withheld,omitempty"`
	Elastic   float64 `json:"elastic_withheld,omitempty"`
}

// Throttle records the effect of a rate limit on modelled flows. It holds until the next record of its class.
type Throttle struct {
	Time time.Duration `json:"time_ns"`
	TrafficClass
	Withheld
}

func (v validator) validateThrottle(throttle *Throttle) (time.Duration, error) {
	for _, fraction := range [...]float64{throttle.Inelastic, throttle.Elastic} {
		if fraction < 0 || fraction > 1 {
			return throttle.Time, fmt.Errorf("withheld fraction is %v, expected 0 to 1", fraction)
		}
	}
	return throttle.Time, cmp.Or(
		validateIndex("priority", int(throttle.Priority), mesh.PriorityCount), v.validatePath(throttle.Source, throttle.Path))
}
