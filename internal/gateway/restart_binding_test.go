package gateway_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// newSlowFlowFixture has one flow from source to target, whose path has the returned round trip.
func newSlowFlowFixture(t *testing.T, kind pathKind, delay time.Duration) (f *fixture, roundTrip time.Duration) {
	f, roundTrip = newSingleUplinkFixture(t, kind), 2*(delay+gatewaytest.StepDuration)
	if kind == pathRelayed {
		roundTrip += 2 * gatewaytest.StepDuration
	}
	f.RunFor(5 * time.Second)
	f.openSettledFlow(toTarget, "default")
	f.source.Impairments[0] = addDelay(delay)
	f.RunFor(15 * time.Second)
	return f, roundTrip
}

// checkBindings returns an error unless target has flowCount bindings within the time that P6 allows.
func (f *fixture) checkBindings(flowCount int, roundTrip time.Duration) error {
	startTime := f.Now
	f.waitUntil(time.Minute, "the bindings", func() bool { return f.target.Flows().InboundCount() == flowCount })
	if elapsedTime, limit := f.Now.Sub(startTime), time.Second+roundTrip; elapsedTime > limit {
		return fmt.Errorf("the bindings took %v, expected at most %v", elapsedTime, limit)
	}
	return nil
}

func (f *fixture) restartTargetInOutage(outageDuration time.Duration) {
	failUplinks(f.target, 0)
	f.target.Restart(f.tb)
	f.RunFor(outageDuration)
	failUplinks(f.target)
}

