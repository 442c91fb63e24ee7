package hosts

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"
)

const (
	// maxNamedHostCount bounds the hosts that an error lists.
	maxNamedHostCount = 20
	// barrierValueSize is the size of the value that precedes a barrier's name in its frames.
	barrierValueSize = 8
)

// barrierTable holds the state of all barriers, by name.
type barrierTable struct {
	mutex    sync.Mutex
	changed  sync.Cond
	arrivals map[string]map[int]int64 // on the root: the values, by host index
	results  map[string]int64
}

func (t *barrierTable) initialize() {
	t.changed.L, t.arrivals, t.results = &t.mutex, map[string]map[int]int64{}, map[string]int64{}
}

// ReduceMax is a barrier: it waits until every host without an outage has called it with name, and returns the maximum of their values.
// The root has then handled all that they queued for it earlier. A host that comes later gets the same result. A name serves once.
func (g *Group) ReduceMax(name string, value int64) (int64, error) {
	if !g.IsRoot() {
		g.QueueForRoot(kindBarrierArrival, append(encodeIntegers(value), name...))
		g.FlushToRoot()
	}
	t, startTime := &g.barriers, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for {
		if result, isReleased := t.results[name]; isReleased {
			return result, nil
		}
		if g.ctx.Err() != nil {
			return 0, context.Cause(g.ctx)
		}
		if g.IsRoot() {
			if isComplete, err := g.checkArrivalsLocked(name, time.Since(startTime)); err != nil {
				return 0, err
			} else if isComplete {
				return g.releaseBarrierLocked(name, value), nil
			}
		}
		t.changed.Wait()
	}
}

// checkArrivalsLocked reports whether the root has to wait for no other host. Before the run, it fails if any is lost.
func (g *Group) checkArrivalsLocked(name string, waitTime time.Duration) (isComplete bool, err error) {
	isComplete = true
	var lostHosts []string
	for _, p := range g.peers[1:] {
		if _, hasArrived := g.barriers.arrivals[name][p.index]; hasArrived {
			continue
		}
		silentTicks := p.silentTicks.Load()
		switch g.getPhase() {
		case phaseRunning:
			isComplete = isComplete && g.IsInOutage(p.index)
		case phaseFinishing: // A host that returns now still has its records.
			isComplete = isComplete && (silentTicks >= abandonTicks || g.IsInOutage(p.index) && waitTime > 2*abandonTicks*tickInterval)
		case phaseJoining, phaseStarting:
			isComplete = false
			if time.Duration(silentTicks)*tickInterval > g.options.JoinTimeout || g.getPhase() == phaseStarting && silentTicks >= startTicks {
				lostHosts = append(lostHosts, g.describeHost(p.index))
			}
		}
	}
	if len(lostHosts) > 0 {
		return false, fmt.Errorf("%d hosts did not answer before the run, at the step %q: %s",
			len(lostHosts), name, strings.Join(lostHosts[:min(len(lostHosts), maxNamedHostCount)], ", "))
	}
	return isComplete, nil
}

func (g *Group) releaseBarrierLocked(name string, value int64) int64 {
	t := &g.barriers
	for _, other := range t.arrivals[name] {
		value = max(value, other)
	}
	t.results[name] = value
	delete(t.arrivals, name)
	for _, p := range g.peers[1:] {
		g.Send(p.index, kindBarrierRelease, append(encodeIntegers(value), name...))
	}
	return value
}

// sendBarrierReleases tells a host that has just connected all results so far.
func (g *Group) sendBarrierReleases(p *peer) {
	t := &g.barriers
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, value := range t.results {
		g.Send(p.index, kindBarrierRelease, append(encodeIntegers(value), name...))
	}
}

// ListMissingHosts returns the hosts that have no connection to the root, which this host must be.
func (g *Group) ListMissingHosts() (indexes []int) {
	for _, p := range g.peers[1:] {
		if !p.isConnected.Load() {
			indexes = append(indexes, p.index)
		}
	}
	return indexes
}

func (t *barrierTable) handleArrival(hostIndex int, payload []byte) error {
	return t.update(payload, func(name string, value int64) {
		if t.arrivals[name] == nil {
			t.arrivals[name] = map[int]int64{}
		}
		t.arrivals[name][hostIndex] = value
	})
}

func (t *barrierTable) handleRelease(payload []byte) error {
	return t.update(payload, func(name string, value int64) { t.results[name] = value })
}

func (t *barrierTable) update(payload []byte, store func(name string, value int64)) error {
	var value int64
	if err := decodeIntegers(payload, &value); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	store(string(payload[barrierValueSize:]), value)
	t.changed.Broadcast()
	return nil
}

// forgetHost withdraws the arrivals of a process that another has replaced.
func (t *barrierTable) forgetHost(hostIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, values := range t.arrivals {
		delete(values, hostIndex)
	}
}

func (t *barrierTable) wakeWaiters() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.changed.Broadcast()
}
