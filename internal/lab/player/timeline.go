package player

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// Cluster applies faults to the gateways and the underlay. Timeline calls a
// gateway method only if it changes that gateway's state.
type Cluster interface {
	// FindLeader returns the replica that is the Raft leader, or 0 if there is none.
	FindLeader() mesh.SiteID
	// SetLinkFault activates or deactivates a fail, degrade or partition event.
	SetLinkFault(event *scenario.Event, active bool) error
	// RebindUplink gives an uplink behind NAT a new public address and port.
	RebindUplink(uplink scenario.UplinkID) error
	// SaveDisk copies a site's data directory, for later restarts with scenario.DiskOld.
	SaveDisk(site mesh.SiteID) error
	// KillGateway ends a running or paused gateway.
	KillGateway(site mesh.SiteID) error
	// StartGateway restarts a killed gateway. If reboot is true, it clears the runtime directory first.
	StartGateway(site mesh.SiteID, disk scenario.Disk, reboot bool) error
	PauseGateway(site mesh.SiteID) error
	ResumeGateway(site mesh.SiteID) error
	// SetRoutes replaces the routes that a site's gateway imports, whatever its state.
	SetRoutes(site mesh.SiteID, routes rib.Set) error
}

// Timeline plays a scenario's faults on a Cluster. Edits are played by Site.
// It has no clock and is not safe for concurrent use.
type Timeline struct {
	cluster   Cluster
	steps     []step // sorted by time, then by insertion order
	processes map[mesh.SiteID]*processFaults
	routes    map[mesh.SiteID]rib.Set
	faults    []history.Fault
	now       time.Duration // of the running Advance
}

type step struct {
	time  time.Duration
	event *scenario.Event // nil for the step that saves the disks
	isEnd bool            // the step ends an active period of event
	apply func() error
}

// NewTimeline returns a timeline with all events of s scheduled.
func NewTimeline(s *scenario.Scenario, cluster Cluster) *Timeline {
	timeline := &Timeline{cluster: cluster, processes: map[mesh.SiteID]*processFaults{}, routes: map[mesh.SiteID]rib.Set{}}
	var rollbackSites []mesh.SiteID
	for _, event := range s.Events {
		if event.Disk == scenario.DiskOld {
			rollbackSites = append(rollbackSites, event.Sites...)
		}
	}
	slices.Sort(rollbackSites)
	timeline.scheduleStep(step{time: s.Warmup, apply: func() error { return applyToEach(slices.Compact(rollbackSites), cluster.SaveDisk) }})
	for _, event := range s.Events {
		timeline.AddEvent(event)
	}
	return timeline
}

// AddEvent schedules one more event. It ignores an edit.
func (t *Timeline) AddEvent(event scenario.Event) {
	if event.Action == scenario.ActionEdit {
		return
	}
	t.scheduleStep(step{time: event.Start, event: &event, apply: func() error {
		var leader mesh.SiteID
		if event.TargetsLeader {
			leader = t.cluster.FindLeader()
			event = event.ResolveLeader(leader)
		}
		return t.beginPeriod(&event, leader, event.Start)
	}})
}

// EndEvent cancels the remaining steps of an event, and undoes it at the run time now if it is active.
func (t *Timeline) EndEvent(now time.Duration, eventIndex int) error {
	isOfEvent := func(s step) bool { return s.event != nil && s.event.Index == eventIndex }
	undoEvent := func() error { return nil }
	for _, pending := range t.steps {
		if isOfEvent(pending) && pending.isEnd {
			undoEvent = pending.apply
		}
	}
	t.now, t.steps = now, slices.DeleteFunc(t.steps, isOfEvent)
	return undoEvent()
}

// Faults returns the record of every step applied so far, for history.History.
func (t *Timeline) Faults() []history.Fault { return t.faults }

// NextDeadline returns the run time of the next step, or scenario.Forever.
func (t *Timeline) NextDeadline() time.Duration {
	if len(t.steps) == 0 {
		return scenario.Forever
	}
	return t.steps[0].time
}

// Advance applies every step that is due at the run time now.
func (t *Timeline) Advance(now time.Duration) error {
	t.now = now
	for t.NextDeadline() <= now {
		next := t.steps[0]
		t.steps = t.steps[1:]
		if err := next.apply(); err != nil {
			return fmt.Errorf("apply the event at run time %v: %w", next.time, err)
		}
	}
	return nil
}

func (t *Timeline) scheduleStep(next step) {
	index := sort.Search(len(t.steps), func(index int) bool { return t.steps[index].time > next.time })
	t.steps = slices.Insert(t.steps, index, next)
}

// beginPeriod activates event for the period that begins at onset, and schedules its end and the next flap.
func (t *Timeline) beginPeriod(event *scenario.Event, leader mesh.SiteID, onset time.Duration) error {
	end := event.End
	if flap := event.Flap; flap.Down > 0 {
		end = min(end, onset+flap.Down)
		if nextOnset := onset + flap.Down + flap.Up; nextOnset < event.End {
			t.scheduleStep(step{time: nextOnset, event: event, apply: func() error { return t.beginPeriod(event, leader, nextOnset) }})
		}
	}
	if event.Action != scenario.ActionRebind {
		t.scheduleStep(step{time: end, event: event, isEnd: true, apply: func() error { return t.setFault(event, leader, false) }})
	}
	if event.Ramp > 0 {
		return t.applyRampStep(event, leader, 0)
	}
	return t.setFault(event, leader, true)
}

// applyRampStep activates event with the degradation of rampStep, and schedules the next step.
func (t *Timeline) applyRampStep(event *scenario.Event, leader mesh.SiteID, rampStep int) error {
	if nextTime := event.GetRampStepTime(rampStep + 1); rampStep+1 < scenario.RampStepCount && nextTime < event.End {
		t.scheduleStep(step{time: nextTime, event: event, apply: func() error { return t.applyRampStep(event, leader, rampStep+1) }})
	}
	t.faults = append(t.faults, history.Fault{Time: t.now, Event: event.Index, Active: true, Leader: leader, RampStep: rampStep})
	return t.cluster.SetLinkFault(new(event.AtRampStep(rampStep)), true)
}

func (t *Timeline) setFault(event *scenario.Event, leader mesh.SiteID, active bool) error {
	t.faults = append(t.faults, history.Fault{Time: t.now, Event: event.Index, Active: active, Leader: leader})
	switch event.Action {
	case scenario.ActionRebind:
		return applyToEach(event.Uplinks, t.cluster.RebindUplink)
	case scenario.ActionKill:
		return applyToEach(event.Sites, func(site mesh.SiteID) error { return t.setKill(event, site, active) })
	case scenario.ActionPause:
		return applyToEach(event.Sites, func(site mesh.SiteID) error { return t.setPause(event, site, active) })
	case scenario.ActionAnnounce, scenario.ActionWithdraw:
		return applyToEach(event.Sites, func(site mesh.SiteID) error {
			if active == (event.Action == scenario.ActionAnnounce) {
				t.routes[site] = t.routes[site].Union(event.Routes)
			} else {
				t.routes[site] = t.routes[site].Subtract(event.Routes)
			}
			return t.cluster.SetRoutes(site, t.routes[site])
		})
	default:
		return t.cluster.SetLinkFault(event, active)
	}
}

func applyToEach[T mesh.SiteID | scenario.UplinkID](targets []T, apply func(T) error) error {
	for _, target := range targets {
		if err := apply(target); err != nil {
			return err
		}
	}
	return nil
}
