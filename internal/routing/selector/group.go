package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Group describes the flows of one policy that have the same paths.
type Group struct {
	Policy *policy.Policy
	// Paths lead to the flows' site, at any of its gateways. The first is their present path.
	Paths []PathState
	// Second is their second path, which is among Paths if it exists.
	Second mesh.SecondPath
	// PendingMove is a decision that has not taken effect, or the zero value. See Plan.IsTentative for IsMoveTentative.
	PendingMove     mesh.Decision
	IsMoveTentative bool
	// PendingEffectTime is the Plan.EffectTime of PendingMove.
	PendingEffectTime mesh.Time

	// IsDwelling is true if the flows are within their dwell time.
	IsDwelling bool
	// MayHaveSecondPath is true if the rate of each flow and the local data plane allow one.
	MayHaveSecondPath bool
	// PathRate is the summed rate of all owned flows on the present path.
	PathRate units.Rate
	// Rate and FlowCount are those of the flows. Like the next three fields, they are set only if the flows are not critical and may move.
	Rate      units.Rate
	FlowCount int
	// IsRateMeasured is true if the rates are what the path has lately delivered, and false if they are what clients have declared.
	IsRateMeasured bool
	// FastestRate is the declared rate of the fastest flow, or the measured mean, if IsFull or IsReviewDue. Otherwise it is 0.
	FastestRate units.Rate
	// IsGreedy is true if the flows are not critical and fill their path by themselves. They
	// would take their queue with them, to the path that critical flows have escaped to.
	IsGreedy bool
	// HasMoved is true if the flows have had another path. IsHeld is true while they make no optional move, which outlasts the dwell time.
	HasMoved, IsHeld bool
	// IsLocalLoadLight is true if the flows on the present local uplink would hardly load the other local uplinks.
	IsLocalLoadLight bool
	// IsLocalUplinkSilent is true if nothing answers on that uplink.
	IsLocalUplinkSilent bool
	// MinMeteredCount is the number of ends at which only metered uplinks work. No path to the site has a lower MeteredCount.
	MinMeteredCount uint8

	Site    Site
	Service *Service // nil if the destination is a site
	Timers

	// ProbingDuration is for how long the gateway has probed without a stall.
	ProbingDuration time.Duration
	// Elapsed is the time for which this plan releases paced moves.
	Elapsed time.Duration
	// IsReviewDue is true about once a second.
	IsReviewDue bool
}

// Site describes the remote site of a Group.
type Site struct {
	ReturnTime        mesh.Time // when a path last came alive while no other was
	LastRoundTripTime mesh.Time // on any path
	LegTime           mesh.Time // when a relay last reported a leg to it
	SilenceTime       mesh.Time // replaces Outage.ReachableTime once flows have gone to DefaultPath; otherwise 0
	DefaultPath       mesh.Path // needed only during an outage; zero if the policy permits no tunnel
}

// Service describes the service of a Group.
type Service struct {
	FailoverDelay time.Duration
	// RestartTime is when a handshake last revealed a new process of the flows' site, or of a relay that they may use.
	RestartTime mesh.Time
	// OtherPaths lead to the other sites that serve it.
	OtherPaths []PathState
	// IsSiteRemoved is true if an edit has removed the flows' site from the service.
	IsSiteRemoved bool
	// IsWithdrawn is true if IsSiteRemoved is, or that site reports that it cannot serve them, unlike another.
	IsWithdrawn bool
	// WithdrawalTime is the time since which the other sites must have answered, if their state may have changed too.
	WithdrawalTime mesh.Time
}

// Timers are all that Step remembers about a path in use. The zero value is that of a healthy path.
type Timers struct {
	// BreachTime is when the path began to break the SLA or the configuration.
	BreachTime mesh.Time
	// ExitTime is when the first plan after that moved flows that are not critical.
	ExitTime mesh.Time
	// BlockedTime is since when the policy has forbidden the path, and no other to its site has been ready.
	BlockedTime mesh.Time
	// SaturationTime is the first recent value of Load.SaturationTime, and SpreadTime when a transfer lately left for a wider path.
	SaturationTime, SpreadTime mesh.Time
	Outage
}

// Outage holds the timers of one period in which a path is not up.
type Outage struct {
	StartTime       mesh.Time
	FirstAnswerTime mesh.Time     // the AnswerTime of the first alternative that answered
	SearchTime      mesh.Time     // when a plan first asked for a search
	ReachableTime   mesh.Time     // until when another path to the site may have delivered
	RetestTime      mesh.Time     // when a plan last had RetestsSite
	StallDuration   time.Duration // PathState.StallDuration at StartTime
}

// hasFaultTimer reports whether any timer runs that a healthy path lacks.
func (t Timers) hasFaultTimer() bool {
	t.SaturationTime, t.SpreadTime = 0, 0
	return t != Timers{}
}

func (g *Group) getCurrent() *PathState        { return &g.Paths[0] }
func (g *Group) listAlternatives() []PathState { return g.Paths[1:] }

// findPath returns nil if path is not among Paths.
func (g *Group) findPath(path mesh.Path) *PathState {
	for index := range g.Paths {
		if g.Paths[index].Path == path {
			return &g.Paths[index]
		}
	}
	return nil
}

func (g *Group) newPair(first *PathState) Pair {
	return Pair{Policy: g.Policy, First: first, IsTooFast: !g.MayHaveSecondPath, Paths: g.Paths}
}

// isLeaving reports whether the flows only wait for the remote site before they leave their present path.
func (g *Group) isLeaving() bool {
	return g.PendingMove.Path.Site != 0 && !g.IsMoveTentative && g.PendingMove.Path != g.getCurrent().Path
}

func (g *Group) isLeavingSilentSite() bool {
	return g.isLeaving() && g.PendingMove.Reason == mesh.ReasonPathFailed && !g.isAtOwnSite(g.PendingMove.Path)
}

// getProbedTime returns for how long after startTime the gateway has probed.
func (g *Group) getProbedTime(now, startTime mesh.Time) time.Duration {
	return min(now.Sub(startTime), g.ProbingDuration)
}
