package breakout_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	fiber, cable, cellular = 0, 1, 2
	noUplink               = -1
)

var targets = []netip.Addr{netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2"), netip.MustParseAddr("203.0.113.3")}

type pendingAnswer struct {
	probe breakout.Probe
	time  mesh.Time
}

// network runs a Selector in virtual time.
type network struct {
	breakout.Selector
	now         mesh.Time
	random      *rand.Rand
	roundTrips  [mesh.MaxUplinks]time.Duration
	lossRatios  [mesh.MaxUplinks]float64
	deadTargets []netip.Addr
	pending     []pendingAnswer
	probeCounts [mesh.MaxUplinks]int
	selection   breakout.Selection
}

func newNetwork(t *testing.T, spec policy.Spec, hasHub bool) *network {
	spec.Name, spec.Action, spec.BreakoutTargets = policy.DefaultName, policy.ActionBreakout, targets
	compiled, err := policy.Compile(policy.DefaultID, spec)
	if err != nil {
		t.Fatal(err)
	}
	n := &network{
		now: mesh.Time(time.Hour), random: rand.New(rand.NewPCG(1, 1)),
		roundTrips: [mesh.MaxUplinks]time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond},
	}
	hasIPv4 := [breakout.FamilyCount]bool{breakout.IPv4: true}
	n.SetPlan(breakout.Plan{Policies: []*policy.Policy{compiled}, HasHub: hasHub, Uplinks: [mesh.MaxUplinks]breakout.Uplink{
		fiber:    {Interface: "fiber", HasRoute: hasIPv4, Transport: policy.TransportBroadband},
		cable:    {Interface: "cable", HasRoute: hasIPv4, Transport: policy.TransportBroadband},
		cellular: {Interface: "cellular", HasRoute: hasIPv4, Transport: policy.TransportCellular, Metered: true},
	}})
	return n
}

// runFor calls check, unless it is nil, after each tick.
func (n *network) runFor(duration time.Duration, check func()) {
	for endTime := n.now.Add(duration); n.now < endTime; {
		n.now = n.now.Add(breakout.TickInterval)
		n.pending = slices.DeleteFunc(n.pending, func(answer pendingAnswer) bool {
			if answer.time <= n.now {
				n.HandleAnswer(answer.time, answer.probe)
			}
			return answer.time <= n.now
		})
		var probes []breakout.Probe
		n.selection, probes = n.Advance(n.now)
		for _, probe := range probes {
			if n.probeCounts[probe.Uplink]++; n.random.Float64() >= n.lossRatios[probe.Uplink] && !slices.Contains(n.deadTargets, probe.Target) {
				n.pending = append(n.pending, pendingAnswer{probe, n.now.Add(n.roundTrips[probe.Uplink])})
			}
		}
		if check != nil {
			check()
		}
	}
}

func (n *network) getSelected() int {
	if decision, isSelected := n.selection.Decisions[breakout.Choice{Policy: policy.DefaultID}]; isSelected {
		return int(decision.Path.Local)
	}
	return noUplink
}

func (n *network) expectAfter(t *testing.T, duration time.Duration, expected int) {
	t.Helper()
	if n.runFor(duration, nil); n.getSelected() != expected {
		t.Fatalf("after %v: uplink %d, expected %d", duration, n.getSelected(), expected)
	}
}

func TestNewConnectionsLeaveASilentUplinkWithinHalfASecond(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += breakout.TickInterval {
		for _, deadCount := range []int{0, 2} {
			n := newNetwork(t, policy.Spec{}, false)
			n.deadTargets = targets[:deadCount]
			n.expectAfter(t, 12*time.Second+phase, fiber)
			n.lossRatios[fiber], n.lossRatios[cable] = 1, float64(deadCount/2)
			if deadCount == 0 {
				n.expectAfter(t, 500*time.Millisecond, cable)
			} else {
				n.expectAfter(t, 3*time.Second, cellular) // P3, when two uplinks fail at once
			}
		}
	}
}

