package ratecontrol

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

var mixedDemand = priorityRates{voice: 3 * units.Mbit, business: 5 * units.Mbit, backup: 12 * units.Mbit}

const usualBuffer = 100 * time.Millisecond

// newCongestedNetwork returns a network whose link has had half the rate of mixedDemand for 10 s.
func newCongestedNetwork(tb testing.TB, senderCount int) *network {
	n := newNetwork(tb, senderCount, mixedDemand, usualBuffer)
	n.capacity = 10 * units.Mbit
	n.runFor(10 * time.Second)
	if n.senders[senderCount-1].limits[backup] == 0 {
		tb.Fatalf("limits %v on an overloaded link, expected one for priority %d", n.senders[senderCount-1].limits, backup)
	}
	return n
}

func TestOverloadedLinkServesPrioritiesInOrder(t *testing.T) {
	for _, senderCount := range []int{1, 8, 50} {
		for _, buffer := range []time.Duration{20 * time.Millisecond, usualBuffer, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(senderCount, " senders, buffer ", buffer), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, senderCount, mixedDemand, buffer)
				n.capacity = 10 * units.Mbit
				onset, settled := n.runFor(10*time.Second), n.runFor(time.Minute)
				t.Logf("onset %+v, then %+v", onset, settled)
				if onset.badTime > 3*time.Second || settled.badTime > time.Minute/50 {
					t.Errorf("bad time %v at the onset and %v after it, expected at most 3s and 2%%", onset.badTime, settled.badTime)
				}
				if served := settled.served; settled.utilization < 0.85 || served[voice] < 0.999 || served[business] < 0.9 {
					t.Errorf("outcome %+v, expected a utilization of 0.85, all voice and 0.9 of the business traffic", settled)
				}
			})
		}
	}
}

func TestSlowlyGrowingQueueIsNoticedOnThinPathsWithJitter(t *testing.T) {
	n := newNetwork(t, 100, priorityRates{voice: 4 * units.Mbit, business: 2 * units.Mbit}, usualBuffer)
	n.jitter = 8 * time.Millisecond
	n.runFor(2 * baselineBucketDuration)
	n.capacity = 5900 * units.Kbit
	if result := n.runFor(30 * time.Second); result.badTime > 2*time.Second || result.utilization < 0.85 {
		t.Errorf("outcome %+v, expected at most 2s of bad time and a utilization of 0.85", result)
	}
}

func TestDeclaredRatesSufficeWithoutMeter(t *testing.T) {
	n := newNetwork(t, 8, mixedDemand, usualBuffer)
	for _, s := range n.senders {
		s.SetDataPlane(s)
	}
	n.capacity = 10 * units.Mbit
	if result := n.runFor(30 * time.Second); result.badTime > 2*time.Second || result.utilization < 0.85 {
		t.Errorf("outcome %+v, expected at most 2s of bad time and a utilization of 0.85", result)
	}
}

func TestPolicerDoesNotDefeatLimits(t *testing.T) {
	for _, senderCount := range []int{1, 8, 50} {
		n := newNetwork(t, senderCount, mixedDemand, 0)
		n.capacity = 10 * units.Mbit
		n.runFor(10 * time.Second)
		// Only loss shows a policer's rate, so the senders must exceed that now and then.
		result := n.runFor(time.Minute)
		t.Logf("%d senders: %+v", senderCount, result)
		if result.badTime > time.Minute/6 || result.utilization < 0.85 || result.served[business] < result.served[backup] {
			t.Errorf("%d senders: outcome %+v, expected at most 10s of bad time, a utilization of 0.85 and priorities in order",
				senderCount, result)
		}
	}
}

func TestImpairmentThatIsNotCongestionDoesNotStarveBulkTraffic(t *testing.T) {
	for name, impair := range map[string]func(*link){
		"light random loss": func(l *link) { l.randomLoss = 0.01 },
		"heavy random loss": func(l *link) { l.randomLoss = 0.1 },
		"route change":      func(l *link) { l.addedDelay = 60 * time.Millisecond },
		"delay and loss":    func(l *link) { l.addedDelay, l.randomLoss = 60*time.Millisecond, 0.05 },
		"foreign overload":  func(l *link) { l.capacity, l.foreignLoad = 10*units.Gbit, 11*units.Gbit },
	} {
		for _, senderCount := range []int{1, 50} {
			t.Run(fmt.Sprint(name, ", ", senderCount, " senders"), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, senderCount, mixedDemand, usualBuffer)
				impair(&n.link)
				result := n.runFor(time.Minute)
				t.Logf("%+v", result)
				if result.served[backup] < 0.9 {
					t.Errorf("outcome %+v, expected 0.9 of the backup traffic to be served", result)
				}
			})
		}
	}
}

