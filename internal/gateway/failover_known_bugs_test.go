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
