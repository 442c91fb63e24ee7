package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Group describes the flows of one policy on one path.
type Group struct {
	Policy  *policy.Policy
	Current *PathState
	// Alternatives are the other paths that the flows may take.
	Alternatives []PathState
	// PathRate is the summed rate of all owned flows on Current.
	PathRate units.Rate
	// IsGreedy is true if the flows are not critical and fill their path by themselves. They
	// would take their queue with them, to the path that critical flows have escaped to.
	IsGreedy bool
	// IsLocalLoadLight is true if the flows on the local uplink of Current would hardly load the other local uplinks.
	IsLocalLoadLight bool
	// IsLocalUplinkSilent is true if nothing answers on that uplink.
	IsLocalUplinkSilent bool

	// StartTime is when Current became suspect, or began to break the SLA or the configuration.
	StartTime mesh.Time
	// FirstAnswerTime is the AnswerTime of the first alternative that answered after StartTime, or 0.
	FirstAnswerTime mesh.Time
	// SearchTime is when the first plan after StartTime asked for a search, or 0.
	SearchTime mesh.Time

	// ExitTime is when the first plan after StartTime moved flows that are not critical, or 0.
	ExitTime mesh.Time

	// Elapsed is the time for which this plan releases paced moves.
	Elapsed time.Duration
	// IsReviewDue is true about once a second.
	IsReviewDue bool
}
