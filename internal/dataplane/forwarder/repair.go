package forwarder

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// A packet joins a repair stream as it leaves the scheduler (repair_send.go). So the stream is in the order
// of the wire, and what the scheduler drops to signal congestion is never repaired. repair_receive.go has the other end.

const (
	// maxInboundRepairMemory bounds the held packets, the members of parity groups, the gaps and the streams of all peers.
	maxInboundRepairMemory = 128 << 20
	// overflowPause is for how long a drop in an uplink's interface queue suspends its repair. The receiver sees that loss without a queue.
	overflowPause = time.Second
	// repairBatchSize streams are advanced between two flushes.
	repairBatchSize = 64
)

// repairState is safe for concurrent use. A stream's mutex precedes its mutex.
type repairState struct {
	planCount atomic.Int64 // spares the packets of a healthy day the lock
	// overflowTimes holds the mesh.Time of the latest drop in the interface queue of each uplink, or 0.
	overflowTimes [mesh.MaxUplinks]atomic.Int64

	mutex        sync.RWMutex
	plans        map[mesh.Path]*mesh.RepairPlan
	outbound     map[outboundKey]*outboundStream
	outboundByID map[repair.StreamID]*outboundStream
	inbound      map[inboundKey]*inboundStream
	lastStreamID repair.StreamID

	outboundBudget, inboundBudget *repair.Budget
	counters                      repair.Counters
	dueStreams                    workQueue[repairStream]
	signal                        chan struct{} // wakes runRepair
}

func (s *repairState) initialize() {
	s.plans, s.inbound = map[mesh.Path]*mesh.RepairPlan{}, map[inboundKey]*inboundStream{}
	s.outbound, s.outboundByID = map[outboundKey]*outboundStream{}, map[repair.StreamID]*outboundStream{}
	s.outboundBudget, s.inboundBudget = repair.NewBudget(mesh.MaxRepairMemory), repair.NewBudget(maxInboundRepairMemory)
	s.signal = make(chan struct{}, 1)
}

var _ mesh.LossRepairer = (*Forwarder)(nil)

// SetRepairPlan implements mesh.LossRepairer.
func (f *Forwarder) SetRepairPlan(path mesh.Path, plan *mesh.RepairPlan) {
	s := &f.repairs
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.plans[path] = plan; plan == nil {
		delete(s.plans, path)
	}
	s.planCount.Store(int64(len(s.plans)))
}

func (s *repairState) recordOverflow(now mesh.Time, uplink mesh.UplinkIndex) {
	s.overflowTimes[uplink].Store(int64(now))
}

// findPlan returns nil while the local uplink of path is congested.
func (s *repairState) findPlan(now mesh.Time, path mesh.Path) *mesh.RepairPlan {
	if s.planCount.Load() == 0 {
		return nil
	}
	if overflowTime := mesh.Time(s.overflowTimes[path.Local].Load()); overflowTime != 0 && now.Sub(overflowTime) < overflowPause {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.plans[path]
}

// repairStream is either end of a stream.
type repairStream interface {
	// advance does the work that is due, and then arms the stream's timer or ends the stream.
	advance(worker *ingress)
}

// streamTimer passes a stream to runRepair at its deadline. The stream's mutex guards it.
type streamTimer struct {
	timer    *time.Timer
	deadline mesh.Time
}

func (s *repairState) newTimer(stream repairStream) streamTimer {
	timer := time.AfterFunc(time.Hour, func() {
		s.dueStreams.pushItem(stream, false)
		wakeup.Send(s.signal)
	})
	timer.Stop()
	return streamTimer{timer: timer, deadline: mesh.Never}
}

// armBy never postpones the timer, which would cost each packet a call of the runtime. An early call of advance does no harm.
func (t *streamTimer) armBy(now, deadline mesh.Time) {
	if deadline < t.deadline {
		t.rearm(now, deadline)
	}
}

func (t *streamTimer) rearm(now, deadline mesh.Time) {
	t.deadline = deadline
	t.timer.Reset(deadline.Sub(now))
}

// runRepair sends the parity packets, markers and requests that are due, and delivers the packets whose hold has ended.
func (f *Forwarder) runRepair(ctx context.Context) {
	if !waitForRound(ctx, false, 0, f.repairs.signal) { // Most gateways never need the worker's buffers.
		return
	}
	worker, freeBuffers := f.newIngress(0)
	defer freeBuffers()
	for isRunning := true; isRunning; isRunning = waitForRound(ctx, false, 0, f.repairs.signal) {
		streams, hasMore := f.repairs.dueStreams.takeItems(repairBatchSize)
		if hasMore {
			wakeup.Send(f.repairs.signal)
		}
		worker.now, worker.coreTime = clock.Read(), f.readTime()
		for _, stream := range streams {
			stream.advance(worker)
		}
		worker.finishBatch()
	}
}

// ReadRepairCounters returns the totals since Start. It is safe for concurrent use.
func (f *Forwarder) ReadRepairCounters() mesh.RepairCounters { return f.repairs.counters.Read() }
