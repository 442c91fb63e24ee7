package announce_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// sendPacket stands for a packet from source to the prefix with index at site, whose data plane reports it if the address is not its own.
func (f *fixture) sendPacket(source, site mesh.SiteID, index int) {
	address, node := newPrefix(index).Addr().Next(), f.getNode(site)
	if f.getNode(source).RouteTable().OwnsAddress(site, address) && !node.RouteTable().OwnsAddress(site, address) {
		node.Speaker().HandleStrayPacket(f.Now, source, mesh.DefaultSegment, address)
	}
}

// newBusyFixture returns when site 6, which is a live peer of site 7, has just signed a batch. It announces the indexes 0 to 9.
func newBusyFixture(t *testing.T) *fixture {
	f := newFixture(t, newInventory(8))
	f.getNode(7).Shards().SelectWatchedPath(f.Now, f.Now.Add(time.Hour), 6)
	f.announce(6, newRoutes(0, 20))
	f.RunFor(5 * time.Second)
	f.spendSigningBurst()
	return f
}

func (f *fixture) spendSigningBurst() {
	for endIndex := 13; endIndex >= 10; endIndex-- {
		f.announce(6, newRoutes(0, endIndex))
		f.waitForConvergence(spreadTimeout)
	}
}

// withdrawFirstRoute requires that only site 7, which sends to it, learns that ahead of the batch.
func (f *fixture) withdrawFirstRoute() {
	f.tb.Helper()
	f.announce(6, newRoutes(1, 10))
	f.RunFor(gatewaytest.StepDuration)
	f.sendPacket(7, 6, 0)
	f.RunFor(5 * gatewaytest.StepDuration)
	if f.waitForConvergence(0, f.getNode(6), f.getNode(7)); listSites(f.getNode(8), 0) == nil {
		f.tb.Fatal("site 8 has the withdrawal, expected that it waits for the batch")
	}
}

func TestPeerWithFlowsLearnsAWithdrawalAheadOfItsBatch(t *testing.T) {
	f := newBusyFixture(t)
	f.withdrawFirstRoute()
	for range 100 {
		f.RunFor(gatewaytest.StepDuration)
		f.waitForConvergence(0, f.getNode(7))
	}
	f.waitForConvergence(0)
	f.announce(6, newRoutes(0, 10))
	f.waitForConvergence(spreadTimeout)
}

// In both cases the signed set never changes.
func TestNoticeEndsWhenItsRouteReturnsUnsigned(t *testing.T) {
	for name, isRestarted := range map[string]bool{"within the batch": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			f := newBusyFixture(t)
			if f.withdrawFirstRoute(); isRestarted {
				f.getNode(6).Restart(t)
			}
			f.announce(6, newRoutes(0, 10))
			f.waitForConvergence(2 * time.Second)
		})
	}
}

func TestPeerWithAFlowAPIFlowLearnsAWithdrawalAheadOfItsBatch(t *testing.T) {
	t.Parallel()
	for _, flowAge := range []time.Duration{0, 130 * time.Second} {
		f := newFixture(t, newInventory(8))
		f.announce(6, newRoutes(0, 20))
		f.waitForConvergence(spreadTimeout)
		f.openFlow(f.getNode(7), 1000)
		f.RunFor(flowAge)
		f.spendSigningBurst()
		f.announce(6, newRoutes(1, 10))
		f.waitForConvergence(3*gatewaytest.StepDuration, f.getNode(7))
		if listSites(f.getNode(8), 0) == nil {
			t.Error("site 8 has the withdrawal, expected that it waits for the batch")
		}
	}
}

// The route's fourth withdrawal damps it, and it returns while that withdrawal still waits for its batch.
func TestDampedRouteDoesNotReturnWithinItsBatch(t *testing.T) {
	f := newBusyFixture(t)
	for range 3 {
		f.announce(6, newRoutes(1, 13))
		f.RunFor(time.Second)
		f.announce(6, newRoutes(0, 14))
		f.RunFor(time.Second)
	}
	f.spendSigningBurst()
	f.announce(6, newRoutes(1, 10))
	f.RunFor(gatewaytest.StepDuration)
	f.announce(6, newRoutes(0, 10))
	if listSites(f.getNode(8), 0) == nil {
		t.Fatal("site 8 has the withdrawal, expected that it waits for the batch")
	}
	for range 100 {
		if f.RunFor(gatewaytest.StepDuration); listSites(f.getNode(6), 0) != nil {
			t.Fatal("site 6 uses the damped route, expected it to stay withdrawn")
		}
	}
}
