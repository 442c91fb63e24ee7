package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestCriticalFlowLeavesFailedUplink(t *testing.T) {
	for name, testCase := range map[string]struct {
		dropsInbound, dropsOutbound, isRemote bool
		timeout                               time.Duration
	}{
		"local":           {dropsInbound: true, dropsOutbound: true, timeout: 300 * time.Millisecond},
		"remote":          {dropsInbound: true, dropsOutbound: true, isRemote: true, timeout: 300 * time.Millisecond},
		"local inbound":   {dropsInbound: true, timeout: 300 * time.Millisecond},
		"local outbound":  {dropsOutbound: true, timeout: 500 * time.Millisecond},
		"remote inbound":  {dropsInbound: true, isRemote: true, timeout: 500 * time.Millisecond},
		"remote outbound": {dropsOutbound: true, isRemote: true, timeout: 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			id, node := f.openSettledFlow(toTarget, "voice"), f.source
			if testCase.isRemote {
				node = f.target
			}
			node.Impairments[mpls] = func(isOutbound bool) (time.Duration, bool) {
				return 0, isOutbound && testCase.dropsOutbound || !isOutbound && testCase.dropsInbound
			}
			f.waitForUplink(id, isp, mesh.ReasonPathFailed, testCase.timeout)
			f.expectDecision(f.openFlow(toTarget, "voice"), isp, mesh.ReasonWithinSLA)
		})
	}
}

func TestConventionalStrategyWaitsForThreeMisses(t *testing.T) {
	f := newFixture(t, func(options *gateway.Options) { options.Strategy = selector.StrategyConventional })
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, mpls)
	f.RunFor(2 * time.Second)
	f.expectMoveCount(0)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, 2500*time.Millisecond)
}

func TestKernelLinkDownMovesFlowsAtOnce(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "default")
	failUplinks(f.source, mpls)
	f.source.SetUplinkPresent(f.Now, mpls, false)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, gatewaytest.StepDuration)
}

// newDwellFixture returns a fixture whose one flow has just failed over to the isp uplink, with mpls repaired.
func newDwellFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, mpls)
	f.waitForUplink(id, isp, mesh.ReasonPathFailed, time.Second)
	failUplinks(f.source)
	f.RunFor(3 * time.Second)
	return f
}

func delayOneWay(outbound bool, delay time.Duration) gatewaytest.Impairment {
	return func(isOutbound bool) (time.Duration, bool) {
		if isOutbound == outbound {
			return delay, false
		}
		return 0, false
	}
}

// maxQueuedSilence is for how long a dwelling flow stays on a silent path, because a queue may have filled between two packets.
const maxQueuedSilence = 2600 * time.Millisecond

func TestOnlyFailureOverridesDwellTime(t *testing.T) {
	for name, impairment := range map[string]gatewaytest.Impairment{
		"20% loss":                addLoss(0.2),
		"1 s round-trip step":     addDelay(500 * time.Millisecond),
		"1 s inbound delay step":  delayOneWay(false, time.Second),
		"1 s outbound delay step": delayOneWay(true, time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			f := newDwellFixture(t)
			f.source.Impairments[isp] = impairment
			f.RunFor(mesh.MinDwellTime - 3*time.Second)
			f.expectMoveCount(1)
			f.waitUntil(2*time.Second, "a move after the dwell time", func() bool { return len(f.moves) == 2 })
		})
	}
	t.Run("failure", func(t *testing.T) {
		f := newDwellFixture(t)
		failUplinks(f.source, isp)
		f.RunFor(maxQueuedSilence)
		f.expectMoveCount(1)
		f.waitForUplink(f.moves[0].ID, mpls, mesh.ReasonPathFailed, 250*time.Millisecond)
	})
}

func TestFlappingBackupUplinkMovesNothing(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	for range 12 {
		f.source.IsUplinkFailed[isp] = !f.source.IsUplinkFailed[isp]
		f.RunFor(5 * time.Second)
		f.expectDecision(f.openFlow(toTarget, "default"), mpls, mesh.ReasonWithinSLA)
	}
	f.expectMoveCount(0)
}

func TestLatencySpikesMoveNothing(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	for range 15 {
		f.source.Impairments[mpls] = addDelay(100 * time.Millisecond)
		f.RunFor(100 * time.Millisecond)
		f.source.Impairments[mpls] = nil
		f.RunFor(4910 * time.Millisecond)
	}
	f.expectMoveCount(0)
}

func TestPausedGatewayMarksNothingDown(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	f.source.IsPaused, f.source.Events = true, nil
	f.RunFor(15 * time.Second)
	f.source.IsPaused = false
	f.RunFor(5 * time.Second)
	f.expectMoveCount(0)
	if events := f.source.Events; len(events) != 1 || events[0].Kind != gateway.EventStall ||
		events[0].StallCause != shard.StallCauseLateWakeup {
		t.Errorf("events %+v, expected only a stall with cause late_wakeup", events)
	}
}

func TestPausedPeerMovesNothing(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	for _, duration := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		f.target.IsPaused = true
		f.RunFor(duration)
		f.target.IsPaused = false
		f.RunFor(12 * time.Second)
	}
	f.expectMoveCount(0)
}

