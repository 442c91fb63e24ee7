package flow

import "pathmesh.example/pathmesh/internal/mesh"

// Activity is what the local data plane has recently seen of a flow. It changes no decision:
// a flow stays in the table long after its last packet, and must not count as suffering for that time.
type Activity uint8

// The activities.
const (
	// ActivitySending is also that of a flow whose data plane reports nothing.
	ActivitySending Activity = iota
	// ActivitySilent flows have ended, are idle, or are stalled by an outage.
	ActivitySilent
	// ActivityFinished is that of a closed TCP connection.
	ActivityFinished
	// ActivityCount is the number of activities.
	ActivityCount
)

// Activity returns the value of the last SetActivity.
func (f *Flow) Activity() Activity { return f.activity }

// SetActivity records the activity of an owned flow or an inbound binding.
func (f *Flow) SetActivity(activity Activity) {
	if f.group != nil {
		f.group.activityCounts[f.activity]--
		f.group.activityCounts[activity]++
	}
	f.activity = activity
}

// CountFlows returns the number of the group's flows that have activity.
func (g *Group) CountFlows(activity Activity) int { return int(g.activityCounts[activity]) }

// CountSuspendedSenders returns the number of the group's suspended flows that have ActivitySending.
// It is O(1) unless the policy forbids the path.
func (g *Group) CountSuspendedSenders() (count int) {
	if g.suspensionTime == mesh.Never {
		return 0
	}
	for _, flow := range g.flows {
		if flow.hasFlag(flagSuspended) && flow.activity == ActivitySending {
			count++
		}
	}
	return count
}
