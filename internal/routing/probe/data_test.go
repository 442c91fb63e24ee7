package probe

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const (
	tickInterval = 50 * time.Millisecond
	oneWayDelay  = 10 * time.Millisecond
	// packetsPerTick data packets arrive at the receiver of a tunnelFixture in each tick.
	packetsPerTick = 10
)

type queuedMessage struct {
	arrivalTime mesh.Time
	content     []byte
}

// tunnelEnd is the prober of one site, and its Sender and data plane.
type tunnelEnd struct {
	prober   *Shard
	monitor  *Monitor
	outbox   []queuedMessage
	readings []mesh.DataCounters // one per tick
	lagCount int                 // the age of the reading that ReadCounters returns, in ticks

	paddingCount uint32
	isOverBudget bool
	isLinkDown   bool          // drops the probes of this end
	addedDelay   time.Duration // of the probes of this end
}

func (e *tunnelEnd) HasBudget(mesh.Time, mesh.Path, mesh.MessageClass) bool { return !e.isOverBudget }

func (e *tunnelEnd) SendProbe(now mesh.Time, _ mesh.Path, _ mesh.Urgency, _ mesh.MessageClass, message []byte) bool {
	if !e.isLinkDown {
		e.outbox = append(e.outbox, queuedMessage{now.Add(oneWayDelay + e.addedDelay), slices.Clone(message)})
	}
	return true
}

func (e *tunnelEnd) ReadCounters(mesh.Path) mesh.DataCounters {
	return e.readings[max(0, len(e.readings)-1-e.lagCount)]
}

// tunnelFixture joins two probers by a tunnel that loses no probe. The receiver owns a critical flow on it.
type tunnelFixture struct {
	now              mesh.Time
	sender, receiver *tunnelEnd
	counters         mesh.DataCounters // the true values at the receiver
	missCount        int               // the ticks in which the receiver suspected the path
}

// newTunnelFixture returns a fixture in which data has been arriving for a whole window.
func newTunnelFixture(t *testing.T, initialCounters mesh.DataCounters) *tunnelFixture {
	t.Helper()
	genesis := configtest.New(t, 7)
	newEnd := func(site, peer mesh.SiteID) *tunnelEnd {
		end := &tunnelEnd{}
		end.prober = NewShard(startTime, Options{
			Site: site, Config: genesis, TickInterval: tickInterval, Random: rand.New(rand.NewPCG(1, uint64(site))),
			Sender: end, Estimator: estimator.New(true), MissCount: 1,
			OnStateChange: func(mesh.Time, *Monitor) {}, OnTestPassed: func() {},
			OnUplinkChange: func(mesh.Time, mesh.UplinkIndex, bool) {}, OnPeerVersion: func(mesh.Time, mesh.SiteID, uint64) {},
		})
		end.monitor = end.prober.MonitorPath(mesh.Path{Site: peer})
		return end
	}
	f := &tunnelFixture{now: startTime, sender: newEnd(6, 7), receiver: newEnd(7, 6), counters: initialCounters}
	f.receiver.prober.SetDataPlane(f.receiver)
	f.receiver.prober.SetFlowRate(f.now, f.receiver.monitor, RateFast)
	f.streamFor(mesh.MaxMeasurementAge, 0)
	return f
}

// runTick adds the two counts to the receiver's counters, and runs both probers for one tick.
func (f *tunnelFixture) runTick(expectedCount, receivedCount uint32) {
	f.counters.Expected += expectedCount
	f.counters.Received += receivedCount
	f.counters.ReadTime = f.now
	f.receiver.readings = append(f.receiver.readings, f.counters)
	for _, end := range []*tunnelEnd{f.sender, f.receiver} {
		end.prober.StartTick(f.now)
		end.prober.ContinueTick(f.now)
	}
	if f.receiver.monitor.IsSuspect() {
		f.missCount++
	}
	for endTime := f.now.Add(tickInterval); f.now < endTime; f.now = f.now.Add(DeadlineGranularity) {
		f.deliverMessages(f.sender, f.receiver)
		f.deliverMessages(f.receiver, f.sender)
	}
}

