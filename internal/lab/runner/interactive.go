package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// Fault is a fault of the scenario, or one that AddEvent added.
type Fault struct {
	ID           int     `json:"id"` // the event's index plus 1, as the report numbers events
	Description  string  `json:"description"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds,omitzero"` // 0 if it lasts until it is healed
}

// EventResult is the result of AddEvent.
type EventResult struct {
	Fault Fault
	Edits []player.EditResult // of an edit event
}

// AddEvent plays one more event on an interactive cluster. text has the syntax of a scenario's
// event, with "at" counted from now. For an edit, it waits for the outcome of every repeat.
func (c *Cluster) AddEvent(ctx context.Context, text []byte) (EventResult, error) {
	event, err := c.faults.scheduleEvent(text)
	if err != nil {
		return EventResult{}, err
	}
	result := EventResult{Fault: c.describeFault(event)}
	if event.Action == scenario.ActionEdit {
		result.Edits, err = c.playEdits(ctx, event)
	} else {
		_, err = c.faults.advanceTimeline() // The fault is in effect when AddEvent returns.
	}
	wakeup.Send(c.faults.deadlineChanged)
	return result, err
}

func (f *faultDriver) scheduleEvent(text []byte) (scenario.Event, error) {
	c := f.cluster
	f.mutex.Lock()
	defer f.mutex.Unlock()
	event, err := c.scenario.ParseEvent("fault", text, len(f.events))
	if err != nil {
		return event, err
	}
	if event.Action.ChangesRoutes() {
		return event, errors.New("the mesh of 'up' has no route tables; put this event in a scenario for 'run'")
	}
	if len(event.Sites)+len(event.Uplinks) == 0 && event.Trunk == nil && event.Core == nil {
		return event, errors.New("the selector matches nothing that this action applies to")
	}
	shift := c.Now() - c.scenario.Warmup
	event.Start += shift
	if event.End != scenario.Forever {
		event.End += shift
	}
	f.events = append(f.events, event)
	f.timeline.AddEvent(event)
	return event, nil
}

func (c *Cluster) playEdits(ctx context.Context, event scenario.Event) (results []player.EditResult, err error) {
	for repeat := range event.Edit.Repeat {
		if err := sleep(ctx, event.Start+time.Duration(repeat)*event.Edit.Every-c.Now()); err != nil {
			return results, err
		}
		edit, err := player.SignEdit(c.scenario, c.genesis, &event, repeat, time.Now())
		if err != nil {
			return results, err
		}
		results = append(results, c.sites[event.Sites[0]].getSession().submitEdit(edit))
	}
	return results, nil
}

// ListFaults returns the faults that are in effect or scheduled.
func (c *Cluster) ListFaults() []Fault {
	c.faults.mutex.Lock()
	defer c.faults.mutex.Unlock()
	var faults []Fault
	for _, event := range c.faults.events {
		if event.Action != scenario.ActionEdit && event.End > c.Now() {
			faults = append(faults, c.describeFault(event))
		}
	}
	return faults
}

// HealFaults ends or cancels the faults with the given IDs, or all faults if ids is empty, and returns them.
func (c *Cluster) HealFaults(ids []int) ([]Fault, error) {
	faults := c.ListFaults()
	for _, id := range ids {
		if !slices.ContainsFunc(faults, func(fault Fault) bool { return fault.ID == id }) {
			return nil, fmt.Errorf("fault %d does not exist or has ended", id)
		}
	}
	faults = slices.DeleteFunc(faults, func(fault Fault) bool { return len(ids) > 0 && !slices.Contains(ids, fault.ID) })
	defer wakeup.Send(c.faults.deadlineChanged)
	c.faults.mutex.Lock()
	defer c.faults.mutex.Unlock()
	for _, fault := range faults {
		c.faults.events[fault.ID-1].End = c.Now()
		if err := c.faults.timeline.EndEvent(c.Now(), fault.ID-1); err != nil {
			return nil, err
		}
	}
	return faults, nil
}

func (c *Cluster) describeFault(event scenario.Event) Fault {
	fault := Fault{ID: event.Index + 1, Description: c.scenario.DescribeEvent(event), StartSeconds: event.Start.Seconds()}
	if event.End != scenario.Forever {
		fault.EndSeconds = event.End.Seconds()
	}
	return fault
}