func TestLineFaultAtEitherEndThrottlesNothing(t *testing.T) {
	for _, faultyEnd := range []string{"sender", "receiver", "neither"} {
		n := newNetwork(t, 1, mixedDemand, usualBuffer)
		n.senders[0].options.HasLineFault = func(mesh.Time, mesh.UplinkIndex) bool { return faultyEnd == "sender" }
		n.receiver.options.HasLineFault = func(mesh.Time, mesh.UplinkIndex) bool { return faultyEnd == "receiver" }
		n.randomLoss = 0.05
		if result := n.runFor(3 * time.Second); (result.served[backup] < 0.99) != (faultyEnd == "neither") {
			t.Errorf("line fault at %s: outcome %+v, expected a limit only without a line fault", faultyEnd, result)
		}
	}
}

// listImpairments returns changes of a link that lower rates do not revert.
func listImpairments() map[string]func(*link) {
	impairments := map[string]func(*link){}
	for _, delayMs := range []int{0, 7, 10, 14, 20, 40, 100} {
		delay := time.Duration(delayMs) * time.Millisecond
		for _, loss := range []float64{0, 0.0015, 0.003, 0.006, 0.01, 0.03, 0.15} {
			impairments[fmt.Sprintf("%v longer, loss %v", delay, loss)] = func(l *link) { l.addedDelay, l.randomLoss = delay, loss }
		}
	}
	return impairments
}

func TestImpairmentOfAFullLinkLeavesItFull(t *testing.T) {
	for name, impair := range listImpairments() {
		for _, senderCount := range []int{1, 8, 50} {
			t.Run(fmt.Sprint(name, ", ", senderCount, " senders"), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, senderCount, priorityRates{backup: 12 * units.Mbit}, usualBuffer)
				n.capacity = 10 * units.Mbit
				n.runFor(10 * time.Second)
				impair(&n.link)
				result := n.runFor(35 * time.Second)
				t.Logf("%+v", result)
				minUtilization := 0.85
				if n.addedDelay >= onsetDelay && n.randomLoss > 0 {
					minUtilization = 0.75 // Together they look like a full buffer, which takes a deeper cut to rule out.
				}
				if result.utilization < minUtilization || result.badTime > 2*time.Second {
					t.Errorf("outcome %+v, expected a utilization of %v and at most 2s of bad time", result, minUtilization)
				}
			})
		}
	}
}

func TestDelaySpikesLeaveAFullLinkFull(t *testing.T) {
	for _, step := range []time.Duration{0, 10 * time.Millisecond} {
		n := newNetwork(t, 1, priorityRates{backup: 12 * units.Mbit}, usualBuffer)
		n.capacity = 10 * units.Mbit
		n.runFor(10 * time.Second)
		const spikeCount = 40
		var utilization float64
		for range spikeCount {
			n.addedDelay = step + 40*time.Millisecond
			n.runFor(50 * time.Millisecond)
			n.addedDelay = step
			utilization += n.runFor(820*time.Millisecond).utilization / spikeCount
		}
		t.Logf("step of %v: utilization %.3f", step, utilization)
		if utilization < 0.85 {
			t.Errorf("step of %v: utilization %.3f, expected at least 0.85", step, utilization)
		}
	}
}

func TestSpikeThatLeavesAShortQueueIsUndone(t *testing.T) {
	n := newNetwork(t, 1, priorityRates{backup: 12 * units.Mbit}, usualBuffer)
	n.capacity = 10 * units.Mbit
	n.runFor(10 * time.Second)
	const spikeCount, minUtilization = 20, 0.9
	var utilization float64
	for range spikeCount {
		n.addedDelay = 70 * time.Millisecond
		n.runFor(50 * time.Millisecond)
		n.addedDelay = 9 * time.Millisecond
		utilization += n.runFor(300*time.Millisecond).utilization * 0.1 / spikeCount
		n.addedDelay = 0
		utilization += n.runFor(2700*time.Millisecond).utilization * 0.9 / spikeCount
	}
	t.Logf("utilization %.3f", utilization)
	if utilization < minUtilization {
		t.Errorf("utilization %.3f, expected at least %v", utilization, minUtilization)
	}
}

