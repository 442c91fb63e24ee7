package history

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/mesh"
)

// FlowLog is one attempt at a flow, with the events of all its ends.
type FlowLog struct {
	*Flow
	Source mesh.SiteID
	// Lifetime runs from the request to the next attempt, the planned end or the end of the run.
	Lifetime Interval
	Next     *FlowLog        // the next attempt, or nil
	Events   []SiteFlowEvent // in time order
}

// SiteFlowEvent is a flow event and the site that recorded it.
type SiteFlowEvent struct {
	Site mesh.SiteID
	*FlowEvent
}

// HasPath reports whether the event gives the flow a path.
func (e *FlowEvent) HasPath() bool {
	return e.Kind == FlowPlaced || e.Kind == FlowMoved || e.Kind == FlowBound || e.Kind == FlowSecondPathChanged
}

// GetCopyPath returns the path of second if it carries copies, and otherwise the zero Path.
func GetCopyPath(second mesh.SecondPath) mesh.Path {
	if !second.IsActive() {
		return mesh.Path{}
	}
	return second.Path
}

// GetBinding returns the event's paths, as the flow's source sees them, and its version.
func (e SiteFlowEvent) GetBinding() Binding {
	if e.Site == e.Source {
		return Binding{Path: e.Path, Second: e.Second, Version: e.Version}
	}
	return Binding{Path: e.Path.Reverse(e.Site), Second: e.Second.Reverse(e.Site), Version: e.Version}
}

// JoinFlows returns every flow with its events, in order of source and number. It adds
// a FlowRemoved event where a destination was stopped while it held a binding.
// Events of a flow whose source has no records are omitted.
func (h *History) JoinFlows() []FlowLog {
	firstIndexes := make([]int, len(h.Sites)+1)
	for index := range h.Sites {
		firstIndexes[index+1] = firstIndexes[index] + len(h.Sites[index].Flows)
	}
	logs := make([]FlowLog, firstIndexes[len(h.Sites)])
	eventsBySource := h.groupFlowEventsBySource()
	parallel.Map(h.ListSiteIDs(), func(source mesh.SiteID) struct{} {
		events := eventsBySource[source-1]
		slices.SortStableFunc(events, func(a, b SiteFlowEvent) int {
			return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(a.Time, b.Time))
		})
		for number := range h.Site(source).Flows {
			flow, eventCount := &h.Site(source).Flows[number], 0
			for eventCount < len(events) && events[eventCount].Number == flow.Number {
				eventCount++
			}
			lifetime := Interval{Start: flow.RequestTime, End: min(flow.EndTime, h.Scenario.EndTime())}
			logs[firstIndexes[source-1]+number] = FlowLog{Flow: flow, Source: source, Lifetime: lifetime, Events: events[:eventCount]}
			events = events[eventCount:]
			if flow.IsRetry {
				previous := &logs[firstIndexes[source-1]+int(flow.PreviousNumber)]
				previous.Next, previous.Lifetime.End = &logs[firstIndexes[source-1]+number], min(previous.Lifetime.End, flow.RequestTime)
			}
		}
		return struct{}{}
	})
	return logs
}

func (h *History) groupFlowEventsBySource() [][]SiteFlowEvent {
	groups := make([][]SiteFlowEvent, len(h.Sites))
	for _, id := range h.ListSiteIDs() {
		site := h.Site(id)
		for index := range site.FlowEvents {
			event := &site.FlowEvents[index]
			group := &groups[event.Source-1]
			*group = append(*group, SiteFlowEvent{Site: id, FlowEvent: event})
			if stopTime, isStopped := site.findNextStop(event.Time); isStopped && id != event.Source {
				removal := &FlowEvent{Time: stopTime, FlowID: event.FlowID, Kind: FlowRemoved}
				*group = append(*group, SiteFlowEvent{Site: id, FlowEvent: removal})
			}
		}
	}
	return groups
}

func (s *Site) findNextStop(start time.Duration) (time.Duration, bool) {
	for _, change := range s.ProcessChanges {
		if change.State == ProcessStopped && change.Time >= start {
			return change.Time, true
		}
	}
	return 0, false
}

// Attempts yields l and the later attempts at the same flow.
func (l *FlowLog) Attempts() iter.Seq[*FlowLog] {
	return func(yield func(*FlowLog) bool) {
		attempt := l
		for attempt != nil && yield(attempt) {
			attempt = attempt.Next
		}
	}
}

// FindPlacement returns the flow's FlowPlaced event, or nil if it has none.
func (l *FlowLog) FindPlacement() *FlowEvent {
	for _, event := range l.Events {
		if event.Kind == FlowPlaced {
			return event.FlowEvent
		}
	}
	return nil
}
