package traffic

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// cyclesPerBlock is the mean number of bursts after which Phases begin again from their stationary distribution. Phase
// lengths are memoryless, so that changes no statistic much, and the phase at any time can be found without the flow's start.
const cyclesPerBlock = 32

// Phases are the alternating bursts and pauses, of exponential lengths, of one direction of an on/off flow.
// They depend only on the flow and the run time, so the links' load, the modelled packets and real packets all follow the same ones.
type Phases struct {
	IsBurst bool
	End     time.Duration // of the current phase

	pattern  scenario.Pattern
	seed     uint64
	random   rand.PCG
	blockEnd time.Duration
}

// NewPhases returns the phases at now of the packets that a flow's source sends, or its destination if isReverse is true.
// pattern must have a Burst.
func NewPhases(pattern scenario.Pattern, id history.FlowID, isReverse bool, now time.Duration) *Phases {
	p := &Phases{End: math.MinInt64, blockEnd: math.MinInt64, pattern: pattern, seed: uint64(id.Source)<<32 | uint64(id.Number)}
	if isReverse {
		p.seed = ^p.seed
	}
	p.Advance(now)
	return p
}

// Advance moves to the phase that contains now, unless that is an earlier one.
func (p *Phases) Advance(now time.Duration) {
	random, cycleLength := rand.New(&p.random), p.pattern.Burst+p.pattern.Pause
	for p.End <= now {
		p.IsBurst = !p.IsBurst
		if p.blockEnd <= now {
			p.End = now.Truncate(cyclesPerBlock * cycleLength)
			p.blockEnd = p.End + cyclesPerBlock*cycleLength
			p.random.Seed(uint64(p.End), p.seed)
			p.IsBurst = time.Duration(random.Int64N(int64(cycleLength))) < p.pattern.Burst
		}
		meanLength := p.pattern.Pause
		if p.IsBurst {
			meanLength = p.pattern.Burst
		}
		p.End = min(p.End+time.Duration(random.ExpFloat64()*float64(meanLength)), p.blockEnd)
	}
}

// PhaseQueue advances the Phases of many flows. The zero value is empty.
type PhaseQueue[Flow any] struct{ entries phaseHeap[Flow] }

// Add makes Advance follow phases.
func (q *PhaseQueue[Flow]) Add(flow Flow, phases *Phases) {
	heap.Push(&q.entries, phaseEntry[Flow]{flow, phases})
}

// NextChange returns when the first phase ends, or scenario.Forever.
func (q *PhaseQueue[Flow]) NextChange() time.Duration {
	if len(q.entries) == 0 {
		return scenario.Forever
	}
	return q.entries[0].phases.End
}

// Advance moves each Phases whose phase has ended to now, and passes it to apply. It removes those for which apply returns false.
func (q *PhaseQueue[Flow]) Advance(now time.Duration, apply func(Flow, *Phases) bool) {
	for q.NextChange() <= now {
		first := q.entries[0]
		first.phases.Advance(now)
		if apply(first.flow, first.phases) {
			heap.Fix(&q.entries, 0)
		} else {
			heap.Pop(&q.entries)
		}
	}
}

type phaseEntry[Flow any] struct {
	flow   Flow
	phases *Phases
}

// phaseHeap implements heap.Interface, ordered by the end of the current phase.
type phaseHeap[Flow any] []phaseEntry[Flow]

func (h *phaseHeap[Flow]) Len() int           { return len(*h) }
func (h *phaseHeap[Flow]) Less(i, j int) bool { return (*h)[i].phases.End < (*h)[j].phases.End }
func (h *phaseHeap[Flow]) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *phaseHeap[Flow]) Push(entry any)     { *h = append(*h, entry.(phaseEntry[Flow])) }

func (h *phaseHeap[Flow]) Pop() any {
	lastIndex := len(*h) - 1
	entry := (*h)[lastIndex]
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return entry
}
