package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/gateway/shard"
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

// Event reports a change of the gateway's state other than that of a flow.
type Event struct {
	Kind       EventKind        `json:"kind"`
	Time       mesh.Time        `json:"time"`
	Uplink     mesh.UplinkIndex `json:"uplink"`
	Path       mesh.Path        `json:"path,omitzero"`
	Version    uint64           `json:"version,omitempty"`
	Duration   time.Duration    `json:"duration,omitempty"`
	StallCause shard.StallCause `json:"stall_cause,omitempty"`
}

func (g *Gateway) emitEvent(event Event) {
	if g.onEvent != nil {
		g.onEvent(event)
	}
}

func (d *dispatcher) HandlePathChange(change shard.PathChange) {
	if change.IsNeededLocally {
		d.steering.HandleStateChange(change.Path)
	}
	if change.State == probe.StateAlive {
		d.groups.HandlePeerReady(change.Time, change.Path.Site)
	}
	kinds := [...]EventKind{probe.StateAlive: EventPathRecovered, probe.StateDown: EventPathDown, probe.StateFailed: EventPathFailed}
	// A path that has never delivered neither fails nor recovers.
	if kind := kinds[change.State]; kind != "" && change.HasDelivered {
		(*Gateway)(d).emitEvent(Event{Kind: kind, Time: change.Time, Uplink: change.Path.Local, Path: change.Path})
	}
}

func (d *dispatcher) HandleStall(endTime mesh.Time, duration time.Duration, cause shard.StallCause) {
	if cause == shard.StallCauseLateWakeup {
		d.flows.HandlePause(endTime, duration)
	}
	(*Gateway)(d).emitEvent(Event{Kind: EventStall, Time: endTime, Duration: duration, StallCause: cause})
}

func (d *dispatcher) HandleUplinkChange(changeTime mesh.Time, uplink mesh.UplinkIndex, isUp bool) {
	event := Event{Kind: EventUplinkDown, Time: changeTime, Uplink: uplink}
	if isUp {
		event.Kind = EventUplinkUp
	}
	(*Gateway)(d).emitEvent(event)
}
