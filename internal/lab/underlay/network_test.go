package underlay

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	east, west, north, branch = underlaytest.East, underlaytest.West, underlaytest.North, underlaytest.Branch
	mpls, isp, lte            = underlaytest.MPLS, underlaytest.ISP, underlaytest.LTE
)

// fixture is a network with its dynamics, in virtual time.
type fixture struct {
	*Network
	tb         testing.TB
	scenario   *scenario.Scenario
	dynamics   *Dynamics
	states     map[LinkID]LinkState
	now        time.Duration
	eventCount int
}

func newFixture(tb testing.TB) *fixture {
	return newScenarioFixture(tb, underlaytest.NewScenario(tb, 1))
}

func newScenarioFixture(tb testing.TB, s *scenario.Scenario) *fixture {
	network := NewNetwork(s.Topology)
	return &fixture{
		Network: network, tb: tb, scenario: s, dynamics: NewDynamics(network, s.NewRandom("test", 0)), states: map[LinkID]LinkState{},
	}
}

func (f *fixture) addFault(text string) scenario.Event {
	f.tb.Helper()
	f.eventCount++
	event := underlaytest.ParseEvent(f.tb, f.scenario, text, f.eventCount)
	f.SetFault(event, true)
	return event
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / StepInterval {
		f.now += StepInterval
		for _, state := range f.dynamics.Step(f.now) {
			f.SetLinkState(state)
			f.states[state.Link] = state
		}
	}
}

func assertNear[Number ~int64 | ~float64](t *testing.T, name string, actual, expected, tolerance Number) {
	t.Helper()
	if isNear := math.Abs(float64(actual-expected)) <= float64(tolerance); !isNear {
		t.Errorf("%s %v, expected %v ± %v", name, actual, expected, tolerance)
	}
}

func TestOneWayQualityOfHealthyPaths(t *testing.T) {
	for name, testCase := range map[string]struct {
		path                              mesh.Path
		delayMs, stddevMs, deliveryChance float64
	}{
		"one carrier":                  {mesh.Path{Site: west}, 22, 0, 1},
		"mean stretch of two carriers": {mesh.Path{Site: west, Local: isp, Remote: lte}, 36, 5, 0.9},
		"two standard deviations":      {mesh.Path{Site: branch, Local: isp, Remote: lte}, 10, 5, 0.9},
		"different networks":           {mesh.Path{Site: west, Remote: isp}, 1, 0, 0},
		"relay between networks":       {mesh.Path{Site: branch, Relay: north, RelayOut: isp, Remote: isp}, 12 + 20, math.Sqrt(18), 0.81},
	} {
		quality := newFixture(t).MeasureOneWay(east, testCase.path, CurrentQueues)
		assertNear(t, name+": delay", quality.Delay.Seconds()*1e3, testCase.delayMs, 1e-6)
		assertNear(t, name+": standard deviation", math.Sqrt(quality.Variance)/1e6, testCase.stddevMs, 1e-6)
		assertNear(t, name+": delivery", quality.Delivery, testCase.deliveryChance, 1e-9)
	}
}

func TestFaultsDropExactlyTheirDirections(t *testing.T) {
	for _, testCase := range []struct {
		event                      string
		path                       mesh.Path // from east
		dropsForward, dropsReverse bool
	}{
		{"{action: fail, uplinks: {name: east, carrier: mpls}}", mesh.Path{Site: west}, true, true},
		{"{action: fail, uplinks: {name: east, carrier: mpls}}", mesh.Path{Site: west, Local: isp, Remote: isp}, false, false},
		{"{action: fail, uplinks: {name: east}, direction: out}", mesh.Path{Site: west}, true, false},
		{"{action: fail, uplinks: {name: east}, direction: in}", mesh.Path{Site: west}, false, true},
		{"{action: fail, uplinks: {name: north}, direction: in}", mesh.Path{Site: west, Relay: north}, true, true},
		{"{action: fail, trunk: {region: west, carrier: mpls}, direction: in}", mesh.Path{Site: west}, true, false},
		{"{action: fail, trunk: {region: east, carrier: isp}}", mesh.Path{Site: branch, Local: isp, Remote: isp}, false, false},
		{"{action: fail, trunk: {region: east, carrier: isp}}", mesh.Path{Site: branch, Local: isp, Remote: lte}, true, true},
		{"{action: fail, core: {between: [west, east]}, direction: out}", mesh.Path{Site: west}, false, true},
		{"{action: fail, core: {between: [east, west], network: private}}", mesh.Path{Site: west}, true, true},
		{"{action: fail, core: {between: [east, west], network: internet}}", mesh.Path{Site: west}, false, false},
		{"{action: fail, core: {between: [east, west]}}", mesh.Path{Site: west, Relay: north}, false, false},
		{"{action: partition, side: {region: east}}", mesh.Path{Site: west}, true, true},
		{"{action: partition, side: {region: east}}", mesh.Path{Site: branch}, false, false},
		{"{action: partition, side: {region: east}, direction: out}", mesh.Path{Site: west}, true, false},
		{"{action: partition, side: {region: east}, direction: in}", mesh.Path{Site: west}, false, true},
	} {
		f := newFixture(t)
		healthy := f.MeasurePath(east, testCase.path, CurrentQueues)
		event := f.addFault(testCase.event)
		quality := f.MeasurePath(east, testCase.path, CurrentQueues)
		if (quality.Forward.Delivery == 0) != testCase.dropsForward || (quality.Reverse.Delivery == 0) != testCase.dropsReverse {
			t.Errorf("%+v: delivery %v forward and %v in reverse", testCase, quality.Forward.Delivery, quality.Reverse.Delivery)
		}
		f.SetFault(event, false)
		if healed := f.MeasurePath(east, testCase.path, CurrentQueues); healed != healthy {
			t.Errorf("%s: quality %+v after the fault, expected %+v", testCase.event, healed, healthy)
		}
	}
}

func TestOverlappingDegradationsAddUpAndEndIndependently(t *testing.T) {
	f, path := newFixture(t), mesh.Path{Site: west}
	trunk, _ := f.TrunkLinks(0)
	first := f.addFault("{action: degrade, trunk: {region: east, carrier: mpls}, delay: 12s, loss: 5%, capacity: 10Mbit}")
	f.addFault("{action: degrade, trunk: {region: east, carrier: mpls}, delay: 30ms, loss: 2%, capacity: 200Mbit, direction: out}")
	quality := f.MeasurePath(east, path, CurrentQueues)
	assertNear(t, "latency", quality.Latency(), 24074*time.Millisecond, 0)
	assertNear(t, "loss", quality.Loss(), 0.07, 1e-9)
	assertNear(t, "capacity", f.Capacity(trunk), 10e6, 0)

	f.SetFault(first, false)
	assertNear(t, "remaining latency", f.MeasurePath(east, path, CurrentQueues).Latency(), 74*time.Millisecond, 0)
	assertNear(t, "remaining capacity", f.Capacity(trunk), 200e6, 0)
}

func TestDegradedCapacityIsScaledExceptOnBranches(t *testing.T) {
	f := newScenarioFixture(t, underlaytest.NewScenario(t, 2))
	f.addFault("{action: degrade, uplinks: {region: east}, capacity: 10Mbit}")
	hubLink, _ := f.UplinkLinks(scenario.UplinkID{Site: east})
	branchLink, _ := f.UplinkLinks(scenario.UplinkID{Site: branch})
	assertNear(t, "hub capacity", f.Capacity(hubLink), 20e6, 0)
	assertNear(t, "branch capacity", f.Capacity(branchLink), 10e6, 0)
}
