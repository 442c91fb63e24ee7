package hosts

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Outage is a period in which the root did not hear a host, or that host had not reconnected to its neighbors yet.
// The root cannot tell a destroyed host from one that is cut off or stalled. Times are lab times.
type Outage struct {
	Host int
	// Start is when the root last heard the host, and NoticeTime when it told all hosts.
	Start, NoticeTime time.Duration
	// End is when the root told all hosts that the outage was over, or 0 while it lasts.
	End time.Duration
	// RestartCount is that of the host's latest process.
	RestartCount int
}

// outageTable is what this host knows about outages.
type outageTable struct {
	isActive   []atomic.Bool // by host index
	isIsolated atomic.Bool

	// mutex guards the fields below, and serializes the Handler's calls for outages and for isolation.
	mutex         sync.Mutex
	list          []Outage    // only on the root, in order of NoticeTime
	latestIndexes map[int]int // in list, by host index
}

// IsInOutage reports whether a host has an outage that has not ended.
func (g *Group) IsInOutage(hostIndex int) bool { return g.outages.isActive[hostIndex].Load() }

// ListOutages returns all outages so far. This host must be the root.
func (g *Group) ListOutages() []Outage {
	g.outages.mutex.Lock()
	defer g.outages.mutex.Unlock()
	return slices.Clone(g.outages.list)
}

// WaitForAdmission waits until the root has ended this host's outage. It follows BeginRun on a restarted host.
func (g *Group) WaitForAdmission() error {
	for g.IsInOutage(g.options.Index) {
		if !g.sleep(pollInterval) {
			return context.Cause(g.ctx)
		}
	}
	return nil
}

func (t *outageTable) getRestartCount(hostIndex int) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getLatestLocked(hostIndex).RestartCount
}

// getLatestLocked returns a pointer to a zero Outage if the host has had none.
func (t *outageTable) getLatestLocked(hostIndex int) *Outage {
	if index, exists := t.latestIndexes[hostIndex]; exists {
		return &t.list[index]
	}
	return &Outage{}
}

// declareOutage begins an outage of p, unless it has one. It does nothing except on the root of a running group.
func (g *Group) declareOutage(p *peer, isRestart bool) {
	if !g.IsRoot() || !isRestart && (g.getPhase() != phaseRunning || g.IsInOutage(p.index)) || g.ctx.Err() != nil {
		return
	}
	t := &g.outages
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !g.IsInOutage(p.index) {
		outage := Outage{Host: p.index, Start: time.Duration(p.heardTime.Load()), NoticeTime: g.Now()}
		outage.RestartCount = t.getLatestLocked(p.index).RestartCount
		if t.latestIndexes == nil {
			t.latestIndexes = map[int]int{}
		}
		t.latestIndexes[p.index], t.list = len(t.list), append(t.list, outage)
		g.announceOutageLocked(outage)
	}
	if isRestart {
		t.getLatestLocked(p.index).RestartCount++
	}
}

// endOutage is called on the root when p is ready to take part again.
func (g *Group) endOutage(p *peer) {
	t := &g.outages
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g.IsInOutage(p.index) {
		outage := t.getLatestLocked(p.index)
		outage.End = g.Now()
		g.announceOutageLocked(*outage)
	}
}

func (g *Group) announceOutageLocked(outage Outage) {
	payload := outage.encode()
	for _, p := range g.peers[1:] {
		g.Send(p.index, kindOutage, payload)
	}
	g.applyOutageLocked(outage)
}

func (g *Group) applyOutageLocked(outage Outage) {
	if outage.End == 0 { // The handler's frames must already avoid the host.
		g.outages.isActive[outage.Host].Store(true)
	}
	g.handler.HandleOutage(outage)
	g.outages.isActive[outage.Host].Store(outage.End == 0)
}

// sendOutages tells a host that has just connected the latest outage of each host.
func (g *Group) sendOutages(p *peer) {
	t := &g.outages
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, index := range t.latestIndexes {
		g.Send(p.index, kindOutage, t.list[index].encode())
	}
}

func (o Outage) encode() []byte {
	return encodeIntegers(int64(o.Host), int64(o.Start), int64(o.NoticeTime), int64(o.End), int64(o.RestartCount))
}

func (g *Group) handleOutageFrame(p *peer, payload []byte) error {
	var host, start, noticeTime, end, restartCount int64
	if err := decodeIntegers(payload, &host, &start, &noticeTime, &end, &restartCount); err != nil {
		return err
	}
	if p.index != rootIndex || host <= rootIndex || host >= int64(len(g.peers)) {
		return fmt.Errorf("outage of host %d, expected one of hosts 1 to %d from host %d", host, len(g.peers)-1, rootIndex)
	}
	g.outages.mutex.Lock()
	defer g.outages.mutex.Unlock()
	g.applyOutageLocked(Outage{
		Host: int(host), Start: time.Duration(start), NoticeTime: time.Duration(noticeTime), End: time.Duration(end), RestartCount: int(restartCount),
	})
	return nil
}

func (g *Group) setIsolated(isIsolated bool) {
	g.outages.mutex.Lock()
	defer g.outages.mutex.Unlock()
	if g.outages.isIsolated.Swap(isIsolated) != isIsolated {
		g.handler.HandleIsolation(isIsolated)
	}
}

func (g *Group) canEndOutage() bool {
	return g.IsInOutage(g.options.Index) && g.getPhase() >= phaseRunning && g.hearsMostNeighbors()
}

// hearsMostNeighbors reports whether at most a tenth of the neighbors are silent without an outage. Detours avoid those few.
func (g *Group) hearsMostNeighbors() bool {
	silentCount := 0
	for _, p := range g.neighbors {
		if p.isSilent() && !g.IsInOutage(p.index) {
			silentCount++
		}
	}
	return silentCount <= len(g.neighbors)/10
}