func (f *tunnelFixture) deliverMessages(from, to *tunnelEnd) {
	for ; len(from.outbox) > 0 && from.outbox[0].arrivalTime <= f.now; from.outbox = from.outbox[1:] {
		to.prober.HandleMessage(f.now, f.now, to.monitor.Path, from.outbox[0].content)
	}
	to.prober.Advance(f.now)
}

func (f *tunnelFixture) streamFor(duration time.Duration, lostCountPerTick uint32) {
	for range duration / tickInterval {
		f.runTick(packetsPerTick, packetsPerTick-lostCountPerTick)
	}
}

// expectLoss checks the plain share of lost packets at both ends.
func (f *tunnelFixture) expectLoss(t *testing.T, minPercent, maxPercent float64) {
	t.Helper()
	for name, end := range map[string]*tunnelEnd{"sender": f.sender, "receiver": f.receiver} {
		if percent := end.monitor.Estimate(f.now).Upper.LossPercent; percent < minPercent || percent > maxPercent {
			t.Errorf("loss of %.3f%% at the %s, expected %v%% to %v%%", percent, name, minPercent, maxPercent)
		}
	}
}

func TestBothEndsCountDataLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		initialCounters        mesh.DataCounters
		apply                  func(f *tunnelFixture)
		minPercent, maxPercent float64
	}{
		"no loss":     {apply: func(*tunnelFixture) {}},
		"steady loss": {apply: func(f *tunnelFixture) { f.streamFor(mesh.MaxMeasurementAge, 1) }, minPercent: 8, maxPercent: 10.5},
		"loss before the first reading": {
			initialCounters: mesh.DataCounters{Expected: 5000, Received: 100}, apply: func(*tunnelFixture) {},
		},
		"one burst": {apply: func(f *tunnelFixture) { f.runTick(30, 10) }, minPercent: 0.9, maxPercent: 1.2},
		"burst older than the window": {
			apply: func(f *tunnelFixture) { f.runTick(30, 10); f.streamFor(mesh.MaxMeasurementAge, 0) },
		},
		"reordering": {apply: func(f *tunnelFixture) { f.runTick(10, 5); f.runTick(10, 15) }},
		"late packets retract their loss": {
			apply: func(f *tunnelFixture) { f.runTick(10, 5); f.streamFor(time.Second, 0); f.runTick(10, 15) },
		},
		"late packets retract no more than their loss": {
			apply:      func(f *tunnelFixture) { f.runTick(10, 110); f.runTick(30, 10) },
			minPercent: 0.8, maxPercent: 1.2,
		},
		"counters restart": {apply: func(f *tunnelFixture) { f.counters = mesh.DataCounters{Expected: 20} }},
		"only Expected restarts": {
			initialCounters: mesh.DataCounters{Expected: 1 << 31, Received: 1 << 31},
			apply:           func(f *tunnelFixture) { f.counters.Expected = 0 },
		},
		"loss after a restart of the counters": {
			apply: func(f *tunnelFixture) {
				f.counters = mesh.DataCounters{}
				f.streamFor(time.Second, 0)
				f.runTick(30, 10)
			},
			minPercent: 0.9, maxPercent: 1.2,
		},
		"counters wrap during a burst": {
			initialCounters: mesh.DataCounters{Expected: math.MaxUint32 - 2010, Received: math.MaxUint32 - 2010},
			apply:           func(f *tunnelFixture) { f.runTick(30, 10) },
			minPercent:      0.9, maxPercent: 1.2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTunnelFixture(t, testCase.initialCounters)
			testCase.apply(f)
			f.streamFor(500*time.Millisecond, 0)
			f.expectLoss(t, testCase.minPercent, testCase.maxPercent)
			if f.missCount != 0 {
				t.Errorf("%d misses, expected none while data arrives", f.missCount)
			}
		})
	}
}

func TestSilenceOfAStreamStartsOneTest(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	if !f.receiver.monitor.IsStreaming(f.now) {
		t.Fatal("a steady stream does not count as streaming")
	}
	f.runTick(0, 0)
	f.runTick(0, 0)
	if f.missCount != 1 {
		t.Errorf("%d misses after two silent ticks, expected 1", f.missCount)
	}
	for range 100 {
		f.runTick(0, 0)
	}
	if state := f.receiver.monitor.State(); f.missCount != 1 || state != StateAlive || f.receiver.monitor.IsStreaming(f.now) {
		t.Errorf("%d misses and state %v after the stream ended, expected 1, alive and no streaming", f.missCount, state)
	}
	f.expectLoss(t, 0, 0)
}

