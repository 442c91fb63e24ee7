package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newTrunkOutageFixture returns a mesh in which the mpls trunk of the source's region has failed, although its mpls uplink works.
func newTrunkOutageFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixtureWithInventory(t, newModifiedInventory(func(*config.SiteSpec) {}))
	f.openSettledFlow(toService, "default") // Site 1 is in the source's region, and site 2 in the target's.
	f.DropsDatagram = func(from, to config.RegionID, fromUplink mesh.UplinkIndex) bool {
		return fromUplink == mpls && (from == f.source.Site.RegionID) != (to == f.source.Site.RegionID)
	}
	f.RunFor(5 * time.Second)
	return f
}

func TestFirstFlowDoesNotWaitForATrunkThatHasLongBeenDown(t *testing.T) {
	t.Parallel()
	f := newTrunkOutageFixture(t)
	requestTime := f.Now
	f.expectDecision(f.openFlow(toTarget, "default"), isp, mesh.ReasonDefaultPath)
	if waitTime := f.Now.Sub(requestTime); waitTime > time.Second {
		t.Errorf("the open took %v, expected at most 1 s", waitTime)
	}
}

func TestFirstFlowTakesATrunkThatHasJustBeenRepaired(t *testing.T) {
	t.Parallel()
	f := newTrunkOutageFixture(t)
	f.DropsDatagram, f.target.Impairments[mpls] = nil, addDelay(250*time.Millisecond)
	f.expectDecision(f.openFlow(toTarget, "default"), mpls, mesh.ReasonDefaultPath)
}
