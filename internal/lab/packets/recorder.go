package packets

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// stateRecorder turns the queues' counters into the link states that are a run's ground truth. A queue's
// state is known only at the end of an interval, and is recorded for its start, when the packets experienced it.
type stateRecorder struct {
	startTime time.Duration // of the current interval
	// A link's state is the sum of two parts, by link: what its queue did, and its outage and added delay.
	queueStates, conditionStates []underlay.LinkState
	changes                      []history.LinkSample // of conditionStates, in the current interval
	// chunks has the samples of each interval. One slice would stall all packets whenever it grew.
	chunks [][]history.LinkSample
}

func newStateRecorder(linkCount int) stateRecorder {
	return stateRecorder{queueStates: make([]underlay.LinkState, linkCount), conditionStates: make([]underlay.LinkState, linkCount)}
}

func (r *stateRecorder) addChange(change history.LinkSample) { r.changes = append(r.changes, change) }

// recordInterval ends the current interval at now.
func (r *stateRecorder) recordInterval(now time.Duration, queues []queue) {
	var samples []history.LinkSample
	for id := range underlay.LinkID(len(queues)) {
		if state := queues[id].drainState(now, now-r.startTime); state != r.queueStates[id] {
			r.queueStates[id] = state
			samples = append(samples, r.buildSample(r.startTime, id))
		}
	}
	for _, change := range r.changes {
		r.conditionStates[change.Link] = change.LinkState
		samples = append(samples, r.buildSample(change.Time, change.Link))
	}
	r.startTime, r.changes, r.chunks = now, r.changes[:0], append(r.chunks, samples)
}

func (r *stateRecorder) buildSample(instant time.Duration, id underlay.LinkID) history.LinkSample {
	state, conditions := r.queueStates[id], r.conditionStates[id]
	state.Link, state.QueueDelay, state.Outage = id, state.QueueDelay+conditions.QueueDelay, conditions.Outage
	state.ExpeditedDelay += conditions.QueueDelay
	return history.LinkSample{Time: instant, LinkState: state}
}

// listSamples returns the samples of the intervals that have ended, in time order.
func (r *stateRecorder) listSamples() []history.LinkSample { return slices.Concat(r.chunks...) }