func TestDelayedReadingIsNoSilence(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	for f.receiver.lagCount < 10 {
		f.receiver.lagCount++ // The data plane repeats one reading.
		f.streamFor(tickInterval, 0)
	}
	f.streamFor(time.Second, 0)
	f.receiver.lagCount = 0
	f.streamFor(time.Second, 0)
	if f.missCount != 0 {
		t.Errorf("%d misses, expected none", f.missCount)
	}
	f.expectLoss(t, 0, 0)
}

func TestLossAgesFromReadTime(t *testing.T) {
	const lag = 500 * time.Millisecond // the most that the Flow API tolerates
	f := newTunnelFixture(t, mesh.DataCounters{})
	f.receiver.lagCount = int(lag / tickInterval)
	f.streamFor(2*lag, 0)
	lossTime := f.now
	f.runTick(30, 10)
	f.streamFor(2*lag, 0)
	f.expectLoss(t, 0.5, 2)
	f.streamFor(lossTime.Add(mesh.MaxMeasurementAge).Sub(f.now), 0)
	f.expectLoss(t, 0, 0)
}

func (e *tunnelEnd) SendPadding(_ mesh.Path, packetCount int) { e.paddingCount += uint32(packetCount) }

func TestOneLostBurstOfPaddingDoesNotFailPath(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	f.sender.prober.SetDataPlane(f.sender)
	var deliveredCount uint32
	for tick := range uint32(4 * time.Second / tickInterval) {
		// The flow sends four packets per second. They are lost, and so is the first burst of padding.
		f.sender.readings = append(f.sender.readings, mesh.DataCounters{Sent: tick/5 + f.sender.paddingCount})
		arrivalCount := max(f.sender.paddingCount, failureRequestCount) - failureRequestCount - deliveredCount
		deliveredCount += arrivalCount
		f.runTick(arrivalCount, arrivalCount)
		if f.sender.monitor.State() == StateFailed {
			t.Fatalf("the path failed in tick %d, after %d padding packets", tick, f.sender.paddingCount)
		}
	}
}

func TestPathThatDropsAllDataFailsAtBothEnds(t *testing.T) {
	for sentCountPerTick, expectedState := range map[uint32]State{0: StateAlive, packetsPerTick: StateFailed} {
		f := newTunnelFixture(t, mesh.DataCounters{})
		f.sender.prober.SetDataPlane(f.sender)
		for tick := range uint32(3 * time.Second / tickInterval) {
			f.sender.readings = append(f.sender.readings, mesh.DataCounters{Sent: tick * sentCountPerTick})
			f.runTick(0, 0)
		}
		if sender, receiver := f.sender.monitor.State(), f.receiver.monitor.State(); sender != expectedState || receiver != expectedState {
			t.Errorf("%d packets per tick: states %v and %v after 3 s, expected %v", sentCountPerTick, sender, receiver, expectedState)
		}
	}
}

// The test of the path has no budget, so the path stays in StateAlive while it drops the sender's probes and data.
// The first packets of a flow are still on a slow path when its delay ends, and the receiver's counters lag.
func TestProbesThatOvertakeDataShowNoBlackhole(t *testing.T) {
	const delay, lagTickCount = 2 * time.Second, 8
	for endTick := uint32(20); endTick < uint32(delay/tickInterval); endTick += 2 {
		f := newTunnelFixture(t, mesh.DataCounters{})
		f.sender.prober.SetDataPlane(f.sender)
		f.sender.addedDelay = delay
		for tick := range uint32(9 * time.Second / tickInterval) {
			const startTick = uint32(5 * time.Second / tickInterval)
			if tick == startTick+endTick {
				f.sender.addedDelay, f.sender.outbox = 0, nil
			}
			f.sender.readings = append(f.sender.readings, mesh.DataCounters{Sent: (max(tick, startTick) - startTick) * packetsPerTick})
			if tick < startTick+endTick+lagTickCount {
				f.runTick(0, 0)
			} else {
				f.runTick(packetsPerTick, packetsPerTick)
			}
			if tick > startTick && f.sender.monitor.State() == StateFailed {
				t.Fatalf("the path failed %d ticks after its first packet, and its delay ended after %d", tick-startTick, endTick)
			}
		}
	}
}