func TestRecurringShortDelayLeavesAFullLinkFull(t *testing.T) {
	for _, delayMs := range []time.Duration{8, 15} {
		for _, duration := range []time.Duration{400 * time.Millisecond, time.Second} {
			n := newNetwork(t, 1, priorityRates{backup: 12 * units.Mbit}, usualBuffer)
			n.capacity = 10 * units.Mbit
			n.runFor(10 * time.Second)
			const phaseCount, minUtilization = 40, 0.85
			var utilization float64
			for index := range phaseCount {
				n.addedDelay = time.Duration(index%2) * delayMs * time.Millisecond
				utilization += n.runFor(duration).utilization / phaseCount
			}
			t.Logf("%d ms for %v at a time: utilization %.3f", delayMs, duration, utilization)
			if utilization < minUtilization {
				t.Errorf("expected a utilization of at least %v", minUtilization)
			}
		}
	}
}

func TestLimitWithoutEffectEndsWithinThreeSeconds(t *testing.T) {
	for name, impair := range listImpairments() {
		for _, rate := range []units.Rate{74 * units.Kbit, units.Mbit, 10 * units.Mbit} {
			n := newNetwork(t, 1, priorityRates{backup: rate}, usualBuffer)
			impair(&n.link)
			for unlimitedTime := n.now; n.now < 45*time.Second; n.runFor(tickInterval) {
				if n.senders[0].getRate(backup) == rate {
					unlimitedTime = n.now
				} else if n.now-unlimitedTime > 3*time.Second {
					t.Errorf("%s: a flow of %v has been limited from %v until %v, expected at most 3s", name, rate, unlimitedTime, n.now)
					break
				}
			}
		}
	}
}

func TestCongestionIsControlledDespiteOtherImpairments(t *testing.T) {
	for name, impair := range map[string]func(*link){
		"random loss":  func(l *link) { l.randomLoss = 0.02 },
		"route change": func(l *link) { l.addedDelay = 60 * time.Millisecond },
		"jitter":       func(l *link) { l.jitter = 6 * time.Millisecond },
		"foreign load": func(l *link) { l.capacity, l.foreignLoad = 20*units.Mbit, 10*units.Mbit },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newCongestedNetwork(t, 8)
			impair(&n.link)
			n.runFor(15 * time.Second)
			result := n.runFor(time.Minute)
			t.Logf("%+v", result)
			if result.badTime > time.Minute/10 || result.utilization < 0.85 {
				t.Errorf("outcome %+v, expected at most 6s of bad time and a utilization of 0.85", result)
			}
		})
	}
}

func TestHealthyLinkCausesNoReports(t *testing.T) {
	n := newNetwork(t, 50, mixedDemand, usualBuffer)
	n.capacity, n.jitter, n.randomLoss = 25*units.Mbit, 6*time.Millisecond, 0.001
	n.runFor(10 * time.Second)
	for range 5 {
		n.addedDelay = 130 * time.Millisecond
		n.runFor(100 * time.Millisecond)
		n.addedDelay = 0
		n.runFor(10 * time.Second)
	}
	if n.reportCount != 0 {
		t.Errorf("%d reports with jitter, background loss and delay spikes, expected none", n.reportCount)
	}
}

func TestLimitsRecoverWhenReportsStop(t *testing.T) {
	n := newCongestedNetwork(t, 8)
	n.dropsReports = true
	n.runFor(episodeTimeout)
	if result := n.runFor(releaseDelay); result.served[backup] < 0.999 {
		t.Errorf("outcome %+v, expected all traffic to be served", result)
	}
	for _, s := range n.senders {
		if s.limits != (mesh.RateLimits{}) {
			t.Errorf("site %d has the limits %v, expected none", s.site, s.limits)
		}
	}
}

func TestPathThatStartsInFullBufferIsLimited(t *testing.T) {
	n := newNetwork(t, 1, priorityRates{}, time.Second)
	n.capacity, n.backlog, n.senders[0].demand = 10*units.Mbit, time.Second, priorityRates{backup: 10 * units.Mbit}
	n.senders[0].RecordPathUse(n.readClock(n.senders[0].clockOffset), outboundPath)
	n.receiver.RecordPathUse(n.readClock(0), outboundPath.Reverse(2))
	n.runFor(8 * time.Second)
	if result := n.runFor(10 * time.Second); result.badTime > time.Second {
		t.Errorf("outcome %+v, expected the probes' baseline to reveal the standing queue", result)
	}
}

func TestCongestionOfAGroupCoversItsUnusedPaths(t *testing.T) {
	n := newCongestedNetwork(t, 20)
	for path, expected := range map[mesh.Path]bool{
		outboundPath.Reverse(2):        true,
		{Site: 2, Local: 1, Remote: 2}: true,
		{Site: 2}:                      false,
	} {
		if isCongested := n.receiver.IsCongested(n.readClock(0), path); isCongested != expected {
			t.Errorf("path %+v is congested: %t, expected %t", path, isCongested, expected)
		}
	}
}

