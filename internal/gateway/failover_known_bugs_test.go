package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

func TestFailoverToSlowPathIsExpectedToExceedThreeSeconds(t *testing.T) {
	var violation error
	for offset := time.Duration(0); offset < time.Second; offset += 170 * time.Millisecond {
		f, id := newTwoPathFixture(t, 4, 1200*time.Millisecond)
		f.RunFor(offset)
		failUplinks(f.source, mpls)
		f.RunFor(mesh.MaxFailoverTime)
		violation = errors.Join(violation, checkUplink(f.decisions[id].Path.Local, isp))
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

func TestRemoteFaultsAreExpectedToMarkWorkingUplinkDown(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toService, "voice")
	for _, node := range f.Nodes[:5] { // The target remains reachable on mpls.
		failUplinks(node, mpls)
	}
	f.RunFor(3 * time.Second)
	var violation error
	if wasUplinkMarkedDown(f.source, mpls) {
		violation = errors.New("the mpls uplink was declared down, although it reaches the target")
	}
	knownbug.ExpectFailure(t, 79, violation)
}

func TestNATOfRestartedTargetIsExpectedToStayClosedInLargeMeshWithoutRelays(t *testing.T) {
	inventory := configtest.NewInventory(65)
	placeCellularUplinkBehindNAT(&inventory.Sites[toTarget.Site-1])
	f := newFixtureWithInventory(t, inventory)
	id := f.openFlow(toTarget, "default")
	failUplinks(f.Nodes[0], mpls, isp, lte)
	failUplinks(f.Nodes[1], mpls, isp, lte)
	failUplinks(f.target, mpls, isp)
	f.target.Restart(t)
	f.RunFor(mesh.MaxFailoverTime)
	knownbug.ExpectFailure(t, 79, checkUplink(f.decisions[id].Path.Remote, lte))
}
