package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// slowLink is an uplink whose delays grow gradually to their final values, so that the growth is no failure.
type slowLink struct {
	inboundDelay, outboundDelay time.Duration
	dropsInbound, dropsOutbound bool
}

// slowDownUplink gives the isp uplink of source the delays of link, and returns a function that starts its losses.
func (f *fixture) slowDownUplink(link slowLink) (failLink func()) {
	startTime, hasFailed := f.Now, false
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		if isOutbound {
			return min(f.Now.Sub(startTime), link.outboundDelay), hasFailed && link.dropsOutbound
		}
		return min(f.Now.Sub(startTime), link.inboundDelay), hasFailed && link.dropsInbound
	}
	f.RunFor(2*(link.inboundDelay+link.outboundDelay) + 2*time.Second)
	return func() { hasFailed = true }
}

// getFailoverLimit returns the promised time of a failover from a path whose round trip is that of link, which must exceed 1.1 s.
func (link slowLink) getFailoverLimit() time.Duration {
	return mesh.MaxFailoverTime + link.inboundDelay + link.outboundDelay
}

// expectFailoverFromSlowLink is expectFailover for a flow whose path has the delays of link.
func (f *fixture) expectFailoverFromSlowLink(id flow.ID, link slowLink) {
	f.tb.Helper()
	failedPath := f.decisions[id].Path
	f.waitUntil(link.getFailoverLimit(), "a failover", func() bool { return f.decisions[id].Path != failedPath })
}

func newDwellingFlowFixture(t *testing.T, priority int) (*fixture, flow.ID) {
	t.Helper()
	f, id := newTwoPathFixture(t, priority, 10*time.Millisecond)
	f.startDwellTime(id)
	f.RunFor(3 * time.Second)
	return f, id
}

func TestDwellingFlowLeavesFailedSlowPathInTime(t *testing.T) {
	const maxDelay = 1750 * time.Millisecond
	for _, link := range []slowLink{
		{inboundDelay: maxDelay, dropsInbound: true},
		{outboundDelay: maxDelay, dropsOutbound: true},
		{inboundDelay: 750 * time.Millisecond, outboundDelay: 750 * time.Millisecond, dropsOutbound: true},
		{inboundDelay: maxDelay, outboundDelay: maxDelay, dropsOutbound: true},
		{inboundDelay: 3500 * time.Millisecond, dropsInbound: true, dropsOutbound: true},
		{inboundDelay: 2 * time.Second, dropsInbound: true},
		{inboundDelay: 3500 * time.Millisecond, dropsInbound: true},
	} {
		t.Run(fmt.Sprintf("%+v", link), func(t *testing.T) {
			t.Parallel()
			f, id := newDwellingFlowFixture(t, 4)
			f.slowDownUplink(link)()
			f.expectMoveCount(1)
			f.expectFailoverFromSlowLink(id, link)
		})
	}
}

// The limit of a failover grows only beyond a round trip of 1.1 s, so the paths just below that leave the least time.
func TestDwellingFlowLeavesModeratelySlowPathInThreeSeconds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{450 * time.Millisecond, 540 * time.Millisecond} {
		for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 130 * time.Millisecond {
			for _, isOutbound := range []bool{false, true} {
				f, id := newDwellingFlowFixture(t, 4)
				failLink := f.slowDownUplink(slowLink{inboundDelay: delay, outboundDelay: delay, dropsInbound: !isOutbound, dropsOutbound: isOutbound})
				f.RunFor(offset)
				failLink()
				f.expectFailover(id)
			}
		}
	}
}

func TestFlowOutsideDwellTimeLeavesFailedSlowPathInTime(t *testing.T) {
	t.Parallel()
	f, id := newDwellingFlowFixture(t, 4)
	failUplinks(f.source, mpls)
	f.RunFor(mesh.MinDwellTime)
	link := slowLink{inboundDelay: 2 * time.Second, dropsOutbound: true}
	failLink := f.slowDownUplink(link)
	failUplinks(f.source)
	failLink()
	f.expectFailoverFromSlowLink(id, link)
	f.expectDecision(id, mpls, mesh.ReasonPathFailed)
}

func TestFlowOutsideDwellTimeLeavesPathWithLongerDelayInTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2400 * time.Millisecond, 2900 * time.Millisecond} {
		for offset := time.Duration(0); offset < 300*time.Millisecond; offset += 130 * time.Millisecond {
			f, id := newDwellingFlowFixture(t, 4)
			failUplinks(f.source, mpls)
			f.RunFor(mesh.MinDwellTime + offset)
			link := slowLink{inboundDelay: delay, dropsInbound: true}
			failLink := f.slowDownUplink(link)
			failUplinks(f.source)
			failLink()
			f.expectFailoverFromSlowLink(id, link)
		}
	}
}

func TestSlowPathThatDeliversKeepsDwellingFlow(t *testing.T) {
	const delay = 2 * time.Second
	for name, newImpairment := range map[string]func() gatewaytest.Impairment{
		"25% loss":          func() gatewaytest.Impairment { return addLoss(0.25) },
		"1 s step inbound":  func() gatewaytest.Impairment { return delayOneWay(false, time.Second) },
		"1 s step outbound": func() gatewaytest.Impairment { return delayOneWay(true, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := newDwellingFlowFixture(t, 1)
			f.slowDownUplink(slowLink{inboundDelay: delay, outboundDelay: delay})
			f.target.Impairments[isp] = newImpairment()
			f.RunFor(12 * time.Second)
			f.expectMoveCount(1)
		})
	}
}

