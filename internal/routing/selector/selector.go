// Package selector decides which path a flow takes. It sees only values: the states of some paths go in, and a Plan comes out.
//
// Paths are ranked by how surely they meet the SLA, and then by the policy's cost (rank.go). A new flow takes the first, unless
// its queue is growing (place.go). For existing flows, one function decides (step.go).
// A flow stays until its path stops delivering (failover.go), or breaks its SLA,
// congests or costs much more than another (review.go). Flows leave in priority order, at random times and towards random good
// paths (pace.go, spread.go), so that thousands of gateways with the same measurements do not overload one alternative.
//
// The selector keeps nothing between calls, sends nothing and moves nothing: package steering executes the plans.
// So an explanation or a dry run is the same call as a decision.
package selector

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/grant"
)

// Liveness is whether a path delivers.
type Liveness uint8

const (
	// LivenessUnknown means that the path has neither answered nor timed out.
	LivenessUnknown Liveness = iota
	// LivenessUp means that no packet of the path or of its uplinks is missing.
	LivenessUp
	// LivenessSuspect means that one is, and that a test is running.
	LivenessSuspect
	// LivenessDown means that a test has timed out. Flows outside their dwell time leave.
	LivenessDown
	// LivenessFailed overrides the dwell time (P5).
	LivenessFailed
)

// PathState is all that the selector knows about a path.
type PathState struct {
	Path         mesh.Path
	Transports   policy.TransportSet // of every uplink on the path
	MeteredCount uint8
	Liveness     Liveness
	CopyState    mesh.CopyState     // the stricter of those of its two ends
	Trunks       [2]estimator.Trunk // at the two ends of its first leg
	Member       Member

	// Load is set only for a group that is not critical and may move, and for its alternatives only if Group.FastestRate is.
	Load

	IsTesting      bool // a request is unanswered
	IsOverdue      bool // for longer than Timeout
	IsUplinkSilent bool // an uplink of the path is silent, so no answer is expected
	HasFailed      bool // LivenessFailed is recent enough to permit a change (P5)
	IsDrained      bool
	HadOutage      bool // within the window
	IsQueueing     bool // data arrives, but has just slowed down

	NoisePercent float64 // the loss that its local uplink has had for several seconds

	LastRoundTripTime mesh.Time // its start
	AnswerTime        mesh.Time // the remote site had read every request that was sent before it
	MeasuredTime      mesh.Time // since when the window has held a round trip without interruption, or 0
	LastArrivalTime   mesh.Time
	LastTestTime      mesh.Time
	RecoveryTime      mesh.Time     // the end of its latest outage, or 0
	StallDuration     time.Duration // the total for which local stalls have suspended probing
	// FailureDeadline is when the path has failed unless it answers before, and so when its flows must leave. It is 0 for LivenessUp.
	FailureDeadline mesh.Time
	// UplinkSilenceTime is since when IsUplinkSilent has been true.
	UplinkSilenceTime mesh.Time
	Timeout           time.Duration
	DownTimeout       time.Duration // after which a missing answer supports LivenessDown

	// Grant is that of the remote site. It is set only if flows that are not critical may have to leave their path.
	Grant grant.Grant

	Estimate *estimator.Estimate
	// Comparison tells whether an alternative has the loss or the jitter that puts a group's path in breach.
	Comparison estimator.Comparison
	// HasLossySibling is true if Comparison is that with Group.FindSiblingLoss, which no timeout replaces.
	HasLossySibling bool
}

// isFallback reports whether the path is of a kind that is measured only on demand.
func (p *PathState) isFallback() bool { return p.MeteredCount > 0 || p.Path.IsRelayed() }

// IsPermittedBy reports whether flowPolicy allows the path.
func (p *PathState) IsPermittedBy(flowPolicy *policy.Policy) bool {
	return flowPolicy.Transports.ContainsAll(p.Transports) && (flowPolicy.AllowRelay || !p.Path.IsRelayed())
}

// IsReady reports whether the path may take a flow at now (P3).
func (p *PathState) IsReady(now mesh.Time) bool {
	return p.Liveness == LivenessUp && now.Sub(p.LastRoundTripTime) < mesh.MaxRoundTripAge
}

// Search is the need for metered and relayed paths, which nothing measures otherwise.
type Search uint8

