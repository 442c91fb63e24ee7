package groundtruth

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// Epoch numbers the periods between consecutive changes of the ground truth.
type Epoch int

func (m *Model) buildEpochs() {
	starts := slices.Clone(m.networks.starts)
	for _, relay := range m.Relays {
		starts = append(starts, m.processes[relay-1].starts...)
	}
	m.pathEpochs = numberEpochs(starts)
	for _, process := range m.processes {
		starts = append(starts, process.starts...)
	}
	for _, versions := range m.policies {
		starts = append(starts, versions.starts...)
	}
	m.epochs = numberEpochs(starts)
}

func numberEpochs(starts []time.Duration) timeline[Epoch] {
	epochs := newTimeline(Epoch(0))
	for index, start := range slices.Compact(slices.Sorted(slices.Values(starts))) {
		epochs.set(start, Epoch(index))
	}
	return epochs
}

// GetPathEpoch identifies the period around instant in which no link fault and no relay's process state changes.
// Within it, the unloaded paths from a site to a running destination are constant, so callers may cache them.
func (m *Model) GetPathEpoch(instant time.Duration) Epoch {
	epoch, _ := m.pathEpochs.get(instant)
	return epoch
}

// SplitByEpoch yields the consecutive parts of interval in which no fault, process state or policy changes.
func (m *Model) SplitByEpoch(interval history.Interval) iter.Seq[history.Interval] {
	return func(yield func(history.Interval) bool) {
		for remainder := interval; !remainder.IsEmpty(); {
			_, period := m.epochs.get(remainder.Start)
			if !yield(remainder.Intersect(period)) {
				return
			}
			remainder.Start = period.End
		}
	}
}