func TestFailoverToSlowTunnelIsInTime(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, 1160*time.Millisecond)
		f.RunFor(8*time.Second + offset)
		failUplinks(f.source, mpls)
		f.expectFailover(id)
	}
}

func TestFailoverThroughSlowRelayIsInTime(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 170 * time.Millisecond {
		f, delay := newFixture(t), addDelay(500*time.Millisecond)
		for _, relay := range f.Nodes[:2] {
			relay.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
		}
		id := f.openSettledFlow(toTarget, "wired")
		f.RunFor(offset)
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
		f.expectFailover(id)
	}
}

// pauseDuringGrowth pauses source, while the outbound delay of isp grows steadily by growth.
func (f *fixture) pauseDuringGrowth(pauseDuration, growth time.Duration, hasFailed bool) {
	startTime := f.Now
	f.source.IsPaused = true
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		share := min(1, f.Now.Sub(startTime).Seconds()/pauseDuration.Seconds())
		delay, _ := delayOneWay(true, time.Duration(share*float64(growth)))(isOutbound)
		return delay, hasFailed && isOutbound
	}
	f.RunFor(pauseDuration)
	f.source.IsPaused = false
}

func TestRoundTripThatGrowsDuringPauseKeepsDwellingFlow(t *testing.T) {
	for _, pauseDuration := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 4 * time.Second} {
		for _, priority := range []int{1, 4} {
			t.Run(fmt.Sprintf("pause %v, priority %d", pauseDuration, priority), func(t *testing.T) {
				t.Parallel()
				f, _ := newDwellingFlowFixture(t, priority)
				f.pauseDuringGrowth(pauseDuration, 2200*time.Millisecond, false)
				f.RunFor(6 * time.Second)
				f.expectMoveCount(1)

				f, id := newDwellingFlowFixture(t, priority)
				f.pauseDuringGrowth(pauseDuration, 0, true)
				f.expectFailover(id)
			})
		}
	}
}

func TestFlowLeavesSlowPathWithoutDailyBudgetInTime(t *testing.T) {
	inventory := newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[isp].Metered = site.Name == "site-6" })
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{
		Name: "wired", AllowRelay: new(false), Transports: []policy.Transport{policy.TransportPrivate, policy.TransportBroadband},
	}})
	if err != nil {
		t.Fatal(err)
	}
	f := startFixture(t, genesis, func(options *gateway.Options) { options.MeteredCopyBytesPerDay = 1 })
	f.RunFor(5 * time.Second)
	id := f.openSettledFlow(toTarget, "wired")
	f.startDwellTime(id)
	link := slowLink{outboundDelay: 1750 * time.Millisecond, dropsOutbound: true}
	f.slowDownUplink(link)()
	f.expectFailoverFromSlowLink(id, link)
}

// The copies on such a path can resume at any time, and only its state ends them.
func TestFailedSlowSecondPathIsDownInTime(t *testing.T) {
	genesis := configtest.New(t, 7, policy.Spec{Name: "wired"}, policy.Spec{
		Name: "copied", Priority: new(1), Redundancy: new(policy.RedundancyAlways), AllowRelay: new(false),
		Transports: []policy.Transport{policy.TransportPrivate, policy.TransportBroadband},
	})
	f := &pairFixture{startFixture(t, genesis), make(map[flow.ID]mesh.Decision)}
	f.source.SetAcceptsCopies(true)
	f.target.SetAcceptsCopies(true)
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	f.RunFor(5 * time.Second)
	f.openSettledFlow(toTarget, "wired")
	id := f.openPairedFlow("copied", callRate)
	link := slowLink{outboundDelay: 2 * time.Second, dropsOutbound: true}
	failLink := f.slowDownUplink(link)
	second := f.decisions[id].Second
	if !second.Exists() || second.Path.Local != isp {
		t.Fatalf("second path %+v, expected one on isp", second)
	}
	monitor := f.source.Prober().MonitorPath(second.Path)
	f.waitUntil(5*time.Second, "a second path that is alive", func() bool { return monitor.State() == probe.StateAlive })
	failLink()
	f.waitUntil(link.getFailoverLimit(), "a second path that is down", func() bool { return monitor.State() >= probe.StateDown })
}

func TestRestartOfPeerKeepsDwellingFlowOnSlowPath(t *testing.T) {
	for _, link := range []slowLink{
		{inboundDelay: 720 * time.Millisecond, outboundDelay: 720 * time.Millisecond},
		{inboundDelay: 940 * time.Millisecond, outboundDelay: 940 * time.Millisecond},
		{outboundDelay: 4200 * time.Millisecond},
	} {
		f, _ := newDwellingFlowFixture(t, 4)
		f.slowDownUplink(link)
		f.target.Restart(t)
		f.RunFor(6 * time.Second)
		f.expectMoveCount(1)
	}
}

// The source's isolation ends with only a relayed path left. A report of the relay's legs would cost one round trip too many.
func TestFailoverOverASlowRelayAfterAnIsolation(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
		f := newFixture(t)
		id := f.openSettledFlow(toTarget, "wired")
		failUplinks(f.source, mpls, isp, lte)
		f.source.Impairments[mpls] = addDelay(500 * time.Millisecond)
		f.RunFor(13*time.Second + phase)
		failUplinks(f.source, isp, lte)
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
		f.waitUntil(mesh.MaxFailoverTime, "a relayed path", func() bool { return f.decisions[id].Path.IsRelayed() })
	}
}