func TestConnectionsAreResetOnlyAfterAFailureWithAnAlternative(t *testing.T) {
	n := newNetwork(t, policy.Spec{}, false)
	expectNoReset := func() {
		for link := range breakout.IterateLinks {
			if n.selection.States[link.Uplink][link.Family] == breakout.LinkFailed {
				t.Fatalf("uplink %d has failed with the loss ratios %v and the dead targets %v", link.Uplink, n.lossRatios, n.deadTargets)
			}
		}
	}
	n.lossRatios[fiber] = 0.3
	n.runFor(10*time.Minute, expectNoReset)
	n.lossRatios[fiber] = 0
	n.expectAfter(t, 11*time.Second, fiber)
	n.lossRatios[fiber] = 1
	n.runFor(1100*time.Millisecond, expectNoReset)
	if n.runFor(1900*time.Millisecond, nil); n.selection.States[fiber][breakout.IPv4] != breakout.LinkFailed {
		t.Fatal("the uplink has not failed after 3 s")
	}
	n.lossRatios[fiber] = 0
	n.runFor(11*time.Second, nil)
	n.deadTargets = targets
	n.runFor(time.Minute, expectNoReset)
}

func TestUnmeasuredPolicyTakesAHubOrItsDefaultPath(t *testing.T) {
	for _, testCase := range []struct {
		hasHub, allowsRelay bool
		expected            int
	}{{true, true, noUplink}, {true, false, cellular}, {false, true, cellular}} {
		n := newNetwork(t, policy.Spec{AllowRelay: &testCase.allowsRelay, DefaultPath: []policy.Transport{policy.TransportCellular}}, testCase.hasHub)
		n.deadTargets = targets
		n.expectAfter(t, 9*time.Second, noUplink)
		n.expectAfter(t, 2*time.Second, testCase.expected)
		n.deadTargets = nil
		n.expectAfter(t, 12*time.Second, fiber)
	}
}

func TestSelectionFollowsThePolicyAndForgetsOldSamples(t *testing.T) {
	n := newNetwork(t, policy.Spec{SLA: &policy.SLASpec{Latency: new(units.Duration(100 * time.Millisecond))}}, false)
	n.expectAfter(t, 100*time.Millisecond, fiber)
	n.probeCounts = [mesh.MaxUplinks]int{}
	if n.runFor(time.Minute, nil); n.probeCounts[cellular] > 13*len(targets) {
		t.Errorf("the idle metered uplink got %d probes in a minute, expected a round every 5 s", n.probeCounts[cellular])
	}
	n.roundTrips[fiber], n.roundTrips[cable] = 150*time.Millisecond, 150*time.Millisecond
	n.expectAfter(t, 16*time.Second, cellular)
	n.roundTrips[cable] = 30 * time.Millisecond
	n.expectAfter(t, 11*time.Second, cable)

	n = newNetwork(t, policy.Spec{Transports: []policy.Transport{policy.TransportCellular}}, false)
	if n.expectAfter(t, time.Second, cellular); n.probeCounts[fiber] > 0 {
		t.Error("an uplink that no policy permits was probed")
	}
	n.now = n.now.Add(3 * time.Second) // a pause
	n.pending = nil
	n.expectAfter(t, breakout.TickInterval, noUplink)
}

// The kernel keeps the connections of the previous process, so an uplink without any measurement may carry some.
func TestUplinkThatIsSilentSinceTheStartFailsWithinTheFailoverTime(t *testing.T) {
	n := newNetwork(t, policy.Spec{}, false)
	n.lossRatios[fiber] = 1
	n.expectAfter(t, mesh.MaxFailoverTime-500*time.Millisecond, cable)
	if state := n.selection.States[fiber][breakout.IPv4]; state != breakout.LinkFailed {
		t.Errorf("state %d, expected LinkFailed", state)
	}
}
