package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowLeavesBrownout(t *testing.T) {
	for name, testCase := range map[string]struct {
		impairment gatewaytest.Impairment
		timeout    time.Duration
	}{
		"delay":    {addDelay(100 * time.Millisecond), 1500 * time.Millisecond},
		"10% loss": {addLoss(0.1), 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			id := f.openSettledFlow(toTarget, "voice")
			f.source.Impairments[mpls] = testCase.impairment
			f.waitForUplink(id, isp, mesh.ReasonSLABreach, testCase.timeout)
		})
	}
}

func TestFlowWithinSLAStaysForSmallSaving(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	f.source.Impairments[mpls] = addDelay(25 * time.Millisecond)
	f.RunFor(time.Minute)
	f.expectMoveCount(0)
	f.expectDecision(f.openFlow(toTarget, "voice"), isp, mesh.ReasonWithinSLA)
}

func TestFlowUsesCellularOnlyWhileWiredUplinksAreDown(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, mpls, isp)
	f.waitForUplink(id, lte, mesh.ReasonPathFailed, time.Second)
	f.expectMoveCount(1)
	f.RunFor(5 * time.Second)
	failUplinks(f.source)
	f.waitForUplink(id, mpls, mesh.ReasonLowerCost, time.Minute)
}

func TestDrainMovesTheFlowsOfPeers(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "voice")
	f.target.SetUplinkDrained(f.Now, mpls, true)
	f.waitForUplink(id, isp, mesh.ReasonDrain, time.Second)
	f.expectDecision(f.openFlow(toTarget, "default"), isp, mesh.ReasonWithinSLA)
}

func TestProbeTrafficStaysBoundedOnErraticLinks(t *testing.T) {
	f := newFixture(t)
	for _, node := range f.Nodes[:5] {
		f.openFlow(mesh.Destination{Site: node.Site.ID}, "voice")
	}
	var sentCount, maxDelayMs int
	for uplink := range f.source.Impairments {
		f.source.Impairments[uplink] = func(isOutbound bool) (time.Duration, bool) {
			if isOutbound {
				sentCount++
			}
			return time.Duration(sentCount*7919%(maxDelayMs+1)) * time.Millisecond, false
		}
	}
	measureRate := func() int {
		f.RunFor(time.Minute)
		initialCount := sentCount
		f.RunFor(30 * time.Second)
		return (sentCount - initialCount) / 30
	}
	healthyRate := measureRate()
	maxDelayMs = 400
	if erraticRate := measureRate(); erraticRate > 3*healthyRate {
		t.Errorf("%d packets/s on erratic links, expected at most 3 times the %d on healthy ones", erraticRate, healthyRate)
	}
}
