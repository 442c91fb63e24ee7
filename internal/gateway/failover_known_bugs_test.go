package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// The first request on that path leaves once the failure shows, and its answer takes 2.44 s.
func TestFailoverThroughVerySlowRelayIsExpectedToExceedThreeSeconds(t *testing.T) {
	var violation error
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 170 * time.Millisecond {
		f, delay := newFixture(t), addDelay(600*time.Millisecond)
		for _, relay := range f.Nodes[:2] {
			relay.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{delay, delay, delay}
		}
		id := f.openSettledFlow(toTarget, "wired")
		f.RunFor(offset)
		f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
		f.RunFor(mesh.MaxFailoverTime)
		if !f.decisions[id].Path.IsRelayed() {
			violation = errors.New("the flow is on its failed path after 3 s")
		}
	}
	knownbug.ExpectFailure(t, 91, violation)
}

func TestShortReturnOfServiceSiteIsExpectedToGoUnnoticed(t *testing.T) {
	var violation error
	for returnTime := 2 * time.Second; returnTime < 2300*time.Millisecond; returnTime += 70 * time.Millisecond {
		f, id := newServiceFixture(t)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		f.RunFor(returnTime)
		failUplinks(f.Nodes[0])
		f.RunFor(60 * time.Millisecond)
		failUplinks(f.Nodes[0], mpls, isp, lte)
		f.RunFor(2500 * time.Millisecond)
		if site := f.decisions[id].Path.Site; site != 1 {
			violation = fmt.Errorf("the flow is at site %d 2.5 s after site 1 was reachable, expected site 1", site)
		}
	}
	knownbug.ExpectFailure(t, 91, violation)
}

// checkFailoverBehindHeldPackets fails a saturated path outbound, on which every third packet of that direction has taken holdDuration.
func checkFailoverBehindHeldPackets(t *testing.T, holdDuration time.Duration) error {
	t.Helper()
	f, id := newTwoPathFixture(t, 4, 10*time.Millisecond)
	f.applyEdit("update policy two-paths cost=latency_ms") // The held packets count as lost, which must not move the flow first.
	f.source.SetDataPlane(steadyDataPlane{&f.Now})
	packetCount := 0
	f.source.Impairments[mpls] = func(isOutbound bool) (time.Duration, bool) {
		if packetCount++; packetCount%3 == 0 {
			return delayOneWay(true, holdDuration)(isOutbound)
		}
		return 0, false
	}
	f.RunFor(3 * time.Second)
	f.expectMoveCount(0)
	f.source.Probes().RecordSaturation(f.Now, f.decisions[id].Path)
	f.source.Impairments[mpls] = dropOneWay(true, 0)
	f.RunFor(mesh.MaxFailoverTime)
	return checkUplink(f.decisions[id].Path.Local, isp)
}

// The target counts those packets as they arrive, as it does behind an overflowing queue.
func TestPacketsHeldBeforeAFailureDoNotDelayTheFailover(t *testing.T) {
	for _, holdDuration := range []time.Duration{0, 3 * time.Second} {
		if err := checkFailoverBehindHeldPackets(t, holdDuration); err != nil {
			t.Errorf("packets held for %v: %v", holdDuration, err)
		}
	}
}
