// Package player plays a scenario against gateways, in virtual or in real time.
//
// A [Site] is one site's API client: it opens and closes flows, submits edits
// and records what it sends and receives. A [Timeline] applies the faults.
// Neither reads a clock or does I/O; the simulator and the process runner drive them.
package player

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/traffic"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Client sends requests to one gateway. Its methods do not block and do not call
// the Site. Requests to a paused gateway wait, in order, until it resumes.
type Client interface {
	// OpenFlow is answered by Site.HandleFlowEvent, with history.FlowPlaced or history.FlowRefused.
	OpenFlow(request OpenRequest)
	CloseFlow(gatewayFlowID uint64)
	// ClaimFlow keeps a flow that the restarted gateway got back from its peer from expiring.
	ClaimFlow(gatewayFlowID uint64, rate units.Rate)
	// SubmitEdit is answered by Site.HandleEditResult.
	SubmitEdit(edit *config.Edit)
}

// OpenRequest opens a flow by policy and destination.
type OpenRequest struct {
	Number      uint32           // history.FlowID.Number
	Tuple       policy.FiveTuple // carries the history.FlowID to both ends; see DecodeTuple
	Policy      string
	Destination mesh.Destination
	Rate        units.Rate
}

// SiteOptions are the dependencies of a Site. All but OnFlowPath are required.
type SiteOptions struct {
	Scenario *scenario.Scenario
	Genesis  *config.Config
	Site     mesh.SiteID
	Client   Client
	Recorder *history.Recorder
	// OnFlowLoad receives the load of the site's own flows. Both directions follow the owner's path.
	OnFlowLoad func(shaping.FlowLoad)
	// OnFlowPath receives each path of the site's own flows, and the zero Path when a flow has none any more.
	OnFlowPath func(number uint32, path mesh.Path)
}

// Site plays one site's flows and edits. Times are run times. It is not safe for concurrent use.
type Site struct {
	options   SiteOptions
	isStopped bool

	generator *traffic.Generator
	flows     map[uint32]*liveFlow // by number
	flowEnds  flowEndHeap
	phases    traffic.PhaseQueue[flowDirection]
	retries   []retry // sorted by time
	// restoreDeadline is when the flows that the restarted gateway has not got back are opened again.
	restoreDeadline time.Duration

	plannedEdits []plannedEdit  // sorted by time
	pendingEdits []history.Edit // submitted and not answered
}

// NewSite returns a Site whose gateway is running. It signs the site's edits in advance.
func NewSite(options SiteOptions) (*Site, error) {
	site := &Site{
		options:         options,
		generator:       traffic.NewGenerator(options.Scenario, options.Site),
		flows:           map[uint32]*liveFlow{},
		restoreDeadline: scenario.Forever,
	}
	return site, site.planEdits()
}

// NextDeadline returns when Advance is next due, or scenario.Forever.
func (s *Site) NextDeadline() time.Duration {
	return min(s.generator.NextStart(), s.flowEnds.getFirstEnd(), s.phases.NextChange(),
		s.restoreDeadline, s.getNextRetryTime(), s.getNextEditTime())
}

// Advance closes and opens the flows, and submits the edits, that are due at now.
func (s *Site) Advance(now time.Duration) {
	s.endDueFlows(now)
	s.phases.Advance(now, s.applyPhase)
	if s.restoreDeadline <= now {
		s.restoreDeadline = scenario.Forever
		s.replaceLostFlows(now)
	}
	s.retryDueFlows(now)
	for s.generator.NextStart() <= now {
		s.openFlow(now, s.generator.NextFlow(), nil)
	}
	s.submitDueEdits(now)
}

// SkipUntil replaces the first Advance of a client that starts during the run. It opens
// the flows that would be alive at now, and omits all earlier flows and edits.
func (s *Site) SkipUntil(now time.Duration) {
	for s.generator.NextStart() <= now {
		if planned := s.generator.NextFlow(); planned.End > now {
			s.openFlow(now, planned, nil)
		}
	}
	for s.getNextEditTime() <= now {
		s.plannedEdits = s.plannedEdits[1:]
	}
}

// HandleProcessChange records a new state of the gateway's process. After
// history.ProcessStopped, the caller must pass no further reply of the old process.
func (s *Site) HandleProcessChange(now time.Duration, state history.ProcessState) {
	s.options.Recorder.RecordProcessChange(history.ProcessChange{Time: now, State: state})
	switch {
	case state == history.ProcessStopped:
		s.isStopped, s.restoreDeadline = true, scenario.Forever
		s.markFlowsLost(now)
		s.abandonPendingEdits(now, "the gateway was killed")
	case s.isStopped:
		s.isStopped, s.restoreDeadline = false, now+retryInterval
	}
}

// Finish records the edits that are still unanswered as unknown.
func (s *Site) Finish(now time.Duration) { s.abandonPendingEdits(now, "the run ended") }
