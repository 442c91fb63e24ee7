package simulator

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// The CPU time of the daemon's loop, measured on real processes on virtual AMD EPYC cores (journal/simulated-cpu.md).
const (
	// wakeUpCost covers the system calls of one wake-up and the cache misses after a long sleep.
	wakeUpCost = 160 * time.Microsecond
	// A short sleep leaves the caches warm. Its wake-up costs warmWakeUpCost plus the sleep divided by coolingDivisor.
	warmWakeUpCost = 10 * time.Microsecond
	coolingDivisor = 20

	stepCost      = 2 * time.Microsecond   // of reading the sockets and the clock once
	sendCost      = 9 * time.Microsecond   // of one packet
	receiveCost   = 4 * time.Microsecond   // of one packet
	handshakeCost = 275 * time.Microsecond // of one end
	flowEventCost = 3 * time.Microsecond   // of a decision or a binding, with its report to the client
)

// processor is the core that runs a gateway's loop. The loop works in steps. All of a step takes effect at its
// start, except that a packet leaves after the work before it. The next step waits for the step's cost.
type processor struct {
	speed     float64       // Options.CPUSpeed
	idleTime  time.Duration // when the work that was charged so far ends
	totalTime time.Duration // since the process started
}

// wakeUp begins a wake-up at now, which is not before idleTime. A loop that had no time to sleep pays nothing.
func (c *processor) wakeUp(now time.Duration) {
	sleepTime := now - c.idleTime
	c.idleTime = now
	if sleepTime > 0 {
		c.charge(min(wakeUpCost, warmWakeUpCost+sleepTime/coolingDivisor))
	}
}

func (c *processor) charge(cost time.Duration) {
	cost = time.Duration(float64(cost) / c.speed)
	c.idleTime += cost
	c.totalTime += cost
}

func (n *node) recordUsage(now time.Duration) {
	if n.process != nil {
		n.recorder.RecordUsage(history.UsageSample{Time: now, CPUTime: n.process.cpu.totalTime})
	}
}
