// Package readiness collects the causes for which a gateway is not ready.
package readiness

import (
	"log/slog"
	"sync"
)

// Cause is a kind of fault. Its value is a metric label.
type Cause string

// The causes.
const (
	CauseRevoked            Cause = "revoked"
	CauseDuplicateKey       Cause = "duplicate_key"
	CauseForwardingDisabled Cause = "forwarding_disabled"
	CauseStrictRPFilter     Cause = "strict_rp_filter"
	CauseAcceptRA           Cause = "accept_ra"
	CauseRouteInstallation  Cause = "route_installation"
	CauseForeignRule        Cause = "foreign_rule"
	CauseHostFirewall       Cause = "host_firewall"
	CauseLANSetting         Cause = "lan_setting"
	CauseAddressOverlap     Cause = "address_overlap"
	CauseLANUnreachable     Cause = "lan_unreachable"
	CauseBreakout           Cause = "breakout"
	CauseApplications       Cause = "applications"
	CauseDisk               Cause = "disk"
	CauseGuardFile          Cause = "guard_file"
	CauseEndpointMismatch   Cause = "endpoint_mismatch"
	CauseNoPeer             Cause = "no_peer"
	CauseCatchingUp         Cause = "catching_up"
)

// Causes lists every Cause. One that can explain another precedes it.
var Causes = []Cause{
	CauseRevoked, CauseDuplicateKey, CauseForwardingDisabled, CauseStrictRPFilter, CauseAcceptRA, CauseRouteInstallation,
	CauseLANSetting, CauseForeignRule, CauseHostFirewall,
	CauseLANUnreachable, CauseAddressOverlap, CauseBreakout, CauseApplications,
	CauseDisk, CauseGuardFile, CauseEndpointMismatch, CauseCatchingUp, CauseNoPeer,
}

// Problem is a fault that is present.
type Problem struct {
	Cause   Cause
	Message string
}

// Tracker holds the present problems and logs their changes. It is safe for concurrent use.
type Tracker struct {
	logger   *slog.Logger
	mutex    sync.Mutex
	messages map[Cause]string
}

// NewTracker returns a Tracker with no problem.
func NewTracker(logger *slog.Logger) *Tracker {
	return &Tracker{logger: logger, messages: make(map[Cause]string)}
}

// SetProblem records err as the problem of cause, or clears that problem if err is nil.
func (t *Tracker) SetProblem(cause Cause, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, isPresent := t.messages[cause]
	switch {
	case err == nil && isPresent:
		delete(t.messages, cause)
		t.logger.Info("readiness problem resolved", "cause", cause)
	case err != nil && err.Error() != previous:
		t.messages[cause] = err.Error()
		t.logger.Warn("not ready", "cause", cause, "error", err)
	}
}

// ListProblems returns the present problems in the order of Causes.
func (t *Tracker) ListProblems() (problems []Problem) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, cause := range Causes {
		if message, isPresent := t.messages[cause]; isPresent {
			problems = append(problems, Problem{Cause: cause, Message: message})
		}
	}
	return problems
}
