package mesh

import (
	"fmt"
	"slices"
	"time"
)

// Decision is the selector's result for one flow.
type Decision struct {
	Path   Path // zero if Reason is ReasonPending, ReasonUnreachable, ReasonShed or ReasonDenied
	Second SecondPath
	Reason Reason
	// MeasurementAge is the age of the oldest measurement used. It is 0 if none was used.
	MeasurementAge time.Duration
}

// Reason states why a flow was placed, moved or refused.
type Reason uint8

const (
	// ReasonPending means that no path has a recent round trip yet and probes are in flight.
	ReasonPending Reason = iota
	// ReasonWithinSLA places a new flow on a path that meets its SLA.
	ReasonWithinSLA
	// ReasonBestEffort places a new flow on the best surviving path, because none meets its SLA.
	ReasonBestEffort
	// ReasonDefaultPath places or moves a flow by default_path order, because no measurement is fresh.
	ReasonDefaultPath
	// ReasonUnreachable refuses a new flow, because no permitted path answered.
	ReasonUnreachable
	// ReasonShed refuses a new flow whose policy permits shedding, because no path has spare capacity.
	ReasonShed
	// ReasonPathFailed moves a flow off a failed path. It is the only reason that overrides the dwell time.
	ReasonPathFailed
	// ReasonSLABreach moves a flow off a path that breaks its SLA.
	ReasonSLABreach
	// ReasonCongestion moves a flow off a congested path.
	ReasonCongestion
	// ReasonLowerCost moves a flow to a path with a substantially lower cost.
	ReasonLowerCost
	// ReasonPolicyChange moves a flow off a path that the configuration no longer permits.
	ReasonPolicyChange
	// ReasonDrain moves a flow off an uplink that an operator is draining.
	ReasonDrain
	// ReasonDenied refuses a new flow that a policy denies.
	ReasonDenied
)

var reasonNames = []string{
	"pending", "within_sla", "best_effort", "default_path", "unreachable", "shed",
	"path_failed", "sla_breach", "congestion", "lower_cost", "policy_change", "drain", "denied",
}

// String returns the name that the API, the CLI and the lab's history use.
func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		return fmt.Sprintf("reason(%d)", uint8(r))
	}
	return reasonNames[r]
}

// MarshalText implements encoding.TextMarshaler.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Reason) UnmarshalText(text []byte) error {
	index := slices.Index(reasonNames, string(text))
	if index < 0 {
		return fmt.Errorf("unknown decision reason %q, expected one of %v", text, reasonNames)
	}
	*r = Reason(index)
	return nil
}
