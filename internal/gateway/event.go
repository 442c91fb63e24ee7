package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// EventKind is the type of an Event, as logs and the API name it.
type EventKind string

// The comments name the fields of Event that each kind sets.
const (
	EventVersionApplied EventKind = "version_applied" // Version
	EventUplinkDown     EventKind = "uplink_down"     // Uplink
	EventUplinkUp       EventKind = "uplink_up"       // Uplink
	EventPathDown       EventKind = "path_down"       // Path; see probe.StateDown
	EventPathFailed     EventKind = "path_failed"     // Path; see probe.StateFailed
	EventPathRecovered  EventKind = "path_recovered"  // Path
	EventStall          EventKind = "stall"           // Duration, StallCause
)

// StallCause is how a stall was detected, as logs and the API name it.
type StallCause string

const (
	// StallCauseLateWakeup means that the routing core did not run for the tick interval plus stallThreshold.
	StallCauseLateWakeup StallCause = "late_wakeup"
	// StallCauseBacklog means that an urgent datagram waited for backlogThreshold, without such a late wake-up.
	StallCauseBacklog StallCause = "backlog"
)

// Event reports a change of the gateway's state other than that of a flow.
type Event struct {
	Kind       EventKind        `json:"kind"`
	Time       mesh.Time        `json:"time"`
	Uplink     mesh.UplinkIndex `json:"uplink"`
	Path       mesh.Path        `json:"path,omitzero"`
	Version    uint64           `json:"version,omitempty"`
	Duration   time.Duration    `json:"duration,omitempty"`
	StallCause StallCause       `json:"stall_cause,omitempty"`
}

func (g *Gateway) emitEvent(event Event) {
	if g.onEvent != nil {
		g.onEvent(event)
	}
}

func (g *Gateway) handlePathState(now mesh.Time, monitor *probe.Monitor) {
	g.steering.HandleStateChange(monitor)
	kinds := [...]EventKind{probe.StateAlive: EventPathRecovered, probe.StateDown: EventPathDown, probe.StateFailed: EventPathFailed}
	// A path that has never delivered neither fails nor recovers.
	if kind := kinds[monitor.State()]; kind != "" && monitor.LastRoundTripTime() != 0 {
		g.emitEvent(Event{Kind: kind, Time: now, Uplink: monitor.Path.Local, Path: monitor.Path})
	}
}

func (g *Gateway) handleUplinkState(now mesh.Time, uplink mesh.UplinkIndex, isUp bool) {
	event := Event{Kind: EventUplinkDown, Time: now, Uplink: uplink}
	if isUp {
		event.Kind = EventUplinkUp
	}
	g.emitEvent(event)
}
