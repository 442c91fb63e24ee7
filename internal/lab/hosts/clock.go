package hosts

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A host is synchronized after initialSampleCount samples. It then keeps clockSampleCount, one for
	// each heartbeat. They span 8 s, in which clocks that differ by 50 ppm drift 0.4 ms apart.
	initialSampleCount = 16
	clockSampleCount   = 40
)

// The flags of a clock request, which is also a host's heartbeat to the root.
const (
	flagCanEndOutage = 1 << iota
	flagNeedsBroadcast
)

// clock estimates the root's monotonic clock by Cristian's algorithm. No wall clock is involved.
type clock struct {
	startTime     time.Time
	offset        atomic.Int64  // the root's clock minus the local one
	lastReading   atomic.Int64  // keeps Now monotonic when offset decreases
	currentError  atomic.Int64  // the error bound of offset
	maxError      atomic.Int64  // the highest currentError since DrainClockError
	synchronized  chan struct{} // closed after initialSampleCount samples
	probeAgeTicks atomic.Int32  // since the last request
	samples       []clockSample // the newest; owned by the goroutine that reads from the root
}

type clockSample struct {
	offset, roundTrip time.Duration
}

// Now returns the lab time: the time since the root's group was created. It never decreases.
func (g *Group) Now() time.Duration {
	localTime := time.Since(g.clock.startTime)
	if g.IsRoot() {
		return localTime
	}
	for reading := int64(localTime) + g.clock.offset.Load(); ; {
		last := g.clock.lastReading.Load()
		if reading <= last || g.clock.lastReading.CompareAndSwap(last, reading) {
			return time.Duration(max(reading, last))
		}
	}
}

// DrainClockError returns the highest bound, since the previous call, on the difference between Now and the root's clock.
func (g *Group) DrainClockError() time.Duration {
	return time.Duration(g.clock.maxError.Swap(g.clock.currentError.Load()))
}

func (g *Group) sendClockRequest() {
	var flags int64
	if g.canEndOutage() {
		flags |= flagCanEndOutage
	}
	if parent := g.grid.getParent(g.options.Index); parent != rootIndex && g.peers[parent].isSilent() && g.getPhase() == phaseRunning {
		flags |= flagNeedsBroadcast
	}
	g.clock.probeAgeTicks.Store(0)
	g.Send(rootIndex, kindClockRequest, encodeIntegers(int64(time.Since(g.clock.startTime)), flags))
}

func (g *Group) answerClockRequest(p *peer, payload []byte) error {
	var requestTime, flags int64
	if err := decodeIntegers(payload, &requestTime, &flags); err != nil {
		return err
	}
	g.Send(p.index, kindClockReply, encodeIntegers(requestTime, int64(g.Now()), p.receivedCount))
	p.needsBroadcast.Store(flags&flagNeedsBroadcast != 0)
	if flags&flagCanEndOutage != 0 && g.IsRoot() {
		g.endOutage(p)
	}
	return nil
}

func (g *Group) handleClockReply(p *peer, payload []byte) error {
	if p.index != rootIndex {
		return fmt.Errorf("clock reply from host %d, expected host %d", p.index, rootIndex)
	}
	var requestTime, rootTime, receivedCount int64
	if err := decodeIntegers(payload, &requestTime, &rootTime, &receivedCount); err != nil {
		return err
	}
	g.stream.acknowledge(receivedCount)
	if g.outages.isIsolated.Load() { // The root's notice of this host's outage has preceded the reply.
		g.setIsolated(false)
	}
	// Until the clock is synchronized, each reply triggers the next request.
	if !g.clock.addSample(time.Duration(requestTime), time.Duration(rootTime), time.Since(g.clock.startTime)) {
		g.sendClockRequest()
	}
	return nil
}

// addSample adopts the offset of the recent sample with the shortest round trip,
// whose error is at most half of that round trip. It reports whether the clock is synchronized.
func (c *clock) addSample(requestTime, rootTime, replyTime time.Duration) bool {
	c.samples = append(c.samples, clockSample{offset: rootTime - (requestTime+replyTime)/2, roundTrip: replyTime - requestTime})
	if len(c.samples) < initialSampleCount {
		return false
	}
	isFirstEstimate := len(c.samples) == initialSampleCount
	c.samples = c.samples[max(len(c.samples)-clockSampleCount, 0):]
	best := slices.MinFunc(c.samples, func(a, b clockSample) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.offset.Store(int64(best.offset))
	c.currentError.Store(int64(best.roundTrip / 2))
	c.maxError.Store(max(c.maxError.Load(), int64(best.roundTrip/2)))
	if isFirstEstimate {
		c.lastReading.Store(0) // earlier readings were of the local clock
		close(c.synchronized)
	}
	return true
}
