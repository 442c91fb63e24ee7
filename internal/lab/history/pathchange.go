package history

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// PathChange is a flow's paths at one of its ends before and after an event, as the source sees them.
type PathChange struct {
	SiteFlowEvent
	From, To             mesh.Path
	FromSecond, ToSecond mesh.Path // paused or not; zero without a second path
}

// IsAdded reports whether path, which is To or ToSecond, exists and was neither of the paths before the event.
func (c PathChange) IsAdded(path mesh.Path) bool {
	return path.Site != 0 && path != c.From && path != c.FromSecond
}

// AddsPath reports whether the event added or replaced either path.
func (c PathChange) AddsPath() bool { return c.IsAdded(c.To) || c.IsAdded(c.ToSecond) }

// ListPathEvents returns the events that have a path, at all ends, in time order. From is zero for the first at an end.
func (l *FlowLog) ListPathEvents() []PathChange {
	changes := make([]PathChange, 0, len(l.Events))
	for _, event := range l.Events {
		if !event.HasPath() {
			continue
		}
		binding := event.GetBinding()
		change := PathChange{SiteFlowEvent: event, To: binding.Path, ToSecond: binding.Second.Path}
		for _, previous := range slices.Backward(changes) {
			if previous.Site == event.Site {
				change.From, change.FromSecond = previous.To, previous.ToSecond
				break
			}
		}
		changes = append(changes, change)
	}
	return changes
}

// ListPathChanges returns the changes of the first path at all ends in time order. The initial path at an end is not a change.
func (l *FlowLog) ListPathChanges() []PathChange {
	return slices.DeleteFunc(l.ListPathEvents(), func(change PathChange) bool { return change.From.Site == 0 || change.From == change.To })
}
