package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

func TestRemoteFaultsMarkNoWorkingUplinkDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toService, "voice")
	for _, node := range f.Nodes[:5] { // The target remains reachable on mpls.
		failUplinks(node, mpls)
	}
	f.RunFor(30 * time.Second)
	if wasUplinkMarkedDown(f.source, mpls) {
		t.Error("the mpls uplink was declared down, although it reaches the target")
	}
}

func TestUplinkThatReachesNoSiteIsMarkedDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openSettledFlow(toService, "voice")
	failUplinks(f.source, mpls)
	f.waitUntil(2*time.Second, "the uplink's event", func() bool { return wasUplinkMarkedDown(f.source, mpls) })
}

func TestNATOfRestartedTargetOpensInLargeMeshWithoutRelays(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		siteCount int
		capacity  units.Rate
		isBound   bool // so that the summary of target lists the owner
	}{
		"65 sites":                    {siteCount: 65, capacity: 100 * units.Mbit},
		"fast uplink":                 {siteCount: 200, capacity: 10 * units.Mbit},
		"slow uplink, recorded owner": {siteCount: 200, capacity: 500 * units.Kbit, isBound: true},
	} {
		t.Run(name, func(t *testing.T) {
			inventory := configtest.NewInventory(testCase.siteCount)
			placeCellularUplinkBehindNAT(&inventory.Sites[toTarget.Site-1])
			inventory.Sites[toTarget.Site-1].Uplinks[lte].Capacity = testCase.capacity
			f := newFixtureWithInventory(t, inventory)
			id := f.openFlow(toTarget, "default")
			if testCase.isBound {
				f.RunFor(time.Second)
			}
			failUplinks(f.Nodes[0], mpls, isp, lte)
			failUplinks(f.Nodes[1], mpls, isp, lte)
			failUplinks(f.target, mpls, isp)
			f.target.Restart(t)
			f.RunFor(mesh.MaxFailoverTime)
			if err := checkUplink(f.decisions[id].Path.Remote, lte); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestSiteOnASlowUplinkIsExpectedToContactAnUnrecordedOwnerLate(t *testing.T) {
	t.Parallel()
	inventory := configtest.NewInventory(200)
	placeCellularUplinkBehindNAT(&inventory.Sites[toTarget.Site-1])
	inventory.Sites[toTarget.Site-1].Uplinks[lte].Capacity = units.Mbit
	f := newFixtureWithInventory(t, inventory)
	id := f.openFlow(toTarget, "default")
	failUplinks(f.Nodes[0], mpls, isp, lte)
	failUplinks(f.Nodes[1], mpls, isp, lte)
	failUplinks(f.target, mpls, isp)
	f.target.Restart(t)
	f.RunFor(mesh.MaxFailoverTime)
	knownbug.ExpectFailure(t, 79, checkUplink(f.decisions[id].Path.Remote, lte))
}

func TestUplinkThatReachesOneSiteOfManyIsExpectedToReadDown(t *testing.T) {
	t.Parallel()
	const reachableIndex = 50
	f := newFixtureWithInventory(t, configtest.NewInventory(100))
	f.openSettledFlow(toService, "voice")
	for index, node := range f.Nodes {
		if node != f.source && index != reachableIndex {
			failUplinks(node, mpls)
		}
	}
	f.RunFor(5 * time.Second)
	var violation error
	if wasUplinkMarkedDown(f.source, mpls) {
		violation = fmt.Errorf("the uplink reads down, although it reaches site %d", reachableIndex+1)
	}
	knownbug.ExpectFailure(t, 79, violation)
}