// The needs, in rising order.
const (
	SearchNone        Search = iota
	SearchOtherUplink        // a path delivers, but an uplink's loss puts it beyond the SLA; any relay joins two other uplinks
	SearchBetter             // a path delivers, but none meets the SLA
	SearchDetour             // likewise, and the home relays probably share the fault
	SearchUndrained          // only a drained path or a withdrawn site delivers, so a path beyond the SLA is of use too
	SearchBlocked            // no path delivers
	SearchUnreported         // likewise, and the site is so far away that relays are tried before they have reported a leg
)

// Plan is the result of a decision. Its slices and pointers are valid until the Planner's next call.
type Plan struct {
	// Reason is mesh.ReasonPending if no flow is to be placed or moved yet.
	Reason mesh.Reason
	// OldestTime is that of the oldest sample behind the decision.
	OldestTime mesh.Time
	// Targets are the paths that ChooseTarget draws from, best first.
	Targets []Candidate
	// IsRepeatable is true if a placement involved no random draw and no compromise.
	IsRepeatable bool
	// Share is the probability with which each flow that is outside its dwell time moves now.
	Share float64
	// IsShareGranted selects the flows whose grant.Hash is below Share, instead of a random draw.
	IsShareGranted bool
	// Demand asks for a grant for the other flows.
	Demand Demand
	// MovesFastestFlow restricts the plan to the flow of Group.FastestRate.
	MovesFastestFlow bool
	// IsOptional means that the present path has no fault, and the flows only seek a lower cost or a higher rate.
	IsOptional bool
	// IsForced moves flows into a congested target too.
	IsForced bool
	// OverridesDwell also moves the flows within their dwell time.
	OverridesDwell bool
	// IsTentative only keeps the answers of the move's target fresh, so that it takes no round trip once it is due.
	IsTentative bool
	// IsUrgent is true if the 3 s of a failover are nearly over.
	IsUrgent bool
	// CancelsMove ends the group's pending move instead of any move.
	CancelsMove bool
	// fixedDecision is the decision of a plan that has a reason and no targets.
	fixedDecision mesh.Decision

	// Tests are the paths that need a round trip now, and Boosts those that need many samples at once.
	Tests, Boosts []*PathState
	BoostDuration time.Duration // beyond the next tick
	// RetestsCurrent asks for one request on the present path, whatever its state, and RetestsSite for one on every path to its site.
	RetestsCurrent, RetestsSite bool
	// CapacityTest is a path that must show that it can carry Group.FastestRate. It may be nil.
	CapacityTest *PathState
	// Confirmation is a path whose failure, if it has failed, must stay confirmed (P5). It may be nil.
	Confirmation *PathState
	Search       Search
	// SearchesOtherSites extends Search to the other sites of the service.
	SearchesOtherSites bool
	// EffectTime is the earliest at which the move may take effect, or 0.
	EffectTime mesh.Time
	// RetryTime is when a wait ends, if that is before the next tick or answer. Otherwise it is 0.
	RetryTime mesh.Time
}

// Planner makes plans. It holds a random source and scratch space, and no state.
type Planner struct {
	strategy Strategy
	site     mesh.SiteID
	random   *rand.Rand

	plan       Plan
	candidates []Candidate
}

// NewPlanner returns the Planner of the local site.
func NewPlanner(strategy Strategy, site mesh.SiteID, random *rand.Rand) *Planner {
	return &Planner{strategy: strategy, site: site, random: random}
}

// startPlan returns an empty plan.
func (p *Planner) startPlan() *Plan {
	p.plan = Plan{Tests: p.plan.Tests[:0], Boosts: p.plan.Boosts[:0]}
	return &p.plan
}

// setDecision makes decision that of every flow that the guard permits it.
func (plan *Plan) setDecision(decision mesh.Decision) {
	plan.fixedDecision, plan.Reason, plan.Targets, plan.Share, plan.OverridesDwell = decision, decision.Reason, nil, 1, true
}

// Decide returns the decision of plan for target.
func (plan *Plan) Decide(now mesh.Time, target *Candidate) mesh.Decision {
	return mesh.Decision{Path: target.Path, Reason: plan.Reason, MeasurementAge: now.Sub(plan.OldestTime)}
}
