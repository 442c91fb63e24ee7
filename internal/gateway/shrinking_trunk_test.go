package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// fillQueue raises the inbound delay of the uplink at index of source by factor times the elapsed time, up to depth.
func (f *fixture) fillQueue(index mesh.UplinkIndex, factor, depth time.Duration) {
	startTime := f.Now
	f.source.Impairments[index] = func(isOutbound bool) (time.Duration, bool) {
		return delayOneWay(false, min(factor*f.Now.Sub(startTime), depth))(isOutbound)
	}
}

// A trunk falls to an eighth of its rate, so its queue fills at once. No report of that queue reaches the owner in time.
// P5 permits a move on suspicion, but none within the dwell time, and a transfer must not go to a metered uplink for it.
func TestTrunkThatShrinksMovesNoDwellingFlowAndNoneToAMeteredUplink(t *testing.T) {
	for _, depth := range []time.Duration{400 * time.Millisecond, 1400 * time.Millisecond} {
		for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 170 * time.Millisecond {
			f, _ := newDwellingFlowFixture(t, 4)
			f.RunFor(offset)
			f.fillQueue(isp, 7, depth)
			f.RunFor(3 * time.Second)
			f.expectMoveCount(1)

			f = newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{
				Name: "bulk", Priority: new(4), AllowRelay: new(false), Transports: []policy.Transport{policy.TransportBroadband, policy.TransportCellular},
			})
			f.openFlow(toTarget, "bulk")
			f.RunFor(4*time.Second + offset)
			f.fillQueue(isp, 7, depth)
			f.RunFor(3 * time.Second)
			if len(f.moves) > 0 && f.moves[0].Decision.Reason == mesh.ReasonPathFailed {
				t.Errorf("depth %v, offset %v: move %+v from a path that loses no packet", depth, offset, f.moves[0])
			}
		}
	}
}

func TestQueueThatFillsAtOnceKeepsDwellingFlow(t *testing.T) {
	for _, priority := range []int{1, 4} {
		for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 170 * time.Millisecond {
			f, id := newDwellingFlowFixture(t, priority)
			f.RunFor(offset)
			f.fillQueue(isp, 50, 2200*time.Millisecond)
			f.RunFor(5 * time.Second)
			if err := checkUplink(f.decisions[id].Path.Local, isp); err != nil {
				t.Errorf("priority %d, offset %v: %v", priority, offset, err)
			}
		}
	}
}

func TestQueueThatFillsAtOnceKeepsDwellingPair(t *testing.T) {
	f := &pairFixture{fixture: newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks[lte].Metered = false }))}
	for uplink := range lte + 1 {
		f.source.Impairments[uplink] = addDelay(time.Duration(uplink) * 3 * time.Millisecond)
	}
	f.source.SetAcceptsCopies(true)
	f.openSettledFlow(toTarget, "default")
	id := f.openPairedFlow("voice", callRate)
	f.RunFor(time.Second)
	f.target.SetAcceptsCopies(true) // The added second path starts a dwell time.
	f.RunFor(5 * time.Second)
	dwellEnd := f.source.Flows().Find(id).DwellEnd()
	if dwellEnd <= f.Now || f.decisions[id].Path.Local != mpls {
		t.Fatalf("decision %+v, expected mpls within a dwell time", f.decisions[id])
	}
	f.fillQueue(mpls, 50, 2*time.Second)
	f.RunFor(mesh.MaxFailoverTime)
	if f.source.Flows().Find(id).DwellEnd() != dwellEnd {
		t.Errorf("decision %+v is a change within the dwell time, although no path loses a packet", f.decisions[id])
	}
}

func TestQueueAtServiceSiteKeepsDwellingFlow(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		f, id := newServiceFixture(t)
		f.applyEdit("update service service-1 failover_delay=100ms")
		f.startDwellTime(id)
		f.RunFor(3 * time.Second)
		site, startTime := f.decisions[id].Path.Site, f.Now
		queue := func(isOutbound bool) (time.Duration, bool) {
			delay, _ := delayOneWay(true, min(50*f.Now.Sub(startTime), 2*time.Second))(isOutbound)
			return delay, hasFailed
		}
		f.Nodes[site-1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{queue, queue, queue}
		f.RunFor(mesh.MaxFailoverTime)
		if hasLeft := f.decisions[id].Path.Site != site; hasLeft != hasFailed {
			t.Errorf("site failed: %t; the flow left it: %t, expected the same", hasFailed, hasLeft)
		}
	}
}

// Until its first late packet arrives, the queue looks like a failure. P5 permits the move, which then starts a dwell time.
func TestQueueMovesAFlowAtMostOnceInADwellTime(t *testing.T) {
	for priority, depth := range map[int]time.Duration{1: 400 * time.Millisecond, 4: 2600 * time.Millisecond} {
		f, _ := newTwoPathFixture(t, priority, 10*time.Millisecond)
		f.fillQueue(mpls, 1000, depth)
		f.RunFor(3 * time.Second)
		f.expectMoveCount(1)
		f.source.Impairments[mpls] = nil
		f.fillQueue(isp, 1000, min(depth, 2*time.Second))
		f.RunFor(10 * time.Second)
		f.expectMoveCount(1)
	}
}

// checkQueueAtServiceSite returns an error if a flow leaves a site whose queue grows by growthFactor seconds a second, up to depth.
func checkQueueAtServiceSite(t *testing.T, growthFactor, depth time.Duration) error {
	f, _ := newServiceFixture(t)
	f.applyEdit("update service service-1 failover_delay=100ms")
	f.RunFor(3 * time.Second)
	id := f.openSettledFlow(toService, "default")
	site, startTime := f.decisions[id].Path.Site, f.Now
	queue := func(isOutbound bool) (time.Duration, bool) {
		return delayOneWay(true, min(growthFactor*f.Now.Sub(startTime), depth))(isOutbound)
	}
	f.Nodes[site-1].Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{queue, queue, queue}
	f.RunFor(mesh.MaxFailoverTime)
	if decision := f.decisions[id]; decision.Path.Site != site && decision.Reason == mesh.ReasonPathFailed {
		return fmt.Errorf("decision %+v left site %d, which loses no packet", decision, site)
	}
	return nil
}

func TestGrowingQueueAtServiceSiteCausesNoFailover(t *testing.T) {
	if err := checkQueueAtServiceSite(t, 7, time.Second); err != nil {
		t.Error(err)
	}
}

// Until its first late packet arrives, the site looks like a dead one.
func TestSuddenQueueAtServiceSiteIsExpectedToCauseFailover(t *testing.T) {
	knownbug.ExpectFailure(t, 711, checkQueueAtServiceSite(t, 1000, 2500*time.Millisecond))
}