func TestPeerThatRestartedInAnOutageIsBoundWithinSecondAndRoundTrip(t *testing.T) {
	const shortOutage, mediumOutage, longOutage = 2100 * time.Millisecond, 5300 * time.Millisecond, 12700 * time.Millisecond
	for kind, outageDurations := range map[pathKind][]time.Duration{
		pathPublic:  {shortOutage, mediumOutage, longOutage, 45 * time.Second},
		pathNAT:     {shortOutage, mediumOutage, longOutage}, // Later, the NATs have closed the tunnel.
		pathRelayed: {shortOutage, mediumOutage},             // Later, the flow takes its default path, which is direct and cut.
	} {
		for _, outageDuration := range outageDurations {
			t.Run(fmt.Sprint(kind, "/", outageDuration), func(t *testing.T) {
				t.Parallel()
				f, roundTrip := newSlowFlowFixture(t, kind, 1100*time.Millisecond)
				f.restartTargetInOutage(outageDuration)
				if err := f.checkBindings(1, roundTrip); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func TestPeerThatRestartedInAnOutageOfTheOwnerIsBoundWithinSecondAndRoundTrip(t *testing.T) {
	for phase := range 4 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			f, roundTrip := newSlowFlowFixture(t, pathPublic, 1100*time.Millisecond)
			failUplinks(f.source, 0)
			f.target.Restart(t)
			f.RunFor(12*time.Second + time.Duration(phase)*400*time.Millisecond)
			failUplinks(f.source)
			if err := f.checkBindings(1, roundTrip); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestPeerIsBoundInTimeAfterShortRestartAndLostPackets(t *testing.T) {
	const lossDuration = 500 * time.Millisecond
	for phase := range 5 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			f, roundTrip := newSlowFlowFixture(t, pathPublic, 400*time.Millisecond)
			f.RunFor(time.Duration(phase) * 200 * time.Millisecond)
			f.restartTargetInOutage(lossDuration)
			if err := f.checkBindings(1, roundTrip-lossDuration); err != nil { // The time counts from the restart.
				t.Error(err)
			}
		})
	}
}

// checkBindingAfterReboot reboots the site of a slow flow during an outage of that site or of the owner.
func checkBindingAfterReboot(t *testing.T, kind pathKind, isOwnerCutOff bool, outageDuration time.Duration) error {
	f, roundTrip := newSlowFlowFixture(t, kind, 1100*time.Millisecond)
	cutOff := f.target
	if isOwnerCutOff {
		cutOff = f.source
	}
	failUplinks(cutOff, 0)
	f.target.Reboot(t)
	f.RunFor(outageDuration)
	failUplinks(cutOff)
	return f.checkBindings(1, roundTrip)
}

func TestPeerThatRebootedInAnOutageIsBoundWithinSecondAndRoundTrip(t *testing.T) {
	t.Parallel()
	for _, outageDuration := range []time.Duration{2100 * time.Millisecond, 12700 * time.Millisecond} {
		if err := checkBindingAfterReboot(t, pathPublic, false, outageDuration); err != nil {
			t.Errorf("after an outage of %v: %v", outageDuration, err)
		}
	}
}

func TestPeerThatRebootedIsBoundWithinSecondAndRoundTrip(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 300, checkBindingAfterReboot(t, pathPublic, true, 12*time.Second))
	if err := checkBindingAfterReboot(t, pathNAT, false, 45*time.Second); err != nil {
		t.Errorf("behind a NAT: %v", err)
	}
}

func TestPeerThatRestartedBehindAReboundNATIsBoundWithoutARelay(t *testing.T) {
	t.Parallel()
	f, roundTrip := newSlowFlowFixture(t, pathNAT, 0)
	setRelaysPaused := func(isPaused bool) {
		for _, relay := range f.Nodes[:5] {
			relay.IsPaused = isPaused
		}
	}
	setRelaysPaused(true)
	f.target.RebindNATs()
	f.target.Restart(t)
	f.RunFor(3*time.Second + roundTrip)
	var violation error
	if f.target.Flows().InboundCount() == 0 {
		violation = errors.New("the binding is missing 2 s after the start, plus 1 s and a round trip")
	}
	knownbug.ExpectFailure(t, 300, violation)
	setRelaysPaused(false)
	f.waitUntil(5*time.Second, "the binding, once a relay runs", func() bool { return f.target.Flows().InboundCount() == 1 })
}

func TestRestartedPeerGetsManyBindingsInTimeOnAFastLine(t *testing.T) {
	t.Parallel()
	if err := checkManyBindings(t, 200*units.Mbit); err != nil {
		t.Error(err)
	}
}

func TestRestartedPeerGetsManyBindingsInTimeOnASlowLine(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, 300, checkManyBindings(t, 50*units.Mbit))
}

// checkManyBindings restarts the site of 100,000 flows, whose owner has a line of capacity with a buffer of 100 ms.
func checkManyBindings(t *testing.T, capacity units.Rate) error {
	const flowCount, delay, bufferDuration = 100_000, 150 * time.Millisecond, 100 * time.Millisecond
	f, roundTrip := newSlowFlowFixture(t, pathPublic, delay)
	for index := range flowCount - 1 {
		tuple := policy.FiveTuple{
			Protocol:    policy.ProtocolTCP,
			Source:      netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(f.source.Site.ID), byte(index >> 16)}), uint16(index)),
			Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(toTarget.Site), 2}), 443),
		}
		request := flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.Default(), Tuple: tuple}
		if _, err := f.source.Flows().Open(f.Now, request); err != nil {
			t.Fatal(err)
		}
	}
	f.RunFor(5 * time.Second)
	idleTime := f.Now
	f.source.Impairments[0] = func(isOutbound bool) (time.Duration, bool) {
		if idleTime = max(idleTime, f.Now); !isOutbound || idleTime.Sub(f.Now) > bufferDuration {
			return delay, isOutbound
		}
		idleTime = idleTime.Add(8 * wire.MaxMessageSize * time.Second / time.Duration(capacity))
		return delay + idleTime.Sub(f.Now), false
	}
	f.target.Restart(t)
	return f.checkBindings(flowCount, roundTrip)
}

// One site of the service is down, the owner reboots, and the flow's site dies after it has returned the flow.
func TestRestorationFailsOverAfterOneFailoverDelay(t *testing.T) {
	for _, failoverDelay := range []time.Duration{10 * time.Second, 40 * time.Second} {
		for _, lifetime := range []time.Duration{1500 * time.Millisecond, failoverDelay - 3*time.Second} {
			t.Run(fmt.Sprint(failoverDelay, "/", lifetime), func(t *testing.T) {
				t.Parallel()
				f, tuple := newFixture(t), newSourceTuple("172.16.0.2:80")
				id := f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
				f.RunFor(time.Second)
				f.applyEdit(fmt.Sprint("update service service-1 sites=[site-1,site-2,site-7] failover_delay=", failoverDelay))
				site := f.decisions[id].Path.Site
				failUplinks(f.target, mpls, isp, lte)
				f.source.Reboot(t)
				id = f.openLeasedTuple(f.source, tuple, "default", flow.Lease{})
				f.RunFor(lifetime)
				failUplinks(f.Nodes[site-1], mpls, isp, lte)
				f.RunFor(failoverDelay)
				if f.decisions[id].Path.Site == 3-site {
					t.Fatalf("the flow left site %d before the failover delay of %v", site, failoverDelay)
				}
				f.RunFor(5 * time.Second)
				f.expectFlowSite(id, 3-site)
			})
		}
	}
}