// A peer that wakes answers on all paths at once, and the answer on a faster path arrives first.
func TestPausedPeerMovesNoFlowToFasterPath(t *testing.T) {
	f := newFixture(t)
	id := f.openFlow(toTarget, "voice")
	f.source.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{mpls: addDelay(15 * time.Millisecond)}
	for _, duration := range []time.Duration{450 * time.Millisecond, 900 * time.Millisecond} {
		f.RunFor(mesh.MinDwellTime)
		f.target.IsPaused = true
		f.RunFor(duration)
		f.target.IsPaused = false
	}
	f.RunFor(time.Second)
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}

func TestServiceFlowChangesSiteOnlyWhenNoPathDelivers(t *testing.T) {
	f := newFixture(t)
	primary := f.Nodes[0]
	f.Nodes[1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay(20 * time.Millisecond), addDelay(20 * time.Millisecond)}
	f.RunFor(mesh.MaxMeasurementAge) // The measured delay puts the flow at primary.
	id := f.openSettledFlow(toService, "voice")

	// The two sites now share no network, so only the other relay connects them.
	failUplinks(f.source, isp, lte)
	failUplinks(primary, mpls)
	f.waitUntil(time.Second, "a move", func() bool { return len(f.moves) == 1 })
	if path := f.decisions[id].Path; path.Site != 1 || path.Relay != 2 {
		t.Fatalf("path %+v, expected site 1 through relay 2", path)
	}

	failUplinks(primary, mpls, isp, lte)
	f.RunFor(config.DefaultFailoverDelay)
	f.expectMoveCount(1)
	f.waitUntil(2*time.Second, "a move to site 2", func() bool { return f.decisions[id].Path.Site == 2 })

	failUplinks(primary)
	f.RunFor(2 * mesh.MinDwellTime)
	f.expectMoveCount(2)
	if path := f.decisions[f.openFlow(toService, "voice")].Path; path.Site != 1 {
		t.Errorf("a new flow took %+v, expected the repaired site 1", path)
	}
}

func TestIsolatedSiteRejoinsWithinThreeSeconds(t *testing.T) {
	for name, uplink := range map[string]mesh.UplinkIndex{"broadband": isp, "cellular": lte} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id := f.openSettledFlow(toTarget, "default")
			failUplinks(f.source, mpls, isp, lte)
			f.RunFor(5 * time.Minute)
			f.expectDecision(f.openFlow(toTarget, "broadband-first"), isp, mesh.ReasonDefaultPath)
			f.source.IsUplinkFailed[uplink] = false
			f.waitForUplink(id, uplink, mesh.ReasonPathFailed, 3*time.Second)
		})
	}
}

// A path whose round trips are too old for a new flow (P3) must not be awaited.
func TestPathTooSlowForNewFlowsDoesNotHideCellular(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	f.source.Impairments[isp] = addDelay(1500 * time.Millisecond)
	f.RunFor(mesh.MaxMeasurementAge)
	failUplinks(f.source, mpls)
	f.waitForUplink(id, lte, mesh.ReasonPathFailed, 1500*time.Millisecond)
	f.expectDecision(f.openFlow(toTarget, "direct"), lte, mesh.ReasonWithinSLA)
}

func TestPathThatRecoversLateInItsTestHasNotFailed(t *testing.T) {
	f := newDwellFixture(t)
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		if isOutbound {
			return 1450 * time.Millisecond, false
		}
		return 0, false
	}
	f.RunFor(1100 * time.Millisecond)
	f.source.Impairments[isp] = nil
	f.RunFor(3 * time.Second)
	f.expectMoveCount(1)
}

func TestPathSlowerThanTheWindowHasNotFailed(t *testing.T) {
	f := newDwellFixture(t)
	f.applyEdit("update policy voice default_path=broadband") // The 12 s without an answer demand a move to any other default path.
	failUplinks(f.source, lte)
	f.source.Impairments[mpls], f.source.Impairments[isp] = addDelay(6*time.Second), addDelay(6*time.Second)
	f.RunFor(18 * time.Second)
	f.source.Impairments[mpls] = nil
	f.RunFor(6 * time.Second)
	f.expectMoveCount(1)
}

// A restarted owner knows no round-trip time, so it must not take a slow path for a failed one.
func TestRestoredFlowDwellsOnSlowPath(t *testing.T) {
	f := newDwellFixture(t)
	for _, delay := range []time.Duration{450 * time.Millisecond, 900 * time.Millisecond} {
		f.source.Impairments[isp] = addDelay(delay)
		f.RunFor(5 * time.Second)
	}
	f.source.Restart(t)
	f.RunFor(10 * time.Second)
	f.expectMoveCount(1)
	if count := f.source.Flows().OwnedCount(); count != 1 {
		t.Errorf("%d flows were restored, expected 1", count)
	}
}

// The owner's timeout is out of date after a pause. P5 calls a growth of 1.1 s a failure then.
func TestFlowDwellsOnPathThatBecameSlowDuringPause(t *testing.T) {
	for delay := 800 * time.Millisecond; delay <= 1600*time.Millisecond; delay += 400 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			f := newDwellFixture(t)
			f.source.IsPaused = true
			f.RunFor(time.Second)
			f.source.Impairments[isp] = delayOneWay(true, delay)
			f.RunFor(5 * time.Second)
			f.source.IsPaused = false
			f.RunFor(10 * time.Second)
			f.expectMoveCount(1)
		})
	}
}