func TestOneWayOutageThatEndsIsNoBlackhole(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	f.sender.prober.SetDataPlane(f.sender)
	f.sender.isOverBudget = true
	const outageTickCount = uint32(4 * time.Second / tickInterval)
	for tick := range outageTickCount + uint32(time.Second/tickInterval) {
		f.sender.readings = append(f.sender.readings, mesh.DataCounters{Sent: tick * packetsPerTick})
		f.sender.isLinkDown = tick < outageTickCount
		if tick <= outageTickCount+3 { // The counters lag behind the probes.
			f.runTick(0, 0)
		} else {
			f.runTick(packetsPerTick, packetsPerTick)
		}
		if f.sender.monitor.State() == StateFailed {
			t.Fatalf("the path failed in tick %d, and delivers from tick %d", tick, outageTickCount)
		}
	}
}

func TestRequestsOnIdlePathLeaveTokensForPathsWithFlows(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	prober := f.receiver.prober
	idle := prober.MonitorPath(mesh.Path{Site: 1})
	for range int(prober.budget.capacity) {
		prober.sendRequest(f.now, idle)
	}
	if !prober.budget.hasTokens() || prober.budget.hasIdleTestTokens() {
		t.Errorf("budget %+v, expected tokens only for paths with flows", prober.budget)
	}
}

func (*tunnelEnd) IsBusy(mesh.Path) bool { return false }

func (*tunnelEnd) HasBacklog(mesh.SiteID) bool { return false }

// The request of the running test has left before the flow, so its answer announces no further probe.
func TestFailureShowsSoonOnAPathThatGotItsFirstFlowDuringATest(t *testing.T) {
	f := newTunnelFixture(t, mesh.DataCounters{})
	prober, monitor := f.receiver.prober, f.receiver.monitor
	runWithoutData := func(duration time.Duration) {
		for range duration / tickInterval {
			f.runTick(0, 0)
		}
	}
	prober.SetFlowRate(f.now, monitor, RateNone)
	runWithoutData(3 * time.Second)
	prober.Test(f.now, monitor)
	prober.Advance(f.now)
	prober.SetFlowRate(f.now, monitor, RateNormal)
	runWithoutData(tickInterval)
	f.sender.isLinkDown, f.receiver.isLinkDown = true, true
	runWithoutData(time.Second)
	if state := monitor.State(); state < StateDown {
		t.Errorf("state %v 1 s after the failure, expected %v", state, StateDown)
	}
}

func TestReplyOfABusyPeerConfirmsARecovery(t *testing.T) {
	for name, testCase := range map[string]struct {
		holdTime, roundTrip                   time.Duration
		hasRestarted, hasBacklog, isConfirmed bool
	}{
		"held echo":     {holdTime: 200 * time.Millisecond, roundTrip: time.Second},
		"routine reply": {holdTime: 2 * tickInterval, roundTrip: time.Second, isConfirmed: true},
		"fast path":     {holdTime: 2 * tickInterval, roundTrip: 200 * time.Millisecond},
		"restart":       {holdTime: time.Second, hasRestarted: true, isConfirmed: true},
		"backlog":       {holdTime: time.Second, hasBacklog: true, isConfirmed: true},
	} {
		f := newTunnelFixture(t, mesh.DataCounters{})
		monitor := f.receiver.monitor
		monitor.roundTrip = testCase.roundTrip
		monitor.recoveryTime, monitor.answerTime = f.now, monitor.lastRoundTripTime.Add(testCase.holdTime)
		if testCase.hasRestarted {
			f.receiver.prober.HandlePeerRestart(f.now, monitor.Path.Site)
		}
		if testCase.hasBacklog {
			monitor.Peer.backlogEndTime = f.now.Add(time.Second)
		}
		if isConfirmed := !monitor.IsRecoveryUnconfirmed(f.now); isConfirmed != testCase.isConfirmed {
			t.Errorf("%s: confirmed %t, expected %t", name, isConfirmed, testCase.isConfirmed)
		}
	}
}