func TestDetachingDataPlaneEndsLimits(t *testing.T) {
	s := newCongestedNetwork(t, 1).senders[0]
	s.SetDataPlane(nil)
	if s.limits != (mesh.RateLimits{}) || s.GetRateLimits(outboundPath) != s.limits {
		t.Errorf("limits %v, expected none", s.limits)
	}
}

func TestStateOfPathsWithoutFlowsIsDeleted(t *testing.T) {
	n := newCongestedNetwork(t, 3)
	for _, s := range n.senders {
		s.demand = priorityRates{}
	}
	n.runFor(4 * baselineBucketDuration)
	for _, c := range []*Controller{n.receiver, n.senders[2].Controller} {
		if len(c.paths)+c.pathsByKey.Len()+len(c.groups) != 0 || n.senders[2].limits != (mesh.RateLimits{}) {
			t.Errorf("site %d has %d paths and %d groups, expected none and no limits", c.options.Site, len(c.paths), len(c.groups))
		}
	}
}

// newHub returns a sender with backups on its paths to peerCount sites, which are in five regions.
func newHub(tb testing.TB, peerCount int) (hub *sender, paths []mesh.Path) {
	hub = &sender{demand: priorityRates{voice: units.Mbit, backup: units.Mbit}}
	hub.Controller = New(Options{Site: 1, Config: configtest.New(tb, peerCount+1), Flows: hub, Sender: hub})
	hub.SetDataPlane(hub)
	for index := range peerCount {
		paths = append(paths, mesh.Path{Site: mesh.SiteID(index + 2)})
		hub.RecordPathUse(1, paths[index])
	}
	return hub, paths
}

var fullQueueReport = wire.CongestionReport{Period: controlInterval, QueueDelay: time.Hour, Loss: 1}.Append(nil)

func TestRiskGroupLimitsSilentPathOnlyIfMostMembersReport(t *testing.T) {
	for reportingCount, isLimitExpected := range map[int]bool{2: false, 3: true} {
		hub, paths := newHub(t, 4)
		now := mesh.Time(time.Second)
		for _, path := range paths[:reportingCount] {
			hub.HandleMessage(now, path, fullQueueReport)
		}
		hub.Tick(now)
		if limits := hub.GetRateLimits(paths[3]); (limits[backup] != 0) != isLimitExpected || limits[voice] != 0 {
			t.Errorf("limits %v with %d of 4 paths reporting, expected a backup limit: %t", limits, reportingCount, isLimitExpected)
		}
	}
}

func TestReportsCannotLimitCriticalTrafficOtherPathsOrPassTheFloor(t *testing.T) {
	hub, paths := newHub(t, 4)
	for now := mesh.Time(time.Second); now < mesh.Time(time.Minute); now = now.Add(controlInterval) {
		hub.HandleMessage(now, paths[0], fullQueueReport)
		hub.HandleMessage(now, paths[1], fullQueueReport[:5])
		hub.HandleMessage(now, mesh.Path{Site: 99}, fullQueueReport)
		hub.Tick(now)
	}
	if limits, expected := hub.GetRateLimits(paths[0]), (mesh.RateLimits{backup: 20 * units.Kbit}); limits != expected {
		t.Errorf("limits %v, expected %v", limits, expected)
	}
	if limits := hub.GetRateLimits(paths[1]); limits != (mesh.RateLimits{}) || len(hub.paths) != len(paths) {
		t.Errorf("limits %v after truncated reports and %d paths, expected no limits and %d paths", limits, len(hub.paths), len(paths))
	}
}

func TestTickVisitsNoPathWithoutFlows(t *testing.T) {
	hub, _ := newHub(t, 100)
	hub.demand = priorityRates{}
	hub.Tick(mesh.Time(time.Second))
	if len(hub.paths) != 0 {
		t.Errorf("the next tick visits %d paths, expected none", len(hub.paths))
	}
}

func BenchmarkTickOfCongestedHub(b *testing.B) {
	for _, peerCount := range []int{40, 3000, 10000} {
		b.Run(fmt.Sprint(peerCount, " peers"), func(b *testing.B) {
			hub, paths := newHub(b, peerCount)
			for now := mesh.Time(time.Second); b.Loop(); now = now.Add(controlInterval) {
				for _, path := range paths {
					hub.HandleMessage(now, path, fullQueueReport)
				}
				hub.Tick(now)
			}
		})
	}
}
