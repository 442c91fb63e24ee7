package simulator

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The CPU time of the daemon's loop, measured on real processes on virtual AMD EPYC cores (journal/simulated-cpu.md).
const (
	// wakeUpCost covers the system calls of one wake-up and the cache misses after a long sleep.
	wakeUpCost = 160 * time.Microsecond
	// A short sleep leaves the caches warm. Its wake-up costs warmWakeUpCost plus the sleep divided by coolingDivisor.
	warmWakeUpCost = 10 * time.Microsecond
	coolingDivisor = 20

	stepCost        = 2 * time.Microsecond   // of reading the sockets and the clock once
	sendCost        = 9 * time.Microsecond   // of one packet
	receiveCost     = 4 * time.Microsecond   // of one packet
	discardCost     = 1500 * time.Nanosecond // replaces receiveCost for a packet that is read but not decrypted
	handshakeCost   = 275 * time.Microsecond // of one end
	flowEventCost   = 7 * time.Microsecond   // of a decision or a binding, with its report to the client
	counterReadCost = 1500 * time.Nanosecond // of one path's data counters, with their samples
	taskCost        = time.Microsecond       // of passing a task to another thread
	signalCost      = 3 * time.Microsecond   // of waking another thread

	// With several CPU cores, these replace flowEventCost. The core's thread bears one of the first three.
	decisionCost   = 3 * time.Microsecond   // of the start or the end of an owned flow
	bindingCost    = 2 * time.Microsecond   // of the start or the end of an inbound flow
	flowChangeCost = time.Microsecond       // of a flow that follows its group, which needs no lookup
	flowReportCost = 2500 * time.Nanosecond // of the other goroutines, which encode the report and collect the garbage
)

// computeWakeUpCost is 0 for a thread that had no time to sleep.
func computeWakeUpCost(sleepTime time.Duration) time.Duration {
	if sleepTime <= 0 {
		return 0
	}
	return min(wakeUpCost, warmWakeUpCost+sleepTime/coolingDivisor)
}

// charge adds cost to the step of the running thread.
func (p *process) charge(cost time.Duration) {
	cost = time.Duration(float64(cost) / p.cpuSpeed)
	p.running.idleTime += cost
	p.cpuTime += cost
}

// chargeFlowEvent charges the running thread. The work of other goroutines occupies the step's CPU core after the step.
func (p *process) chargeFlowEvent(kind flow.EventKind) {
	switch {
	case len(p.cpuIdleTimes) == 1: // The kernel interleaves all threads, and a branch's caches are cold.
		p.charge(flowEventCost)
		return
	case kind == flow.EventBound || kind == flow.EventUnbound:
		p.charge(bindingCost)
	case kind == flow.EventMoved || kind == flow.EventRebound || kind == flow.EventSecondPathChanged:
		p.charge(flowChangeCost)
	default:
		p.charge(decisionCost)
	}
	cost := time.Duration(float64(flowReportCost) / p.cpuSpeed)
	p.backgroundTime += cost
	p.cpuTime += cost
}

// chargePacket is charge for a packet to or from peer. Those between named sites are as many in a mesh of any size.
func (p *process) chargePacket(peer mesh.SiteID, cost time.Duration) {
	if p.loadFactor > 1 && peer != 0 && p.node.simulation.getNode(peer).site.Named {
		cost = time.Duration(float64(cost) / p.loadFactor)
	}
	p.charge(cost)
}

// chargeWakeUp is charge for a wake-up after sleepTime. A slow core stands for a thread whose sleeps are loadFactor times shorter.
func (p *process) chargeWakeUp(sleepTime time.Duration) {
	p.charge(computeWakeUpCost(time.Duration(float64(sleepTime)/p.loadFactor)) + stepCost)
}

// findNextThread returns the thread that has waited longest or is due first, and when it can run.
func (p *process) findNextThread() (next *thread, startTime time.Duration) {
	startTime = scenario.Forever
	for _, t := range p.threads {
		deadline := t.deadline
		if t == p.coreThread {
			deadline = min(deadline, p.executor.completionTime)
		}
		if readyTime := max(deadline, t.idleTime); readyTime < startTime {
			next, startTime = t, readyTime
		}
	}
	return next, max(startTime, slices.Min(p.cpuIdleTimes))
}

// runNextStep runs a step of the next thread, if that is due, on the core that has been idle longest.
func (p *process) runNextStep() {
	next, startTime := p.findNextThread()
	if startTime > p.node.now {
		return
	}
	p.running = next
	next.runStep()
	p.running = nil
	p.cpuIdleTimes[slices.Index(p.cpuIdleTimes, slices.Min(p.cpuIdleTimes))] = next.idleTime + p.backgroundTime
	p.backgroundTime = 0
}

func (n *node) recordUsage(now time.Duration) {
	if n.process == nil {
		return
	}
	sample := history.UsageSample{Time: now, CPUTime: n.process.cpuTime}
	if n.site.Named {
		counters := n.process.gateway.Transport().Counters()
		sample.Received = &history.ReceivedDatagrams{
			Counts: counters.Received, UrgentCount: counters.UrgentCount, UrgentWaitTime: counters.UrgentWaitTime,
		}
	}
	n.recorder.RecordUsage(sample)
}
